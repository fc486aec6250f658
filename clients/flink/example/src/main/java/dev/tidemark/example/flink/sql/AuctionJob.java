package dev.tidemark.example.flink.sql;

import dev.tidemark.example.flink.compare.Input;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.types.Row;

/** Runs a {@link Query}. */
final class AuctionJob {
  /** Events are a millisecond apart. Each tenth opens an auction. */
  private static final String AUCTIONS =
      """
      CREATE VIEW auctions AS
      SELECT f0 / 10 AS id, MOD(f0 * 7919, 100003) AS seller, ts FROM events WHERE MOD(f0, 10) = 0
      """;

  /**
   * The others are bids. The cube of a uniform number favours recent auctions and a few bidders.
   */
  private static final String BIDS =
      """
      CREATE VIEW bids AS
      SELECT f0 AS id, ts, MOD(f0 * 104729, 10007) AS price, SHA256(CAST(f0 AS STRING)) AS note,
        CAST(f0 / 10 * (1 - POWER(MOD(f0 * 618041, 1000003) / 1000003e0, 3)) AS BIGINT) AS auction,
        CAST(%d * POWER(MOD(f0 * 414217, 999983) / 999983e0, 3) AS BIGINT) AS bidder
      FROM events WHERE MOD(f0, 10) > 0
      """;

  private AuctionJob() {}

  static DataStream<Row> define(
      StreamExecutionEnvironment env, Query query, Input input, boolean isAsync) {
    var tables = StreamTableEnvironment.create(env);
    tables
        .getConfig()
        .set("table.exec.async-state.enabled", String.valueOf(isAsync))
        .set("table.exec.mini-batch.enabled", String.valueOf(query == Query.MINI_BATCH))
        .set("table.exec.mini-batch.allow-latency", "2 s")
        .set("table.exec.mini-batch.size", "20000")
        .set("table.optimizer.agg-phase-strategy", "ONE_PHASE");
    var schema =
        Schema.newBuilder()
            .columnByExpression("ts", "TO_TIMESTAMP_LTZ(f0, 3)")
            .watermark("ts", "ts - INTERVAL '1' SECOND");
    tables.createTemporaryView("events", input.numbers(env), schema.build());
    tables.executeSql(AUCTIONS);
    tables.executeSql(BIDS.formatted(input.events() / 4));
    return tables.toChangelogStream(
        tables.sqlQuery(query.text), Schema.derived(), ChangelogMode.all());
  }
}
