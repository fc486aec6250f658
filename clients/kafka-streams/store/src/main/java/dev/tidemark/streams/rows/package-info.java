/** How a store's keys, values and timestamps become rows: docs/internals/kafka-rows.md. */
package dev.tidemark.streams.rows;
