# How long a Streams store has been behind

**The decision.** Only a mark tells: an offset and the wall clock's time at which the changelog ended there, kept in
a consumer group as [an import's](kafka-import.md) is. The owner renews it. No timestamp in the log is read.

## The problem

Compaction forgets a delete after `delete.retention.ms`, so a store that has been behind for that long must be
replayed from empty. The client asked Kafka for the first offset with a recent timestamp, and took all after it
for whole. That search was meant to find a transaction's marker, which bears the broker's time. It finds records too.

`LogCompactionTest` shows it on a real broker. A job writes one record dated 30 minutes ahead, moves to RocksDB, deletes
another row, and comes back once the delete is forgotten. The deleted row was there again.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Search on until the hit is a marker | The search gives the first hit only, so one record from the future hides all later markers. Each crash would then cost a full replay. |
| Look for offsets without a record | Every marker is one, and a consumer cannot tell it from a removed delete. |
| Markers where they show, and marks otherwise | Two mechanisms, of which one would seldom run. |
| **Marks alone** | Chosen. It is the import's rule, and less code than before. |

An open saves a mark, and the owner renews it about every 7 minutes by default, once the store is durable up to the
new offset. A store that lacks at most its last marker needs none.

## What it costs

- The job now needs `Read` on the group. It fails at the start without it, and not at the first crash.
- A job that was stopped for over half of the retention, and then ran on RocksDB for a moment, is replayed. So is,
  once, a store that an older client left more than a marker behind, since that client renewed no marks.

## A relative, in the import too

Our error for a slow replay says to raise `delete.retention.ms`. That made a stale mark look fresh, though the
deletes were gone already. A mark now holds the retention under which it was made, and the lower of the two counts.
