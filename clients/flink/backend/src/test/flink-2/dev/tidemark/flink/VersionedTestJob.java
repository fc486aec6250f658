package dev.tidemark.flink;

import java.io.IOException;
import org.apache.flink.runtime.checkpoint.OperatorState;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.util.Disposable;

/** The part of a {@link TestJob} that is written for Flink 2. */
abstract class VersionedTestJob {
  static final boolean HAS_ASYNC_STATE = true;

  /** Whether a restore may add or remove a TTL. */
  public static final boolean MIGRATES_TTL = true;

  abstract TidemarkStateBackend backend();

  abstract StateBackend.KeyedStateBackendParameters<Integer> parameters(
      int subtask, int parallelism, KeyedStateHandle... handles);

  abstract <T extends Disposable> T disposedAtEnd(T backend);

  AsyncSubtask async(KeyedStateHandle... handles) throws IOException {
    return new AsyncSubtask(
        disposedAtEnd(backend().createAsyncKeyedStateBackend(parameters(0, 1, handles))));
  }

  /** Of an operator with one subtask. */
  static OperatorState operatorState(int keyGroups) {
    return new OperatorState(null, null, new OperatorID(), 1, keyGroups);
  }
}
