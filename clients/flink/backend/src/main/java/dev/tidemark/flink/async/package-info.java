/**
 * The states of Flink's asynchronous API. Reads that the cache lacks go to the nodes in batches.
 */
package dev.tidemark.flink.async;
