package dev.tidemark.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import org.junit.jupiter.api.Test;

class RestoredManifestTest {
  @Test
  void aDescriptionHasTheDurableOffsetOfTheManifestInTheBucket() throws Exception {
    var dev = DevCluster.shared();
    var job = DevCluster.newJob();
    var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    var manifest = HttpRequest.newBuilder(dev.object("manifests/" + job + "/s/0"));
    try (var owner = new TestOwner(dev.config(64 << 20), job)) {
      DevCluster.flushAndEvict(owner.put("key", "first").commit().partition);
      var saved = http.send(manifest.build(), BodyHandlers.ofByteArray()).body();
      DevCluster.flushAndEvict(owner.put("key", "second").commit().partition);
      assertEquals(2, owner.client.describe(owner.partition.state.id).getDurable());

      http.send(manifest.PUT(BodyPublishers.ofByteArray(saved)).build(), BodyHandlers.discarding());
      assertEquals(1, owner.client.describe(owner.partition.state.id).getDurable());
    }
  }
}
