/**
 * The owner's side of Tidemark's protocol, as docs/protocol.md gives it. It knows nothing of Kafka.
 *
 * <p>A {@link dev.tidemark.client.Client} opens a {@link dev.tidemark.client.Partition}, which lays
 * its own writes over what it has cached and what nodes answer, and keeps what was committed in its
 * tail until that is durable.
 *
 * <ul>
 *   <li>A segment: {@code Records} packs it, {@code Tail} keeps it, and {@code Sender} sends it.
 *   <li>A read: {@code Reader} looks among the {@code Overlay}'s {@code Span}s. What they lack, a
 *       {@code Fetch} asks for, or a {@code Cursor} page by page. {@code Pages} keeps those, and
 *       {@code ReadAhead} asks for more. {@code Hedge} picks the node.
 *   <li>Nodes: a {@code Router} follows one task among the {@code Nodes}. Each {@code Node} has two
 *       {@code Connection}s.
 *   <li>{@code Memory} shares one budget among all partitions.
 * </ul>
 *
 * <p>A partition's monitor guards its tail and its overlay, and is never held during a call.
 */
package dev.tidemark.client;
