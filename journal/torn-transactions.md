# How does a Rust task know which records it has committed, if Kafka's markers are wrong?

**The problem.** Each partition decides a transaction by its own marker, and [a broker can write a wrong one](bugs/broker-tears-a-transaction.md). With one written by hand, [a task counted 3 inputs as 4, or as 2](bugs/rust-task-goes-on-after-a-torn-transaction.md).

**The decision.** A position already had an end for each changelog. Each transaction's first record there now names the end that the transaction began with. That one number answers three questions:

| question | sign | what the task does |
| --- | --- | --- |
| Are the rows ahead of the position? | A committed record names the position's own end, or a later one. | It reads the last position that was written, aborted or not. If each changelog ends with just that commit, it takes it. Otherwise it stops. |
| Would a replay lack committed rows? | Offsets below the named end, or within a transaction, show no record, and a read of aborted records finds one there. | It stops before the replay. |
| Would a replay have aborted rows? | Two first records name the same end. | The same. |

The position also says where each changelog's links begin. An operator's answer, a clone and an earlier release write a position without that, and the next open then begins the links at the log's end. So nothing that those have left can stop a job.

## The options

| option | against it |
| --- | --- |
| The position's ends alone | They are lower bounds, since the position is sent before the records are acknowledged. A repeated marker would stop a sound job. |
| Wait for exact ends | One more round trip in each commit. |
| Number the transactions | The numbers begin again after an earlier release or an operator has written the position, so they need a series too. And a number does not say which offsets to look at. |
| Check only the last commit, as the Streams client does | The owner is told that the commit worked, and goes on. If the node then dies, the torn commit is anywhere in a minute of log. |
| A link on every record | 25 bytes for each, where a gap in the offsets tells the same. |
| Check within the replay's own reads | On a compacted log nearly each read has missing offsets, and would need a read of aborted records. A pass of its own needs one: if the last missing offsets were compacted, all earlier ones were. |
| Always stop, and never take an aborted position | The log has all that the operator would need, and the owner was told that this commit was saved. |

The check comes before the replay, because a store does not remember what it has passed. A second open would find nothing to replay, and go on.

**What we had missed at first.** Log compaction can remove a transaction's first record in favour of a later one, so the last record of each batch has a link too. And `rebuild` found the tear only after it had dropped the one copy of those rows. It now checks before its drop as well.

## What it costs

Two stores, rows of 108 bytes, one broker and one node. The builds with and without the check ran at once on the same three cores, at a load of 65 to 90 on 32. These are test builds, so compare the columns only.

| median, and the worst, in ms | runs | without | with |
| --- | --- | --- | --- |
| a commit of 200 rows | 200 | 39; 119 | 37; 120 |
| an open with nothing to replay | 9 | 247; 728 | 209; 237 |
| an open that replays 2,000 rows | 9 | 519; 1,289 | 609; 1,597 |
| 100,000 rows | 3 | 831; 1,283 | 892; 1,014 |
| 1,000,000 rows | 3 | 3,865; 3,967 | 4,898; 5,896 |

A commit has no further request. It adds 25 bytes to the first record of each store and to the last of each batch, and 24 for each store to the position, beside that header's name.
An open after a clean stop has no further request. After a crash it reads what follows the position's ends. A replay first reads the position and its own part of the log. A rebuild does that twice.

## What is left

- **A commit that every partition aborts** looks like any abort, while the stores have its rows. A store's offset passes ordinary aborts too, so it proves nothing. The store would have to keep the link of its last segment.
- **Aborted rows that log compaction has removed** look like rows that were overwritten. The store must then have been behind since before the cleaner came.
- **The Streams client** still checks only its last commit.
