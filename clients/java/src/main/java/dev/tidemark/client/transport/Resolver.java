package dev.tidemark.client.transport;

import dev.tidemark.client.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Finds the addresses for one {@link Connection}. They are in random order, or every connection
 * would go to a name's first, even if that accepts them and then hangs.
 *
 * @param needsLoopback see {@link Credentials#needsLoopback}
 */
record Resolver(Address address, Lookup lookup, boolean needsLoopback) {
  /** Where to connect, and through what. */
  record Target(InetSocketAddress address, Proxy proxy) {}

  /** As {@link InetAddress#getAllByName}. */
  interface Lookup {
    InetAddress[] all(String host) throws UnknownHostException;
  }

  /** The token would have gone unencrypted beyond loopback. */
  static final class TokenExposed extends IOException {
    private static final long serialVersionUID = 1;

    TokenExposed(Address address) {
      super(
          "refusing to send the token unencrypted to %s, which is not a loopback address: set %s to use TLS, or %s=true if the network is trusted"
              .formatted(address, Credentials.TLS_CA_FILE, Credentials.INSECURE));
    }
  }

  /**
   * Every connection goes to what this returns, so here the token is kept on this machine. {@code
   * proxies} may be null.
   */
  List<Target> find(ProxySelector proxies) throws IOException {
    var uri = URI.create("https://" + address);
    // A name with an underscore is no host to a URI.
    var proxy =
        proxies == null || uri.getHost() == null ? Proxy.NO_PROXY : proxies.select(uri).get(0);
    if (proxy.type() == Proxy.Type.HTTP && needsLoopback) {
      throw new TokenExposed(address);
    } else if (proxy.type() == Proxy.Type.HTTP) {
      return List.of(
          new Target(InetSocketAddress.createUnresolved(address.host(), address.port()), proxy));
    }
    var found = new ArrayList<Target>();
    for (var one : lookup.all(address.host())) {
      if (needsLoopback && !one.isLoopbackAddress()) {
        throw new TokenExposed(address);
      }
      found.add(new Target(new InetSocketAddress(one, address.port()), Proxy.NO_PROXY));
    }
    Collections.shuffle(found);
    return found;
  }
}
