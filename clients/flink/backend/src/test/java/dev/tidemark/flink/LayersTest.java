package dev.tidemark.flink;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.library.Architectures;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The layers that ARCHITECTURE.md lists for the Flink backend. */
class LayersTest {
  private static final String ROOT = "dev.tidemark.flink";
  private static final List<List<String>> ROWS =
      List.of(
          List.of(".config", ".rows", ".internals"),
          List.of(".cluster", ".cache"),
          List.of(".store"),
          List.of(".table"),
          List.of(".prefetch"),
          List.of(".checkpoint", ".savepoint", ".sync", ".async", ".timers"),
          List.of(""));

  private static boolean isLeftOut(String name) {
    return name.endsWith(".async") && !TestJob.HAS_ASYNC_STATE;
  }

  @Test
  void aPackageUsesOnlyTheRowsAboveIt() {
    var layers = Architectures.layeredArchitecture().consideringOnlyDependenciesInLayers();
    var above = new ArrayList<String>();
    for (var row : ROWS) {
      var packages = row.stream().map(ROOT::concat).toList();
      for (var name : packages) {
        var layer =
            (isLeftOut(name) ? layers.optionalLayer(name) : layers.layer(name))
                .definedBy(name)
                .whereLayer(name);
        layers =
            above.isEmpty()
                ? layer.mayNotAccessAnyLayer()
                : layer.mayOnlyAccessLayers(above.toArray(String[]::new));
      }
      above.addAll(packages);
    }
    var code = TidemarkStateBackend.class.getProtectionDomain().getCodeSource().getLocation();
    layers
        .ensureAllClassesAreContainedInArchitecture()
        .check(new ClassFileImporter().importUrl(code));
  }
}
