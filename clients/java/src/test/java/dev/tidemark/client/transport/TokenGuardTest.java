package dev.tidemark.client.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.Client;
import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Credentials;
import dev.tidemark.client.Failure;
import dev.tidemark.client.ScriptedNode;
import dev.tidemark.client.TestOwner;
import dev.tidemark.client.Wire;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A token never leaves the machine unencrypted. No test here connects beyond loopback. */
class TokenGuardTest {
  @TempDir Path folder;

  private static Resolver resolver(String ips, boolean needsLoopback) throws IOException {
    var found = new ArrayList<InetAddress>();
    for (var ip : ips.split(" ")) {
      found.add(InetAddress.getByName(ip));
    }
    return new Resolver(
        Address.parse("node:7400"), host -> found.toArray(InetAddress[]::new), needsLoopback);
  }

  @ParameterizedTest
  @ValueSource(strings = {"192.0.2.1", "127.0.0.1 192.0.2.1", "2001:db8::1", "0.0.0.0"})
  void aNameThatResolvesBeyondLoopbackGetsNoToken(String ips) throws IOException {
    assertThrows(Resolver.TokenExposed.class, () -> resolver(ips, true).find(null));
    assertFalse(resolver(ips, false).find(null).isEmpty());
  }

  @Test
  void everyLoopbackAddressGetsTheToken() throws IOException {
    assertEquals(4, resolver("127.0.0.1 127.3.2.1 ::1 ::ffff:7f00:1", true).find(null).size());
  }

  @Test
  void onlyATokenWithoutTlsAndWithoutTheOptOutNeedsLoopback() {
    assertTrue(new Credentials(null, null, null, null, folder).needsLoopback());
    assertFalse(new Credentials(folder, null, null, null, folder).needsLoopback());
    assertFalse(new Credentials(null, null, null, null, folder, true).needsLoopback());
    assertFalse(Credentials.NONE.needsLoopback());
  }

  /** The primary is behind a proxy, which is this test's own socket. */
  @Test
  void aPrimaryThatARouteNamesBeyondLoopbackIsRefusedForGood() throws IOException {
    var token = Files.writeString(folder.resolve("token"), "secret");
    var credentials = new Credentials(null, null, null, null, token);
    var usual = ProxySelector.getDefault();
    try (var seed = new ScriptedNode();
        var proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      ProxySelector.setDefault(proxyFor("primary.invalid", proxy.getLocalPort()));
      seed.route = Wire.Route.newBuilder().setPrimary("primary.invalid:7400").setVersion(1).build();
      var limit = Duration.ofSeconds(20);
      var config = new ClientConfig(List.of(seed.address), 1 << 20, limit, limit, credentials);
      Client.check(config);
      var failure = assertThrows(Failure.class, () -> new TestOwner(config, "job"));
      assertEquals(Failure.Kind.INVALID, failure.kind());
      assertTrue(failure.getMessage().contains("unencrypted to primary.invalid:7400"));
      proxy.setSoTimeout(1);
      assertThrows(SocketTimeoutException.class, proxy::accept);
    } finally {
      ProxySelector.setDefault(usual);
    }
  }

  private static ProxySelector proxyFor(String host, int port) {
    var proxy = new Proxy(Proxy.Type.HTTP, new InetSocketAddress("127.0.0.1", port));
    return new ProxySelector() {
      @Override
      public List<Proxy> select(URI uri) {
        return List.of(host.equals(uri.getHost()) ? proxy : Proxy.NO_PROXY);
      }

      @Override
      public void connectFailed(URI uri, SocketAddress address, IOException cause) {}
    };
  }
}
