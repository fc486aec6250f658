package dev.tidemark.example;

import dev.tidemark.example.AuditResult.Promise;
import dev.tidemark.example.ExternalReader.Read;
import dev.tidemark.example.RecordedChangelog.Entry;
import dev.tidemark.example.StoreCall.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One task's recorded history: its changelogs, its processors' lives, and external reads.
 *
 * <p>Streams commits an input's offset with its writes. So a life must begin with the committed
 * writes of all earlier inputs and no others, and each of its reads has exactly one right answer.
 * That is true of a fenced life too. The check trusts nothing that the store reports.
 *
 * <p>Without transactions, all that a changelog has is committed, but for a zombie's late writes. A
 * life must then begin with a prefix of it that has all that was there when the task was assigned.
 * The store says which prefix, and a wrong claim can only fail the check.
 *
 * @param inputs the timestamps of the task's input, all of which is committed
 */
record HistoryChecker(
    List<Long> inputs, Map<Store, RecordedChangelog> logs, List<Life> lives, List<Read> reads) {
  record Step(long input, StoreCall call, String written, String answer) {
    static Step parse(String line) {
      String[] parts = line.split("\t");
      String written = parts[2].equals("-") ? null : parts[2];
      return new Step(Long.parseLong(parts[0]), StoreCall.parse(parts[1]), written, parts[3]);
    }
  }

  /**
   * Where a life's store began, without transactions.
   *
   * @param due the changelog's end when Streams began to restore it
   * @param claimed the store's offset before the life's first write
   */
  record Beginning(long due, long claimed) {}

  /** {@code unanswered} is a delete that the life had begun when it ended. It may be null. */
  record Life(String name, List<Step> steps, Map<Store, Beginning> beginnings, Step unanswered) {
    Life(String name, List<Step> steps, Map<Store, Beginning> beginnings) {
      this(name, steps, beginnings, null);
    }

    Life(String name, List<Step> steps) {
      this(name, steps, Map.of());
    }

    /** Leaves out a last line that a kill has cut short. */
    static Life read(Path file) throws IOException {
      String text = Files.readString(file);
      var steps = new ArrayList<Step>();
      var beginnings = new EnumMap<Store, Beginning>(Store.class);
      Step unanswered = null;
      for (String line : text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
        if (line.startsWith(RecordingProcessor.BEGINS)) {
          String[] parts = line.split("\t");
          var beginning = new Beginning(Long.parseLong(parts[2]), Long.parseLong(parts[3]));
          beginnings.put(Store.valueOf(parts[1]), beginning);
        } else if (line.startsWith(RecordingProcessor.DELETING)) {
          unanswered = Step.parse(line.substring(RecordingProcessor.DELETING.length()));
        } else {
          steps.add(Step.parse(line));
          unanswered = null;
        }
      }
      return new Life(file.getFileName().toString(), steps, beginnings, unanswered);
    }
  }

  static List<Life> lives(Path folder, int task) throws IOException {
    var lives = new ArrayList<Life>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        if (file.getFileName().toString().startsWith(task + "-")) {
          lives.add(Life.read(file));
        }
      }
    }
    lives.removeIf(life -> life.steps.isEmpty());
    lives.sort(Comparator.comparing(life -> life.steps.get(0).input));
    return lives;
  }

  void check(AuditResult result) {
    checkLogs(result);
    var states = new EnumMap<Store, Replay>(Store.class);
    logs.forEach((store, log) -> states.put(store, new Replay(store, log)));
    for (Life life : onTidemark().toList()) {
      var views = new EnumMap<Store, StoreModel>(Store.class);
      long first = life.steps.get(0).input;
      states.forEach(
          (store, log) -> views.put(store, new StoreModel(log.at(it -> it.input() < first))));
      checkAnswers(life, views, result);
    }
    checkReads(result);
  }

  void checkWithoutTransactions(AuditResult result) {
    var rightfulLogs = new EnumMap<Store, RecordedChangelog>(Store.class);
    logs.forEach(
        (store, log) -> {
          var begun = new HashMap<String, Long>();
          onTidemark().forEach(life -> begun.put(life.name, life.beginnings.get(store).due));
          var zombies = new ZombieChecker(store, log.entries(), begun, deletes(store));
          zombies.check(result);
          var rightful = log.entries().stream().filter(it -> !zombies.isLate(it)).toList();
          rightfulLogs.put(store, new RecordedChangelog(rightful, log.end()));
          var state = new Replay(store, rightfulLogs.get(store));
          var byOffset = Comparator.comparing((Life life) -> life.beginnings.get(store).claimed);
          for (Life life : onTidemark().sorted(byOffset).toList()) {
            Beginning began = life.beginnings.get(store);
            if (log.entries().stream()
                .anyMatch(it -> it.offset() >= began.claimed && it.offset() < began.due)) {
              result.violate(Promise.FRESH, "life %s, %s: %s".formatted(life.name, store, began));
            }
            var view = new StoreModel(state.at(it -> it.offset() < began.claimed));
            var own = life.steps.stream().filter(step -> step.call.kind().store == store);
            checkAnswers(
                new Life(life.name + " " + store, own.toList()), Map.of(store, view), result);
          }
        });
    checkEachInputIsLogged(rightfulLogs, result);
    checkReads(result);
  }

  private List<ZombieChecker.Delete> deletes(Store store) {
    var deletes = new ArrayList<ZombieChecker.Delete>();
    for (Life life : lives) {
      Stream.concat(life.steps.stream(), Stream.ofNullable(life.unanswered))
          .filter(step -> step.call.kind().store == store && step.call.kind().deletes())
          .forEach(step -> deletes.add(new ZombieChecker.Delete(life.name, step.input, row(step))));
    }
    return deletes;
  }

  private Stream<Life> onTidemark() {
    return lives.stream().filter(life -> !life.name.endsWith(RecordingProcessor.ON_ROCKSDB));
  }

  /** Some life has made all its calls for each input, and none of those writes is lost or late. */
  private void checkEachInputIsLogged(Map<Store, RecordedChangelog> rightful, AuditResult result) {
    var logged = new EnumMap<Store, Set<Entry>>(Store.class);
    rightful.forEach(
        (store, log) -> {
          var entries =
              log.entries().stream().map(it -> new Entry(0, it.input(), it.row(), it.value()));
          logged.put(store, entries.collect(Collectors.toSet()));
          result.count("committed writes", log.entries().size());
        });
    Predicate<Step> isLogged =
        step ->
            logged
                .get(step.call.kind().store)
                .contains(new Entry(0, step.input, row(step), step.written));
    var saved = new HashSet<Long>();
    for (Life life : lives) {
      result.count("lives", 1);
      for (var steps : life.steps.stream().collect(Collectors.groupingBy(Step::input)).values()) {
        if (steps.size() == 1 + RecordingProcessor.CALLS_PER_INPUT
            && steps.stream().filter(HistoryChecker::isWrite).allMatch(isLogged)) {
          result.count(saved.add(steps.get(0).input) ? "committed inputs" : "repeated inputs", 1);
        }
      }
    }
    inputs.stream()
        .filter(input -> !saved.contains(input))
        .forEach(input -> result.violate(Promise.SAVED, "the log lacks writes of input " + input));
  }

  private void checkReads(AuditResult result) {
    var states = new EnumMap<Store, Replay>(Store.class);
    logs.forEach((store, log) -> states.put(store, new Replay(store, log)));
    for (Read read : reads.stream().sorted(Comparator.comparing(Read::offset)).toList()) {
      checkRead(read, states.get(read.store()).at(it -> it.offset() < read.offset()), result);
    }
  }

  /** Each input was committed by one life, with just the writes which that life has recorded. */
  private void checkLogs(AuditResult result) {
    var marks =
        logs.get(Store.VALUES).entries().stream()
            .filter(it -> it.row().equals(RecordingProcessor.MARK));
    var committers = new HashMap<Long, String>();
    var committed = new ArrayList<Long>();
    marks.forEach(
        mark -> {
          committed.add(mark.input());
          committers.put(mark.input(), mark.value().substring(0, mark.value().indexOf('.')));
        });
    compare(inputs, committed, "inputs", result, input -> " by " + committers.get(input));
    var writes = new EnumMap<Store, List<Entry>>(Store.class);
    logs.keySet().forEach(store -> writes.put(store, new ArrayList<>()));
    for (Life life : lives) {
      long aborted = 0;
      for (Step step : life.steps) {
        if (!life.name.equals(committers.get(step.input))) {
          aborted++;
        } else if (isWrite(step)) {
          writes.get(step.call.kind().store).add(new Entry(0, step.input, row(step), step.written));
        }
      }
      result.count("lives", 1);
      result.count("lives that ended in an abort", aborted > 0 ? 1 : 0);
      result.count("calls in aborted transactions", aborted);
    }
    logs.forEach(
        (store, log) -> {
          var found =
              log.entries().stream().map(it -> new Entry(0, it.input(), it.row(), it.value()));
          writes.get(store).sort(Comparator.comparing(Entry::input));
          compare(writes.get(store), found.toList(), "writes", result, entry -> "");
        });
  }

  private static <T> void compare(
      List<T> made, List<T> logged, String what, AuditResult result, Function<T, String> whose) {
    result.count("committed " + what, logged.size());
    for (int i = 0; i < Math.max(made.size(), logged.size()); i++) {
      T due = i < made.size() ? made.get(i) : null;
      T found = i < logged.size() ? logged.get(i) : null;
      if (!Objects.equals(due, found)) {
        String how = "of the %s, number %d is %s%s in the log, not %s";
        result.violate(Promise.SAVED, how.formatted(what, i, found, whose.apply(found), due));
        return;
      }
    }
  }

  private static void checkAnswers(Life life, Map<Store, StoreModel> views, AuditResult result) {
    long rows = 0;
    for (int line = 0; line < life.steps.size(); line++) {
      Step step = life.steps.get(line);
      StoreModel view = views.get(step.call.kind().store);
      List<String> due = view.answer(step.call);
      rows += due.size();
      if (!StoreModel.summary(due).equals(step.answer)) {
        result.violate(
            Promise.FRESH,
            "life %s, line %d of %d: %s got %s, not %s"
                .formatted(
                    life.name,
                    line + 1,
                    life.steps.size(),
                    step.call,
                    step.answer,
                    StoreModel.summary(due)));
      }
      if (isWrite(step)) {
        view.write(row(step), step.written);
      }
    }
    result.count("calls", life.steps.size());
    result.count("rows in their answers", rows);
  }

  /** Tidemark keeps a row somewhat longer than Kafka shows it, so only live ones must be there. */
  private void checkRead(Read read, StoreModel state, AuditResult result) {
    result.count("external reads", 1);
    result.count("rows in external reads", read.rows().size());
    String what =
        "%s/%d from %s at %d".formatted(read.store(), read.task(), read.start(), read.offset());
    if (read.offset() < read.atLeast()) {
      result.violate(Promise.FRESH, what + " is below " + read.atLeast());
    }
    var range =
        read.isReverse()
            ? state.rows.headMap(read.start(), false).descendingMap()
            : state.rows.tailMap(read.start(), true);
    var due = new ArrayList<String>();
    for (var row : range.entrySet()) {
      if ((read.hasMore() || read.rows().size() == read.limit())
          && due.size() == read.rows().size()) {
        break;
      }
      if (state.isLive(row.getKey()) || read.rows().containsKey(row.getKey())) {
        due.add(row.toString());
      }
    }
    var got = read.rows().entrySet().stream().map(Object::toString).toList();
    if (!got.equals(due) || read.offset() > logs.get(read.store()).end()) {
      String how = " got %s, not %s".formatted(StoreModel.summary(got), StoreModel.summary(due));
      result.violate(Promise.EXACT_PREFIX, what + how);
    }
  }

  private static boolean isWrite(Step step) {
    return step.call.kind().puts() || step.call.kind().deletes();
  }

  private static String row(Step step) {
    return StoreModel.row(
        step.call.kind().store, step.call.key(), step.call.from(), step.call.to());
  }

  /** Goes through a changelog, forwards only. */
  private static final class Replay {
    private final StoreModel state;
    private final List<Entry> entries;
    private int next;

    Replay(Store store, RecordedChangelog log) {
      state = new StoreModel(store);
      entries = log.entries();
    }

    StoreModel at(Predicate<Entry> isBefore) {
      for (; next < entries.size() && isBefore.test(entries.get(next)); next++) {
        state.write(entries.get(next).row(), entries.get(next).value());
      }
      return state;
    }
  }
}
