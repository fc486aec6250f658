package dev.tidemark.example;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.example.AuditResult.Promise;
import dev.tidemark.example.ExternalReader.Read;
import dev.tidemark.example.HistoryChecker.Life;
import dev.tidemark.example.HistoryChecker.Step;
import dev.tidemark.example.RecordedChangelog.Entry;
import dev.tidemark.example.StoreCall.Kind;
import dev.tidemark.example.StoreCall.Store;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A short audit, and a small history with one violation planted at a time. */
class FaultAuditTest {
  private static final String SHORT =
      "--dir target/trials --seconds 8 --rate 400 --tasks 2 --instances 2 --fail-one-commit-in 25"
          + " --faults instance_kill,node_kill,node_wiped,node_stop tidemark.memory.bytes=500000";

  private static final long LATER_MS = StoreCall.RETENTION_MS;

  // Life "a" commits input 1 and aborts input 2, which life "b" then commits.
  private final List<Step> first =
      steps(
          mark(1, "a.0:"),
          "1\tPUT 01 01 0 0 1\ta.1:\t[]",
          "1\tWINDOW_PUT 01 01 0 0 1\ta.2:\t[]",
          mark(2, "a.3:"),
          "2\tPUT 01 01 0 0 1\ta.4:\t[]",
          "2\tGET 01 01 0 0 1\t-\t[01=a.4:]");
  private final List<Step> second =
      steps(
          mark(2, "b.0:"),
          "2\tRANGE_BACK 00 ff 0 0 9\t-\t[7a=b.0:, 01=a.1:]",
          "2\tWINDOW_DELETE 01 01 %d %<d 1\t-\t[]".formatted(LATER_MS),
          "2\tWINDOWS 01 01 0 9 9\t-\t[]");
  private final List<Entry> values =
      new ArrayList<>(
          List.of(
              new Entry(0, 1, RecordingProcessor.MARK, "a.0:"),
              new Entry(1, 1, "01", "a.1:"),
              new Entry(6, 2, RecordingProcessor.MARK, "b.0:")));
  private final Map<String, String> page = new LinkedHashMap<>();
  private long pageOffset = 6;

  FaultAuditTest() {
    page.put("01", "a.1:");
    page.put(RecordingProcessor.MARK, "a.0:");
  }

  @Test
  void everyAnswerIsRightWhileInstancesCommitsAndNodesFail() throws Exception {
    FaultAudit.run(List.of(SHORT.split(" ")));
  }

  @Test
  void everyAnswerIsRightWithoutTransactionsAndWithTheStreamsProtocol() throws Exception {
    var mode = " processing.guarantee=at_least_once commit.interval.ms=1000 group.protocol=streams";
    FaultAudit.run(List.of((SHORT + mode).split(" ")));
  }

  @Test
  void aSoundHistoryPasses() {
    assertBroken();
  }

  @Test
  void aTaskThatMissesItsOwnWriteIsCaught() {
    answer(first, Kind.GET, "[01=a.1:]");
    assertBroken(Promise.FRESH);
  }

  @Test
  void aTaskThatSeesAnAbortedWriteIsCaught() {
    answer(second, Kind.RANGE_BACK, "[7a=b.0:, 01=a.4:]");
    assertBroken(Promise.FRESH);
  }

  @Test
  void aRangeInTheWrongOrderIsCaught() {
    answer(second, Kind.RANGE_BACK, "[01=a.1:, 7a=b.0:]");
    assertBroken(Promise.FRESH);
  }

  @Test
  void aWindowThatExpiresLateIsCaught() {
    answer(second, Kind.WINDOWS, "[" + window(0) + "=a.2:]");
    assertBroken(Promise.FRESH);
  }

  @Test
  void anExternalReadThatLacksARowIsCaught() {
    page.remove("01");
    assertBroken(Promise.EXACT_PREFIX);
  }

  @Test
  void anExternalReadOfAnAbortedWriteIsCaught() {
    page.put("01", "a.4:");
    assertBroken(Promise.EXACT_PREFIX);
  }

  @Test
  void anExternalReadBelowItsOffsetIsCaught() {
    pageOffset = 2;
    assertBroken(Promise.FRESH);
  }

  @Test
  void anInputThatIsLostIsCaught() {
    values.remove(2);
    assertBroken(Promise.SAVED);
  }

  @Test
  void aRecordThatItsCommitterNeverWroteIsCaught() {
    values.add(new Entry(7, 2, "01", "a.4:"));
    assertBroken(Promise.SAVED);
  }

  private void assertBroken(Promise... promises) {
    var windows =
        List.of(new Entry(0, 1, window(0), "a.2:"), new Entry(2, 2, window(LATER_MS), null));
    var logs = new EnumMap<Store, RecordedChangelog>(Store.class);
    logs.put(Store.VALUES, new RecordedChangelog(values, 9));
    logs.put(Store.WINDOWS, new RecordedChangelog(windows, 4));
    var lives = List.of(new Life("a", first), new Life("b", second));
    var read = new Read(Store.VALUES, 0, 3, "", false, 9, pageOffset, page, false);
    var result = new AuditResult();
    new HistoryChecker(List.of(1L, 2L), logs, lives, List.of(read)).check(result);
    assertEquals(List.of(promises), result.broken(), result.toString());
  }

  private static void answer(List<Step> steps, Kind kind, String answer) {
    steps.replaceAll(
        it -> it.call().kind() == kind ? new Step(it.input(), it.call(), null, answer) : it);
  }

  private static String mark(long input, String value) {
    return input + "\tPUT 7a 7a 0 0 1\t" + value + "\t[]";
  }

  private static String window(long start) {
    return StoreModel.row(Store.WINDOWS, "01", start, start);
  }

  private static List<Step> steps(String... lines) {
    return new ArrayList<>(List.of(lines).stream().map(Step::parse).toList());
  }
}
