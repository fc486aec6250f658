/** The keys and ranges whose rows the owner knows, and their eviction. No I/O. */
package dev.tidemark.client.cache;
