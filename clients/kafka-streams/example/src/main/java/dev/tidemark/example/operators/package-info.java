/** The jobs that {@code scripts/kafka-example operators} times, and their input. */
package dev.tidemark.example.operators;
