/**
 * The owner's side of Tidemark's protocol, as docs/protocol.md gives it. It knows nothing of Kafka.
 *
 * <p>A {@link dev.tidemark.client.Client} opens a {@link dev.tidemark.client.Partition}, which lays
 * its own writes over what it has cached and what nodes answer, and keeps what was committed in its
 * tail until that is durable.
 *
 * <ul>
 *   <li>A segment: {@code RecordPacker} packs it, {@code Tail} keeps it, and {@code SegmentSender}
 *       sends it.
 *   <li>A read: {@code PartitionReader} looks in the {@code KnownRanges}, which are single keys and
 *       {@code Span}s, and a {@code ScanCursor} does so page by page. A {@code CacheFill} asks for
 *       a gap, and lays the {@code Overlay} over the answer. {@code HedgedRead} picks the node.
 *   <li>Nodes: a {@code Router} follows one task among the {@code NodeDirectory}. Each {@code Node}
 *       has two {@code Connection}s.
 *   <li>{@code MemoryBudget} is shared by all partitions.
 * </ul>
 *
 * <p>A partition's monitor guards its tail, its overlay and its cache, and is never held during a
 * call.
 */
package dev.tidemark.client;
