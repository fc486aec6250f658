# A request that reached Kafka late fenced a Rust task that had no other owner

Found by a tester who delayed each request of a transaction in turn.

**How it showed.** A connection broke, the request's retry succeeded, and the first one arrived a second later. A later commit failed with `Fenced`, which tells a job that its task has moved. Nothing was lost.

**Cause.** A late `AddPartitionsToTxn` begins a transaction that nobody ends, and Kafka raises the epoch when that times out. A late `InitProducerId` raises it at once.

**Fix.** The producer counts these requests and their answers, as it does for [`EndTxn`](late-request-ends-the-next-transaction.md). After an unanswered `AddPartitionsToTxn` or `AddOffsetsToTxn` it begins no further transaction, and the task gets `Reopen`.
After an unanswered `InitProducerId`, `Fenced` becomes `Reopen` unless another writer's record follows its own in the topic of positions. Each newer owner writes one during its open.

**Test.** `a_late_start_of_a_transaction_asks_for_another_open` and `so_does_a_late_request_for_an_epoch_unless_there_is_a_newer_owner`.

**Cost.** An open after each connection that breaks as a transaction begins. If a task's own open has met a broken connection, it gets `Reopen` and not `Fenced` while a newer owner's open is under way.

## A request of an earlier open

known-31 of c591417b. The late `InitProducerId` of an earlier open, perhaps of a process that is gone, still fenced the owner. That request names only the task, so it looks like the start of a newer owner's open.
To say `Reopen` at once would send each zombie back to fence its successor.

**Fix.** One rule replaces that for an unanswered request: a producer that Kafka fences waits up to 15 s for a newer owner's write, and says `Reopen` if none comes. That also covers a transaction that has timed out.
Each open now writes before it calls any node, so an outage of the nodes does not delay that write.

**Test.** `or_it_comes_from_an_earlier_open`.

**Cost.** One more transaction in each open. A zombie whose successor stalls for 15 s before that write opens again, and fences it. That loses no commit. No rule can avoid it, since the broker has then seen just what it sees of a late request. That stays **open**, and `a_zombie_is_fenced_though_its_successors_open_stalls` is expected to fail.

## Its own record was taken for a successor's

Found by an independent tester (a model), as t7-3. The answer to a position's record was lost, and the transaction timed out. That record and two markers made three offsets, which counted as a newer owner's write, so the only owner got `Fenced`.

**Fix.** Only a committed record after the producer's last acknowledged one shows a successor. **Test.** `a_position_without_an_answer_is_not_taken_for_a_newer_owners`. **Cost.** That check reads a record.
