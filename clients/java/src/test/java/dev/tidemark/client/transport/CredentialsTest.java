package dev.tidemark.client.transport;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.Client;
import dev.tidemark.client.ClientConfig;
import dev.tidemark.client.Credentials;
import dev.tidemark.client.DevCluster;
import dev.tidemark.client.Failure;
import dev.tidemark.client.TestOwner;
import dev.tidemark.client.Wire;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that asks for a certificate and a token. */
class CredentialsTest {
  private static final DevCluster DEV =
      new DevCluster(
          "--nodes=1", "--secure", "--", "--threads=2", "--tls-client-ca={folder}/secrets/ca.pem");
  private static final Path SECRETS = DEV.folder.resolve("secrets");

  private final String job = DevCluster.newJob();

  @AfterAll
  static void stop() {
    DEV.close();
  }

  private static ClientConfig config(Duration timeout, Credentials credentials) {
    return new ClientConfig(DEV.nodes(), 1 << 20, Duration.ofMillis(10), timeout, credentials);
  }

  private static Credentials credentials(String serverName, Path token) {
    return new Credentials(
        SECRETS.resolve("ca.pem"),
        serverName,
        SECRETS.resolve("client.pem"),
        SECRETS.resolve("client.key"),
        token);
  }

  private static ClientConfig withToken(Path token) {
    return config(DevCluster.LIMIT, credentials(null, token));
  }

  @Test
  void aNodesCertificateMustHaveTheNameThatIsAskedFor() {
    var token = SECRETS.resolve("admin.token");
    new TestOwner(config(DevCluster.LIMIT, credentials("localhost", token)), job).close();
    refusal(config(Duration.ofSeconds(1), credentials("another", token)), job);
  }

  private Failure.Kind refusal(ClientConfig config, String job) {
    return assertThrows(Failure.class, () -> new TestOwner(config, job)).kind();
  }

  @Test
  void aTokenInPlaceOfItsFileIsNotQuoted() throws Exception {
    var token = Files.readString(SECRETS.resolve("admin.token")).strip();
    var thrown = assertThrows(Exception.class, () -> new TestOwner(withToken(Path.of(token)), job));
    assertTrue(thrown.getMessage().contains("looks like a token"), thrown::getMessage);
    for (Throwable each = thrown; each != null; each = each.getCause()) {
      assertEquals(-1, each.toString().indexOf(token));
    }
  }

  @Test
  void aBadTokenIsFinalAndItsFileIsReadAgain() throws Exception {
    var token = Files.writeString(SECRETS.resolve(job), "wrong\n");
    var id = Wire.Partition.newBuilder().setJob(job).setStore("s").build();
    try (var client = new Client(withToken(token))) {
      assertEquals(
          Failure.Kind.INVALID, assertThrows(Failure.class, () -> client.describe(id)).kind());
      Files.write(token, Files.readAllBytes(SECRETS.resolve("admin.token")));
      assertEquals(0, client.describe(id).getEpoch());
    }
  }

  @Test
  void butNotIfItWasReplacedWhileTheConnectionWasMade() throws Exception {
    var token = Files.writeString(SECRETS.resolve(job), "revoked");
    var good = Files.readString(SECRETS.resolve("admin.token"));
    Resolver.Lookup replacing =
        host -> {
          assertDoesNotThrow(() -> Files.writeString(token, good));
          return InetAddress.getAllByName(host);
        };
    var loader = new CredentialsLoader(credentials(null, token));
    var connection = new Connection(DEV.nodes().get(0), loader, replacing);
    var reply = connection.call(Wire.Request.newBuilder().setLocate(Wire.Locate.newBuilder()));
    var error = CallError.of(assertThrows(CompletionException.class, reply::join));
    assertTrue(error.getMessage().contains("token"), error::getMessage);
    assertEquals(Failure.Kind.RETRY, error.failure().kind());
  }

