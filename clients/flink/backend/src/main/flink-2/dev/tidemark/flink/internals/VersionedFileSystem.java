package dev.tidemark.flink.internals;

import org.apache.flink.core.fs.FileSystem;

/** Flink 2 asks less of a file system than Flink 1.20 does. */
public abstract class VersionedFileSystem extends FileSystem {}
