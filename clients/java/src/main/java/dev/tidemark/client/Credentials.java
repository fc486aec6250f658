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
 * @param key its PEM key
 * @param token a file that holds a token
 * @param insecure lets the token go beyond loopback without TLS
 */
public record Credentials(
    Path authority, String serverName, Path certificate, Path key, Path token, boolean insecure) {
  public static final Credentials NONE = new Credentials(null, null, null, null, null);

  // What a job's settings call them. Errors use these names.
  public static final String TLS_CA_FILE = "tidemark.tls.ca.file";
  public static final String TLS_SERVER_NAME = "tidemark.tls.server.name";
  public static final String TLS_CERTIFICATE_FILE = "tidemark.tls.certificate.file";
  public static final String TLS_KEY_FILE = "tidemark.tls.key.file";
  public static final String TOKEN_FILE = "tidemark.token.file";
  public static final String INSECURE = "tidemark.insecure";

  public Credentials(Path authority, String serverName, Path certificate, Path key, Path token) {
    this(authority, serverName, certificate, key, token, false);
  }

  /** Whether a connection to another machine would show the token to the network. */
  public boolean needsLoopback() {
    return token != null && authority == null && !insecure;
  }
}
