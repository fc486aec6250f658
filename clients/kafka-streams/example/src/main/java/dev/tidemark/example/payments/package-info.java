/**
 * The payments job that {@code PaymentsBenchmark} times. {@code PaymentsJob} is its topology,
 * {@code Workload} says what its state and input are, and {@code TaskInput} draws one task's
 * payments and knows the score that each must get.
 */
package dev.tidemark.example.payments;
