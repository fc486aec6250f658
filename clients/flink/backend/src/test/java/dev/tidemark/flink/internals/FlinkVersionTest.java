package dev.tidemark.flink.internals;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.flink.SuiteBackend;
import org.apache.flink.configuration.IllegalConfigurationException;
import org.apache.flink.runtime.util.EnvironmentInformation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mockito.Mockito;

class FlinkVersionTest {
  private static void startOn(String version) {
    try (var flink = Mockito.mockStatic(EnvironmentInformation.class)) {
      flink.when(EnvironmentInformation::getVersion).thenReturn(version);
      new SuiteBackend();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.19.3", "1.2.0", "2.1.3", "2.4.0", "2.30.0", "<unknown>"})
  void anUntestedReleaseIsRefusedByName(String version) {
    var refusal = assertThrows(IllegalConfigurationException.class, () -> startOn(version));
    assertTrue(refusal.getMessage().contains("this is Flink " + version), refusal.getMessage());
  }

  @ParameterizedTest
  @ValueSource(strings = {".0", ".17", ".1-acme-3", "-SNAPSHOT"})
  void anyPatchOfATestedOneIsAccepted(String patch) {
    for (var release : VersionedCalls.RELEASES) {
      assertDoesNotThrow(() -> startOn(release + patch));
    }
  }
}
