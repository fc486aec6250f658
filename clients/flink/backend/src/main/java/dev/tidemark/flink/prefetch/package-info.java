/** Reads ahead for operators and timers that wait for each of their reads. */
package dev.tidemark.flink.prefetch;
