# Fewer and larger segments

## The problem

A task that commits every 100 ms sent ten segments a second for each store, of a few kilobytes each. A request costs the worker about 16 µs
and the node 11, whatever it carries, and it often needs a message and a wake-up of its own. An experiment that sent one segment a second saved 1.8 and 2.1 µs
of the 48 that a payment took. Nobody needs those segments so soon: the log has the records, and the owner reads them from its overlay.

Nobody but an external reader. In the experiment, one that named the log's end waited for up to a second.

## Options

| option | requests a second, for a store that commits ten times | a reader that names an offset |
| --- | --- | --- |
| send each commit | 10 | waits for nothing |
| a fixed delay, as a setting | 1 | waits for up to a second, unless the user knew to change it |
| the primary says in each reply whether it has readers | 1 | the first waits for up to a second, since the next reply is a second away |
| keep the usual `Watch` open between segments, and answer it when a reader comes | 2: each segment ends the watch | the first waits for one round trip |
| **a long poll of its own, `WatchReaders`, which outlasts the segments** | **1.1, and 3 for each flush** | **the first waits for one round trip** |

Only the last was built. The others' figures follow from their design.

## The choice

The owner holds commits only while its long poll is open at the node that it takes for the primary. Every failure therefore ends in the old behaviour: a node of 0.1.0, a move,
a lost lease or a broken connection closes the poll, and commits go at once.

- **Any external read counts, for 10 s,** and not only one that waits. A reader that polls and names no offset is then as fresh as before, and one that names offsets pays the round trip once.
  The price is that a store which is read all the time gains nothing.
- **The first question does not wait.** With only the long poll, a store that has readers would hold a commit for one round trip each time that the owner asked again.
- **A task sends at a fixed, random phase of the second.** Its stores then share a message, and tasks that were opened together do not send together. The first commit after a pause goes at once.
- **Nothing is held while the owner waits for the floor.** The experiment held again as soon as a flush was durable. But only replies bring the floor, so a full tail could have blocked for a second.
- **A task that is dropped sends what it held,** in one try. Otherwise its next owner would replay up to a second more, and a reader would wait for that owner. After a crash it does:
  at most 256 KiB for each store.
- **Tails are longer by about half a second of writes,** which is how long a commit waits. That is little beside the default flush age of 60 s.

## What it gains

`peak --scale 0.01 --cache-on-tmpfs`, release build, beside a control with `segment_delay` at zero that ran at the same time. The machine's load was 70 to 110. µs a payment are those of the
workers and the nodes' serving threads, over 30 s. Take differences under 1.5 µs as unproved.

| for each payment | control | held |
| --- | --- | --- |
| segments | 0.0356 | **0.0050** |
| requests | 0.332 | 0.303 |
| µs, three rounds | 56.9, 58.0, 63.3 | **54.5, 55.8, 62.2** |

So it saves 2.4, 2.2 and 1.1 µs. An earlier round at a load of 170 gave 1.0. On 20 draws of `bench shapes` at scale 0.1, records for each core-second were 0.98 to 1.27 times
the control's, with a median of 1.05, and the share of reads that reached a node did not change.

A reader that named the offset of a commit just made, on loopback, took 0.56 ms at the median if it was the store's first, and 0.43 ms later. Without the delay it took 0.53 and 0.59.

## A wrong guess

At first the poll ended only for a reader, and we thought that tails did not matter. At `peak`'s flush age of 5 s they rose from 24 to 28 MB at scale 0.02, and the state fell from 8.33 times the memory
to 8.01, where the target is 8. Half of that was the wait to hear of the floor. So the poll now ends when the floor rises too, and the next commit goes at once. That costs three requests a flush.
At scale 0.01 the ratio was then 4.89, 4.77 and 4.81 against 4.92, 4.73 and 5.05.
