/**
 * All reflection on Kafka's classes, and all searches of the stack. A new version of Kafka is
 * checked against this package: {@code StreamsVersion} lists those that have been.
 */
package dev.tidemark.streams.internals;
