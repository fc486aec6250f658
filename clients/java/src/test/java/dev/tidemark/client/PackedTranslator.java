package dev.tidemark.client;

import com.google.protobuf.ByteString;
import dev.tidemark.client.Wire.Request;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Turns one connection's packed reads into requests, and their replies into packed answers. */
final class PackedTranslator {
  private final Map<Short, Wire.Partition> handles = new HashMap<>();

  /** Each read must be of one store, and have its gets before its ranges. */
  List<Request> requests(byte[] payload) {
    var requests = new ArrayList<Request>();
    for (var entries = ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN);
        entries.hasRemaining(); ) {
      if (entries.get() == 1) {
        bind(entries);
      } else {
        requests.add(read(entries));
      }
    }
    return requests;
  }

  private void bind(ByteBuffer entry) {
    short handle = entry.getShort();
    var partition = Wire.Partition.newBuilder().setTask(entry.getInt());
    int jobBytes = entry.get() & 0xff;
    int storeBytes = entry.get() & 0xff;
    partition.setJobBytes(ByteString.copyFrom(entry, jobBytes));
    handles.put(handle, partition.setStoreBytes(ByteString.copyFrom(entry, storeBytes)).build());
  }

  private Request read(ByteBuffer entry) {
    boolean isCutOff = (entry.get() & 2) != 0;
    int queryBytes = entry.position(entry.position() + 2).getInt();
    var request = Request.newBuilder().setId(entry.getLong()).setCluster(entry.getLong());
    var read = request.getReadBuilder().setPacked(true).setMaxDeadRows(entry.getInt());
    var partition = handles.get(entry.getShort());
    read.setJob(partition.getJob()).setTask(partition.getTask()).setIsCutOff(isCutOff);
    var store = read.addStoresBuilder().setStore(partition.getStore());
    store
        .setIncarnation(entry.getLong())
        .setAtLeast(entry.getLong())
        .setStreamTimeMs(entry.getLong());
    for (int end = entry.position() + queryBytes; entry.position() < end; ) {
      int kind = entry.position(entry.position() + 2).get();
      var key = ByteString.copyFrom(entry, entry.getShort());
      if (kind == 0) {
        store.addKeys(key);
        continue;
      }
      var range = store.addRangesBuilder().setStart(key).setReverse(kind == 2);
      int endBytes = entry.getShort();
      if (endBytes >= 0) {
        range.setEnd(ByteString.copyFrom(entry, endBytes));
      }
      range.setLimit(entry.getInt());
    }
    return request.build();
  }

  /** The results are in reverse order, as a node may send them. */
  static byte[] answer(Request request, Wire.Answer answer) {
    var results = ByteString.EMPTY;
    int query = 0;
    for (var lookup : answer.getLookupsList()) {
      var row = new RecordPacker();
      row.add(new byte[0], lookup.getValue().toByteArray(), lookup.getWrittenMs());
      var rows = lookup.hasValue() ? ByteString.copyFrom(row.take().get(0)) : ByteString.EMPTY;
      results = result(query++, rows).concat(results);
    }
    query = request.getRead().getStores(0).getKeysCount();
    for (var page : answer.getPagesList()) {
      results =
          result(query++ | (page.getMore() ? Integer.MIN_VALUE : 0), page.getPacked())
              .concat(results);
    }
    var fields = buffer(42).putLong(request.getId()).putShort((short) 1).putInt(results.size());
    fields.put(new byte[12]).putLong(answer.getOffset()).putLong(answer.getEpoch());
    return ByteString.copyFrom(fields.array()).concat(results).toByteArray();
  }

  private static ByteString result(int query, ByteString rows) {
    return ByteString.copyFrom(buffer(8).putInt(query).putInt(rows.size()).array()).concat(rows);
  }

  private static ByteBuffer buffer(int size) {
    return ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
  }
}
