package dev.tidemark.example;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.example.AuditResult.Promise;
import dev.tidemark.example.HistoryChecker.Beginning;
import dev.tidemark.example.HistoryChecker.Life;
import dev.tidemark.example.HistoryChecker.Step;
import dev.tidemark.example.RecordedChangelog.Entry;
import dev.tidemark.example.StoreCall.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Life "a" saves input 1. Life "b" begins after that, and saves input 2. */
class AtLeastOnceHistoryTest {
  private final List<Entry> log =
      new ArrayList<>(List.of(new Entry(0, 1, "01", "a.0:"), new Entry(1, 2, "01", "b.0:")));

  private static Life life(String name, long input, Beginning began, String answer) {
    var get = Step.parse(input + "\tGET 01 01 0 0 1\t-\t" + answer);
    var steps = new ArrayList<>(Collections.nCopies(RecordingProcessor.CALLS_PER_INPUT, get));
    steps.add(Step.parse(input + "\tPUT 01 01 0 0 1\t" + name + ".0:\t[]"));
    return new Life(name, steps, Map.of(Store.VALUES, began));
  }

  private final List<Life> laterLives = new ArrayList<>();

  private List<Promise> broken(long claimed, String answer) {
    var first = life("a", 1, new Beginning(0, 0), "[]");
    var second = life("b", 2, new Beginning(1, claimed), answer);
    var logs = Map.of(Store.VALUES, new RecordedChangelog(log, 2));
    var result = new AuditResult();
    var lives = new ArrayList<>(List.of(first, second));
    lives.addAll(laterLives);
    new HistoryChecker(List.of(1L, 2L), logs, lives, List.of()).checkWithoutTransactions(result);
    return result.broken();
  }

  @Test
  void aSoundHistoryPasses() {
    assertEquals(List.of(), broken(1, "[01=a.0:]"));
  }

  @Test
  void aTaskThatMissesAnEarlierOwnersWriteIsCaughtWhateverItsStoreClaims() {
    assertEquals(List.of(Promise.FRESH), broken(1, "[]"));
    assertEquals(List.of(Promise.FRESH), broken(0, "[]"));
  }

  @Test
  void aZombiesWriteThatStandsIsCaught() {
    log.add(new Entry(2, 2, "01", "a.1:"));
    assertEquals(List.of(Promise.SAVED), broken(1, "[01=a.0:]"));
    log.add(new Entry(3, 2, "01", "b.0:"));
    assertEquals(List.of(), broken(1, "[01=a.0:]"));
  }

  @Test
  void anOldValueThatIsLoggedAgainIsCaught() {
    log.add(new Entry(2, 2, "01", "a.1:"));
    log.add(new Entry(3, 1, "01", "a.0:"));
    assertEquals(List.of(Promise.SAVED), broken(1, "[01=a.0:]"));
  }

  /** Life "a" writes {@code row} late, and the owner answers with a delete. */
  private void logDeleteAfterZombie(String row) {
    var zombie = new RecordedChangelog.Writer(0, 1);
    var owner = new RecordedChangelog.Writer(1, 2);
    log.set(0, new Entry(0, 1, "01", "a.0:", zombie));
    log.set(1, new Entry(1, 2, "01", "b.0:", owner));
    log.add(new Entry(2, 3, row, "a.1:", zombie));
    log.add(new Entry(3, 3, row, null, owner));
  }

  @Test
  void aDeleteThatIsLoggedAgainIsCaughtIfTheOwnerHadTheRow() {
    logDeleteAfterZombie("01");
    assertEquals(List.of(Promise.SAVED), broken(1, "[01=a.0:]"));
  }

  @Test
  void itIsRightIfOnlyTheZombieHadTheRow() {
    logDeleteAfterZombie("02");
    assertEquals(List.of(), broken(1, "[01=a.0:]"));
  }

  @Test
  void soIsADeleteThatALifeHasAskedFor() {
    logDeleteAfterZombie("01");
    log.set(3, new Entry(3, 3, "01", null, new RecordedChangelog.Writer(3, 3)));
    var delete = Step.parse("3\tDELETE 01 01 0 0 1\t-\t[01=b.0:]");
    laterLives.add(new Life("c", List.of(delete), Map.of(Store.VALUES, new Beginning(3, 3))));
    assertEquals(List.of(), broken(1, "[01=a.0:]"));
  }

  /** Life "c" deletes a row for input 3, which "a" has had too. Its file has {@code lastLines}. */
  private List<Promise> brokenByDelete(Path folder, String lastLines) throws IOException {
    logDeleteAfterZombie("01");
    log.set(3, new Entry(3, 3, "01", null, new RecordedChangelog.Writer(3, 3)));
    var lines = RecordingProcessor.BEGINS + "VALUES\t3\t3\n3\tGET 02 02 0 0 1\t-\t[]\n";
    laterLives.add(Life.read(Files.writeString(folder.resolve("c"), lines + lastLines)));
    return broken(1, "[01=a.0:]");
  }

  @Test
  void soIsOneInWhichItsLifeWasKilled(@TempDir Path folder) throws IOException {
    var line = RecordingProcessor.DELETING + "3\tDELETE 01 01 0 0 1\t-\t-\n";
    assertEquals(List.of(), brokenByDelete(folder, line));
  }

  @Test
  void butNotOneThatItsLifeHadNotBegun(@TempDir Path folder) throws IOException {
    assertEquals(List.of(Promise.SAVED), brokenByDelete(folder, ""));
  }

  /** Life "b" is the rightful owner, but its header says otherwise. */
  @Test
  void anInputWhoseOnlyWriteIsTakenForAZombiesIsCaught() {
    log.set(0, new Entry(0, 1, "01", "a.0:", new RecordedChangelog.Writer(0, 2)));
    log.set(1, new Entry(1, 2, "01", "b.0:", new RecordedChangelog.Writer(0, 1)));
    log.add(new Entry(2, 1, "01", "a.0:", new RecordedChangelog.Writer(2, 3)));
    assertEquals(List.of(Promise.SAVED), broken(1, "[01=a.0:]"));
  }

  @Test
  void anInputWhoseWriteIsLostIsCaught() {
    log.remove(1);
    assertEquals(List.of(Promise.SAVED), broken(1, "[01=a.0:]"));
  }
}
