package dev.tidemark.example;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Gives RocksDB and Tidemark the same memory in all. RocksDB has it in one cache. Tidemark has a
 * quarter in the client, and the rest in its nodes. Its tails get no file, whose page cache would
 * be more memory.
 */
record EqualMemory(long totalBytes, int nodeCount) {
  /** How many times the memory a benchmark's state is. */
  static final int STATE_PER_MEMORY = 8;

  /** What Streams and the job get on either side, beside the stores' memory. */
  static final long JOB_HEAP_BYTES = 1L << 30;

  static EqualMemory ofMegabytes(int megabytes, int nodeCount) {
    return new EqualMemory((long) megabytes << 20, nodeCount);
  }

  /** On a file system in memory, a direct read would be no read of a disk. */
  static void requireDisk(Path folder) throws IOException {
    if (Files.getFileStore(Files.createDirectories(folder)).type().equals("tmpfs")) {
      throw new IllegalArgumentException(folder + " is in memory: name a disk's folder in --dir");
    }
  }

  long clientBytes() {
    return totalBytes / 4;
  }

  /** The disk cache has room for all of the state, as RocksDB's disk has. */
  String nodeFlags() {
    return "--memory %d --cache-dir {dir} --cache-size 1TiB"
        .formatted((totalBytes - clientBytes()) / nodeCount);
  }

  String properties(StoreEngine engine) {
    return engine == StoreEngine.TIDEMARK
        ? "tidemark.tail.file.bytes=0 tidemark.memory.bytes=" + clientBytes()
        : "rocksdb.config.setter=%s %s=%d"
            .formatted(BoundedRocksDb.class.getName(), BoundedRocksDb.MEMORY_BYTES, totalBytes);
  }
}
