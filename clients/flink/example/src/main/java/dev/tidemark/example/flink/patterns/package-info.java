/** Small DataStream jobs that use state in ways which are hard on a remote store. */
package dev.tidemark.example.flink.patterns;
