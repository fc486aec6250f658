/**
 * Reads ahead for polled records. {@code ThreadPrefetch} listens to a thread's polls, and has a
 * {@code Prefetcher} for each store, which applies the rules that it has learned to the {@code
 * RecentPolls}, and to the first records in the consumer's buffer.
 */
package dev.tidemark.streams.prefetch;
