# How is a running job backed up, restored and cloned?

**The problem.** Once a changelog is trimmed the bucket is the only copy, and a plain copy of it fails: under load a tenth of the listed files were gone within 15 s.
[Snapshots](snapshots.md) keep files, but only an owner could take one, and nothing could leave the cluster.

## Who finds the commit

| option | against it |
| --- | --- |
| The command reads the input offsets and the changelogs' ends from Kafka | A transaction's markers reach each partition at another time. For a busy task no two such reads are known to go together. |
| Each commit records its changelogs' ends, or each segment its siblings' offsets | Every commit pays for what happens once a day. |
| The owner answers a request | An idle owner calls no node, and a stopped one cannot. |
| **The owner answers, and Kafka is asked only for a task at rest** | Two paths. |

At rest the first option is sound: if the stores are at their logs' ends before and after the offsets are read, no transaction lay between. "At the end" allows only a marker that the last
segment announced, since any other empty offset may have been a delete.

The first guess was that an owner must wait for its next commit. It need not: its tails and its position are those of its last commit at any time. Only `at_least_once` commits first.

The owner draws the id, and the name ties the partitions together. With one id for the job, a second attempt after a failover would have met that id at another commit. An answer that is no longer wanted
is taken and released in one manifest write, so that no operator's request can fail a job. All are incomplete, with a lifetime of an hour, until the last task has its own.

## Who copies

| option | against it |
| --- | --- |
| The command, from bucket to bucket | It needs the cluster's credentials, so no token governs it. Its uploads look like orphans, and need names of a generation that it does not own. |
| The nodes, to a URL in the request | A token could point a node and its credentials at any address. |
| **The command, through the primaries** | All bytes pass through one machine, and a clone's twice. |

A file that comes in is an upload of the primary, under a new name with the same checksum seeds. So the rules for deletes needed no new case. The price is that a partition's copy starts over if its primary changes.

## A restore is a rebuild that starts further on

Going back to a snapshot that the log no longer reaches would lose the later rows. A check beforehand can race with a trim. So a restore keeps them as the predecessor, as a rebuild does, and a trim puts them back.

An empty cluster does not know which epochs the lost one issued after the backup. So a restore leaps by 4 to 8 million, at random.

**Nothing of the restore by hand was deleted.** 0.1.0 documents it, its users' only backups are copies of the bucket, and a cluster of format 1 has no snapshots. `Undo`, `SetAside` and `file_copies` guard
against a late write landing on such a manifest. They can go once a claim that sees a restored manifest stops, and a command adopts it as a snapshot.

## A clone's changelog

| option | against it |
| --- | --- |
| Write all rows into it | 20 TB through Kafka. |
| Leave it empty | All code takes offset 0 for a store without rows, and a log from 0 for one that covers its store. |
| A flag in the manifest | It is lost with the bucket, which is when it matters. |
| **Write two marks, and trim the first** | The topic must be made with `cleanup.policy=delete`, and altered afterwards. |

A clone is then a store with a trimmed log, which every check already guards. Streams replays a trimmed log into an empty store, and the second mark stops that.

**That gave a wrong answer.** Only our client knows the mark. A Streams clone that was switched to RocksDB restored from its changelog, and counted from 0 with no error.

| option | against it |
| --- | --- |
| A record on which stock Streams fails | A key that is too short does that for a window store. We know of none for a key-value store. |
| A command that logs the rows before a switch | Nothing stops a switch without it. |
| **Write the rows after all, unless the operator says `--never-on-rocksdb`** | A rollback takes as long as Kafka needs for the state. But the job's own changelogs hold as much. |

The rows go after the marks, and the second mark is trimmed once they are all there. So an owner that starts too early stops, and a finished clone is an ordinary job that `verify` and `rebuild` accept.
A partition's offset must be known when its snapshot is added, and only nodes can read rows. So a clone from a backup copies its files twice: first as a temporary snapshot to read from.
The other way was to add it at offset 2, and have the first open replay all the rows. librdkafka cannot write a record time of 0, so such a row is logged with 1 ms.

A real job with a key-value, a window and a session store in six tasks, on a busy machine, with one broker and a debug build. `verify` agreed with both changelogs.

| rows | files | `clone`, s | with `--never-on-rocksdb` |
| --- | --- | --- | --- |
| 180,000 | 28 MiB | 2.4 | 1.8 |
| 1.8 million | 284 MiB | 8.8 | 2.0 |

That is 270,000 rows or 44 MB a second, on one core of the command. So a terabyte would take six hours, and large jobs need the flag or a parallel command.

**Those rows were not fenced.** The check of the promises paused a `clone`, ran it again, started the job and woke the first. That appended old rows to the live changelog: 2,605 wrong reads in 20 s.
Each partition's rows now go in transactions, whose producer looks for the mark after it has fenced the others. Every command fences again after the trim. With that the times were 6.2 and 13.4 s, against 2.0 and 3.1, at a load of 140.
The two marks and the input offsets are still written without a fence, each just after a check. A pause there stopped the job for good, since a window store took a late mark's key for a time far ahead.
The key now ends in the time 0, and marks that will be trimmed are deletes. One that must stay can still add a row. Marks in a transaction would end that, but an abort would use up their two offsets.

**The snapshot before it took 9 s,** since the job had just stopped. Its last calls were still open, so the nodes took it to be told, and the command waited 8 s for an answer.
Now it asks the log after 2.5 s whether the task is at rest.

## What the simulation found

