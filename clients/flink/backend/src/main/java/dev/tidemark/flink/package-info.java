/** The state backend that a job names. It wires the packages below; see docs/flink.md. */
package dev.tidemark.flink;
