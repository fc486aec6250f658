/** Reflection on Flink, where it has no API. */
package dev.tidemark.flink.internals;
