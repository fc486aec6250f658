package dev.tidemark.example;

import java.util.List;

/** What {@code scripts/kafka-example} runs. */
public final class Main {
  private static final String HELP =
      """
      demo [--dir DIR]
          Runs the job with a broker and a store, and takes it from RocksDB to Tidemark.
      payments [--depth 100] [--megabytes 512] [--state-megabytes 4096] [--turns 3]
               [--warm-up 30] [--seconds 30] [--paced-seconds 15] [--tasks 4] [--threads 2]
               [--newest 10] [--event-bytes 300] [--round-trip-us 1000] [--seed N]
               [--on rocksdb,tidemark,memory] [--dir DIR] [--java 'FLAGS'] [--node 'FLAGS']
               [--node-count 2] [--remote-dir DIR] [PROPERTY=VALUE...]
          Times the payments job on tuned RocksDB and on Tidemark, with the same --megabytes in
          all and state of 8 times that, and in memory as the floor. Each card starts with
          --depth events. Every score is checked. It needs Linux, and over 4 times the state on disk.
          RocksDB caches all of --state-megabytes 256. For a long run: --turns 1 --seconds 1800.
      throughput [--runs 3] [--events 750000] [--warm-up 250000] [--cards 1000000]
                 [--keys uneven|even] [--sessions yes|no] [--threads 2]
          Times the job on RocksDB and on Tidemark.
      operators [--jobs NAME,...] [--megabytes 32] [--round-trip-us 1000] [--seed N]
                [--stores yes|no] [--equal-megabytes N] [--state-megabytes N] [--timed-percent 150]
                [--node-count 2] [--remote-dir DIR] [--storage-latency 20ms..200ms]
          Times each kind of stateful job on tuned RocksDB and on Tidemark, with state of four
          times the client's --megabytes or more, and compares their output. --stores prints
          how much each store waited. With --equal-megabytes, both have that much memory in all
          and read a disk directly, and the state is 8 times that. Give 171 or more for each node.
          Each card gets one event, and then --timed-percent as many are timed. With
          --remote-dir, the broker and object storage keep their files there, off that disk.
      move [--runs 3] [--megabytes 5000] [--by stop|kill] [--job NAME]
          Times a large task's move to a new instance, on Tidemark and on RocksDB. With
          --job it stops and moves that job of `operators`, on Tidemark alone.
          All three take [--dir DIR] [--only rocksdb|tidemark] [--java 'FLAGS'] [--node 'FLAGS'],
          and [PROPERTY=VALUE...] for Streams.
      reader [--megabytes 1000] [--seconds 5] [--dir DIR] [--node 'FLAGS']
          Times a TidemarkReader, with nodes that are 1 ms away.
      audit [--seed 1] [--seconds 300] [--rate 2000] [--tasks 4] [--value-bytes 150]
            [--instances 3] [--faults KIND,...] [--fail-one-commit-in 150] [--node 'FLAGS']
            [--delay-one-commit-in 0] [--import-seconds 0] [--brokers 1] [--dir DIR]
            [--upgrade-from JAR] [--kafka ADDR --nodes ADDR,...] [PROPERTY=VALUE...]
          Records a job's calls to its stores under faults, and checks every answer. With
          --import-seconds, it first runs on RocksDB for that long while an import follows. With
          --kafka and --nodes, it uses that new broker and store, and strikes only its instances.
          With 3 brokers, it also kills, freezes and restarts one of them at a time.
          With --upgrade-from, the instances begin with that earlier jar of the library.
          The faults long_storage_down, long_every_node_stop and long_every_node_down last one to
          two minutes, and come only if --faults names them.
      compare [--seed 1] [--seconds 120] [--rate 600] [--on tidemark] [--faults KIND,...]
              [--fail-one-commit-in 150] [--brokers 1] [--dir DIR] [PROPERTY=VALUE...]
          Runs a DSL job with Streams' defaults under the audit's faults, while its changelogs
          are compacted and trimmed, and compares its output with RocksDB's. With a list such as
          --on rocksdb,tidemark,rocksdb it is moved to each in turn, and stays for --seconds.
      pipeline [--cards 100000] [--backlog 100000] [--rate 300] [--events pause,kill,stop]
               [--spacing-ms 20] [--pause-seconds 5] [--seed 1] [--broker PROPERTY=VALUE]
               [--java 'FLAGS'] [--node 'FLAGS'] [--storage-latency 20ms..200ms] [--dir DIR]
               [PROPERTY=VALUE...]
          Runs a fraud pipeline with joins, windows, suppress() and a punctuator through a
          --backlog of payments, and then at --rate on two instances with default timeouts. Each of
          --events strikes one of them, and is timed. The output is compared with RocksDB's.
      grow [--cards 10000] [--backlog 20000] [--rate 300] [--kills 3] [--spacing-ms 20] [--seed 1]
           [--java 'FLAGS'] [--node 'FLAGS'] [--storage-latency 20ms..200ms] [--dir DIR]
           [--partitions 4] [--brokers 1] [--rollback no] [PROPERTY=VALUE...]
          Rolls that pipeline back with a clone while it runs, and then doubles its partitions with
          a split. Each command is first killed --kills times, so give 0 to time them. The output
          is compared with that of a job on RocksDB that never stopped.
      instance --job NAME --kafka ADDR [--nodes ADDR,...] [--input TOPIC] [PROPERTY=VALUE...]
          Runs one instance of the job: on Tidemark with --nodes, and otherwise on RocksDB.
      broker --dir DIR [--listen ADDR|any] [--also-listen PROTOCOL://ADDR]
             [--id 1 --controllers ADDR,...] [PROPERTY=VALUE...]
          Runs a Kafka broker. With --controllers it is one of a replicated cluster: give each
          broker the same list, and its own position in it as --id.
      """;

  private Main() {}

  public static void main(String[] arguments) {
    ProcessGroup.dieWithParent();
    List<String> words = List.of(arguments.length == 0 ? new String[] {"demo"} : arguments);
    List<String> rest = words.subList(1, words.size());
    try {
      switch (words.get(0)) {
        case "demo" -> Demo.run(rest);
        case "throughput" -> ThroughputBenchmark.run(rest);
        case "payments" -> PaymentsBenchmark.run(rest);
        case "operators" -> OperatorBenchmark.run(rest);
        case "move" -> MoveBenchmark.run(rest);
        case "reader" -> ReaderBenchmark.run(rest);
        case "audit" -> FaultAudit.run(rest);
        case "compare" -> OutputAudit.run(rest);
        case "pipeline" -> PipelineTrial.run(rest);
        case "grow" -> GrowthTrial.run(rest);
        case "instance" -> JobInstance.run(rest);
        case "broker" -> Broker.run(rest);
        case "help", "--help" -> System.out.print(HELP);
        default -> throw new IllegalArgumentException("the commands are:\n" + HELP);
      }
    } catch (Throwable error) {
      error.printStackTrace();
      System.exit(1);
    }
    System.exit(0);
  }
}
