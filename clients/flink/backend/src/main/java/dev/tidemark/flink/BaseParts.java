package dev.tidemark.flink;

import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.core.fs.CloseableRegistry;
import org.apache.flink.runtime.query.TaskKvStateRegistry;
import org.apache.flink.runtime.state.InternalKeyContext;
import org.apache.flink.runtime.state.InternalKeyContextImpl;
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.runtime.state.ttl.TtlTimeProvider;

/** What the constructor of Flink's {@code AbstractKeyedStateBackend} takes in every release. */
final class BaseParts<K> {
  final TaskKvStateRegistry queries;
  final TypeSerializer<K> keys;
  final ClassLoader code;
  final ExecutionConfig config;
  final TtlTimeProvider clock;
  final CloseableRegistry resources;
  final InternalKeyContext<K> context;

  BaseParts(SubtaskState<K> subtask, StateBackend.KeyedStateBackendParameters<K> parameters) {
    queries = parameters.getKvStateRegistry();
    keys = subtask.keys;
    code = parameters.getEnv().getUserCodeClassLoader().asClassLoader();
    config = parameters.getEnv().getExecutionConfig();
    clock = parameters.getTtlTimeProvider();
    resources = subtask.resources;
    context = new InternalKeyContextImpl<>(subtask.keyGroups, parameters.getNumberOfKeyGroups());
  }
}
