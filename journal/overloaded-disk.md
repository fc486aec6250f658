# A disk that is asked for more than it has

**The problem.** `peak` at scale 0.15 needs about 120,000 disk reads a second, and the disk gave 57,000.
That would carry some 37,000 payments a second. The job committed 11,000.

**How we knew.** Counters on both sides, over the same seconds. Tasks asked for 0.8 million lookups, and
the nodes were sent 2.3 million. Each step below is one run of 15 to 20 s on 16 cores, with 75,765 payments
a second offered.

| | committed | disk reads a second | GETs for misses, a node | what was left |
| --- | --- | --- | --- | --- |
| at first | 11,251 | 57,000 | 500 to 770 | |
| with the first three changes | 40,415 and 33,835 | 68,000 | 300 to 400 | writes starved, and 500 segments a second refused |
| and at most 96 reads at the device | 64,392 | 102,000 | none | |

The first three were not timed apart.

1. **Hedges doubled the load.** A read that a live node was slow with went to the standby too, two at a
   time for each worker. That sounds small, but a task that is behind reads a thousand keys at once, and a
   worker has four tasks. Now a hedge that loses keeps its place for 16 times as long as it ran.
2. **The node threw work away.** It took a lookup that had waited 50 ms to be waiting for object storage,
   and turned its whole round away when the room for those was full. Now it waits on while the disk is busy.
3. **A busy disk looked like a broken one.** After 250 ms a read went to object storage, which has a
   fiftieth of the disk's rate. Now a disk that finishes 256 reads in that time gets up to 2 s.
4. **The device's queue was full.** Each thread's ring sent up to 256 reads, and the device takes 256 in
   all. The rest became threads of the kernel's, so many that `perf` could not attach. Writes waited behind
   them, so new files never reached the cache and flushes stalled. Now a node sends 96, and the rest wait in turn.

A read of 512 keys or more also goes by way of prefetches now, so it names each key once and outlives a
caller who gives up.

**What it costs.** A primary whose disk is slow but busy makes a read wait up to 2 s where it waited 250 ms.
A primary that is stuck with one read, just after another was hedged in vain, is passed over up to 8 s
later. A primary that is silent is passed over as soon as before. A disk that needs more than 96 reads at once for its
full rate does not reach it. **Later** the cap [rose to 192](hot-task.md#what-the-cap-of-96-cost), and [hedges changed](no-read-twice.md).

**Wrong guesses.** That the benchmark's habit of dropping a slow read was the cause: it drops only the first.
And that 57,000 was the disk's limit. It was our own queue that held it there.

**Not explained.** With one very busy task on a real disk, a read waits 50 to 80 ms every few seconds, with
all threads idle. A probe beside it, of blocks that the host had probably cached, never waited over 10 ms, and
on tmpfs there are no such waits. We had set io_uring's `COOP_TASKRUN` when we saw them, and took it out again
since its gain was never measured.
**Later** the waits proved to be [the job's aborts](stalls.md), and not the disk.
