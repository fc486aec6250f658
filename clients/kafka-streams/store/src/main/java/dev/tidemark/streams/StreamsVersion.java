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
  private static final String SUPPORTED = "4.4";
  private static final String RESOURCE = "/kafka/kafka-streams-version.properties";
  private static final String FOUND = find();

  private StreamsVersion() {}

  static void check() {
    if (!FOUND.startsWith(SUPPORTED + ".")) {
      throw new StreamsException(
          "Tidemark needs Kafka Streams %s, but the class path has %s. Set the versions of kafka-streams and kafka-clients to %s.x"
              .formatted(SUPPORTED, FOUND, SUPPORTED));
    }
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
