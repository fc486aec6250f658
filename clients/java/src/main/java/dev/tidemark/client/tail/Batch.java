package dev.tidemark.client.tail;

import java.util.function.Supplier;

/**
 * Whole packed records, which fit one message.
 *
 * @param bytes needs the partition's lock, and works only while the batch is in the tail
 */
public record Batch(int size, Supplier<byte[]> bytes) {}
