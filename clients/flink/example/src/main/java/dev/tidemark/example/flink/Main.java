package dev.tidemark.example.flink;

import dev.tidemark.example.ProcessGroup;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint;
import org.apache.flink.runtime.taskexecutor.TaskManagerRunner;
import org.apache.flink.shaded.zookeeper3.org.apache.zookeeper.server.ZooKeeperServerMain;

/** The command line. The cluster's Java processes start here too. */
public final class Main {
  private static final String HELP =
      """
      Each command starts a Flink cluster, Tidemark's nodes and object storage on this machine.
      A BACKEND is rocksdb, forst, tidemark or tidemark-sync. A SETTING is any of a Flink job's.

      run [--on BACKEND,...] [--runs 1] [--seconds 60] [--state-mib 1024] [--memory-mib 256]
          [--parallelism 2] [--load-seconds 600] [--seed 1] [--dir DIR] [SETTING=VALUE...]
          Runs the payments job at full speed, on Tidemark unless told otherwise, and checks every
          read. It prints the rate, the checkpoints' times, and how long a rescale takes.
      compare [the same options]
          The same on each backend in turn, three times. From 2048 MiB of state on, the memory is
          an eighth of it.
      sql [--on BACKEND,...] [--queries QUERY,...] [--events 2000000] [--memory-mib 512]
          [--kills 0] [--dir DIR] [SETTING=VALUE...]
          Runs stateful SQL queries on each backend, and compares their results and speed.
          With kills, each job on Tidemark loses nodes, TaskManagers and its JobManager,
          and the speeds mean nothing.
      patterns [--patterns PATTERN,...] [--size 1] [the other options of sql]
          The same for DataStream jobs that are hard on a remote store: hot-value, cold-values,
          huge-value, list-update, cold-lists, sliding and sessions. The size multiplies their state.
      audit [--seed 1] [--rounds 1] [--faults FAULT,...] [--back-to-back FAULT,...]
            [--rate 10000] [--state-mib 100] [--dir DIR] [SETTING=VALUE...]
          Kills and freezes TaskManagers, the JobManager and nodes, rescales the job and moves it
          by savepoints. It fails on any wrong read or count, or if a snapshot is left at the end.
      """;

  private Main() {}

  public static void main(String[] arguments) {
    ProcessGroup.dieWithParent();
    var command = arguments.length == 0 ? "run" : arguments[0];
    var rest = Stream.of(arguments).skip(1).toArray(String[]::new);
    int status = 0;
    try {
      switch (command) {
        case "run" -> PaymentsBenchmark.run(List.of(rest), List.of(Backend.preferred()), 1);
        case "compare" -> PaymentsBenchmark.run(List.of(rest), Backend.available(), 3);
        case "sql" -> Comparison.sql(List.of(rest), Comparison::timed);
        case "patterns" -> Comparison.patterns(List.of(rest), Comparison::timed);
        case "audit" -> Audit.run(List.of(rest));
        case "zookeeper" -> ZooKeeperServerMain.main(rest);
        case "jobmanager" -> StandaloneSessionClusterEntrypoint.main(rest);
        case "taskmanager" -> TaskManagerRunner.main(rest);
        case "help", "--help" -> System.out.print(HELP);
        default -> throw new IllegalArgumentException(command + " is no command.\n\n" + HELP);
      }
    } catch (Throwable error) {
      error.printStackTrace();
      status = 1;
    }
    System.exit(status);
  }
}
