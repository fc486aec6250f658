/** A subtask's states: their serializers, the store that has their rows, and their migration. */
package dev.tidemark.flink.table;
