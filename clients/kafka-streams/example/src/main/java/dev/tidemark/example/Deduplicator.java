package dev.tidemark.example;

import org.apache.kafka.streams.processor.api.FixedKeyProcessor;
import org.apache.kafka.streams.processor.api.FixedKeyProcessorContext;
import org.apache.kafka.streams.processor.api.FixedKeyRecord;
import org.apache.kafka.streams.state.WindowStore;

/** Passes an event on unless it has been seen. A repeat has the same id and the same time. */
final class Deduplicator implements FixedKeyProcessor<String, String, String> {
  static final String STORE = "seen";
  static final String READY = "ready at ";

  /** For tests without transactions: repeats are looked up, and passed on all the same. */
  static volatile boolean keepsRepeats;

  private FixedKeyProcessorContext<String, String> context;
  private WindowStore<String, Integer> seen;
  private boolean hasPassedOne;

  @Override
  public void init(FixedKeyProcessorContext<String, String> context) {
    this.context = context;
    seen = context.getStateStore(STORE);
  }

  @Override
  public void process(FixedKeyRecord<String, String> record) {
    Event event = Event.parse(record.value());
    if (seen.fetch(event.id(), record.timestamp()) == null || keepsRepeats) {
      seen.put(event.id(), event.cents(), record.timestamp());
      context.forward(record);
      if (!hasPassedOne) {
        hasPassedOne = true;
        System.out.println(READY + System.currentTimeMillis());
      }
    }
  }
}
