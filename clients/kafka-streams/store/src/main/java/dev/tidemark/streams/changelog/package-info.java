/**
 * Keeps a partition in step with its changelog. It knows no stream thread and no task.
 *
 * <p>A {@code StoreOpener} makes the caller the owner, and returns the {@code SegmentFeeder}, which
 * turns committed records into segments. Both ask Kafka through {@code Changelogs}, and keep a
 * {@code RetentionCheckpoint} there. {@code LogCoverage} says whether a store may be dropped.
 */
package dev.tidemark.streams.changelog;
