/** The partitions that a subtask owns: opening them, and writing with back-pressure. */
package dev.tidemark.flink.store;
