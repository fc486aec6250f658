# Expired rows came back once Kafka forgot the delete that last moved stream time

**Later.** What was left is fixed: the open replays or stops, and `tidemark upgrade` lets it go on. See [stop-and-ask](../stop-and-ask.md).

Found by a tester who was trying to break [the logging of stream time](late-rows-expire-early-on-a-compacted-topic.md). Fixed, but for [a case after an upgrade](#a-delete-that-an-earlier-build-has-logged).

**How it showed.** A Rust store's last committed record was a delete, whose timestamp expired 100 rows. Only aborted transactions followed, for longer than `delete.retention.ms`, and Kafka forgot the delete.
The next open dropped and replayed the store, which then had 99 rows. They went again with the first write that was as late as that delete.

**Cause.** A replay's stream time is the highest that the log still has. Each record carries it, but a delete is the one record that Kafka removes although none has replaced it.

**Fix.** Each transaction's position record, which Kafka keeps, has the offset and the timestamp of each changelog's last delete. A read that ends in a gap looks there. If that delete was in its range and is gone,
the read adds a delete with the same timestamp, of a key that no row has. So opens, `rebuild` and `verify` all see the same stream time.

To pass the dropped store's stream time on to its replay would not have helped a store that never had the delete, or whose manifest is corrupt.

**Test.** `a_row_stays_expired_if_the_delete_that_expired_it_is_forgotten`, a case of `kafka_topics_serve_as_changelogs`, waits for a real broker's cleaner. It replaces the expected failure of that name,
whose log was a model with no position records. `Changelog::read` now asks this of any log.

**Cost.** A header of 32 bytes for each changelog that has had a delete. One more read of the position where a log ends in aborted or removed records. `verify` and `rebuild` need `Read` on the topic of positions.
One more transaction at an open, if a store with retention on a compacted topic has moved its stream time since the header was written.

## A delete that an earlier build has logged

No position tells of it, nor of one from before a position that was lost or written by hand. But the store has its time. So an open puts the store's stream time in the header, as if its last offset had been a delete:
before it drops a stale store, and again after its replay. The tests are `so_it_does_if_an_earlier_version_has_logged_that_delete` and `and_if_the_first_open_after_the_upgrade_drops_the_store`.

**Still open** if Kafka has forgotten that delete, and no open by this build has seen a store that had it: an operator drops or rebuilds the store first, or the store never got the delete.
The rows go again with the first write that is as late as the delete was. Once the store is gone or lacks it, the time is nowhere, so no fix is possible. A `rebuild` could still see it, but cannot write a position without fencing the job.
`and_if_an_operator_drops_the_store_before_that_open` is expected to fail.
