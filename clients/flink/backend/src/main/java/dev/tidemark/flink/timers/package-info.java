/** Timers, as rows in the order of their time. */
package dev.tidemark.flink.timers;
