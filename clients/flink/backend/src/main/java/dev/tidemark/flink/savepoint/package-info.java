/** Flink's canonical savepoints, by which a job comes from another backend and goes back. */
package dev.tidemark.flink.savepoint;
