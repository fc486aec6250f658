/**
 * Reads of one partition. {@code PartitionReader} looks in the cache, and a {@code ScanCursor} does
 * so page by page. A {@code CacheFill} asks for what is missing through {@code RoundTrips}, and
 * lays the overlay over the answer.
 */
package dev.tidemark.client.read;
