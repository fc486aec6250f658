/** Stateful SQL queries over generated auctions and bids. */
package dev.tidemark.example.flink.sql;
