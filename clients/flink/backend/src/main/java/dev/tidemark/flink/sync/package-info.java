/** The states of Flink's synchronous API. Each read that the cache lacks waits for a node. */
package dev.tidemark.flink.sync;
