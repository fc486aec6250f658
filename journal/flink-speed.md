# How does an async operator avoid waiting for batches?

**The problem.** Flink buffers async state requests and hands them over in batches. It also runs one record of a key at a time. If cache hits went through that
buffer, a hot key would get through one record for each round trip, however much is cached.

So a call starts at once if its record holds the key, and returns a completed future if memory can answer it. Flink does not say publicly whether a record holds
its key, so that takes one method handle. Only a miss goes through the buffer, which then decides when reads are sent.

## What was measured

By `scripts/flink-example run`, with two subtasks, 8 shards, storage at 20 to 200 ms and all files on tmpfs. The machine had 32 cores and a load of 130 to 250, so only
runs that overlapped compare, and the state is only two or three times the memory.

| change, each beside its baseline | payments for each core | checkpoint: median, slowest |
| --- | --- | --- |
| A batch's ranges were cached in the partition's one tree, which every get and put then searched: 22% of the samples. | 13,100 | 2.2 s, 2.3 s |
| They are cached under their prefix. | 14,600 | 2.6 s, 3.3 s |
| That, with 500 records in flight for Flink's 6,000, and batches of 200. A barrier waits for all of them. The rate fell by 14%. | 14,900 | 1.3 s, 1.3 s |

Before those, 41% of the samples were the overlay's walk through all unflushed writes of a map, which the core now keeps sorted. At that time 8 shards did 9,100 for each core,
and 128 did 7,400. With two stores and a checkpoint every 10 s, their requests came to $215 and $1,770 a month.

| 256 MiB of memory | state | for each core | checkpoint: median, slowest | rescale from 2 to 4: first payment, 90% of the rate |
| --- | --- | --- | --- | --- |
| Tidemark, async | 768 MiB | 17,200; 10,000; 14,800 | 1.2 to 2.0 s, 1.5 to 2.8 s | 2.4 to 4.1 s, 4.6 to 14.9 s |
| RocksDB, at the same time | 768 MiB | 8,500; 4,900; 6,900 | 2.0 to 3.9 s, 2.7 to 6.1 s | 3.6 to 6.8 s, 4.3 to 7.1 s |
| Tidemark, async | 512 MiB | 17,100 | 1.3 s, 1.5 s | 2.3 s, 2.4 s |
| Tidemark, sync | 512 MiB | 8,700 | 1.1 s, 1.2 s | 2.4 s, 25.5 s |
| ForSt, during those two | 512 MiB | 6,000 | 8.7 s, 10.7 s | 33.7 s, 35.1 s |

With 512 MiB of memory and 1 GiB of state, RocksDB did 10,300 and 10,400 for each core. With the node's cache on a busy disk and before the core had the owner's filter, the sync job did only 1,800.

**Not measured:** what answering at the call gains by itself.

## The filter never worked for the ids

A third of the payments asked a node for their id, although the owner's filter was loaded. Nodes gave a file no filter of keys if most of its prefixes had one row, as in any small flush of a map,
and one such file passes every key. Hot cards then got one payment through for each round trip, Flink's 6,000 records in flight filled up with theirs, and each barrier waited for that queue.

| one change, one after the other, at a load of about 90 | ids that missed | records in flight | a barrier's wait | checkpoint: median, slowest | for each core |
| --- | --- | --- | --- | --- | --- |
| before | 25 to 45% | 2,000 to 5,400 | 0.7 to 2.1 s | 1.7 s, 2.7 s | 12,300 |
| every file with escaped prefixes has both filters | 1% | 200 to 300 | 0.02 to 0.07 s | 0.8 s, 0.9 s | 19,100 |

Such a file's filter of prefixes now has one byte for each, not two, so that the memory stays about the same. What that costs Kafka Streams' ranges is not measured.

## The floors

A request to storage takes 20 to 200 ms, and the slowest of many takes 200.

| a checkpoint | requests in a row | measured |
| --- | --- | --- |
| Flink makes its folder | several with Hadoop's S3 client, none with Presto's | 0.4 to 0.7 s, or 0.02 |
| the records in flight end | 0 | 0.05 s |
| each shard writes a file and its manifest | 2, or 4 behind a flush that is under way | 0.4 to 0.8 s |
| beside that, Flink saves the buffers of an unaligned checkpoint | its own | 0.4 to 0.8 s |

So our floor is 0.4 s. Letting a snapshot's flush overlap the one before would reach it, but gain nothing while Flink's own part takes as long.
The example gives Tidemark Presto's client. The peers keep Hadoop's, since RocksDB's checkpoints failed through Presto's on the stand-in, so theirs include those 0.5 s.

