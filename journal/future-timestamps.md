# How is one bad timestamp kept from emptying a store?

**The decision.** In a store with retention, clients refuse a write that is over an hour ahead of their wall
clock, and a replay stops before such a record. The repair is a ceiling in the manifest: a timestamp and the
log's end at that moment. A record below that offset and above that timestamp counts as having timestamp 0.

**The problem.** Stream time is the highest timestamp so far, and rows expire by it. One record in microseconds,
found in a test from outside, moved it on by 57,000 years. Every row expired, and none did afterwards. The store
agreed with its log, so `verify` and `status` saw nothing, and `rebuild` did the same again.

**What to compare a timestamp with.**

1. Stream time so far. That needs no clock, but a job that was idle for a year makes the same jump.
2. The node's clock. By then the record is committed, and the owner would be stuck behind it.
3. **The worker's clock, before the log.** The clock only refuses. What it accepts is applied unchanged, so
   workers whose clocks differ never build different states.

An hour is what Kafka 4's brokers allow a record by default (`message.timestamp.after.max.ms`), so a job that
can write its topics is not newly refused. That check does not protect us: a window's start is in the key, and the Rust
client's timestamp in a header. A bound as short as the retention would save more rows, but would turn a few
seconds of skew into an outage for a store of short retention. Stores without retention are not checked, since
timestamps decide nothing there and may be counters.

**What the bad record counts as.**

1. The ceiling itself. If the repair comes a day later, stream time jumps a day at that record. The rows
   before it expire, and a day of rows after it all get the same age.
2. Nothing: it is skipped. Then the store is no longer an exact prefix, and a skipped delete brings a row back.
3. **Timestamp 0**, which makes it a late record. Those already take their age from stream time.

A ceiling without an offset would stop stream time for good. One ceiling is kept, and a new one replaces it, so
that a mistake can be undone. Readers of the log apply it, since a segment does not tell a node its records' offsets.
For the same reason the Rust client finds the offset to report by a binary search of the log.

The drop that begins a rebuild writes the ceiling into the tombstone. So a job that keeps restarting, and opens the
partition before the rebuild does, replays with it too. `rebuild` reads the log twice for a store with retention,
so that it can refuse before it drops anything.

**What else it found.**

- Streams' record cache marks a batch of entries clean and then writes them. If one is refused, the rest are
  never written, and a processor that caught the exception went on to commit without them. That was so for oversized
  keys too. Behind a cache, a refusal now fails the transaction.
- A repaired window store has a row whose key is ahead of stream time. Backward scans behind the cache assumed
  that there is none, and gave rows out of order.
- An import gives a session store whose topic has the longest retention one of over 2^63 ms. The Java client read
  that as negative, and hid every row.

**What is left.** A record that is 30 minutes ahead is accepted, and empties a store that keeps 10. The same
repair undoes that, but nothing reports it. `status` compares only the partitions that a node has loaded.
