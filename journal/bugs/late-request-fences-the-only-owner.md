# A request that reached Kafka late fenced a Rust task that had no other owner

Found by a tester who delayed each request of a transaction in turn. Fixed, but for [a request of an earlier open](#what-is-left).

**How it showed.** A connection broke, the request's retry succeeded, and the first one arrived a second later. A later commit failed with `Fenced`, which tells a job that its task has moved. Nothing was lost.

**Cause.** A late `AddPartitionsToTxn` begins a transaction that nobody ends, and Kafka raises the epoch when that times out. A late `InitProducerId` raises it at once.

**Fix.** The producer counts these requests and their answers, as it does for [`EndTxn`](late-request-ends-the-next-transaction.md). After an unanswered `AddPartitionsToTxn` or `AddOffsetsToTxn` it begins no further transaction, and the task gets `Reopen`.
After an unanswered `InitProducerId`, `Fenced` becomes `Reopen` unless another writer's record follows its own in the topic of positions. Each newer owner writes one during its open.

**Test.** `a_late_start_of_a_transaction_asks_for_another_open` and `so_does_a_late_request_for_an_epoch_unless_there_is_a_newer_owner`.

**Cost.** An open after each connection that breaks as a transaction begins. If a task's own open has met a broken connection, it gets `Reopen` and not `Fenced` while a newer owner's open is under way.

## What is left

The late `InitProducerId` of an earlier open, perhaps of a process that is gone, still fences the owner. That request names only the task. So neither Kafka nor the owner can tell it from the start of a newer owner's open.
To say `Reopen` whenever no newer owner has written yet would send each zombie back to fence its successor. `or_it_comes_from_an_earlier_open` is expected to fail.
