package dev.tidemark.streams.stores;

import dev.tidemark.client.RecordPacker;
import dev.tidemark.streams.FakeStreamThread;

/** The same where scans must find all rows, since one key was too long for the index. */
class RowsByTimeWithoutIndexTest extends RowsByTimeTest {
  @Override
  Store prepared(FakeStreamThread thread, Store store) {
    var key = new Key(0, 0, "k".repeat(RecordPacker.MAX_KEY_BYTES - 20));
    super.prepared(thread, store).put(key, "v");
    store.put(key, null);
    return store;
  }
}
