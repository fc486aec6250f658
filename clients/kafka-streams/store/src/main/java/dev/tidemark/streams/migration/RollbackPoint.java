package dev.tidemark.streams.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.streams.internals.LocalDatabases;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteOptions;

/**
 * A local RocksDB's rows at a commit, as one of its snapshots. Reads and writes go on as before.
 * Close it before the database.
 */
final class RollbackPoint implements AutoCloseable {
  /** Since 4.3, where Streams marks a database as open, and so as not to be trusted. */
  private static final byte[] MARK_FAMILY = "offsets".getBytes(UTF_8);

  private static final byte[] MARK_KEY = "status".getBytes(UTF_8);

  private final RocksDB database;
  private final Snapshot snapshot;

  RollbackPoint(RocksDB database) {
    this.database = database;
    snapshot = database.getSnapshot();
  }

  boolean isBehind() {
    return snapshot.getSequenceNumber() != database.getLatestSequenceNumber();
  }

  /** Undoes all later writes, and links the files into {@code folder} as a closed database. */
  void saveTo(Path folder) throws RocksDBException, IOException {
    boolean hasWrites = isBehind();
    try (var unlogged = new WriteOptions().setDisableWAL(true)) {
      for (var family : LocalDatabases.families(database)) {
        if (hasWrites) {
          rollBack(family, unlogged);
        }
        if (Arrays.equals(family.getName(), MARK_FAMILY)) {
          database.delete(family, unlogged, MARK_KEY);
        }
      }
    }
    Files.createDirectories(folder.getParent());
    try (var checkpoint = Checkpoint.create(database)) {
      checkpoint.createCheckpoint(folder.toString());
    }
  }

  /** Nothing tells which keys were written, so this compares all. */
  private void rollBack(ColumnFamilyHandle family, WriteOptions writes) throws RocksDBException {
    try (var committed = scanning().setSnapshot(snapshot);
        var latest = scanning();
        var then = database.newIterator(family, committed);
        var now = database.newIterator(family, latest)) {
      then.seekToFirst();
      now.seekToFirst();
      while (then.isValid() || now.isValid()) {
        int order =
            !now.isValid()
                ? -1
                : !then.isValid() ? 1 : Arrays.compareUnsigned(then.key(), now.key());
        if (order > 0) {
          database.delete(family, writes, now.key());
        } else if (order < 0 || !Arrays.equals(then.value(), now.value())) {
          database.put(family, writes, then.key(), then.value());
        }
        if (order <= 0) {
          then.next();
        }
        if (order >= 0) {
          now.next();
        }
      }
      // An iterator that fails looks like one at its end.
      then.status();
      now.status();
    }
  }

  private static ReadOptions scanning() {
    return new ReadOptions().setFillCache(false).setTotalOrderSeek(true);
  }

  @Override
  public void close() {
    database.releaseSnapshot(snapshot);
  }
}
