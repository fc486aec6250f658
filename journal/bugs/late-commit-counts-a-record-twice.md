# On Kafka 3.9, a late request made a job with `exactly_once_v2` count a record twice

Found by a tester of the clients, with a proxy before the broker. Fixed, but open if a job's wrapper hides Kafka's producer.

**How it showed.** The connection broke that carried a commit. Its retry succeeded, and the first request arrived during the next transaction. It committed that one's records without their input offsets.
The instance was then killed, and its successor counted 4 for 3 records. RocksDB did the same, and the store agreed with its changelog. On 4.4.0 both counted right.

**Cause.** Unless both the client and the broker have transaction version 2, which came with 4.0, a producer keeps one epoch for all its transactions. The broker cannot tell which of them an `EndTxn` request is for (KAFKA-17754).
[The Rust client had the same bug.](late-request-ends-the-next-transaction.md)

**Fix.** Kafka's producer repeats an unanswered request only once its connection is closed, also after a timeout. So `EpochGuard` reads the metric `connection-close-total` before and after each commit and abort.
If that has grown and the epoch has not, the producer asks for a new epoch, and its next transaction waits for that. The broker then refuses the late request.

- The thread keeps its tasks. To give them up would raise the epoch too, but Streams would erase their local stores. So a false alarm, as from an idle connection, costs only one request.
- Kafka's producer makes this request itself after some aborts (KIP-360), but has no public call for it. So the guard calls a private method and sets a private field. Both are the same from 3.9 to 4.4.
- Our first version asked only when the next transaction began. The request names the present epoch, and we expected the broker to refuse a zombie's. But it first aborts any open transaction of that transactional id, and the test's rightful owner was fenced.
  Now it asks at once, when the answered `EndTxn` has just shown that the producer is no zombie. Besides, only two processes with the same process id share a transactional id. If a successor still meets the request, it gives its tasks up and goes on.

**Test.** `LateRequestTest`, with the clients of 3.9.2 and of 4.4.0.

**Cost.** Two reads of a metric for each commit. Without transaction version 2, one more request if any connection closes during a commit.
If that gets no answer within `max.block.ms` of the next transaction's start, the thread gives its tasks up, as it does when a commit times out. So it does if [that request itself arrives late](late-epoch-request-gives-up-all-tasks.md).

## What is left

The guard finds Kafka's producer inside a job's wrapper [by its fields](zombie-wakes-while-no-owner-runs.md). If no field holds it, the job gets a warning, and has the bug. `norIfTheJobsWrapperHidesKafkasProducer` is expected to fail.
Such a wrapper shows the metrics but not the epoch. We would have to give the tasks up at each alarm, even with transaction version 2, and that erases the stores whose logging is off.

**Later.** A wrapper that hides Kafka's producer now stops the job at its start. See [weaker-modes-are-chosen](../weaker-modes-are-chosen.md).
