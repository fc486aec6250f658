/**
 * Which instance gets which task. {@code TaskPlacement} groups tasks by their primaries. A job that
 * has a store with logging off gets {@code StockAssignment} instead, with {@code
 * CaughtUpSubscription}.
 */
package dev.tidemark.streams.assignment;
