# Families

## The problem

On separate machines the cluster stopped with half its CPU idle, waiting for disks. A payment reads its card's profile and its newest events. Those were in two trees,
so a card that the worker lacked cost one block for the profile, and one for each run with its events: 1.5 disk reads a payment under Zipf 0.99, and 4 under Zipf 0.6.
But a payment writes both rows together. In one tree, the newest profile lies in the block of the newest event, and costs nothing.

## The design

**A family is one partition.** It has one changelog, offset, epoch, stream time and list of snapshots. So no promise, no repair and no tool changes. Its keys are a prefix,
four bytes with the member's tag, and a suffix. Only retention differs by tag.

| part | what it knows of families |
| --- | --- |
| `Settings` | A retention for each tag. `retention_ms` is the longest, so whoever does not ask for a row's own keeps too much, and never too little. |
| expiry | A row is judged with its key: in reads, both caches, compactions and `verify`. A file or a run is judged by the longest retention. We renamed the method, so that each caller had to choose. |
| a file | Its blocks end with a prefix, if they can by twice the usual size. Its manifest entry has the bounds of each member's suffixes, or one member's keys would hide that another's rise with time. |
| a node's reads | A get and a range of one prefix stay two lookups. Those that want the same block share one disk read, and one unpacking. |
| the caches | They take the prefix with its tag for a prefix, so a member is cached and read ahead as a store is. |
| compaction | Where some members outlive others, everything is compacted once the younger runs are half of the oldest, and not 0.8 of it. |
| the Rust client | `Task` puts the tag into keys and bounds, and takes it out of answers. All below it sees only the partition. |

| option | against it |
| --- | --- |
| The client joins a prefix's queries into one range. The prototype did this, in the job. | It saves a lookup, but works only if the members are neighbours, one is a single row, and that row exists. Limits would be guesses. |
| Stores keep their changelogs, and share a tree | A manifest with several offsets, and a flush that waits for all. See Kafka Streams below. |
| Nodes filter a range by its tag | Every cache would have to know ranges with holes. It would spare a member's scan the network, but not the disk. |

## Tags are hashes of names

The first tag was one byte with the member's position, and the settings had a hash of all names, so that an open with other members was refused. But an empty cluster has no settings to compare with.
A replay there with another order gave one member's rows to another, and no family could gain a member. Now a record says whose it is: its tag is 31 bits of the hash of its member's name.

| option | against it |
| --- | --- |
| A record at the start of the changelog that says what each tag means | It would have to outlive retention, trims and log compaction, and every reader of the log would have to know it. |
| One or two bytes of the hash | Of families with eight members, one in 10 or one in 2,300 would have to rename one. A renamed member could take another's rows unnoticed. |
| The retention in the key too, so that nodes need no list | A new retention would be a new member, and an empty one. |
| Tags that are classes of TTL, for Flink | The caches and the files' bounds would need a second id, of the state. And there were only eight. |
| A fixed array of members, so that `Settings` stays `Copy` | Any limit is one that a Flink operator may pass. The list is shared now, and has up to 1,024. |

It costs three more bytes in each key. We did not measure that by itself. Members lie in the order of their hashes, so a job cannot put a profile beside its newest event. That matters only where a prefix has several blocks in one run.

- **An open joins its members with the stored ones.** So an older version of a job still runs, and what it leaves out keeps its rows and its retention.
  A check found that a restore and a rebuild forgot such members, and then refused their records. Both join the members now.
- **A replay refuses a record of no known member.** That finds a renamed member, another prefix, and a store that has become a family, on an empty cluster too.
- **A family without a log may be open,** for Flink, which learns of its states one by one. A tag that nobody has declared never expires, so a declaration can only shorten, and nothing has to wait for it.
  It rides on every segment, which needs no request, retry or fence of its own.
- **An open at a snapshot may change any retention.** Each member then has its own `expired_before`.
- **A file lists its tags,** up to 16. It is dropped once those have expired, and the picker goes by the tags that the tree has. Otherwise an open family would never lose a whole file.

The simulation's job without a log now has families, and changes their members' retentions. It catches mutants 24 and 25 within six seeds.
Open families, and members that come and go, have the tree's model and directed tests, but are in neither the simulation nor chaos.

## What it gains

One task at its true depth, 1.6 GB, for ten minutes after a minute's warm-up, which is about two cycles of the largest compaction. `twentieth-long` ran for five. Each is one run of a debug build,
with [lean filters](lean-filters.md) and the disk cache in memory, on a busy machine. No answer was wrong, nor any of 11 to 13 million rows.

| for each payment | Zipf 0.99 | Zipf 0.6 | long histories |
| --- | --- | --- | --- |
| disk reads, without a family | 1.72 | 3.87 | 4.1 in an earlier run |
| with one | **0.88** | **1.67** | **2.41** |
| its best minute, and its worst | 0.72, 1.03 | 1.28, 1.90 | 1.98, 2.69 |
| the target | 0.8 | 1.6 | 2 |
| bytes written, without and with | 1,868, 1,821 | 2,199, 2,688 | 2,408 with |
| GB written since the preload began, without and with | 20.1, 17.7 | 22.4, 21.7 | 13.7 with |
| filters and indexes, bytes a row, without and with | 1.42, 1.11 | 1.49, 1.15 | 1.06 with |

