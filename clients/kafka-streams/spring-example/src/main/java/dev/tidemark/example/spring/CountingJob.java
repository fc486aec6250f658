package dev.tidemark.example.spring;

import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.KTable;
import org.apache.kafka.streams.kstream.Materialized;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.kafka.annotation.EnableKafkaStreams;

/** Counts each key's events. Only its dependencies and its properties name Tidemark. */
@SpringBootApplication
@EnableKafkaStreams
public class CountingJob {
  public static void main(String[] arguments) {
    SpringApplication.run(CountingJob.class, arguments);
  }

  @Bean
  KTable<String, Long> counts(StreamsBuilder builder) {
    var events = builder.stream("events", Consumed.with(Serdes.String(), Serdes.String()));
    KTable<String, Long> counts = events.groupByKey().count(Materialized.as("counts"));
    counts.toStream().foreach((key, count) -> System.out.println("counted " + key + " " + count));
    return counts;
  }
}
