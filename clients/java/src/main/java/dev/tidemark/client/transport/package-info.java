/** Talks to one node, in frames: credentials, connections, packed reads and liveness. */
package dev.tidemark.client.transport;