Under Zipf 0.6 the family wrote a fifth more in those ten minutes, which had two compactions of everything. With the preload, which spans a whole retention, it wrote 3% less.

`disk_hits` counted a read that two lookups share twice, and now counts it once. In runs of a minute it was within 2% of the node's read calls, as the kernel counts them. In the two long runs with a family, the kernel's count was a tenth lower, which we did not explain.

CPU gains far less, where a read of the disk cache is only a copy. In `peak --scale 0.01`, with all variants at once, a family halved the disk reads (1.13 and 1.08 to 0.59 and 0.56), and the nodes took 11 and 14% less.
But the workers took 5% more, for putting tags in and taking them out. Payments for each core rose by 4 and 7%. A real disk and an optimized build were not measured here, nor RocksDB with this layout.

A job without a family did 1.07 and 1.01 times the payments for each core that it did before this change. Ten fresh draws of `bench shapes` were between 0.97 and 1.08 times the last release.

Without a disk, a family may be worse. We ran `cold-cache-with-room --scale 0.02` both ways at once, on four overloaded cores, and stopped it after 200 s. Between the kill and the freeze, 3 of the family's
19 samples had a p99 under 10 ms, and 7 of the other's 19. That is one run, and we did not look further.

## What it costs

A Rust job wrote one row of a member for each card, and then events at random to another. Times are those of the owner's scan of all cards' rows.

| | as stores of their own | as a family |
| --- | --- | --- |
| 100,000 rows of 350 bytes, beside 500,000 events: the scan | 0.18, 0.17 s | 0.66, 0.54 s |
| compacted, of 73 MB flushed | 116 MB | 258 MB |
| 4,000 rows of 20 kB, beside 1.6 million events: the scan | 0.27, 0.29 s | 1.6, 1.9 s |
| compacted, of 210 MB flushed | 731 MB | 1,151 MB |

A member's scan costs what the family's does. And a member that is written once is rewritten with its busy neighbour.

## What failed

- **The first run read more than no family did:** 1.86 reads a payment. A member's range ends at the next tag, inside its prefix. The owner's cache took that for a window whose end moves, and read beyond it
  with a second range, in every run. Caches now take the tag for part of the prefix, which gave 1.00 and 1.96.
- **That was still above the prototype's 0.85 and 1.66.** We suspected the owner's cache, which evicts a card's two entries apart. But a model of the layout gave 0.97 and 1.90 once it was as blind as the picker is:
  a run does not know how much of it has expired, if its members differ. So the compaction of everything came late. In the model, with no stagger:

  | younger runs, as a share of the oldest | 0.8 | 0.5 | 0.3 | 0.2 | two stores |
  | --- | --- | --- | --- | --- | --- |
  | blocks a payment, Zipf 0.99 | 0.97 | 0.84 | 0.76 | 0.71 | 1.74 |
  | bytes written, without the ids | 1,368 | 1,413 | 1,594 | 1,900 | 1,442 |
  | blocks a payment, Zipf 0.6 | 1.90 | 1.58 | 1.37 | 1.25 | 4.01 |
  | bytes written, without the ids | 1,759 | 1,840 | 2,062 | 2,478 | 1,752 |

  We took 0.5, which each primary's stagger lowers to between 0.28 and 0.5. Fewer runs gained under 2%.

## What stands in the way

A card that the worker lacks costs a block for each run that has it: about 1.6 under Zipf 0.99, and 1.7 under 0.6. A share of 0.3 would meet both targets by the model, for a tenth more writes than two stores make. We kept the writes.
[Row counts](row-counts.md) came later, and that entry has the present figures. [Another](payment-cpu.md) has the CPU on a real disk.

## For Kafka Streams

This is not built either. Streams gives each store its own changelog, and restores, trims and compacts them apart, so a family there has several.

- **The manifest has an offset, a changelog's id and a stream time for each member.** Expiry goes by the member's own time. A segment names its member.
- **Rule 2 holds for each member:** its rows are an exact prefix of its log. A flush takes what has come of all, and does not wait for any. The floor is a list.
- **A rebuild, a ceiling or a drop of one member** must remove its rows from shared files. A number in the manifest can hide them: rows of that tag in older runs are dead. Otherwise all members are rebuilt together.
- **Most of `PartitionMeta` becomes a list,** and so does every rule of an open. That is the cost: the repairs are where most bugs have been.
- **Keys must share a prefix.** Key-value stores have the raw key today, and would need the escaped one that windows have. The job must say which stores are keyed alike, or the client must learn it as it learns its prefetches.

The likely gain is the Rust job's, in disk reads, if a prefetch asks for a key's stores side by side. It is less in payments for each core, since a Streams thread's CPU is mostly Kafka's and the JVM's.
A job can have it today without us, by keeping both kinds of row in one store, but then has one retention for both.
