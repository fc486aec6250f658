package dev.tidemark.example;

import dev.tidemark.example.AuditResult.Promise;
import dev.tidemark.example.RecordedChangelog.Entry;
import dev.tidemark.example.StoreCall.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Without transactions, a changelog is not the truth: it has what zombies wrote. A write is
 * <em>late</em> if a life that began after its own has written before it. No late write may count.
 *
 * <p>A value names its life, so puts are judged by the lives' own records. A delete is late by its
 * header, and was logged again if no life with that header has recorded it.
 */
final class ZombieChecker {
  /** A delete that a life has recorded. */
  record Delete(String life, long input, String row) {}

  private final Map<String, List<Entry>> byRow = new HashMap<>();
  private final Set<Entry> late = new HashSet<>();
  private final List<Entry> loggedAgain = new ArrayList<>();

  private final Map<String, RecordedChangelog.Writer> writerOfLife = new HashMap<>();

  /** {@code began} has the changelog's end when each life on Tidemark began. */
  ZombieChecker(Store store, List<Entry> entries, Map<String, Long> began, List<Delete> deletes) {
    var values = new HashSet<String>();
    long latestLife = -1;
    var latestWriter = RecordedChangelog.Writer.NONE;
    for (Entry entry : entries) {
      byRow.computeIfAbsent(entry.row(), row -> new ArrayList<>()).add(entry);
      var writer = entry.writer();
      boolean isLate = writer != RecordedChangelog.Writer.NONE && writer.isBefore(latestWriter);
      latestWriter = latestWriter.isBefore(writer) ? writer : latestWriter;
      if (entry.value() != null && values.add(entry.value())) {
        String name = entry.value().substring(0, entry.value().indexOf('.'));
        writerOfLife.put(name, writer);
        Long life = began.get(name);
        isLate |= life != null && life < latestLife;
        latestLife = life == null ? latestLife : Math.max(latestLife, life);
      } else if (entry.value() != null && !isLate) {
        loggedAgain.add(entry);
      }
      if (isLate) {
        late.add(entry);
      }
    }
    findDeletesLoggedAgain(store, entries, deletes);
  }

  /** An owner has no row once that has expired, so such a delete is always right. */
  private void findDeletesLoggedAgain(Store store, List<Entry> entries, List<Delete> deletes) {
    var unmatched = new HashMap<Entry, List<String>>();
    for (Delete delete : deletes) {
      var record = new Entry(0, delete.input, delete.row, null);
      unmatched.computeIfAbsent(record, same -> new ArrayList<>()).add(delete.life);
    }
    var state = new StoreModel(store);
    for (Entry entry : entries) {
      if (entry.value() == null) {
        var writer = entry.writer();
        var record = new Entry(0, entry.input(), entry.row(), null);
        var lives = unmatched.getOrDefault(record, List.of());
        var life =
            lives.stream()
                .filter(it -> writerOfLife.getOrDefault(it, writer).equals(writer))
                .findFirst();
        life.ifPresent(lives::remove);
        if (life.isEmpty()
            && !isLate(entry)
            && followsAnothersWrite(entry)
            && state.isLive(entry.row())) {
          loggedAgain.add(entry);
        }
      }
      if (!isLate(entry)) {
        state.write(entry.row(), entry.value());
      }
    }
  }

  /** Only then is a row logged again. */
  private boolean followsAnothersWrite(Entry delete) {
    return delete.writer() != RecordedChangelog.Writer.NONE
        && byRow.get(delete.row()).stream()
            .filter(it -> it.offset() < delete.offset() && it.input() == delete.input())
            .anyMatch(it -> !it.writer().equals(delete.writer()));
  }

  boolean isLate(Entry entry) {
    return late.contains(entry);
  }

  void check(AuditResult result) {
    result.count("late writes of zombies", late.size());
    result.count("rows that were logged again", loggedAgain.size());
    for (var writes : byRow.values()) {
      Entry last = writes.get(writes.size() - 1);
      if (isLate(last)) {
        result.violate(Promise.SAVED, "a zombie has the last word on a row: " + last);
      }
    }
    result.count(
        "deletes that were logged again",
        loggedAgain.stream().filter(entry -> entry.value() == null).count());
    for (Entry entry : loggedAgain) {
      if (!restores(entry)) {
        var what = entry.value() == null ? "a rightful row is deleted: " : "an old value is back: ";
        result.violate(Promise.SAVED, what + entry);
      }
    }
  }

  /**
   * Whether it has the row's last rightful value. Its writer need not have seen others' since its
   * open.
   */
  private boolean restores(Entry again) {
    var writes = byRow.get(again.row());
    for (int at = writes.indexOf(again) - 1; at >= 0; at--) {
      Entry earlier = writes.get(at);
      if (isLate(earlier)) {
        continue;
      }
      if (Objects.equals(again.value(), earlier.value())) {
        return true;
      }
      if (earlier.offset() < again.writer().since() || earlier.writer().equals(again.writer())) {
        return false;
      }
    }
    return again.value() == null;
  }
}
