package dev.tidemark.client.transport;

import static dev.tidemark.client.SharedTestVectors.bytes;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.CodedInputStream;
import dev.tidemark.client.Failure;
import dev.tidemark.client.SharedTestVectors;
import dev.tidemark.client.Wire;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Those of {@code packed-reads.txt} that have one store in each read, as this client's do. */
class PackedReadsTest {
  private final PackedEntries entries = new PackedEntries();

  private static List<byte[]> payloads(String kind) throws IOException {
    var lines = SharedTestVectors.read("packed-reads.txt").stream();
    return lines.filter(line -> line.get(0).equals(kind)).map(line -> bytes(line.get(1))).toList();
  }

  private byte[] pack(int task) {
    var partition = Wire.Partition.newBuilder().setJob("job").setStore("rows").setTask(task);
    entries.payload.clear();
    entries.add(
        1,
        0,
        new PackedRead(partition.build(), 1, 0, 0, new QueryList().addKey(bytes("6b6579")), false));
    return Arrays.copyOf(entries.payload.array(), entries.payload.length());
  }

  @Test
  void aReadAndItsAnswerAreAsInTheVectors() throws IOException {
    assertArrayEquals(payloads("entries").get(0), pack(0));
    var answer = PackedAnswer.read(CodedInputStream.newInstance(payloads("answers").get(0)));
    var row = answer.resultsFor(1).get(0).row(bytes("6b6579"));
    assertEquals(
        List.of(1L, 12L, 1L, 7L),
        List.of(answer.id(), answer.offset(), answer.epoch(), row.written));
    assertArrayEquals(bytes("76616c7565"), row.value);
    assertThrows(Failure.class, () -> answer.resultsFor(0));
  }

  @Test
  void anAnswerThatIsCutShortIsRefused() throws IOException {
    assertTrue(payloads("bad-answers").size() > 1);
    for (var payload : payloads("bad-answers")) {
      assertThrows(
          IOException.class, () -> PackedAnswer.read(CodedInputStream.newInstance(payload)));
    }
  }

  @Test
  void aPartitionIsBoundOnceAndAgainWhenAnotherHasTakenItsHandle() {
    int withBind = pack(0).length;
    assertTrue(pack(0).length < withBind);
    for (int task = 1; task < Constants.MAX_HANDLES; task++) {
      pack(task);
    }
    assertArrayEquals(bytes("010000"), Arrays.copyOf(pack(Constants.MAX_HANDLES), 3));
    assertArrayEquals(bytes("010100"), Arrays.copyOf(pack(0), 3));
  }
}
