/**
 * The write-back cache. State is saved only at a checkpoint, so only a row's last version before
 * one has to leave the worker. Rows are kept as bytes, so a job never shares an object with it.
 */
package dev.tidemark.flink.cache;
