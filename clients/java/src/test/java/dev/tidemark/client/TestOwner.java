package dev.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/** An owner of one partition, whose log has one offset for each write. */
public final class TestOwner implements AutoCloseable {
  final Client client;
  public final Partition partition;
  private final RecordPacker records = new RecordPacker();
  private long end;

  public TestOwner(ClientConfig config, String job, Wire.Settings settings) {
    this(new Client(config), job, 0, settings);
  }

  /** Of one task among several. Closing it closes the {@code client}. */
  TestOwner(Client client, String job, int task) {
    this(client, job, task, Wire.Settings.getDefaultInstance());
  }

  private TestOwner(Client client, String job, int task, Wire.Settings settings) {
    this.client = client;
    try {
      var id = Wire.Partition.newBuilder().setJob(job).setStore("s").setTask(task).build();
      partition = open(Wire.Open.newBuilder().setPartition(id).setSettings(settings));
    } catch (Failure failure) {
      client.close();
      throw failure;
    }
    end = partition.offsets().committed();
  }

  public TestOwner(ClientConfig config, String job) {
    this(config, job, Wire.Settings.getDefaultInstance());
  }

  /**
   * An open that is repeated after a move or a lost reply is fenced by its own first copy. The
   * shared clusters have neither.
   */
  private Partition open(Wire.Open.Builder open) {
    for (int triesLeft = DevCluster.isShared(client.config().seeds()) ? 1 : 5; ; triesLeft--) {
      open.setAfterEpoch(client.describe(open.getPartition()).getEpoch());
      try {
        return client.open(open.build(), new PartitionCounters());
      } catch (Failure failure) {
        if (failure.kind() != Failure.Kind.FENCED || triesLeft == 1) {
          throw failure;
        }
      }
    }
  }

  static byte[] bytes(String text) {
    return text == null ? null : text.getBytes(UTF_8);
  }

  public TestOwner put(String key, String value) {
    return put(key, value, 0);
  }

  public TestOwner put(String key, String value, long timestamp) {
    partition.put(bytes(key), bytes(value), timestamp);
    records.add(bytes(key), bytes(value), timestamp);
    end++;
    return this;
  }

  public TestOwner commit() {
    partition.commit(end, false, records);
    return this;
  }

  public String get(String key) {
    var value = partition.get(bytes(key));
    return value == null ? null : new String(value, UTF_8);
  }

  List<String> keys(Range range) {
    return partition.range(range, false).toList().stream()
        .map(row -> new String(row.key, UTF_8))
        .toList();
  }

  @Override
  public void close() {
    client.close();
  }
}
