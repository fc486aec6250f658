/**
 * Finds the keys that no rule gives, by running polled records through a copy of their task first.
 * Start at {@code Rehearsals}.
 */
package dev.tidemark.streams.rehearsal;
