package dev.tidemark.example;

import dev.tidemark.example.Call.Store;
import dev.tidemark.example.Changelog.Entry;
import dev.tidemark.example.ExternalReader.Read;
import dev.tidemark.example.Verdict.Promise;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * All that is known of one task: its changelogs, its lives, and what was read from outside.
 *
 * <p>Streams commits an input's offset with its writes. So a life must begin with the committed
 * writes of all earlier inputs and no others, and each of its reads has exactly one right answer.
 * That holds for a life that has been superseded too. No word of the store is taken for any of it.
 *
 * @param inputs the timestamps of the task's input, all of which is committed
 */
record History(List<Long> inputs, Map<Store, Changelog> logs, List<Life> lives, List<Read> reads) {
  record Step(long input, Call call, String written, String answer) {
    static Step parse(String line) {
      String[] parts = line.split("\t");
      String written = parts[2].equals("-") ? null : parts[2];
      return new Step(Long.parseLong(parts[0]), Call.parse(parts[1]), written, parts[3]);
    }
  }

  record Life(String name, List<Step> steps) {
    /** Leaves out a last line that a kill has cut short. */
    static Life read(Path file) throws IOException {
      String text = Files.readString(file);
      var lines = text.substring(0, text.lastIndexOf('\n') + 1).lines();
      return new Life(file.getFileName().toString(), lines.map(Step::parse).toList());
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

  void check(Verdict verdict) {
    checkLogs(verdict);
    var states = new EnumMap<Store, Replay>(Store.class);
    logs.forEach((store, log) -> states.put(store, new Replay(store, log)));
    for (Life life : lives.stream().filter(it -> !it.name.endsWith(Probe.ON_ROCKSDB)).toList()) {
      var views = new EnumMap<Store, Model>(Store.class);
      long first = life.steps.get(0).input;
      states.forEach((store, log) -> views.put(store, new Model(log.at(it -> it.input() < first))));
      checkAnswers(life, views, verdict);
    }
    logs.forEach((store, log) -> states.put(store, new Replay(store, log)));
    for (Read read : reads.stream().sorted(Comparator.comparing(Read::offset)).toList()) {
      checkRead(read, states.get(read.store()).at(it -> it.offset() < read.offset()), verdict);
    }
  }

  /** Each input was committed by one life, with just the writes which that life has recorded. */
  private void checkLogs(Verdict verdict) {
    var marks = logs.get(Store.VALUES).entries().stream().filter(it -> it.row().equals(Probe.MARK));
    var committers = new HashMap<Long, String>();
    var committed = new ArrayList<Long>();
    marks.forEach(
        mark -> {
          committed.add(mark.input());
          committers.put(mark.input(), mark.value().substring(0, mark.value().indexOf('.')));
        });
    compare(inputs, committed, "inputs", verdict, input -> " by " + committers.get(input));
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
      verdict.count("lives", 1);
      verdict.count("lives that ended in an abort", aborted > 0 ? 1 : 0);
      verdict.count("calls in aborted transactions", aborted);
    }
    logs.forEach(
        (store, log) -> {
          var found =
              log.entries().stream().map(it -> new Entry(0, it.input(), it.row(), it.value()));
          writes.get(store).sort(Comparator.comparing(Entry::input));
          compare(writes.get(store), found.toList(), "writes", verdict, entry -> "");
        });
  }

  private static <T> void compare(
      List<T> made, List<T> logged, String what, Verdict verdict, Function<T, String> whose) {
    verdict.count("committed " + what, logged.size());
    for (int i = 0; i < Math.max(made.size(), logged.size()); i++) {
      T due = i < made.size() ? made.get(i) : null;
      T found = i < logged.size() ? logged.get(i) : null;
      if (!Objects.equals(due, found)) {
        String how = "of the %s, number %d is %s%s in the log, not %s";
        verdict.violate(Promise.SAVED, how.formatted(what, i, found, whose.apply(found), due));
        return;
      }
    }
  }

  private static void checkAnswers(Life life, Map<Store, Model> views, Verdict verdict) {
    long rows = 0;
    for (int line = 0; line < life.steps.size(); line++) {
      Step step = life.steps.get(line);
      Model view = views.get(step.call.kind().store);
      List<String> due = view.answer(step.call);
      rows += due.size();
      if (!Model.summary(due).equals(step.answer)) {
        verdict.violate(
            Promise.FRESH,
            "life %s, line %d of %d: %s got %s, not %s"
                .formatted(
                    life.name,
                    line + 1,
                    life.steps.size(),
                    step.call,
                    step.answer,
                    Model.summary(due)));
      }
      if (isWrite(step)) {
        view.write(row(step), step.written);
      }
    }
    verdict.count("calls", life.steps.size());
    verdict.count("rows in their answers", rows);
  }

  /** Tidemark keeps a row somewhat longer than Kafka shows it, so only live ones must be there. */
  private void checkRead(Read read, Model state, Verdict verdict) {
    verdict.count("external reads", 1);
    verdict.count("rows in external reads", read.rows().size());
    String what =
        "%s/%d from %s at %d".formatted(read.store(), read.task(), read.start(), read.offset());
    if (read.offset() < read.atLeast()) {
      verdict.violate(Promise.FRESH, what + " is below " + read.atLeast());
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
      String how = " got %s, not %s".formatted(Model.summary(got), Model.summary(due));
      verdict.violate(Promise.EXACT_PREFIX, what + how);
    }
  }

  private static boolean isWrite(Step step) {
    return step.call.kind().puts() || step.call.kind().deletes();
  }

  private static String row(Step step) {
    return Model.row(step.call.kind().store, step.call.key(), step.call.from(), step.call.to());
  }

  /** Goes through a changelog, forwards only. */
  private static final class Replay {
    private final Model state;
    private final List<Entry> entries;
    private int next;

    Replay(Store store, Changelog log) {
      state = new Model(store);
      entries = log.entries();
    }

    Model at(Predicate<Entry> isBefore) {
      for (; next < entries.size() && isBefore.test(entries.get(next)); next++) {
        state.write(entries.get(next).row(), entries.get(next).value());
      }
      return state;
    }
  }
}
