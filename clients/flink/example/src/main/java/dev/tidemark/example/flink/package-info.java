/** The commands of {@code scripts/flink-example}, and the cluster that they run on. */
package dev.tidemark.example.flink;