| a rescale | requests in a row | measured |
| --- | --- | --- |
| Flink cancels and deploys | its own | 0.2 to 0.5 s |
| all shards are opened | 2: the manifest, and a listing that checks the snapshot's files | 0.9 to 1.4 s, with the next row |
| Flink reads the saved buffers | its own | |
| the TaskManagers' caches and filters fill again | 0 | 0 to 2 s until 90% of the rate |

Our floor is one request. The listing could run beside it, for 0.2 s at most. That is not built.
A restart also made a new client, which got its direct memory only after `System.gc()`: a pause of 0.5 s. Clients now outlast their last task by a minute.

**A record's cost** has no single large part left. Of a TaskManager's samples, the core's cache lookups take 27% and its writes 21%, mostly in loads from memory. Answers from nodes take 6%, the compiler 12%, and the backend's own code under 10%.
A store that was opened empty pays 5% for the one tree of ranges that lets it answer for absent keys. We kept that, since it spares a new job all reads.

A batch that is not full is sent after 20 ms, and not after Flink's second.

## Against the peers, after those changes

`scripts/flink-example run --seconds 30`: 1 GiB of state and 256 MiB of memory, one run each. The first two ran at the same time, at a load of about 100, and ForSt afterwards, at about 50.

| | payments a second | for each core | checkpoint: median, slowest | rescale: first payment, 90% of the rate |
| --- | --- | --- | --- | --- |
| Tidemark, async | 37,700 | 17,800 | 0.9 s, 1.0 s | 2.5 s, 3.8 s |
| RocksDB | 12,000 | 8,200 | 2.4 s, 3.5 s | 3.5 s, 3.5 s |
| ForSt | 16,100 | 5,300 | 15.2 s, 15.6 s | 41.4 s, 44.4 s |

## At 10 GiB, and the slow rescales

Rescales took 3.3 s (128 shards) and 11.4 s (16) at 10 GiB on the shared machine, and 14.5, 1.0 and 1.3 s at 1 GiB on a quiet one. One cause was found: after a rescale, an unaligned checkpoint's records come through
another input class, so a sync operator had no prefetch for them. That cannot explain the async job's 11.4 s, and which API the 14.5 s had was not kept. The mend's gain was not timed by itself.

The example now prints the rate in each second of a rescale. None was slow in the six runs since.

| `run` | payments a second | for each core | slowest checkpoint, s | rescale to 90%, s |
| --- | --- | --- | --- | --- |
| 10 GiB, an eighth of that in memory, 16 cores of a quiet machine, tmpfs: Tidemark | 126,600; 124,600 | 27,100; 27,500 | 0.9; 0.7 | 1.5; 1.0 |
| RocksDB | 21,300 | 6,400 | 3.2 | 4.1 |
| ForSt | not loaded in 240 s | | | |
| 1 GiB, 256 MiB of memory, at a load of 25 to 95: async | 57,800; 88,300 | 22,400; 22,000 | 0.7; 0.8 | 1.5; 1.9 |
| sync | 52,800; 52,400 | 19,700; 18,500 | 0.7; 0.6 | 1.7; 1.3 |

These runs measure for 20 or 30 s, so "slowest" is of three or four checkpoints, and is no p99. While the state was loaded and the job warmed up, one run's checkpoints took 1.4 to 2.3 s.
After the second async rescale at 1 GiB, the rate fell back to 79 to 87% for five seconds.

## Why some rescales were slow

"None was slow" above came from short runs. With `--seconds 40` the third run took 52.8 s, and the client's debug log had the cause.

Each payment adds an id, so a run's filters grow. After four or five million, those of the 128 MiB node no longer fit, and it **refused an owner any filter that it could not keep itself.**
A running task has its filters already. After a rescale it loads them all again, was refused, and backed off for ever longer. Without one, each id goes to the node, a hot card gets one payment through for each
round trip, and Flink's records in flight fill up with those. So the rate stayed at two thirds, and each barrier waited 0.7 to 1.2 s for that queue, which made checkpoints of up to 1.7 s.
A faster machine gets there sooner, which fits the 14.5 s on a quiet one. That run's logs were not kept.

A node now reads such a filter from its disk cache for each page, under a read's loan of memory. It still refuses if that would take a GET, since the loan would then wait for storage.

| 256 MiB of memory | load | refusals | rescale to 90%, s | % of the rate in seconds 6 to 10 |
| --- | --- | --- | --- | --- |
| before: 1 GiB, for 20, 30 and 40 s | 30 to 70 | 16; 22; 41 | 2.5; 2.2; **52.8** | 66 to 83; 81 to 127; 59 to 68 |
| before: 1.5 GiB | 170 | 13 | 8.7 | 25 to 98 |
| after, at the same time | 170 | 0 | 6.1 | 44 to 99 |

