package dev.tidemark.client.transport;

import static dev.tidemark.client.ClientConfig.NODES;
import static dev.tidemark.client.Credentials.TLS_CA_FILE;
import static dev.tidemark.client.Credentials.TLS_CERTIFICATE_FILE;
import static dev.tidemark.client.Credentials.TLS_KEY_FILE;
import static dev.tidemark.client.Credentials.TLS_SERVER_NAME;

import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Failure;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;

/** Finds the mistakes in the addresses and credentials that need no node to be seen. */
public final class ConfigCheck {
  private ConfigCheck() {}

  /** The {@link Failure} names the setting. */
  public static void check(ClientConfig config) {
    var credentials = config.credentials();
    var addresses = addresses(config.seeds());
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
      addresses.forEach(ConfigCheck::checkLoopback);
    }
  }

  private static List<Address> addresses(List<String> seeds) {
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
      new Resolver(seed, InetAddress::getAllByName, true).find(null);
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
