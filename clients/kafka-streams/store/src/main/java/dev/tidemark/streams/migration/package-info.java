/**
 * A job's files under {@code state.dir}, on its way to Tidemark and back. {@code CheckpointFiles}
 * leaves them fit for RocksDB, and {@code UnloggedStores} refuses the stores that have no other
 * copy.
 */
package dev.tidemark.streams.migration;
