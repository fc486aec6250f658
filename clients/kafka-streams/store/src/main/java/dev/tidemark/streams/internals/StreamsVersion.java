package dev.tidemark.streams.internals;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.state.internals.GenericReadOnlyKeyValueStoreFacade;

/**
 * Every public way into the library checks the version of Kafka Streams. The stores use its
 * internal classes, and on an untested version a job can report RUNNING and yet do nothing.
 */
public final class StreamsVersion {
  /** Oldest first. scripts/kafka-matrix tests each. */
  private static final List<String> SUPPORTED = List.of("3.9", "4.0", "4.1", "4.2", "4.3", "4.4");

  private static final String RESOURCE = "/kafka/kafka-streams-version.properties";
  private static final String FOUND = find();
  private static final int INDEX = SUPPORTED.indexOf(FOUND.replaceFirst("^(\\d+\\.\\d+).*", "$1"));

  private StreamsVersion() {}

  public static void check() {
    if (INDEX < 0) {
      throw new StreamsException(
          "Tidemark needs one of Kafka Streams %s, but the class path has %s. Set the versions of kafka-streams and kafka-clients"
              .formatted(SUPPORTED, FOUND));
    }
  }

  /** KAFKA-17299: a partition whose buffer was full may never be resumed. */
  public static boolean forgetsToResume() {
    return FOUND.startsWith("3.9.0");
  }

  /** KAFKA-18943: to revoke an idle task commits the other tasks' output without their offsets. */
  public static boolean commitsWithoutOffsets() {
    return FOUND.startsWith("3.9.0");
  }

  /**
   * It purges a repartition topic of all that was processed, though a rebalance put its commit off.
   */
  public static boolean purgesUncommittedInput() {
    return FOUND.startsWith("3.9.0");
  }

  /** A view without timestamps does not pass its isolation level on. */
  public static boolean hidesIsolationFromStores() {
    return hasQueryIsolation()
        && Stream.of(GenericReadOnlyKeyValueStoreFacade.class.getDeclaredMethods())
            .noneMatch(method -> method.getName().equals("readOnly"));
  }

  /** KIP-1071: {@code group.protocol=streams}. */
  public static boolean hasStreamsProtocol() {
    return isAtLeast("4.1");
  }

  /** Before 4.3, a thread of that protocol can hang or die when it gives its tasks up. */
  public static boolean hasStableStreamsProtocol() {
    return isAtLeast("4.3");
  }

  /** KIP-1035: Streams asks a store where its restore starts. */
  public static boolean asksForOffsets() {
    return isAtLeast("4.3");
  }

  /** {@code dsl.store.format}, and stores that keep headers. */
  public static boolean hasStoreFormats() {
    return isAtLeast("4.3");
  }

  /** KIP-892: interactive queries have an isolation level. */
  public static boolean hasQueryIsolation() {
    return isAtLeast("4.4");
  }

  /** KIP-892: {@code enable.transactional.statestores}. */
  public static boolean hasTransactionalStores() {
    return isAtLeast("4.4");
  }

  private static boolean isAtLeast(String version) {
    return INDEX >= SUPPORTED.indexOf(version);
  }

  private static String find() {
    var properties = new Properties();
    try (var file = StreamsConfig.class.getResourceAsStream(RESOURCE)) {
      if (file != null) {
        properties.load(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return properties.getProperty("version", "one without " + RESOURCE).strip();
  }
}
