/** Sends a partition's tail to its primary, and follows its floor. */
package dev.tidemark.client.send;
