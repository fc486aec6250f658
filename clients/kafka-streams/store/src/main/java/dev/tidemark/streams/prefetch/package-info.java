/**
 * Reads ahead for polled records. {@code ThreadPrefetch} listens to a thread's polls, and has a
 * {@code Prefetcher} for each store, which applies the rules that it has learned to the {@code
 * RecentPolls}.
 */
package dev.tidemark.streams.prefetch;
