/**
 * When a thread's writes and input may commit: one listener for each guarantee.
 *
 * <p>{@code ExactlyOnce} has {@code CommitFence}, so that only a task's owner commits, and {@code
 * CloseTransaction} for what is written in {@code close}. {@code AtLeastOnce} has {@code
 * EarlyCommits}, which bounds what a failed send makes it repeat.
 */
package dev.tidemark.streams.commit;
