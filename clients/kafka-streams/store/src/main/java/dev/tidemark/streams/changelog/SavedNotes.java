package dev.tidemark.streams.changelog;

import dev.tidemark.streams.fencing.ProducerIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * What owners keep in Kafka for one changelog partition, as a committed offset. Its metadata has
 * four numbers of the last checkpoint, and then each earlier one's offset and four. The identity's
 * two follow, where Rust and earlier versions pass over them.
 *
 * @param checkpoints the last one last
 * @param identity of the last owner without transactions, or null
 */
record SavedNotes(List<RetentionCheckpoint> checkpoints, ProducerIdentity identity) {
  private static final SavedNotes NONE = new SavedNotes(List.of(), null);

  /** In place of the checkpoints, if there is none. */
  private static final String NO_CHECKPOINT = "none";

  static SavedNotes parse(OffsetAndMetadata offset) {
    if (offset == null) {
      return NONE;
    }
    try {
      var words = offset.metadata().split(" ");
      boolean hasCheckpoint = !words[0].equals(NO_CHECKPOINT);
      var numbers = Stream.of(words).skip(hasCheckpoint ? 0 : 1).map(Long::valueOf).toList();
      var found = new ArrayList<RetentionCheckpoint>();
      int at = 0;
      if (hasCheckpoint) {
        for (at = 4; at + 5 <= numbers.size(); at += 5) {
          found.add(parseCheckpoint(numbers.get(at), numbers.subList(at + 1, at + 5)));
        }
        found.add(parseCheckpoint(offset.offset(), numbers));
      }
      var identity =
          at + 2 == numbers.size()
              ? new ProducerIdentity(numbers.get(at), numbers.get(at + 1).shortValue())
              : null;
      return new SavedNotes(found, identity);
    } catch (NumberFormatException | IndexOutOfBoundsException anotherToolsText) {
      return NONE;
    }
  }

  private static RetentionCheckpoint parseCheckpoint(long offset, List<Long> numbers) {
    long keepsDeletesMs = numbers.size() > 2 ? numbers.get(2) : Long.MAX_VALUE;
    var store =
        new RetentionCheckpoint.Store(numbers.get(0), numbers.size() > 3 ? numbers.get(3) : 0);
    return new RetentionCheckpoint(store, offset, numbers.get(1), keepsDeletesMs);
  }

  OffsetAndMetadata toOffset() {
    var tail = identity == null ? "" : " " + identity.id() + " " + identity.epoch();
    if (checkpoints.isEmpty()) {
      return new OffsetAndMetadata(0, NO_CHECKPOINT + tail);
    }
    var last = checkpoints.get(checkpoints.size() - 1);
    var text = new StringBuilder(text(last));
    for (var earlier : checkpoints.subList(0, checkpoints.size() - 1)) {
      text.append(" " + earlier.offset() + " " + text(earlier));
    }
    return new OffsetAndMetadata(last.offset(), text + tail);
  }

  private static String text(RetentionCheckpoint saved) {
    var store = saved.store();
    return store.incarnation()
        + " "
        + saved.timeMs()
        + " "
        + saved.keepsDeletesMs()
        + " "
        + store.id();
  }
}
