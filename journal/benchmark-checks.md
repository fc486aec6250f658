# Checking every read without slowing the job

## The problem

The benchmark must check 1.5 million reads a second exactly. The check must not use up the workers'
CPU, which is the number that we report, nor slow a move, which must take under 2 s.

## Where the model lives

- **In the worker.** A wrong answer is seen at once, with its bytes. But a new owner has to rebuild
  the model from position 0. Going through the preload took 6 ms for a middling task, 118 ms for the
  busiest, and 6.9 s of CPU for all 600, and it grows as the run goes on. That would land in the
  very seconds in which 600 moves are timed. Its cache misses would count as the store's, too.
- **Digests inside the written rows.** No second channel. But repeats, aborted transactions and stale
  owners write nothing that reaches the log, and theirs are the reads most likely to be wrong.
- **Receipts to a separate checker (chosen).** The worker hashes what a batch returned, and holds no
  model. At scale 0.05, input and receipts took 0.06 of the workers' 1.03 cores, and the checker 0.08
  of a core. The cost: a wrong answer names the task, the batch and the store, but not the bytes.

Receipts come out of order, from reruns and from paused owners. So the model keeps how the card stood
before each payment, 8 bytes each, and can answer for any recent position.

The log is checked record by record against the input. While it matches, one position stands for all
its ids and events, so the checker can trim the log and keeps no copy of 32 GB.

## The rig's own CPU

A thread's CPU clock is a system call, too dear for spans of a few microseconds. They are timed by the
wall clock, and one that is far too long is dropped, since the thread lost its core. That errs toward
deducting too little. The main number deducts nothing.

## A stale owner on purpose

A signal almost never lands between a commit and its segment. So the worker wraps its log client,
holds back the confirmations, and blocks its only thread. That also works on another machine. In the
demo, two tasks sent six stale segments in each of three runs, and all were refused.

## The preload

It flushes wherever the flush age would have, so the trees are built as under load. At scale 0.05
that took about 70 s on a busy machine with slow storage. With storage at full speed until the load
starts, it took about 25 s, and 12 s on a quiet machine.

## A wrong guess: prefetching for a stalled read

A task cannot prefetch while it reads. So the runner dropped a read after 15 ms, prefetched, and read again.
We took it that the second read would only wait for the prefetch. It may need a request of its own, and that
was dropped after 15 ms too. Under overload, at scales 0.25 and 1, commits fell to about 2,000 payments a
second and the runs never finished. Now each try gets twice the time, and the first gets four times what the
last read took.

## First figures

One run of `peak --scale 0.05 --seconds 25 --warm-up 10` on a quiet machine of 32 cores, with the disk
caches on a real disk, before any tuning and before the fix above:

| | |
| --- | --- |
| committed | 25,257 payments a second, all that was offered |
| reads | p50 4.5 ms, p99 13.6 ms, p99.9 29 ms |
| CPU | nodes 2.44 cores, workers 1.03: 7,280 payments a core-second |
| memory | state was 10 times what held rows; the two nodes had 988 MB resident on a budget of 150 MB |
| node caches | 34,700 reads of the disk cache a second, and 4,500 hits in memory |
