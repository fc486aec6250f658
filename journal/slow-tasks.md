# Which tasks are behind, and what they wait for

**Decision.** Each task's client keeps a clock of its waits, in which no moment counts twice. Once a second a worker names its eight
slowest tasks in the report that it already sent. `tidemark status`, a gauge and the benchmark show them. Only the benchmark speaks of lag.

## The problem

At three times the peak, 48 nodes were half idle while the slowest 1% of payments were 31 s late ([full-rate](full-rate.md)). No report said which tasks those were.
The cause had to be inferred: every figure was a sum over a job, and the client's counters of slow reads were sums over a worker.

## What can be known

A node sees requests, and a client sees calls. Neither sees a task's input, so neither knows its lag. Kafka and Flink report that already.
What they cannot say is why, and that is what the client can: a task that has a call under way all the time can go no faster.
The benchmark makes its own input, so it knows both, and counts waits only while a task's reads are late.

## The options

| how a task's wait is counted | why not, or why |
| --- | --- |
| On the node, from each task's requests | It misses transit, retries, commits and dead nodes. In the runs at the peak, transit was four fifths of a slow round trip. |
| The sum of its round trips | With several reads under way it exceeds the time that has passed, and a hung read counts only once it ends. |
| The time for which its caller is blocked | The truest for a blocking job. But Flink's async state never blocks, and each entry point of both clients would need its own timer. |
| **The time with a call under way (chosen)** | One place in each client. A prefetch counts though the task computes meanwhile, and the manual says so. |

The time of reads is shared out when one is answered, in the proportions of that round trip, which each answer already carried.
A read with no answer after half a second is reported as `unanswered`, so a task that hangs is named while it hangs.

## What it costs

A round trip takes the task's own lock twice, and reads no clock that it did not read before. The job's list is locked once a second for each task that has waited.
Idle tasks are never visited. A report has at most 8 tasks, a node keeps 8 for each job and second, and it names 16. None of that grows with partitions.
The cost was not measured by itself.

The report has its tasks as two packed lists, and not as a list of messages. An empty message takes two bytes on the wire and 80 in memory, which a caller could use against a node.

**What we dropped.** A counter of all waits for each job and cause would have added 350 series to a node, past the 2,000 that the manual promises.

## What it showed at once

On 32 quiet cores, with release builds, one run each:

| run | the slowest task | waited for |
| --- | --- | --- |
| `hot-task` on a disk | 79,000 of 200,000 payments a second | disk 78%, transit 11%, node 7%, its own worker 4% |
| the full `peak` on tmpfs, with the machine 1% idle | 3,600 of 8,400, and 35 s behind | **a full tail 55%**, node 16%, its own worker 11%, transit 11%, unanswered 7% |

**A wrong guess.** We took the busiest task's trouble on a full machine to be its reads. Over half of it was its tail, which only a flush empties.

## What is left

- Java tasks show no commits, which Kafka Streams and Flink make themselves. Full tails are seen when the sender next looks, so their time is exact only to a second.
- The status page does not draw these tasks, and no alert uses them: a job that catches up on a backlog rightly waits all the time.
- `Task::flush` and an open are not counted.
