/** What a process shares among its jobs: clients, and the release of snapshots. */
package dev.tidemark.flink.cluster;
