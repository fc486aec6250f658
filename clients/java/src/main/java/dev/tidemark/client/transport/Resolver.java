package dev.tidemark.client.transport;

import dev.tidemark.client.Credentials;
import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.ProxyDetector;
import io.grpc.Status;
import io.grpc.StatusOr;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Finds the addresses for one {@link Connection}. gRPC's own resolver refuses a name with an
 * underscore, as Docker makes them. It also keeps a name's addresses in order, so that every
 * connection would go to the first, even if that accepts them and then hangs.
 */
final class Resolver extends NameResolver.Factory {
  /** gRPC gets this for a target, since not every address fits a URI. */
  static final String TARGET = "tidemark:///node";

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

  private final Address address;
  private final Lookup lookup;
  private final boolean needsLoopback;

  /** See {@link Credentials#needsLoopback}. */
  Resolver(Address address, Lookup lookup, boolean needsLoopback) {
    this.address = address;
    this.lookup = lookup;
    this.needsLoopback = needsLoopback;
  }

  @Override
  public String getDefaultScheme() {
    return URI.create(TARGET).getScheme();
  }

  @Override
  public NameResolver newNameResolver(URI target, NameResolver.Args args) {
    return new NameResolver() {
      @Override
      public String getServiceAuthority() {
        return address.toString();
      }

      /** Once, since a connection that fails is replaced. */
      @Override
      public void start(Listener2 listener) {
        args.getOffloadExecutor()
            .execute(
                () -> {
                  try {
                    var found = StatusOr.fromValue(find(args.getProxyDetector()));
                    listener.onResult(
                        ResolutionResult.newBuilder().setAddressesOrError(found).build());
                  } catch (IOException | RuntimeException e) {
                    listener.onError(Status.UNAVAILABLE.withCause(e));
                  }
                });
      }

      @Override
      public void shutdown() {}
    };
  }

  /** Every connection goes to what this returns, so here the token is kept on this machine. */
  List<EquivalentAddressGroup> find(ProxyDetector proxies) throws IOException {
    var proxy =
        proxies.proxyFor(InetSocketAddress.createUnresolved(address.host(), address.port()));
    if (proxy != null && needsLoopback) {
      throw new TokenExposed(address);
    } else if (proxy != null) {
      return List.of(new EquivalentAddressGroup(proxy));
    }
    var found = new ArrayList<EquivalentAddressGroup>();
    for (var one : lookup.all(address.host())) {
      if (needsLoopback && !one.isLoopbackAddress()) {
        throw new TokenExposed(address);
      }
      found.add(new EquivalentAddressGroup(new InetSocketAddress(one, address.port())));
    }
    Collections.shuffle(found);
    return found;
  }
}
