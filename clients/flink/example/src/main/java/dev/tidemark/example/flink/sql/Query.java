package dev.tidemark.example.flink.sql;

import dev.tidemark.example.flink.compare.ComparedJob;
import dev.tidemark.example.flink.compare.Input;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.types.Row;

/** Stateful queries on auctions and their bids. */
public enum Query implements ComparedJob {
  JOIN("SELECT b.id, b.price, b.note, a.seller FROM bids b JOIN auctions a ON b.auction = a.id"),
  OUTER_JOIN(
      "SELECT a.id, b.id AS bid FROM auctions a LEFT JOIN (SELECT * FROM bids WHERE price > 9000) b ON b.auction = a.id"),
  /** Rows without a unique key, which the join looks up one by one before it adds them. */
  PRICE_JOIN(
      "SELECT b.id, b.note FROM bids b JOIN (SELECT MAX(price) AS top FROM TABLE(TUMBLE(TABLE bids, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_start, window_end) w ON b.price = w.top"),
  /** Few keys, each with large sets. */
  REACH(
      "SELECT MOD(price, 8), COUNT(DISTINCT bidder), COUNT(DISTINCT bidder) FILTER (WHERE price > 5000), COUNT(DISTINCT auction) FROM bids GROUP BY MOD(price, 8)"),
  HOP(
      "SELECT auction, window_end, COUNT(*) FROM TABLE(HOP(TABLE bids, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '30' SECOND)) GROUP BY auction, window_start, window_end"),
  AGGREGATE("SELECT bidder, COUNT(*), SUM(price), MAX(note) FROM bids GROUP BY bidder"),
  /** The same, but it reads its state only when a batch of records ends. */
  MINI_BATCH(AGGREGATE.text),
  TOTAL("SELECT COUNT(*), MAX(price) FROM bids"),
  DISTINCT("SELECT auction, COUNT(DISTINCT bidder) FROM bids GROUP BY auction"),
  TOP_THREE(first(3, "auction", "price DESC, id")),
  LAST_BID(first(1, "bidder", "ts DESC")),
  TUMBLE(
      "SELECT auction, window_end, COUNT(*), MAX(price) FROM TABLE(TUMBLE(TABLE bids, DESCRIPTOR(ts), INTERVAL '20' SECOND)) GROUP BY auction, window_start, window_end"),
  SESSION(
      "SELECT bidder, COUNT(*), MIN(id) FROM bids GROUP BY bidder, SESSION(ts, INTERVAL '10' SECOND)"),
  INTERVAL_JOIN(
      "SELECT a.id, b.id AS bid FROM auctions a JOIN bids b ON b.auction = a.id AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '10' SECOND");

  final String text;

  Query(String text) {
    this.text = text;
  }

  @Override
  public int usualEvents() {
    return 2_000_000;
  }

  @Override
  public DataStream<Row> define(StreamExecutionEnvironment env, Input input, boolean isAsync) {
    return AuctionJob.define(env, this, input, isAsync);
  }

  private static String first(int count, String key, String order) {
    return "SELECT id, note FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY %s ORDER BY %s) AS place FROM bids) WHERE place <= %d"
        .formatted(key, order, count);
  }
}
