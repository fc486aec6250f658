package dev.tidemark.flink.internals;

import org.apache.flink.core.fs.FileSystem;
import org.apache.flink.core.fs.FileSystemKind;

/** What only Flink 1.20 asks of a file system. */
public abstract class VersionedFileSystem extends FileSystem {
  @Override
  @SuppressWarnings("deprecation")
  public FileSystemKind getKind() {
    return FileSystemKind.OBJECT_STORE;
  }
}
