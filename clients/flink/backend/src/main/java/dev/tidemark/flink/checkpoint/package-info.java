/** Checkpoints and native savepoints as snapshots, and restores from them. */
package dev.tidemark.flink.checkpoint;
