/** A job's settings, and the checks that stop it at its start. */
package dev.tidemark.flink.config;
