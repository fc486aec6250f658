/**
 * Streams' store interfaces. {@code RemoteKeyValueStore}, {@code RemoteWindowStore} and {@code
 * RemoteSessionStore} extend {@code RemoteStore}. {@code LocalFallbackStore} leaves a store in
 * RocksDB if it has no changelog of its own, and {@code TimeIndex} finds the windows that close.
 */
package dev.tidemark.streams.stores;
