/**
 * State stores for Kafka Streams that live in Tidemark. Start at {@link
 * dev.tidemark.streams.Tidemark}.
 *
 * <p>A store's {@code put} only lets the task read its own write. What goes to Tidemark is taken
 * from the producer instead: {@code Outlet} sees the changelog's records, their offsets and the
 * commit, and {@code Feed} turns them into a segment, as it does with restored records.
 *
 * <ul>
 *   <li>What a job names: the public classes.
 *   <li>The stores: {@code KeyValues}, {@code Windows} and {@code Sessions}, all a {@code Store}.
 *       {@code Layout} turns their keys into rows'. {@code LocalFallback} leaves a table in RocksDB
 *       if its source is its changelog.
 *   <li>Ownership: a store's {@code Binding} follows its task's role. An {@code Opening} makes it
 *       the owner, and gives the {@code Feed}. Both ask Kafka through the {@code Log}, and keep a
 *       {@code Mark} there.
 *   <li>A thread: its {@code Seat} joins its bindings with its consumer, the {@code Intake}, and
 *       its producer, the {@code Outlet}. All threads share a {@code Worker}.
 *   <li>Prefetch: a {@code Prefetcher} learns {@code KeyRule}s, and applies them to the {@code
 *       Polls}.
 * </ul>
 */
package dev.tidemark.streams;
