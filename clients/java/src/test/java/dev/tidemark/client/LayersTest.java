package dev.tidemark.client;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The layers that ARCHITECTURE.md lists for the Java client. */
class LayersTest {
  private static final String ROOT = "dev.tidemark.client";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .importUrl(Client.class.getProtectionDomain().getCodeSource().getLocation());

  @Test
  void packagesUseOnlyTheLayersBelowThem() {
    var handles =
        belongToAnyOf(
            Client.class,
            Partition.class,
            ReadBatch.class,
            Lookahead.class,
            PageCursor.class,
            JobLock.class,
            Snapshots.class,
            ExternalReader.class,
            StoredRows.class,
            OpenWithoutLog.class);
    var layers = layeredArchitecture().consideringOnlyDependenciesInLayers();
    layers = layers.layer("handles").definedBy(handles);
    layers = layers.layer("words").definedBy(resideInAPackage(ROOT).and(not(handles)));
    for (var name :
        List.of(
            "transport", "route", "pages", "tail", "cache", "filter", "state", "send", "read")) {
      layers = layers.layer(name).definedBy(ROOT + "." + name + "..");
    }
    layers = layers.whereLayer("words").mayNotAccessAnyLayer();
    layers = layers.whereLayer("transport").mayOnlyAccessLayers("words");
    layers = layers.whereLayer("route").mayOnlyAccessLayers("words", "transport");
    layers = layers.whereLayer("pages").mayOnlyAccessLayers("words");
    layers = layers.whereLayer("tail").mayOnlyAccessLayers("words", "pages");
    layers = layers.whereLayer("cache").mayOnlyAccessLayers("words", "pages");
    layers = layers.whereLayer("filter").mayOnlyAccessLayers("words", "pages", "tail");
    layers =
        layers.whereLayer("state").mayOnlyAccessLayers("words", "pages", "tail", "cache", "filter");
    layers = layers.whereLayer("send").mayOnlyBeAccessedByLayers("handles");
    layers = layers.whereLayer("read").mayOnlyBeAccessedByLayers("handles");
    layers = layers.whereLayer("handles").mayNotBeAccessedByAnyLayer();
    layers.ensureAllClassesAreContainedInArchitecture().check(CLASSES);
  }

  /** {@link Backoff#pause} is for a stream processor's own threads. */
  @Test
  void timeComesOnlyFromTheClock() {
    var ambient =
        "nanoTime|currentTimeMillis|now|sleep|timedWait|parkNanos|orTimeout|completeOnTimeout"
            + "|delayedExecutor|pause";
    noClasses()
        .that()
        .doNotBelongToAnyOf(SystemClock.class, Backoff.class)
        .should()
        .callMethodWhere(target(nameMatching(ambient)))
        .check(CLASSES);
  }

  @Test
  void onlyTheTransportKnowsSockets() {
    noClasses()
        .that()
        .resideOutsideOfPackage(ROOT + ".transport..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "javax.net..")
        .check(CLASSES);
  }
}
