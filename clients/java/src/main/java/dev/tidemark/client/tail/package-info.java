/**
 * The owner's writes above the floor: packed in the {@code Tail} for sending, and indexed in the
 * {@code Overlay} for reads. No I/O.
 */
package dev.tidemark.client.tail;
