# How long do a lost Streams instance's tasks stand still?

**The problem.** 47 to 51 s, of which Kafka's default session timeout was 45. That default spares slow restores, which a job on Tidemark does not have. The target was 20 s.

**The decision.** A job with `exactly_once_v2` that names no timeout joins with 10 s, or with three heartbeats if that is longer. If the broker refuses that, the thread joins again with 45 s.

## Options

Only the last was built.

| option | against it |
| --- | --- |
| Put the setting into the job's properties | A broker with a higher `group.min.session.timeout.ms` would end every thread of a job that ran before. Jobs that are set up by a properties file would not get it. |
| Ask the broker for its minimum | That needs `DescribeConfigs` on the cluster, which jobs rarely have. The minimum may also change later. |
| Try it with a second consumer | It needs a group to join, and a member in the import's group blocks the checkpoints there. |
| 6 s, Kafka's usual minimum | The open transaction lasts 10 s anyway, and a pause of 3 s could move tasks. |
| **Change it in the running consumer, and take it back on a refusal** | One more private field. The consumer's own log line still shows 45000. |

Static members keep 45 s, since they restart within it. So do jobs with `at_least_once` or with a store on disk that has logging off, where a move by mistake repeats input or leaves rows behind.

## Measured

`scripts/kafka-example pipeline`, with two instances, one broker and two nodes 1 ms away, at 300 payments a second. Two trials ran at once on four cores, on a machine with a load of 60 to 80 on 32.
The time is from the signal until every partition of both streams has been committed again. In every trial, all six outputs equalled RocksDB's.

| | seconds | the member had left after | its transaction ended after |
| --- | --- | --- | --- |
| kill, before | 49.2, 52.0 | 43.1, 43.6 | none open, 16.3 |
| kill | 15.9, **22.6**, 13.3, 14.3, 13.8 | 7.7 to 8.4 | 20.0 in the second; the others had none open |
| kill, with `linger.ms=0` and a sixth of the state | 17.4, 15.7, 19.4, 14.7, 17.9 | 8.8 to 10.1 | 11.8, 10.4, 17.7, 13.3, none open |
| the same, and the broker looks for old transactions each second | 17.3, 15.5, 12.8, 15.9, 14.5 | 7.2 to 10.0 | 10.7, 10.7, none, 10.3, none |
| a pause of 5 s | 5.4, 5.3 | it stayed | |
| a clean stop | 5.0 | 1.1 | |

**A wrong guess:** that a killed instance always has a transaction open. At this rate records linger until the commit, so the broker mostly knows of none. `linger.ms=0` stands for a busy job.

## What stands in the way of 20 s

**The open transaction.** It times out after 10 s, but the broker looks for such transactions only every 10 s. So it ends after 10 to 20 s, and the tasks start 1.4 to 2.6 s later. By that, about one kill in five of a busy job passes 20 s.

The new owner could end it at its timeout: `describeProducers` on the changelog names its producer, `listTransactions` its id, and `fenceProducers` aborts it. That was not built. It needs rights on other instances'
transactional ids, and a transaction that has written only output or offsets does not show in a changelog.

The rest is up to 3 s until the other instance's next heartbeat, the rebalance, and the restore of the two buffers of `suppress()`. These were not timed apart.

## Later: the new owner ends that transaction

It does not look in the changelog. After an open it lists the job's transactions that are over 2 s old, and fences each one's producer once the broker's own clock says that it has timed out.
That also finds one which has written only output or offsets. A job's rights are on the prefix of its transactional ids anyway, since each has a random process id.
To fence sooner would gain nothing, since the session takes as long, and could cost a live thread its transaction.

With `linger.ms=0`, on three cores, and with [tasks that open together](suppress.md#measured), three kills took **12.2, 13.2 and 14.1 s**. Each had a transaction open, which the new owner aborted. It had ended after 10.9 to 12.3 s.
That is three samples. But the broker's 10 s are out of the sum: in `OverdueTransactionsTest` the broker never looks.

Heartbeats now come [every 500 ms](suppress.md#from-the-signal). Kills were not timed again.

## The offsets of an open

With replicated changelogs, each open fetched the offsets of the whole group, and used its own. Those calls alone, on 2,000 tasks with three stores each, sent 1,249 MB in 5.5 to 12.7 s, and 1.1 MB in 1 s when they named their partition.
An open now names them, and the stores of a task that open together share one request. An open that starts over asks again. A whole rebalance of that size was not timed.
Each open still describes the whole group, to check that its thread is a member.
