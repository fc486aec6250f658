# Chaos, and the checker

## The problem

The promises must be checked under faults and under load, by something that shares no mistake with
the store. So `lab/checker` and `lab/chaos` were written from the promises, the schema and the
client's signatures, without sight of the client, the node, the tree or the cluster. An hour must
check 100 million operations, and a worker's record must survive `kill -9`.

The options that were turned down were reasoned about, not built.

## What is the truth

- **Search for a legal order**, as linearizability checkers do. It needs no trust in the log, but it
  does not reach 100 million operations, and it does not know offsets.
- **A model in each worker.** Cheap, but it dies with the worker, and cannot judge a commit whose
  answer was lost.
- **The committed log (chosen).** A partition has one writer and every answer names an offset, so
  each read has exactly one right answer. The log is checked in turn: each confirmed commit must be
  in it, and each record in it must belong to a whole transaction that a worker submitted.

A superseded owner gets no allowance. Its reads must be its own view or an error, though its
transaction can never commit. The store meets that.

## Where the record goes

Workers write it to a pipe, and flush before each commit. A pipe keeps what a killed process wrote,
and takes no disk. The checker takes it as it comes and remembers 90 s of the log, or more while an
owner needs it. The process that holds the checker had 260 MB after 200 s and 9 million operations.
The price is that a run cannot be checked again afterwards, so each violation carries its history.

A value's bytes follow from a number that names its write. The record holds only that number, and
one wrong byte still shows.

## Reaching the rare moments

Chance does not find a stale segment at exactly the right offset: the new owner's replay moves the
offset within milliseconds. So workers have traps between the client and its network and log. For
this case one holds the old owner's segment, and another the new owner's replay. A holder is caught
while it deletes by a proxy that holds the DELETE back, and delivers it after the takeover.

A fault counts only if it bit: the cut held bytes back, the trap sprang, a write met the full disk.
That showed at once that the first runs, before nodes had a disk cache, had no disk faults at all.

Clocks and full disks come from a small preloaded library, which needs a C compiler and no
privileges. It cannot move the monotonic clock, which the store reads without the C library.

## What it found

18 runs of 60 to 480 s with release builds, side by side on a shared machine whose load was two to
four times its cores: 3,300 s of faults, 114,590,450 operations, 1,046 faults, each of the 44 kinds
13 times or more. Seven runs drew from all kinds, at 33,000 to 48,000 checked operations a second.

| reached | times |
| --- | --- |
| a fault alone, and overlapping another | 132, 914 |
| an old owner's segment at exactly the applied offset | 53 |
| an old owner's segment at its old holder | 50 |
| a forged stale segment at the applied offset | 15 |
| a prefetch answered below the floor | 29 |
| an idle owner sending its tail again | 25 |
| a commit that its owner never saw confirmed | 606 |
| a node that had read damage from its disk | 26 |
| a node that read a wall clock which had jumped | 6 |

There was no wrong answer and no lost commit. In 2 runs an orphan stayed: a file of an older
generation was still in storage 60 s after its partition had gone idle. Both came after an old holder
had woken. It seems that its upload landed after the new holder had looked for orphans.

```sh
tidemark chaos --seconds 60 --seed 32 --rate 60000 --faults old_holder_wakes_in_a_merge,\
old_holder_wakes_deleting,old_holder_wakes_after_a_drop,storage_applies_puts_late,storage_loses_answers
tidemark chaos --seconds 100 --seed 42 --rate 40000 --faults node_drain_and_join,\
cut_node_storage_one_way,cut_node_peers,planner_stop,planner_kill,storage_slow,store_drop
```

To see a whole run fail, 8 bytes of a live file were overwritten by hand. The run failed, and named
the object. The same done to `cluster/placement` kept every restarted node from coming up.

## Wrong guesses

- The first run reported records that nobody had submitted. The fault was the checker's. When the
  log was told before a new owner's record, its ledger stopped short of a marker, and the owner and
  the ledger waited for each other. `a_log_that_is_told_before_the_owners_record_changes_nothing`
  guards that.
- A jump of the clocks was counted only if a node read the time. Nodes often go through a whole jump
  without reading it. It now counts if any process does, and the nodes' reads are reported apart.
