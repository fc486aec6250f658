package dev.tidemark.flink;

import static dev.tidemark.flink.TestJob.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.tidemark.client.DevCluster;
import dev.tidemark.flink.cluster.Releases;
import dev.tidemark.flink.cluster.SnapshotPath;
import dev.tidemark.flink.config.Settings;
import dev.tidemark.flink.config.TidemarkOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.checkpoint.CheckpointType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that asks for TLS, a client's certificate and a token. */
class SecureClusterTest {
  @AutoClose
  private static final DevCluster DEV =
      new DevCluster(
          "--nodes=1", "--secure", "--", "--threads=2", "--tls-client-ca={folder}/secrets/ca.pem");

  @AutoClose private final TestJob job = new TestJob();

  private static String secret(String name) {
    return DEV.folder.resolve("secrets").resolve(name).toString();
  }

  @BeforeEach
  void useATokenThatMayOnlyWriteThisJob() throws Exception {
    var name = job.config.get(TidemarkOptions.JOB);
    var add =
        "%s token add %s --right write --job %2$s --out %s --keyring %s"
            .formatted(DevCluster.binary(), name, secret(name), secret("keyring.toml"));
    assertEquals(0, new ProcessBuilder(add.split(" ")).start().waitFor());
    job.config
        .set(TidemarkOptions.NODES, DEV.nodes())
        .set(TidemarkOptions.TLS_CA_FILE, secret("ca.pem"))
        .set(TidemarkOptions.TLS_CERTIFICATE_FILE, secret("client.pem"))
        .set(TidemarkOptions.TLS_KEY_FILE, secret("client.key"))
        .set(TidemarkOptions.TOKEN_FILE, secret(name));
    DevCluster.await("the node to read its keyring", this::isLetIn);
  }

  private boolean isLetIn() {
    try {
      return job.storedSnapshots().isEmpty();
    } catch (CompletionException refused) {
      return false;
    }
  }

  @Test
  void aWritersTokenIsEnoughToCheckpointRestoreAndRelease() throws Exception {
    var subtask = job.sync();
    var expected = new Sample(subtask).write(1).read();
    var checkpoint = job.checkpoint(subtask, 1);
    assertEquals(expected, new Sample(job.sync(checkpoint)).read());
    assertEquals(TestJob.snapshotsOf(checkpoint), job.storedSnapshots());
    checkpoint.discardState();
    assertEquals(Set.of(), job.storedSnapshots());
  }

  @Test
  void itIsEnoughToReleaseAnAbortedCheckpoint() throws Exception {
    var subtask = job.sync();
    new Sample(subtask).write(1);
    var pending = job.backend().createCheckpointStorage(job.id).initializeLocationForCheckpoint(1);
    var barrier = new CheckpointOptions(CheckpointType.CHECKPOINT, pending.getLocationReference());
    var unreported = TestJob.finish(subtask.snapshot(1, 0, pending, barrier));
    assertEquals(TestJob.snapshotsOf(unreported), job.storedSnapshots());
    pending.disposeOnFailure();
    assertEquals(Set.of(), job.storedSnapshots());
  }

  @Test
  void aReleaseThatWasRefusedIsRepeated() throws Exception {
    var subtask = job.sync();
    new Sample(subtask).write(1);
    var checkpoint = job.checkpoint(subtask, 1);
    var token = Files.writeString(DEV.folder.resolve("rotated.token"), "revoked\n");
    var rotated = new Configuration(job.config).set(TidemarkOptions.TOKEN_FILE, token.toString());
    for (var path : TestJob.snapshotsOf(checkpoint)) {
      Releases.release(
          new Settings(rotated).client(Settings.MIN_MEMORY_BYTES), SnapshotPath.parse(path));
    }
    assertEquals(TestJob.snapshotsOf(checkpoint), job.storedSnapshots());
    Files.write(token, Files.readAllBytes(Path.of(job.config.get(TidemarkOptions.TOKEN_FILE))));
    DevCluster.await("the releases", () -> job.storedSnapshots().isEmpty());
  }

  @Test
  void aWrongTokenFailsTheTaskWithTheCause() throws Exception {
    job.config.set(TidemarkOptions.JOB, "another");
    assertFails("a token for job another", job::sync);
    var wrong = Files.writeString(DEV.folder.resolve("wrong.token"), "wrong\n");
    job.config.set(TidemarkOptions.TOKEN_FILE, wrong.toString());
    assertFails("token", job::sync);
  }

  @Test
  void aJobWithoutTlsIsToldThatTheNodeUsesIt() {
    job.config.removeConfig(TidemarkOptions.TLS_CA_FILE);
    job.config.removeConfig(TidemarkOptions.TLS_CERTIFICATE_FILE);
    job.config.removeConfig(TidemarkOptions.TLS_KEY_FILE);
    job.config.set(TidemarkOptions.REQUEST_TIMEOUT, Duration.ofSeconds(3));
    assertFails("tidemark.tls.ca.file", job::sync);
  }
}
