package dev.tidemark.streams;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Properties;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.errors.StreamsException;

/**
 * Every public way into the library checks the version of Kafka Streams. The stores use its
 * internal classes, and on another version a job can report RUNNING and yet do nothing.
 */
final class StreamsVersion {
  private static final String RESOURCE = "/kafka/kafka-streams-version.properties";
  private static final String FOUND = find();

  private StreamsVersion() {}

  static void check() {
    if (!FOUND.startsWith("4.3.") && !FOUND.startsWith("4.4.")) {
      throw new StreamsException(
          "Tidemark needs Kafka Streams 4.3 or 4.4, but the class path has %s. Set the versions of kafka-streams and kafka-clients to 4.4.x"
              .formatted(FOUND));
    }
  }

  /** Interactive queries have had an isolation level since 4.4. */
  static boolean hasQueryIsolation() {
    return !FOUND.startsWith("4.3.");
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
