package dev.tidemark.streams.internals;

import static dev.tidemark.streams.internals.Members.call;
import static dev.tidemark.streams.internals.Members.method;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.streams.processor.internals.ProcessorRecordContext;
import org.apache.kafka.streams.state.internals.BufferValue;

/** The values in the buffer of {@code suppress()}, and their bytes in its changelog. */
public final class BufferValues {
  private static final String VERSION_HEADER = "v";

  /** Kafka has written this one since 2.6. */
  private static final byte VERSION = 3;

  private static final Method PRIOR = method(BufferValue.class, "priorValue");
  private static final Method OLD = method(BufferValue.class, "oldValue");
  private static final Method NEW = method(BufferValue.class, "newValue");
  private static final Method CONTEXT = method(BufferValue.class, "context");
  private static final Method SIZE = method(BufferValue.class, "residentMemorySizeEstimate");
  private static final Method WRITE = method(BufferValue.class, "serialize", int.class);
  private static final Method READ = method(BufferValue.class, "deserialize", ByteBuffer.class);
  private static final Constructor<BufferValue> MAKE =
      Members.constructor(
          BufferValue.class,
          byte[].class,
          byte[].class,
          byte[].class,
          ProcessorRecordContext.class);

  private BufferValues() {}

  /** What a record counts towards the buffer's {@code maxBytes}. */
  public static long sizeBytes(byte[] key, BufferValue value) {
    return Long.BYTES + key.length + (long) call(SIZE, value);
  }

  /** An update of a buffered key keeps the value that was last emitted for it. */
  public static BufferValue withPriorOf(BufferValue buffered, BufferValue update) {
    return Members.make(
        MAKE, call(PRIOR, buffered), call(OLD, update), call(NEW, update), call(CONTEXT, update));
  }

  /** The value of a changelog's record. */
  public static byte[] write(BufferValue value, long time) {
    return ((ByteBuffer) call(WRITE, value, Long.BYTES)).putLong(time).array();
  }

  /** From a row's value. */
  public static BufferValue read(byte[] stamped) {
    return (BufferValue) call(READ, null, ByteBuffer.wrap(stamped).position(Long.BYTES));
  }

  /** The time by which a row is emitted. */
  public static long time(byte[] stamped) {
    return ByteBuffer.wrap(stamped).getLong(stamped.length - Long.BYTES);
  }

  /** Without these, Streams would read a record's value in an earlier format. */
  public static Headers headers() {
    return new RecordHeaders().add(VERSION_HEADER, new byte[] {VERSION});
  }

  public static boolean hasPresentFormat(Headers headers) {
    return headers().lastHeader(VERSION_HEADER).equals(headers.lastHeader(VERSION_HEADER));
  }
}
