package dev.tidemark.client;

import static dev.tidemark.client.Credentials.TLS_CA_FILE;
import static dev.tidemark.client.Credentials.TLS_CERTIFICATE_FILE;
import static dev.tidemark.client.Credentials.TLS_KEY_FILE;
import static dev.tidemark.client.Credentials.TLS_SERVER_NAME;

import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;

/**
 * How a worker uses the store.
 *
 * @param seeds the addresses of any nodes
 * @param memoryBytes for the caches and tails of all partitions. Tails may take half of it.
 * @param hedgeAfter a read goes to the standby too once the primary has been silent for this long
 * @param timeout a read or an open gives up after this long
 */
public record ClientConfig(
    List<String> seeds,
    long memoryBytes,
    Duration hedgeAfter,
    Duration timeout,
    Credentials credentials) {
  /** What a job's settings call the seeds. */
  public static final String NODES = "tidemark.nodes";

  /**
   * Finds the mistakes that need no node to be seen, so that a job can stop at its start. The
   * {@link Failure} names the setting.
   */
  public void check() {
    var addresses = addresses();
    if ((credentials.certificate() == null) != (credentials.key() == null)
        || (credentials.key() != null && credentials.authority() == null)) {
      throw invalid(
          "set %s and %s together, and %s with them"
              .formatted(TLS_CERTIFICATE_FILE, TLS_KEY_FILE, TLS_CA_FILE));
    }
    var name = credentials.serverName();
    if (name != null && !name.matches("[\\w.:\\[\\]-]+")) {
      throw invalid(TLS_SERVER_NAME + " is \"" + name + "\", which is no host name");
    }
    try {
      new CredentialsLoader(credentials).load();
    } catch (IOException e) {
      throw invalid(e.getMessage());
    }
    if (credentials.needsLoopback()) {
      addresses.forEach(ClientConfig::checkLoopback);
    }
  }

  private List<Address> addresses() {
    var advice = NODES + " takes one address or more, as in a:7400,b:7400";
    if (seeds.isEmpty()) {
      throw invalid(advice);
    }
    try {
      return seeds.stream().map(Address::parse).toList();
    } catch (IllegalArgumentException e) {
      throw invalid(advice + ", and " + e.getMessage());
    }
  }

  private static void checkLoopback(Address seed) {
    try {
      new Resolver(seed, InetAddress::getAllByName, true).find(target -> null);
    } catch (Resolver.TokenExposed e) {
      throw invalid(e.getMessage());
    } catch (IOException unknownHost) {
      // Each connection checks again.
    }
  }

  private static Failure invalid(String message) {
    return new Failure(Failure.Kind.INVALID, message);
  }
}
