package dev.tidemark.flink.internals;

import org.apache.flink.configuration.IllegalConfigurationException;
import org.apache.flink.runtime.util.EnvironmentInformation;

/**
 * Refuses a release of Flink on which this jar is not tested. The backend extends Flink's internal
 * classes and reads private fields, so on another release it could answer wrongly.
 */
public final class FlinkVersion {
  private FlinkVersion() {}

  public static void check() {
    check(EnvironmentInformation.getVersion());
  }

  /** Vendors add to the version, as in {@code 1.20.1-acme-3}. */
  static void check(String version) {
    if (!VersionedCalls.RELEASES.contains(version.replaceFirst("^(\\d+\\.\\d+).*", "$1"))) {
      throw new IllegalConfigurationException(
          "this tidemark-flink jar is for Flink %s, but this is Flink %s. docs/flink.md lists the jar for each release",
          String.join(" and ", VersionedCalls.RELEASES), version);
    }
  }
}
