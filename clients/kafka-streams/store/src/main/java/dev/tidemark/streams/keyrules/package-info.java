/**
 * Learns how a store's keys are made from the bytes of records. {@code KeyRules} collects the reads
 * that waited, and {@code RuleSearch} finds a {@code KeyRule} that explains them. No I/O.
 */
package dev.tidemark.streams.keyrules;
