# A job with windows or sessions stopped for an operator after some days down

Found by a developer who was trying to break the fix of `streams-4`. The comparison with RocksDB had met the second case too. Fixed in part, and open.

**How it showed.** The open said that the store "has rows that the changelog no longer has". RocksDB starts by itself in both cases.

1. The job was killed, and stayed down for over a day. Kafka trims a window's record a day after its retention, by the clock, while stream time stood still.
2. The job ran without the store for a while, as on RocksDB, and kept sessions for over two days. Kafka had then trimmed expired sessions of their last segment.

**Cause.** A store without a recent checkpoint had to be dropped, even if it lacked nothing but an aborted transaction. And the check of coverage
wanted every session for a segment beyond its retention, though only an emission on close reads it then.

**Fix.** A store that is not covered goes on if the offsets that it lacks have no room for a forgotten delete. With `exactly_once_v2` they must be aborted
records and at most two other offsets. With `at_least_once` each must still have its record, and the open applies those as it counts them.
An expired session counts only until the DSL has committed its emission, and not at all if the DSL has said that it emits none.

**Test.** `LongStopTest`. The comparison again trims sessions a minute after their retention.

**Cost.** Before it stops, an open reads those offsets twice more, once with a consumer of its own. After a replay, a late record finds no expired session whose record was trimmed,
as with windows, and as after RocksDB's restore.

## Killed with commits that it had not sent

With `exactly_once_v2` the job still stopped then, since a consumer cannot tell a transaction marker from a delete that log compaction has removed. Each is an offset without a record.

**Fix.** The writer tells. In a changelog that Kafka trims, the first record of each transaction has the header `tidemark-fenced`. Unless it is its owner's first, a marker must lie before it, so a gap of one offset there is no delete.
If the offsets that the store lacks have no other gap but their last markers, the open applies their records and goes on.

**Test.** `soDoesOneThatWasKilledBeforeItCouldSendItsLastTransactions`, `butNotIfADeleteAmongThemIsForgotten` and the one after it.

**Cost.** About 20 bytes and a copy of one `ProducerRecord` for each transaction of a window or session store. Earlier builds take the header as they do on an owner's first record.

## What is left

The job stops, and loses nothing, in these cases. In the first two, a changelog that has forgotten a delete looks the same, so to go on could bring a deleted row back.

- Kafka has compacted or trimmed the very offsets that the store lacks. It trims them all once the job has been down for a day longer than the retention. `evenIfKafkaHasCompactedThem` is expected to fail.
- They have a transaction that does not show that a marker is before it: an owner's first, or one of RocksDB's or an earlier library's. Or the store is in the middle of one, after a replay that was cut short.
  Signs that the cleaner has not come by, such as two records of one key, hold only for the replica that showed them.
- The second case at the top, with a plain supplier and no committed emission. There it is not a delete that is in doubt, but a row that a replay would lose: a processor may read expired sessions by their ends.

## Safer defaults

known-33 of c591417b, found by the review of c591417b. Once the records are gone the stop is right, so `Tidemark.configure` now has new changelogs keep them for four days of downtime.

**Test.** `aNewChangelogKeepsAKilledJobsLastCommitsThroughALongWeekend`.

**Cost.** The changelog of a short window takes four times the disk, and deletes stay for eight days.

**Left open.** Changelogs that exist keep their settings. A library that raised them unasked could fill the brokers' disks.
