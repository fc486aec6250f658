package dev.tidemark.client.transport;

import com.google.protobuf.CodedInputStream;
import dev.tidemark.client.Failure;
import dev.tidemark.client.RecordPacker;
import dev.tidemark.client.Row;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A node's answer to a {@link PackedRead}. All of it was read at exactly {@code offset}.
 *
 * @param results in any order, and perhaps not for all queries
 */
public record PackedAnswer(
    long id, long offset, long epoch, NodeTimes times, List<Result> results) {
  /** The read's time in the node, and within that its waits for the disk and for object storage. */
  public record NodeTimes(long nodeMicros, long diskMicros, long storageMicros) {}

  /**
   * The rows for the query at that position. With {@code more}, its range may have further ones.
   */
  public record Result(int query, boolean more, List<Row> rows) {
    /** For a get of {@code key}. It has no value if the key is absent. */
    public Row row(byte[] key) {
      if (more || rows.size() > 1) {
        throw Failure.malformed("it answers a get with a page");
      }
      return rows.isEmpty()
          ? new Row(key, null, 0)
          : new Row(key, rows.get(0).value, rows.get(0).written);
    }
  }

  /** Reads the next answer of a frame. */
  static PackedAnswer read(CodedInputStream input) throws IOException {
    long id = input.readFixed64();
    if (input.readRawByte() != 1 || input.readRawByte() != 0) {
      throw new ProtocolException("it answered for other stores than were read");
    }
    int resultBytes = input.readFixed32();
    var times = new NodeTimes(readMicros(input), readMicros(input), readMicros(input));
    var answer =
        new PackedAnswer(id, input.readFixed64(), input.readFixed64(), times, new ArrayList<>());
    int frameLimit = input.pushLimit(resultBytes);
    while (!input.isAtEnd()) {
      int query = input.readFixed32();
      int answerLimit = input.pushLimit(input.readFixed32());
      answer.results.add(
          new Result(query & Integer.MAX_VALUE, query < 0, RecordPacker.unpack(input)));
      input.popLimit(answerLimit);
    }
    input.popLimit(frameLimit);
    return answer;
  }

  private static long readMicros(CodedInputStream input) throws IOException {
    return Integer.toUnsignedLong(input.readFixed32());
  }

  /** Throws unless it has some results, each for another of so many {@code queries}. */
  public List<Result> resultsFor(int queries) {
    var answered = new BitSet(queries);
    for (var result : results) {
      if (result.query < queries) {
        answered.set(result.query);
      }
    }
    if (results.isEmpty() || answered.cardinality() < results.size()) {
      throw Failure.malformed("it does not answer what was asked");
    }
    return results;
  }
}