Garbage collection was the wrong guess: those runs had no full collection after their start.

**The mend's own gain in seconds is not measured.** Three more runs at 1 GiB had too little CPU to fill the node: 4.1 s with it at a load of 105, and 9.5 with it against 9.7 without at 200.
On 16 quiet cores, with the mend and `--seconds 20`, rescales took 1.3, 2.8 and 1.5 s, and the slowest checkpoint 0.7 s each time. Each run had one later second at 43 to 56% of its rate.

The owner has a limit of its own. Its filters get an eighth of `tidemark.memory`, and take about 2 bytes a row when they are loaded. By arithmetic, that ends at eight million ids in this example,
and a longer run should slow down in the same way. No run here showed that.

## SQL

A million events, 256 MiB of memory, 8 shards, one run each at a load of about 90. The state about fits the memory. All outputs equal RocksDB's. Events for each core, against RocksDB's:

| | join | outer join | aggregate | distinct | top three | last bid | tumble | session | interval join |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| async where SQL has it | 0.62 | 0.94 | 0.97 | 0.92 | 1.22 | 1.19 | 0.89 | 1.61 | 4.12 |
| sync | 1.00 | 1.27 | 0.93 | 1.02 | 1.34 | 1.11 | 1.12 | 1.74 | 4.55 |

The join ran first, and paid for the compiler.

Later, on a quiet machine, with two million events and 512 MiB, once each. The interval join is from the shared machine.

| | join | outer join | aggregate | distinct | top three | last bid | tumble | session | interval join |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| async where SQL has it | **0.77** | 1.14 | 1.09 | 1.48 | 1.57 | 1.30 | 1.29 | 2.06 | 3.79 |
| sync | **0.84** | 1.59 | 1.06 | 1.59 | 1.77 | 1.43 | 1.37 | 2.54 | 6.25 |

## The smallest node is too small

With 256 MiB in all, the node gets 128, of which its trees have only 20. That carries 1 GiB of state in 8 shards. It does not carry 2 GiB, where compactions fall behind and a checkpoint took 20 s,
nor 128 shards, where one took over 45 s. So **state of eight times the memory is a miss at that size,** and the example's defaults are now 1 GiB and two shards a slot.

At 1.5 GiB and a load of 170, checkpoints took up to 14 s with the mend above, and 21 s without. Filters had 23 of the trees' 33 MB, which left buffers for one or two compactions at a time.
Those wait for storage, and did 30 to 40 MB/s, so partitions stayed at their cap of 12 runs and writes stalled. A smaller share for filters while writes stall might help. It was not tried.

## One null in Flink's rescale test

Flink's `testAsyncStateBackendScaleUp` once read null for a restored value, at a load of about 90. Looking for the cause showed a race: a blocking call also asked to be woken, and the mailbox of Flink's
test harnesses runs that on a network thread. So two threads finished one round. A real task's mailbox does not do that. A blocking call now asks for no wake-up.

| side by side | before | after |
| --- | --- | --- |
| blocking reads under that mailbox | 6 exceptions in 171,000 | none in 176,000 |
| that test | 1 exception in 537 runs | none in 646 |

But the race gave only exceptions, never a null. Nor did the null come back in 28,800 writes, snapshots, opens and reads of a partition through the core alone. We were looking for a lost row, and none was lost.

The same wake-up did a second thing. Flink makes a callback's record the current one before it runs the callback. If the network thread got there only after the test had gone on to its next record,
**the next read used the last record's key.** That test has a state for each key, so the answer was null. Two delays show it: 3 ms before the wake-up, and 10 ms before a call looks at its key.

| | with the wake-up | without |
| --- | --- | --- |
| Flink's test, with those delays | null in 30 of 30 runs | passes 30 of 30 |
| `aBlockingReadLeavesNoMailThatCouldChangeTheNextRecordsKey`, which runs the mail at that moment | another key's value in 10 of 10 | passes |

A real task runs mail only on its own thread, between records, so no job could meet this.

## What went wrong

- **Some rescales took 33 s.** Flink ignores an interrupt while it waits for records in flight, and interrupts again after 30 s. A read that the cancel had failed was only reported to Flink, so the
  task went on waiting. It is now thrown too, and ten rescales in a row reached their next checkpoint in 1.5 to 3.5 s. ForSt's 33.7 s may be the same wait, and not its restore, so the example now has Flink interrupt every 200 ms. It got no faster.
- **A task that was cancelled while it opened also took 30 s.** The cancel closed the client under its opens, which retried until their timeout. Opens now hold the client.
- **ForSt could not run the job at first.** It cannot read back what `asyncPutAll` has written. The job now puts each entry.
