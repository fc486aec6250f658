/** Tells that a key or a prefix has no row, as crates/protocol/owner-filter.md gives it. No I/O. */
package dev.tidemark.client.filter;
