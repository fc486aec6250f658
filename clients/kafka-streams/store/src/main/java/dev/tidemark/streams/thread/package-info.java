/**
 * One stream thread. The wrappers of its consumers, its producer and its processors tell its {@code
 * ThreadListener}s what Streams does, through the {@code ThreadContext}. All threads share a {@code
 * WorkerContext}.
 *
 * <p>A {@code StoreOwnership} follows one store's task. {@code InputGate} decides when the thread
 * takes input, {@code WriteLimiter} how much it writes, and {@code PollDeadline} how long it waits.
 * {@code TaskHolds} stops its tasks, and {@code InputProgress} tells Streams how far they have
 * come.
 */
package dev.tidemark.streams.thread;
