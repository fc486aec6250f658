/**
 * The owner's writes above the floor: packed in the {@code Tail} for sending, and indexed in the
 * {@code Overlay} for reads. Their only I/O is with the temporary file.
 */
package dev.tidemark.client.tail;
