package dev.tidemark.example.flink.patterns;

import java.io.IOException;
import java.util.SplittableRandom;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.types.Row;

/** Counts each event in one byte of its key's value, and gives that count. */
final class Sketch extends RichMapFunction<Long, Row> {
  private static final long serialVersionUID = 1;

  private final int bytes;
  private transient ValueState<byte[]> state;

  Sketch(int bytes) {
    this.bytes = bytes;
  }

  @Override
  public void open(OpenContext context) {
    state = getRuntimeContext().getState(new ValueStateDescriptor<>("counts", byte[].class));
  }

  @Override
  public Row map(Long number) throws IOException {
    var random = new SplittableRandom(~number);
    var counts = state.value();
    if (counts == null) {
      counts = new byte[bytes];
      random.nextBytes(counts);
    }
    long count = ++counts[random.nextInt(bytes)];
    state.update(counts);
    return Row.of(number, count);
  }
}
