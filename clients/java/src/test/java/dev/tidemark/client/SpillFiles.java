package dev.tidemark.client;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Reaches a client's temporary file, which has no name, through Linux's list of open files. */
public final class SpillFiles {
  private SpillFiles() {}

  /** The one that was made in {@code folder}, while it is open. */
  public static Optional<Path> in(Path folder) throws IOException {
    try (var open = Files.list(Path.of("/proc/self/fd"))) {
      return open.filter(descriptor -> isIn(folder, descriptor)).findAny();
    }
  }

  private static boolean isIn(Path folder, Path descriptor) {
    try {
      var file = Files.readSymbolicLink(descriptor).toString();
      return file.startsWith(folder.toRealPath().resolve("tidemark-writes-").toString());
    } catch (IOException closedMeanwhile) {
      return false;
    }
  }

  /** As a disk that has dropped its writes: reads succeed, and give zeros. */
  public static void erase(Path folder) throws IOException {
    try (var file = new RandomAccessFile(in(folder).orElseThrow().toFile(), "rw")) {
      file.write(new byte[Math.toIntExact(file.length())]);
    }
  }
}
