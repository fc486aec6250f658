/**
 * The owner's side of Tidemark's protocol, as docs/internals/protocol.md gives it. It knows no
 * stream processor.
 *
 * <p>A {@link dev.tidemark.client.Client} opens a {@link dev.tidemark.client.Partition}, which lays
 * its own writes over what it has cached and what nodes answer, and keeps what was committed in its
 * tail until that is durable.
 *
 * <p>A stream processor uses this package only. The packages below it are internal, and
 * ARCHITECTURE.md lists what each may use.
 */
package dev.tidemark.client;
