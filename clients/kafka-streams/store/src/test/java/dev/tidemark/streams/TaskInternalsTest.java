package dev.tidemark.streams;

import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The private fields that {@code TaskInternals} uses do the same in older versions of Streams. */
class TaskInternalsTest {
  /** Other classes' tests that depend on those fields. */
  public record Story(List<String> args) implements Callable<String> {
    @Override
    public String call() {
      new UncommittedWritesTest().aBacklogIsCommittedBySize("exactly_once_v2");
      var outage = new OutageTest();
      try {
        outage.aThreadWithLocalStoresGivesUpAReadOnceTheGroupHasTakenItsTasks();
      } finally {
        outage.stop();
      }
      return "";
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"3.9.2", "4.2.2"})
  void tasksAreHeldAndGuarded(String version) throws Exception {
    OlderStreams.run(version, Story.class);
  }
}
