package dev.tidemark.example;

import dev.tidemark.example.AuditResult.Promise;
import dev.tidemark.example.RecordedChangelog.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Without transactions, a changelog is not the truth: it has what zombies wrote. A write is
 * <em>late</em> if a life that began after its own has written before it. No late write may count.
 *
 * <p>A value names its life, so puts are judged by the lives' own records. A delete is judged by
 * its header.
 */
final class ZombieChecker {
  private final Map<String, List<Entry>> byRow = new HashMap<>();
  private final Set<Entry> late = new HashSet<>();
  private final List<Entry> loggedAgain = new ArrayList<>();

  /** {@code began} has the changelog's end when each life on Tidemark began. */
  ZombieChecker(List<Entry> entries, Map<String, Long> began) {
    var values = new HashSet<String>();
    long latestLife = -1;
    var latestWriter = RecordedChangelog.Writer.NONE;
    for (Entry entry : entries) {
      byRow.computeIfAbsent(entry.row(), row -> new ArrayList<>()).add(entry);
      var writer = entry.writer();
      boolean isLate = writer != RecordedChangelog.Writer.NONE && writer.isBefore(latestWriter);
      latestWriter = latestWriter.isBefore(writer) ? writer : latestWriter;
      if (entry.value() != null && values.add(entry.value())) {
        Long life = began.get(entry.value().substring(0, entry.value().indexOf('.')));
        isLate |= life != null && life < latestLife;
        latestLife = life == null ? latestLife : Math.max(latestLife, life);
      } else if (entry.value() != null && !isLate) {
        loggedAgain.add(entry);
      }
      if (isLate) {
        late.add(entry);
      }
    }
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
    loggedAgain.stream()
        .filter(entry -> !restores(entry))
        .forEach(entry -> result.violate(Promise.SAVED, "an old value is back: " + entry));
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
      if (again.value().equals(earlier.value())) {
        return true;
      }
      if (earlier.offset() < again.writer().since() || earlier.writer().equals(again.writer())) {
        return false;
      }
    }
    return false;
  }
}
