package dev.tidemark.example.flink.sql;

/** Each has one final result, in whatever order its subtasks run. */
public enum Query {
  JOIN("SELECT b.id, b.price, b.note, a.seller FROM bids b JOIN auctions a ON b.auction = a.id"),
  OUTER_JOIN(
      "SELECT a.id, b.id AS bid FROM auctions a LEFT JOIN (SELECT * FROM bids WHERE price > 9000) b ON b.auction = a.id"),
  AGGREGATE("SELECT bidder, COUNT(*), SUM(price), MAX(note) FROM bids GROUP BY bidder"),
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

  private static String first(int count, String key, String order) {
    return "SELECT id, note FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY %s ORDER BY %s) AS place FROM bids) WHERE place <= %d"
        .formatted(key, order, count);
  }
}
