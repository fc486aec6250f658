/**
 * Requests to one node: its address, credentials and connections, and whether it seems alive. Only
 * this package knows gRPC.
 */
package dev.tidemark.client.transport;
