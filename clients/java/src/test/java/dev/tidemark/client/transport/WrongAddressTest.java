package dev.tidemark.client.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.Client;
import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Credentials;
import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.ScriptedNode;
import dev.tidemark.client.TestOwner;
import dev.tidemark.client.Wire;
import java.io.IOException;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A mistake in an address or a certificate is named. It is final only where no seed can serve. */
class WrongAddressTest {
  private static final DevCluster SECURE =
      new DevCluster(
          "--nodes=1", "--secure", "--", "--threads=2", "--tls-client-ca={folder}/secrets/ca.pem");
  private static final Path SECRETS = SECURE.folder.resolve("secrets");
  private static final Path CA = SECRETS.resolve("ca.pem");
  private static final Path CERTIFICATE = SECRETS.resolve("client.pem");
  private static final Path KEY = SECRETS.resolve("client.key");
  private static final Duration OUTAGE = Duration.ofSeconds(10);

  @AfterAll
  static void stop() {
    SECURE.close();
  }

  private static ClientConfig config(List<String> seeds, Duration timeout, Credentials files) {
    return new ClientConfig(seeds, 1 << 20, Duration.ofMillis(10), timeout, files);
  }

  private static void assertFails(Kind kind, String advice, ClientConfig config) {
    var failure = assertThrows(Failure.class, () -> new TestOwner(config, "job"));
    assertEquals(kind, failure.kind(), failure::getMessage);
    assertTrue(failure.getMessage().contains(advice), failure::getMessage);
  }

  private static void assertFinal(String advice, List<String> seeds, Credentials files) {
    assertFails(Kind.INVALID, advice, config(seeds, Duration.ofSeconds(30), files));
  }

  @Test
  void tlsOnOneSideOnlyIsFinal() {
    assertFinal("it uses TLS: set tidemark.tls.ca.file", SECURE.nodes(), Credentials.NONE);
    var tls = new Credentials(CA, null, null, null, null);
    assertFinal("it does not use TLS", DevCluster.shared().nodes(), tls);
  }

  @Test
  void aCertificateThatEitherSideDoesNotTrustIsFinal(@TempDir Path folder) throws Exception {
    var pair = KeyPairGenerator.getInstance("EC").generateKeyPair();
    var foreign = Files.writeString(folder.resolve("pem"), PemTest.selfSigned(pair));
    var key = Files.writeString(folder.resolve("key"), PemTest.pem(pair.getPrivate()));
    var nodes = SECURE.nodes();
    assertFinal("is not trusted", nodes, new Credentials(foreign, null, CERTIFICATE, KEY, null));
    assertFinal("matching another", nodes, new Credentials(CA, "another", CERTIFICATE, KEY, null));
    assertFinal("client certificate", nodes, new Credentials(CA, null, null, null, null));
    assertFinal("client certificate", nodes, new Credentials(CA, null, foreign, key, null));
  }

  @Test
  void theStatusPagesPortIsFinal() {
    assertFinal("not a node's port", List.of(DevCluster.shared().page()), Credentials.NONE);
  }

  private static CallError lookUpFails(String why) throws IOException {
    Resolver.Lookup lookup =
        host -> {
          throw new UnknownHostException(host + ": " + why);
        };
    var loader = new CredentialsLoader(Credentials.NONE);
    var reply = new Connection("typo:7400", loader, lookup).call(Wire.Request.newBuilder());
    return CallError.of(assertThrows(CompletionException.class, reply::join));
  }

  @Test
  void anUnknownHostIsAMistakeUnlessTheResolverIsDown() throws IOException {
    var unknown = lookUpFails("Name or service not known");
    assertTrue(unknown.isMistake() && unknown.getMessage().contains("its host is unknown"));
    assertFalse(lookUpFails("Temporary failure in name resolution").isMistake());
  }

  @Test
  void oneWrongSeedAmongOthersDoesNoHarm() {
    var seeds = List.of(SECURE.nodes().get(0), DevCluster.shared().nodes().get(0));
    for (int clients = 0; clients < 8; clients++) {
      try (var client = new Client(config(seeds, DevCluster.LIMIT, Credentials.NONE))) {
        var id = Wire.Partition.newBuilder().setJob(DevCluster.newJob()).setStore("s").build();
        assertFalse(client.describe(id).getExists());
      }
    }
  }

  /** Another node can take its tasks, and it can be mended while the job waits. */
  @Test
  void aPrimaryThatIsSetUpWronglyIsAnOutageWithItsCause() {
    try (var seed = new ScriptedNode()) {
      seed.route = seed.route.toBuilder().setPrimary(SECURE.nodes().get(0)).build();
      var config = config(List.of(seed.address), OUTAGE, Credentials.NONE);
      assertFails(Kind.RETRY, "it uses TLS", config);
    }
  }
}
