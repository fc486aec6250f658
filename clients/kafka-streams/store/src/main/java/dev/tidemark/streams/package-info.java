/**
 * State stores for Kafka Streams that live in Tidemark. Start at {@link
 * dev.tidemark.streams.Tidemark}.
 *
 * <p>A store's {@code put} only lets the task read its own write. What goes to Tidemark is taken
 * from the producer instead: {@code Outlet} sees the changelog's records, their offsets and the
 * commit, and {@code Feed} turns them into a segment, as it does with restored records.
 */
package dev.tidemark.streams;