- An external reader was told that the store was dropped while a restore's manifest was on its way, in 10 of 58 seeds. It now waits.
- A node whose clock was ahead asked the primary to release a snapshot every 10 s for ever, in 12 of 58. Now it asks once, and the primary keeps the time.
- A store that was restored empty refused its owner's snapshots until its first record, in 2 of 500.

## What a check of the promises found

- A request that was repeated just after its answer asked again, and the next owner left a second, incomplete snapshot of that name.
- A restore that was killed left requests queued for memory. Each got a buffer that nobody filled, and held it for a minute, so every later copy timed out. Now none waits for more than a second, and the command asks again.

## A `clone` that is paused

We had listed this as one stray row. A test that pauses the command at each of its 192 steps, while a second one finishes and the job runs, showed worse: a late mark stopped a Rust task's opens.
The code showed two more ways. A late position or offset would take the job's input back. And two commands' marks together looked like a job that had run, so neither set its offsets.

| what comes late | now | why not otherwise |
| --- | --- | --- |
| positions and offsets | They are written in a transaction, after a fence, as the rows are. | |
| marks | Both clients skip one past offset 1, and it does not count as the job's. | In a transaction, an aborted attempt would take the offsets that marks must have. |

On RocksDB a late mark is a delete of no row. Only a clone with `--never-on-rocksdb` has marks with a value. The test of all steps takes three minutes, so `scripts/test` skips it, and has a directed one.

## Times

By the example `backup_time`: a Rust job on Kafka, two stores a task, three nodes, and storage that takes 20 to 200 ms. Each is one run of a debug build, on a machine with two to six busy threads a core.
Every row of the clone and of the restored job was right.

| seconds | 600 tasks, 1,800 files, 185 MB | the same in 15,600 files | 12 tasks, 1.2 GB, a link of 50 MB/s |
| --- | --- | --- | --- |
| `snapshot create`, running | 2.6 | 2.7 | 1.1 |
| `snapshot create`, stopped | 11.3 | 8.0 | 3.0 |
| `snapshot list` | 7.3 | 2.8 | 0.4 |
| `backup` | 6.3 | 13.1 | 30.6 |
| the next `backup` | 4.6 | 4.0 | 1.9 |
| `restore` in place | 3.1 | 2.7 | 1.2 |
| `restore` into an empty cluster | 7.7 | 10.6 | 26.9 |
| `clone` | 15.9 | 20.1 | 8.2 |

The first column is from before `list` read 256 manifests at once in place of 32, and before a task at rest made fewer lookups in Kafka.

**At first a backup used 52% of its link, and a restore 64%.** Only memory bounded the transfers, so some 130 ran at once. The guess was that they end together, so that none is read back while
others are written. A window of what the link has moved in the last 1.5 s made that 79% and 90%, from the command's start to its end.

### The window grew without end

We sampled the bucket's counters twice a second during the third column's backup, which has 1,230 MB. The link needs 24.6 s for that. Uploads ended in bunches of up to 190 MB, and the check was 5 s behind them.
It needs the link's other direction for just as long, so it never catches up. A transfer had counted in full however long it had taken, so each bunch was replaced by one that was 16 MB larger.

Each row adds to the one above. The load was 140 to 240 on 32 cores.

| change | `backup`, s | what the counters showed |
| --- | --- | --- |
| none | 33.1 and 32.8 for a release build, 37.0 for a debug build | The rows below are debug builds. |
| Only the part of a transfer that moved within the window's time counts. That time is at least twice a file's best, or slow connections would never fill a fast link. | 33.9, 32.9 | Bunches stayed at 140 MB. The best time had been measured beside another transfer. |
| The window is 1 s and 8 MB, and begins with one transfer. | 37.2 | The check was 1.5 s behind. But the link was nearly idle for the first 7 s, while the command read a gigabyte ahead. |
| Files are read only shortly before their turn, through a window of the same kind. | 31.0 | The first upload had arrived within 1.6 s. The link then carried 45 MB/s: it waits for one latency after each bunch. |

That is 79% of the link, in one run, and the target is 80%. A restore took 30.4 s or 81% in that run, at a load of 326. At 143 to 210 it had taken 27.6 and 28.6 s before these changes, so we cannot say that they cost it nothing.
None of this has been timed on a quiet machine.

Two attempts to time the first column again failed at `snapshot create`, after 30 s. Once a node gave no answer, and once Kafka. The load had passed 500 both times, partly from the job's 600 producers.

### A snapshot under `peak`

`bench peak --scale 0.1` has 60 tasks. We took three snapshots in each of two runs, with a release build. No read was wrong and no update lost.

| load | `snapshot create`, s | payments a second before the first, of 50,500 | after it |
| --- | --- | --- | --- |
| 200 to 235 | 2.65, 1.55, 1.21 | 33,000 to 47,000 | **Under 4,000 for 15 s,** with GETs for missed reads. Then 30,000 to 37,000. |
| 72 to 79, and slow reads waited 61 ms for the disk | 1.98, 1.44, 1.72 | falling from 36,000 to 12,000 | About 7,500 for 14 s, and then 12,000. The later two made no such dip. |

Both runs had missed the targets before any snapshot, so they do not show whether one keeps within them. The stall began at about the first snapshot. We did not keep that run's logs, and do not know its cause.

With `--tasks 600` at that scale, the job hardly committed at all, from its first second and before any snapshot. Each of the two nodes then has 1,800 replicas in 240 MB, which is our guess at the cause.
