package dev.tidemark.streams;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The packages that ARCHITECTURE.md lists for the Kafka Streams client. */
class LayersTest {
  private static final String ROOT = "dev.tidemark.streams";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages(ROOT);

  /** The lowest first. Packages in one row do not use each other. */
  private static final List<List<String>> ROWS =
      List.of(
          List.of("internals", "config"),
          List.of("rows", "assignment"),
          List.of("fencing", "keyrules"),
          List.of("changelog"),
          List.of("thread"),
          List.of("commit", "rehearsal", "migration"),
          List.of("prefetch"),
          List.of("stores"));

  @Test
  void packagesUseOnlyTheRowsBelowThem() {
    var layers = layeredArchitecture().consideringOnlyDependenciesInLayers();
    layers =
        layers.layer("public").definedBy(ROOT).whereLayer("public").mayNotBeAccessedByAnyLayer();
    for (int row = 0; row < ROWS.size(); row++) {
      var below = ROWS.subList(0, row).stream().flatMap(List::stream).toArray(String[]::new);
      for (var name : ROWS.get(row)) {
        var layer = layers.layer(name).definedBy(ROOT + "." + name).whereLayer(name);
        layers = row == 0 ? layer.mayNotAccessAnyLayer() : layer.mayOnlyAccessLayers(below);
      }
    }
    layers.ensureAllClassesAreContainedInArchitecture().check(CLASSES);
  }

  @Test
  void onlyInternalsUsesReflectionOrSearchesTheStack() {
    noClasses()
        .that()
        .resideOutsideOfPackage(ROOT + ".internals")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Field.class, Constructor.class, StackWalker.class)
        .orShould()
        .callMethodWhere(
            describe(
                "a method is looked up by its name",
                call ->
                    call.getTargetOwner().isEquivalentTo(Class.class)
                        && call.getName().matches("get(Declared)?Methods?")))
        .check(CLASSES);
  }
}
