/** One partition's tail, overlay and cache, under one lock. Sending and reading meet here. */
package dev.tidemark.client.state;
