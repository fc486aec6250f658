package dev.tidemark.streams.stores;

import static dev.tidemark.streams.stores.Constants.MAX_RUN_BUFFER_BYTES;
import static dev.tidemark.streams.stores.Constants.MIN_RUN_BUFFER_BYTES;

import dev.tidemark.client.Row;
import dev.tidemark.streams.rows.RowLayout;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The rows of an emission that has not committed, so that its next attempt asks no node. This is an
 * external merge sort by {@link RowLayout#timeOrder}: what outgrows its memory becomes a sorted run
 * in a temporary file. Of a key's versions the last one counts. Only the stream thread uses it.
 */
final class DueRows {
  /** A row's entry in a tree, or a run's objects. */
  private static final int ENTRY_BYTES = 64;

  private static final int DELETED = -1;

  /** The latest time that it is for. */
  final long until;

  private final RowLayout layout;
  private final Path folder;
  private final LongSupplier limitBytes;
  private final Comparator<byte[]> order;
  private final TreeMap<byte[], Row> recent;

  /** By their next keys, and then the newest first. */
  private final PriorityQueue<Run> runs;

  private long recentBytes;
  private long runBytes;

  /** Null until the first run. */
  private FileChannel file;

  DueRows(RowLayout layout, long until, Path folder, LongSupplier limitBytes) {
    this.layout = layout;
    this.until = until;
    this.folder = folder;
    this.limitBytes = limitBytes;
    order = layout.timeOrder();
    recent = new TreeMap<>(order);
    runs =
        new PriorityQueue<>(
            Comparator.comparing((Run run) -> run.key, order).thenComparingLong(run -> -run.end));
  }

  /** Of the heap. */
  long sizeBytes() {
    return recentBytes + runBytes;
  }

  /** No value makes it a delete. */
  void add(Row row) throws IOException {
    var old = recent.put(row.key, row);
    recentBytes += row.sizeBytes() + (old == null ? ENTRY_BYTES : -old.sizeBytes());
    if (recentBytes > limitBytes.getAsLong()) {
      spill();
    }
  }

  private void spill() throws IOException {
    if (file == null) {
      var path = Files.createTempFile(Files.createDirectories(folder), "tidemark-due-", null);
      // Except on Windows this unlinks it at once, so not even a crash leaves it behind.
      file =
          FileChannel.open(
              path,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    var first = recent.firstEntry().getValue();
    long start = file.position();
    var out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
    for (var row : recent.values()) {
      if (row != first) {
        write(out, row.key);
      }
      write(out, row.value);
    }
    out.flush();
    runs.add(new Run(first.key, recent.size(), start, file.position()));
    runBytes += ENTRY_BYTES + first.key.length;
    recent.clear();
    recentBytes = 0;
  }

  private static void write(DataOutputStream out, byte[] bytes) throws IOException {
    out.writeInt(bytes == null ? DELETED : bytes.length);
    if (bytes != null) {
      out.write(bytes);
    }
  }

  /** Takes the next row up to {@code latest}, which may be a delete. Null if there is none. */
  Row take(long latest) throws IOException {
    var key = recent.isEmpty() ? null : recent.firstKey();
    if (!runs.isEmpty() && (key == null || order.compare(runs.element().key, key) < 0)) {
      key = runs.element().key;
    }
    if (key == null || layout.time(key) > latest) {
      return null;
    }
    var row = recent.remove(key);
    recentBytes -= row == null ? 0 : ENTRY_BYTES + row.sizeBytes();
    while (!runs.isEmpty() && order.compare(runs.element().key, key) == 0) {
      var run = runs.remove();
      var version = run.take();
      row = row == null ? version : row;
      if (run.key != null) {
        runs.add(run);
      }
    }
    return row;
  }

  void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      // Nothing in it is needed any more.
    }
  }

  /** A part of the file: the first row's value, and the keys and values of the others. */
  private final class Run extends InputStream {
    /** The next one. Null at the end. */
    byte[] key;

    final long end;
    private long position;
    private int rowsLeft;

    /** Null until it is read, when it is known how many runs share the memory. */
    private DataInputStream in;

    Run(byte[] key, int rows, long start, long end) {
      this.key = key;
      this.end = end;
      rowsLeft = rows;
      position = start;
    }

    Row take() throws IOException {
      if (in == null) {
        long share = limitBytes.getAsLong() / (runs.size() + 1);
        int bytes = (int) Math.max(MIN_RUN_BUFFER_BYTES, Math.min(share, MAX_RUN_BUFFER_BYTES));
        in = new DataInputStream(new BufferedInputStream(this, bytes));
        runBytes += bytes;
      }
      var row = Row.of(key, next());
      key = --rowsLeft == 0 ? null : next();
      return row;
    }

    private byte[] next() throws IOException {
      int length = in.readInt();
      var bytes = length == DELETED ? null : new byte[length];
      if (bytes != null) {
        in.readFully(bytes);
      }
      return bytes;
    }

    @Override
    public int read(byte[] into, int at, int most) throws IOException {
      int length = file.read(ByteBuffer.wrap(into, at, most), position);
      position += Math.max(0, length);
      return length;
    }

    @Override
    public int read() throws IOException {
      var one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }
  }
}
