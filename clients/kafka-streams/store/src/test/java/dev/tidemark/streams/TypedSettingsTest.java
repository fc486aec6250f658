package dev.tidemark.streams;

import static dev.tidemark.streams.UnsupportedSettingsTest.assertSays;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.client.Credentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A setting as people type it works, or stops the job at its start. Nothing here connects. */
class TypedSettingsTest {
  @TempDir Path folder;

  private final Map<String, Object> props =
      new HashMap<>(
          Map.of(
              TidemarkConfig.NODES, "127.0.0.1:7400", "processing.guarantee", "exactly_once_v2"));

  private TidemarkConfig start() {
    new TidemarkClientSupplier().configure(props);
    return new TidemarkConfig(props);
  }

  private void assertRefused(String advice) {
    assertSays(advice, assertThrows(ConfigException.class, this::start));
  }

  @Test
  void aTokenWithoutTlsIsRefusedForASeedBeyondLoopbackUnlessTheJobIsInsecure() throws IOException {
    props.put(TidemarkConfig.TOKEN_FILE, "" + Files.writeString(folder.resolve("t"), "secret"));
    start();
    props.put(TidemarkConfig.NODES, "127.0.0.1:7400,192.0.2.1:7400");
    assertRefused("unencrypted to 192.0.2.1:7400");
    props.put(TidemarkConfig.INSECURE, "true");
    assertTrue(start().client.credentials().insecure());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "  "})
  void anEmptySettingIsUnset(String empty) {
    for (var name :
        List.of(
            TidemarkConfig.TOKEN_FILE,
            TidemarkConfig.TLS_CA_FILE,
            TidemarkConfig.TLS_SERVER_NAME,
            TidemarkConfig.TLS_CERTIFICATE_FILE,
            TidemarkConfig.TLS_KEY_FILE,
            TidemarkConfig.MEMORY_BYTES,
            TidemarkConfig.PREFETCH_KEYS)) {
      props.put(name, empty);
    }
    assertEquals(Credentials.NONE, start().client.credentials());
  }

  @Test
  void aListOfNodesMayHaveSpacesAndALastComma() {
    for (var nodes : List.of(" a:1 , [::1]:2, ", List.of("a:1 ", " [::1]:2"))) {
      props.put(TidemarkConfig.NODES, nodes);
      assertEquals(List.of("a:1", "[::1]:2"), start().client.seeds());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", ",", "a", "a:0", "a:74000", "a:1;b:2", "a:1 b:2", "\"a:1\"", "[a:1, b:2]"})
  void aListOfNodesThatIsNoneIsRefusedByName(String nodes) {
    props.put(TidemarkConfig.NODES, nodes);
    assertRefused(TidemarkConfig.NODES);
  }

  @ParameterizedTest
  @ValueSource(strings = {TidemarkConfig.TOKEN_FILE, TidemarkConfig.TLS_CA_FILE})
  void aFileThatCannotServeIsRefusedByName(String name) throws IOException {
    for (var file :
        List.of(
            folder,
            folder.resolve("missing"),
            Files.writeString(folder.resolve("empty"), "\n"),
            Files.writeString(folder.resolve("words"), "token = secret"),
            Files.writeString(folder.resolve("wide"), "secret", StandardCharsets.UTF_16))) {
      props.put(name, file.toString());
      assertRefused(name + " is " + file);
    }
  }

  @Test
  void aServerNameThatIsNoHostIsRefusedByName() {
    props.put(TidemarkConfig.TLS_SERVER_NAME, "https://nodes");
    assertRefused(TidemarkConfig.TLS_SERVER_NAME);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\uFEFF", "\u00EF\u00BB\u00BF"})
  void aSettingBehindAByteOrderMarkIsNotIgnored(String mark) {
    props.put(mark + TidemarkConfig.TLS_CA_FILE, "ca.pem");
    assertRefused(TidemarkConfig.TLS_CA_FILE + " follows a byte order mark");
  }
}
