/**
 * State stores for Kafka Streams that live in Tidemark. Start at {@link
 * dev.tidemark.streams.Tidemark}.
 *
 * <p>A store's {@code put} only lets the task read its own write. What goes to Tidemark is taken
 * from the producer instead: {@code ProducerWrapper} sees the changelog's records, their offsets
 * and the commit, and {@code SegmentFeeder} turns them into a segment, as it does with restored
 * records.
 *
 * <ul>
 *   <li>What a job names: the public classes.
 *   <li>The stores: {@code RemoteKeyValueStore}, {@code RemoteWindowStore} and {@code
 *       RemoteSessionStore} extend {@code RemoteStore}. {@code RowLayout} encodes their keys.
 *       {@code LocalFallbackStore} leaves a store in RocksDB if it has no changelog of its own.
 *   <li>Ownership: a store's {@code StoreOwnership} follows its task's role. A {@code StoreOpener}
 *       makes it the owner, and returns the {@code SegmentFeeder}. Both ask Kafka through a {@code
 *       Changelogs}, and keep a {@code RetentionCheckpoint} there. {@code LogCoverage} says whether
 *       a store may be dropped.
 *   <li>Zombies without transactions: a {@code FencedProducer} writes under the owner's {@code
 *       ProducerIdentity}, so that the broker refuses them. {@code ZombieRecords} tells those that
 *       it has taken, by their {@code WriterHeader}.
 *   <li>A thread: its {@code ThreadContext} links its stores with its {@code ConsumerWrapper} and
 *       its {@code ProducerWrapper}. All threads share a {@code WorkerContext}. {@code
 *       StreamsProtocolConsumer} and {@code RestoreConsumerWrapper} stand in for hooks that a group
 *       protocol or a {@code StreamsVersion} lacks.
 *   <li>A thread's limits: {@code PollDeadline} says how long it waits, and {@code WriteLimiter}
 *       how much it writes. {@code EarlyCommits} bounds what a failed send makes it repeat. {@code
 *       ProcessorGuard} lets it give a task up in {@code init}, and {@code CloseTransaction}
 *       commits what is written in {@code close}. They reach into Streams' tasks through {@code
 *       TaskInternals}.
 *   <li>Files under {@code state.dir}: {@code CheckpointFiles} leaves them fit for a switch back.
 *       {@code UnloggedStores} refuses the stores that have no other copy.
 *   <li>Assignment: {@code TidemarkAssignor} asks {@code TaskPlacement}, or {@code
 *       StockAssignment}, with {@code CaughtUpSubscription}.
 *   <li>Prefetch: a {@code Prefetcher} learns {@code KeyExtractionRule}s, and applies them to the
 *       {@code RecentPolls}.
 * </ul>
 */
package dev.tidemark.streams;
