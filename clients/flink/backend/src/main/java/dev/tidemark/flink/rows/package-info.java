/** How keys, namespaces and values become the bytes of rows. No I/O. */
package dev.tidemark.flink.rows;
