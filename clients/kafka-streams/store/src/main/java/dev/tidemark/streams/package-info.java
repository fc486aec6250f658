/**
 * State stores for Kafka Streams that live in Tidemark. Start at {@link
 * dev.tidemark.streams.Tidemark}.
 *
 * <p>The public classes of this package are all that a job may name. Those of the packages below it
 * can change in any release. ARCHITECTURE.md lists them, and follows a write through them.
 */
package dev.tidemark.streams;
