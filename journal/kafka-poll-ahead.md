# Why did a stream thread still wait for its prefetches?

**Later:** polling ahead lost rows, and [was removed](holding-a-streams-task.md).

**The problem.** With [polls halfway through a task's records](kafka-payments.md#polling-ahead), a payment still waited 13 µs, and garbage collection took 4 to 5% of the CPU.

**The changes.** A thread with a backlog now works a whole poll behind its consumer, and forgets the polls that its tasks have passed.
All figures are from 32 cores at a load of 60 to 150, so they do not show whether the targets are met.

- Streams runs every task that has records. So a poll that brought another task's was begun at once, before its rows had come. Each task is now held before the last poll's records.
- The consumer receives a fetch only while it is polled. So a poll ahead may take up to 10 ms if the broker is known to have more. That was not timed by itself.
- A thread kept 8,192 records of each partition, which each young collection copied. Only a record cache or a buffer such as `suppress()` goes back to them.

`payments --on tidemark --state-megabytes 900 --depth 20 --turns 2 --warm-up 20 --seconds 12`. Each pair was started together.

| | records a second for each thread | waits, µs a record | instance's CPU, µs | collection, % |
| --- | --- | --- | --- | --- |
| before | 4,725, 6,617 | 22 | 73, 60 | 2.3, 2.7 |
| a whole poll ahead, with a profiler attached | 4,946, 6,317 | 12 | 83, 70 | 2.2, 2.9 |
| before | 8,634, 12,451 | 19 | 60, 55 | 3.0, 3.3 |
| both changes | 10,168, 14,049 | 20 | 58, 46 | 1.7, 1.9 |
| the floor, in memory | 28,252, 22,171 | | 34, 32 | |

Collection fell by two fifths. **The gain in waits is not established:** the second pair does not show it. Its turns did not coincide, since the floor ran in between.

In a profile by wall time after the first change, the stream thread spent about 7% waiting for prefetches, 19% waiting for Kafka's commits, and 30% in our code.
The largest parts of that were copying the ten events (7.5%) and prefetching (9%). Batched lookups and fewer threads for each node were not tried.

## Thirty minutes

`payments --on tidemark --megabytes 342 --state-megabytes 768 --depth 30 --tasks 2 --threads 1 --turns 1 --seconds 1800`, before these changes. The state is only 2.2 times the memory.
All 16.9 million scores were right, and the events were replaced seven times over.

| minutes | records a second | CPU, µs a record: instance + nodes |
| --- | --- | --- |
| 1 to 10 | 8,324 | 53.9 + 30.6 |
| 11 to 20 | 8,516 | 51.1 + 31.2 |
| 21 to 30 | 10,944 | 48.1 + 29.6 |

**Nothing kept growing.** The folder did double, from 1.8 GB after two minutes to 3.6 after eight, and then stayed between 3.1 and 3.7. The broker's logs had reached their limits (0.3 to 1.1 GB),
and the bucket and each node's cache had come to hold expired rows too (0.5 to between 0.7 and 0.9). That explains the folder of [the run that was stopped](kafka-payments.md#what-is-left).
Its nodes' CPU had doubled too. That did not happen here, but this run was a quarter of its size.

## Operators with equal memory

State of 8 times the least memory, 342 MiB, needs an estimated 17 GB of disk for each job, and **is still not measured.** These had 2 times:
`operators --equal-megabytes 342 --state-megabytes 700 --timed-percent 25`, once each. All outputs were equal. Other work shared the disk, which hurts RocksDB's single reads most.

| job | thousands a second: RocksDB, Tidemark | ratio | CPU, µs: RocksDB, instance + nodes |
| --- | --- | --- | --- |
| `windows-on-close` | 9.5, 15.1 | 1.58 | 67, 69 + 54 |
| `timers` | 32.4, 54.2 | 1.67 | 49, 32 + 22 |
| `sessions-on-close` | 5.7, 19.4 | 3.38 | 208, 60 + 61 |
| `deduplicate` | 3.9, 37.2 | 9.55 | 226, 24 + 14 |

**Later:** [state of 8 times the memory](kafka-misses.md) was measured for some jobs.

The worst waited for [its emissions' lookups](kafka-time-index.md#measured), which have been deepened since.
