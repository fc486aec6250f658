package dev.tidemark.flink.cluster;

import dev.tidemark.client.Client;
import dev.tidemark.client.Wire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.flink.runtime.checkpoint.OperatorState;
import org.apache.flink.runtime.state.IncrementalRemoteKeyedStateHandle;

/** One partition's snapshot, as Flink's metadata names it: {@code tidemark://JOB/STORE/N/ID}. */
public record SnapshotPath(Wire.Partition partition, long id) {
  static final String SCHEME = "tidemark";

  private static final Pattern FORM =
      Pattern.compile(SCHEME + "://([\\w.-]+)/([\\w.-]+)/(\\d{1,9})/(\\p{XDigit}{16})");

  public static SnapshotPath parse(String text) throws IOException {
    var parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new IOException(text + " is no snapshot's path, which is tidemark://JOB/STORE/N/ID");
    }
    var partition = Wire.Partition.newBuilder().setJob(parts.group(1)).setStore(parts.group(2));
    partition.setTask(Integer.parseInt(parts.group(3)));
    return new SnapshotPath(partition.build(), HexFormat.fromHexDigitsToLong(parts.group(4)));
  }

  /** Those that a checkpoint's handles name. */
  static List<SnapshotPath> allIn(Collection<OperatorState> operators) throws IOException {
    var paths =
        operators.stream()
            .flatMap(operator -> operator.getStates().stream())
            .flatMap(subtask -> subtask.getManagedKeyedState().stream())
            .filter(IncrementalRemoteKeyedStateHandle.class::isInstance)
            .flatMap(it -> ((IncrementalRemoteKeyedStateHandle) it).getPrivateState().stream())
            .map(file -> file.getLocalPath())
            .filter(path -> path.startsWith(SCHEME + ":"));
    var snapshots = new ArrayList<SnapshotPath>();
    for (var path : paths.toList()) {
      snapshots.add(parse(path));
    }
    return snapshots;
  }

  @Override
  public String toString() {
    return SCHEME + "://" + Client.show(partition) + "/" + HexFormat.of().toHexDigits(id);
  }
}
