package dev.tidemark.flink.comparison;

import java.util.List;

/** On Flink 1.20 the backend has sync state only. */
final class StateApis {
  private StateApis() {}

  static List<StateApi> all() {
    return List.of(new StateApi());
  }
}
