/**
 * An example job, with its benchmarks and fault tests. Start at {@link dev.tidemark.example.Main}.
 *
 * <ul>
 *   <li>The job: {@code FraudTopology} is its topology, and {@code JobInstance} puts it on
 *       Tidemark.
 *   <li>Its environment: a {@code LocalCluster} has brokers, nodes and instances, each a {@code
 *       ChildProcess}. {@code EventGenerator} generates input, and {@code FaultyClientSupplier}
 *       makes commits fail.
 *   <li>{@code Demo} is a tour. {@code PaymentsBenchmark}, {@code OperatorBenchmark}, {@code
 *       ThroughputBenchmark} and {@code MoveBenchmark} measure.
 *   <li>The {@code FaultAudit}: a {@code RecordingProcessor} and an {@code ExternalReader} record
 *       their calls while a {@code Nemesis} injects faults, and that {@code HistoryChecker} is
 *       checked against a {@code StoreModel}.
 * </ul>
 */
package dev.tidemark.example;
