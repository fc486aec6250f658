# Which thread answers a request

**The problem.** With its cache on a real disk, a node spent about 90 µs on a payment, and 38 with
the cache on tmpfs. A payment makes 1.2 disk reads, and [a read costs 13 µs](disk-cache.md) when
reads come in batches. So most of the difference was not the disk. The profile showed threads waking
each other: a request went from one of several serving threads to the thread that drove io_uring,
and back to whichever was idle, once for each block. On a virtual machine each wake-up leaves the
guest, and finds cold caches.

## The options

`peak` at scale 0.05 (2 nodes, 25,000 payments a second) on 8 cores, one run of 16 s each, in turn.
The tmpfs runs were side by side. Microseconds a payment in the nodes:

| | real disk | read p99 | tmpfs |
| --- | --- | --- | --- |
| Tokio's shared threads, and one more for io_uring | 89 | 9.2 ms | 38 |
| connections dealt out to 8 threads, each with its own ring | 72 | 12.6 ms | 37 |
| all on 1 such thread | 58 | 7.9 ms | 36 |
| **packed onto as few as the load needs** (two later runs) | 53, 54 | 7.5, 9.0 ms | |

The last row also has the [smaller changes](node-cpu.md) of the same day. The second row is
[the design that we had rejected](alternatives/thread-per-connection.patch) as no better than noise.
We had given it a thread for each connection, so every thread slept after every request. The third row
shows what it lacked: a thread that is busy finds its next request waiting, and hands the disk many
reads in one call.

One thread cannot carry a busy node, and no fixed number suits both a quiet node and a busy one. So
the number follows the load:

- A connection, with all the tasks that it starts, is one future (`rpc/serving_threads`). It counts the time
  for which it runs.
- Twenty times a second a pure function (`rpc/thread_assignment`) deals the connections out, first fit. A thread
  takes connections up to 45% of its time, and sheds some above 60%. The rest is slack for bursts, and
  for the system calls, which are not counted.
- A connection that moves registers its socket with the new thread (`access/movable_stream`). The caller
  sees nothing.

The time that is counted is the clock's, so a thread that the system keeps waiting looks busy, and its
connections spread. That is what is wanted.

**Not built:** one run queue with a leader that wakes helpers only when it falls behind. It needs no
moves, but every disk read and every socket would pass through one thread.

## What it costs

- One connection's small requests have one thread. A read of 128 keys or more is still shared out.
- A request that keeps its thread holds up its neighbours until they are moved, a tenth of a second or
  so later. Scans give way every 1,024 rows.
- io_uring is entered from a serving thread, so whatever blocks there stalls reads. One run had a
  pause of 160 ms. Noting a file's access time can wait for the file system's journal, so files are
  now opened with `O_NOATIME`. That this was the cause is a guess. A caller whose primary stalls reads
  from the standby after 10 ms.

## Wrong guesses

- **That fewer threads would hurt latency.** The p99 fell, since a wake-up is slower than a short queue.
- **That a design had been tried because its code had.** The number of threads was the whole effect,
  and we had not varied it.
