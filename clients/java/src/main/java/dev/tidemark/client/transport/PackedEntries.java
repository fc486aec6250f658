package dev.tidemark.client.transport;

import static dev.tidemark.client.transport.Constants.MAX_HANDLES;

import dev.tidemark.client.Wire;
import java.util.LinkedHashMap;
import java.util.Map;

/** Packs one connection's reads, and binds a handle to each partition that they name. No I/O. */
final class PackedEntries {
  private static final byte READ = 0;
  private static final byte BIND = 1;
  private static final byte NO_FLAGS = 0;
  private static final byte IS_CUT_OFF = 2;
  private static final int BIND_FIELD_BYTES = 9;
  private static final int READ_FIELD_BYTES = 54;

  /** The next frame's. */
  final GrowingBuffer payload = new GrowingBuffer();

  /** The least recently used is first, and is bound anew when there are too many. */
  private final Map<Wire.Partition, Short> handles = new LinkedHashMap<>(16, 0.75f, true);

  static int sizeOf(PackedRead read) {
    return READ_FIELD_BYTES + read.queries().packed.length();
  }

  void add(long id, long cluster, PackedRead read) {
    short handle = handleOf(read.partition());
    var queries = read.queries().packed;
    var entry = payload.withRoom(sizeOf(read));
    entry.put(READ).put(read.isCutOff() ? IS_CUT_OFF : NO_FLAGS);
    entry.putShort((short) 1).putInt(queries.length());
    entry.putLong(id).putLong(cluster).putInt(read.maxDeadRows());
    // No stream time, since an open iterator still shows the rows that have expired meanwhile.
    entry.putShort(handle).putLong(read.incarnation()).putLong(read.atLeast()).putLong(0);
    entry.put(queries.array(), 0, queries.length());
  }

  private short handleOf(Wire.Partition partition) {
    var bound = handles.get(partition);
    if (bound != null) {
      return bound;
    }
    short handle = (short) handles.size();
    if (handles.size() == MAX_HANDLES) {
      handle = handles.remove(handles.keySet().iterator().next());
    }
    handles.put(partition, handle);
    var job = partition.getJobBytes().toByteArray();
    var store = partition.getStoreBytes().toByteArray();
    var entry = payload.withRoom(BIND_FIELD_BYTES + job.length + store.length);
    entry.put(BIND).putShort(handle).putInt(partition.getTask());
    entry.put((byte) job.length).put((byte) store.length).put(job).put(store);
    return handle;
  }
}
