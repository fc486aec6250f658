package dev.tidemark.example.flink;

import dev.tidemark.example.Options;
import dev.tidemark.example.Wait;
import dev.tidemark.example.flink.payments.PaymentsJob;
import dev.tidemark.example.flink.payments.Progress;
import dev.tidemark.example.flink.payments.Workload;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.flink.api.common.JobExecutionResult;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.JobStatus;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.ConfigurationUtils;
import org.apache.flink.configuration.CoreOptions;
import org.apache.flink.configuration.PipelineOptions;
import org.apache.flink.configuration.StateBackendOptions;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.checkpoint.CheckpointFailureReason;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.runtime.jobgraph.JobResourceRequirements;
import org.apache.flink.runtime.rest.messages.EmptyRequestBody;
import org.apache.flink.runtime.rest.messages.JobExceptionsHeaders;
import org.apache.flink.runtime.rest.messages.checkpoints.CheckpointingStatisticsHeaders;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.ExceptionUtils;

/** A job that has been submitted to the cluster. */
record FlinkJob(FlinkCluster cluster, JobID id) {
  /** {@code settings} come on top of the cluster's. */
  static FlinkJob submit(
      FlinkCluster cluster,
      Backend backend,
      Configuration settings,
      Consumer<StreamExecutionEnvironment> definition)
      throws Exception {
    var config =
        cluster
            .rest
            .getFlinkConfiguration()
            .set(StateBackendOptions.STATE_BACKEND, backend.type)
            .set(CheckpointingOptions.CHECKPOINTS_DIRECTORY, backend.checkpointDirectory());
    config.addAll(settings);
    var env = new StreamExecutionEnvironment(config);
    definition.accept(env);
    return new FlinkJob(cluster, cluster.rest.submitJob(env.getStreamGraph().getJobGraph()).get());
  }

  /** {@code own} settings come on top of the usual ones, and those of the command line last. */
  static Configuration settings(
      Configuration own, Options options, int parallelism, Duration checkpointInterval) {
    var config =
        new Configuration()
            .set(CoreOptions.DEFAULT_PARALLELISM, parallelism)
            .set(CheckpointingOptions.CHECKPOINTING_INTERVAL, checkpointInterval)
            .set(PipelineOptions.OBJECT_REUSE, true);
    config.addAll(own);
    config.addAll(ConfigurationUtils.createConfiguration(options.properties()));
    return config;
  }

  /** Gives up at once if the job has ended. */
  void await(String what, Callable<Boolean> holds) throws Exception {
    Wait.until(
        what + "; see " + cluster.dir,
        () -> {
          if (holds.call()) {
            return true;
          }
          checkRunning();
          Wait.pause(Duration.ofMillis(200));
          return false;
        });
  }

  /** Throws if the job has ended, or if any task has got a wrong answer. */
  void checkRunning() throws Exception {
    checkAnswers();
    if (hasEnded()) {
      result();
      throw new IllegalStateException("the job has ended");
    }
  }

  boolean hasEnded() {
    return ask(cluster.rest.getJobStatus(id))
        .filter(JobStatus::isGloballyTerminalState)
        .isPresent();
  }

  boolean hasTask(ExecutionState state) {
    return ask(cluster.rest.getJobDetails(id)).stream()
        .flatMap(details -> details.getJobVertexInfos().stream())
        .anyMatch(vertex -> vertex.getTasksPerState().getOrDefault(state, 0) > 0);
  }

  /** Whether the cause of one of its restarts has these words. */
  boolean hasFailedWith(String words) {
    var headers = JobExceptionsHeaders.getInstance();
    var parameters = headers.getUnresolvedMessageParameters();
    parameters.jobPathParameter.resolve(id);
    return ask(cluster.rest.sendRequest(headers, parameters, EmptyRequestBody.getInstance()))
        .stream()
        .flatMap(all -> all.getExceptionHistory().getEntries().stream())
        .anyMatch(it -> it.getStacktrace().contains(words));
  }