  @ParameterizedTest
  @ValueSource(strings = {"admin.token", "ca.pem", "client.pem", "client.key"})
  void aFileThatIsCutShortEmptyOrMissingChangesNothing(String name, @TempDir Path folder)
      throws Exception {
    var names = List.of("ca.pem", "client.pem", "client.key", "admin.token");
    for (var each : names) {
      Files.copy(SECRETS.resolve(each), folder.resolve(each));
    }
    var paths = names.stream().map(folder::resolve).toList();
    var files = new Credentials(paths.get(0), null, paths.get(1), paths.get(2), paths.get(3));
    var locate = Wire.Request.newBuilder().setLocate(Wire.Locate.newBuilder().setJob(job));
    var whole = Files.readAllBytes(folder.resolve(name));
    var loader = new CredentialsLoader(files);
    for (int length : new int[] {whole.length, whole.length / 2, 0, -1}) {
      Files.delete(folder.resolve(name));
      if (length >= 0) {
        Files.write(folder.resolve(name), Arrays.copyOf(whole, length));
      }
      var connection = new Connection(DEV.nodes().get(0), loader);
      try {
        assertTrue(connection.call(locate).get().hasRoute());
      } finally {
        connection.close();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"client.pem client.key", "client.key client.pem"})
  void oneFileMayHoldBothTheCertificateAndItsKey(String names, @TempDir Path folder)
      throws Exception {
    var pem = new StringBuilder();
    for (var name : names.split(" ")) {
      pem.append(Files.readString(SECRETS.resolve(name)));
    }
    var both = Files.writeString(folder.resolve("both.pem"), pem);
    var token = Files.writeString(folder.resolve("token"), "first");
    var loader =
        new CredentialsLoader(new Credentials(SECRETS.resolve("ca.pem"), null, both, both, token));
    loader.load();
    Files.writeString(token, "");
    assertEquals("first", loader.load().token());
    Files.writeString(token, "second");
    assertEquals("second", loader.load().token());
  }

  @Test
  void filesWithAByteOrderMarkWindowsLineEndsAndASec1KeyServe(@TempDir Path folder)
      throws Exception {
    var certificate = Pem.certificates(Files.readString(SECRETS.resolve("client.pem"))).get(0);
    var paths = new ArrayList<Path>();
    for (var name : List.of("ca.pem", "client.pem", "client.key", "admin.token")) {
      var text = Files.readString(SECRETS.resolve(name));
      text = name.endsWith(".key") ? PemTest.pem(Pem.key(text, certificate)) : text;
      paths.add(Files.writeString(folder.resolve(name), "\uFEFF" + text.replace("\n", "\r\n")));
    }
    var files = new Credentials(paths.get(0), null, paths.get(1), paths.get(2), paths.get(3));
    try (var owner = new TestOwner(config(DevCluster.LIMIT, files), job)) {
      assertEquals(1, owner.partition.epoch());
    }
  }

  @Test
  void aJobsTokenServesThatJobAlone() throws Exception {
    var token = SECRETS.resolve(job);
    var add =
        new ProcessBuilder(
            DevCluster.binary(),
            "token",
            "add",
            job,
            "--keyring=" + SECRETS.resolve("keyring.toml"),
            "--right=write",
            "--job=" + job);
    assertEquals(0, add.redirectOutput(token.toFile()).start().waitFor());
    DevCluster.await(
        "the keyring to be read",
        () -> {
          try (var owner = new TestOwner(withToken(token), job)) {
            DevCluster.flushAndEvict(owner.put("k", "v").commit().partition);
            return owner.get("k").equals("v");
          } catch (Failure failure) {
            return false;
          }
        });
    assertEquals(Failure.Kind.INVALID, refusal(withToken(token), "another"));
  }

  @Test
  void nothingIsServedWithoutTlsOrWithoutACertificate() {
    var token = SECRETS.resolve("admin.token");
    for (var authority : new Path[] {null, SECRETS.resolve("ca.pem")}) {
      refusal(
          config(Duration.ofSeconds(1), new Credentials(authority, null, null, null, token)), job);
    }
  }
}
