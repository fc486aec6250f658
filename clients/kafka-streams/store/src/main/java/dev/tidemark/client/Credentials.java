package dev.tidemark.client;

import java.nio.file.Path;

/**
 * The files with which a worker checks nodes, and proves itself to them. Each may be null. They are
 * read again for every connection, so they can be replaced while the worker runs.
 *
 * @param authority the PEM certificates that nodes' certificates lead to. Without it there is no
 *     TLS.
 * @param serverName the name in nodes' certificates, if it is not the host of their addresses
 * @param certificate the worker's own PEM chain, for nodes that ask for one
 * @param key its PEM key, in PKCS #8
 * @param token a file that holds a token
 */
public record Credentials(
    Path authority, String serverName, Path certificate, Path key, Path token) {}
