/**
 * The owner's side of Tidemark's protocol, as docs/protocol.md gives it. It knows nothing of Kafka.
 *
 * <p>A {@link dev.tidemark.client.Client} opens a {@link dev.tidemark.client.Partition}, which lays
 * its own writes over what it has cached and what nodes answer, and keeps what was committed in its
 * tail until that is durable.
 */
package dev.tidemark.client;
