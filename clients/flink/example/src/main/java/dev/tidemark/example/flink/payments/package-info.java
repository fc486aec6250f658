/**
 * A job that scores payments. Each payment says what its card's state must be, and that is checked.
 */
package dev.tidemark.example.flink.payments;