  void checkAnswers() throws IOException {
    var wrong = cluster.said(PaymentsJob.WRONG);
    if (!wrong.isEmpty()) {
      throw new AssertionError(PaymentsJob.WRONG + wrong.get(0));
    }
  }

  /** Empty if the JobManager refuses, as it does while it recovers the job. */
  private static <T> Optional<T> ask(CompletableFuture<T> request) {
    return request.handle((answer, thrown) -> Optional.ofNullable(answer)).join();
  }

  /** Waits for the job's end, and throws if it has failed. */
  JobExecutionResult result() throws Exception {
    return cluster
        .rest
        .requestJobResult(id)
        .get()
        .toJobExecutionResult(getClass().getClassLoader());
  }

  /** Returns false if the job has not written all its state within {@code limit}. */
  boolean awaitLoaded(Duration limit) throws Exception {
    var deadline = Instant.now().plus(limit);
    while (Set.copyOf(cluster.said(PaymentsJob.LANE_LOADED)).size() < Workload.LANES) {
      checkRunning();
      if (Instant.now().isAfter(deadline)) {
        return false;
      }
      Wait.pause(Duration.ofMillis(500));
    }
    return true;
  }

  List<Progress> progressSince(long timeMs) throws IOException {
    return cluster.said(Progress.PREFIX).stream()
        .map(Progress::parse)
        .filter(it -> it.timeMs() >= timeMs)
        .sorted(Comparator.comparingLong(Progress::timeMs))
        .toList();
  }

  /** How long each checkpoint took that began after {@code timeMs} and has completed. Sorted. */
  List<Long> checkpointsMsSince(long timeMs) {
    var headers = CheckpointingStatisticsHeaders.getInstance();
    var parameters = headers.getUnresolvedMessageParameters();
    parameters.jobPathParameter.resolve(id);
    return ask(cluster.rest.sendRequest(headers, parameters, EmptyRequestBody.getInstance()))
        .stream()
        .flatMap(all -> all.getHistory().stream())
        .filter(it -> it.getStatus().isCompleted() && it.getTriggerTimestamp() >= timeMs)
        .map(it -> it.getDuration())
        .sorted()
        .toList();
  }

  /** Waits until it has scored more payments, and has then completed a checkpoint. */
  void awaitHealthy() throws Exception {
    long startMs = System.currentTimeMillis();
    await("more payments", () -> !progressSince(startMs).isEmpty());
    long scoredMs = System.currentTimeMillis();
    await("a checkpoint", () -> !checkpointsMsSince(scoredMs).isEmpty());
  }

  /**
   * Has the adaptive scheduler restore the last checkpoint at this parallelism, and waits for that.
   */
  void rescale(int parallelism) throws Exception {
    long startMs = System.currentTimeMillis();
    var wanted = JobResourceRequirements.newBuilder();
    for (var vertex : cluster.rest.getJobDetails(id).get().getJobVertexInfos()) {
      wanted.setParallelismForJobVertex(vertex.getJobVertexID(), 1, parallelism);
    }
    cluster.rest.updateJobResourceRequirements(id, wanted.build()).get();
    await(
        "the rescale",
        () -> progressSince(startMs).stream().anyMatch(it -> it.parallelism() == parallelism));
  }

  /**
   * Returns the savepoint's path. Flink refuses to begin one while it restarts or rescales the job.
   */
  String stop(SavepointFormatType format) throws Exception {
    var folder = cluster.dir.resolve("savepoints").toUri().toString();
    var path = new AtomicReference<String>();
    await(
        "a savepoint",
        () -> {
          try {
            path.set(cluster.rest.stopWithSavepoint(id, false, folder, format).get());
            return true;
          } catch (ExecutionException e) {
            var why = ExceptionUtils.stringifyException(e);
            if (why.contains("currently not executing")
                || why.contains(CheckpointFailureReason.NOT_ALL_REQUIRED_TASKS_RUNNING.message())) {
              return false;
            }
            throw e;
          }
        });
    return path.get();
  }
}
