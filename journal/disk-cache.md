# The disk cache

## The problem

A read that misses memory takes about 3 KB from a cached file, at any offset, up to hundreds of
thousands of times a second on a node. It is asked for on a thread that serves requests and must not
block. Its CPU counts in full against payments per core, and so does writing the files.

## How to read

[`disk-reads`](alternatives/README.md#programs) is the program that measured this. Four Tokio threads ask for
3,000 bytes at random in 1 GiB, eight at a time, with `O_DIRECT`. The machine is a virtual one with ext4, and
others kept it busy (a load average of 20 to 75 on 32 cores). So the latencies are pessimistic, and only large
differences mean anything. The CPU is the whole process's; the callers alone take 0.7 to 2.5 µs a read. Ranges
are over three runs of 2 s.

| on the disk | µs of CPU a read at 20,000/s | p99, ms | reached, of 100,000/s | µs of CPU there | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Tokio's blocking pool | 79 to 87 | 7 to 13 | 37,000 to 41,000 | 73 to 80 | 37 to 43 |
| io_uring, own thread, woken by an eventfd | 13 to 15 | 1.7 to 3.9 | 73,000 to 98,000 | 12 to 15 | 9 to 11 |
| io_uring, driven by a Tokio task | 14 to 17 | 1.3 to 2.3 | 75,000 to 89,000 | 13 to 25 | 9 to 13 |
| the crate as built | 14 to 18 | 1.5 to 4.4 | 84,000 to 89,000 | 11 to 18 | 9 to 10 |

Asked for 200,000 a second, the crate reached 68,000 on that busy machine, at 40 µs each (one run).

| on tmpfs, 200,000/s offered | µs of CPU a read | p99 |
| --- | --- | --- |
| Tokio's blocking pool (one run; it reached 36,000/s) | 91 | 65 ms |
| io_uring, own thread or Tokio task (one run each) | 11 and 14 | 8 ms |
| `pread` on the caller's thread | 3.5 to 3.7 | 37 to 50 µs |
| the crate as built | 3.9 to 4.1 | 48 to 57 µs |

**Chosen:** `pread` in place when the folder is on tmpfs, and otherwise io_uring on a thread of its own.
The pool remains for kernels and containers that refuse io_uring. The Tokio task is no cheaper than
the thread, and the thread may also open files, which can block. It needs no eventfd: it waits on its
queue when nothing is in flight, and otherwise for a completion or 200 µs. The one `unsafe` block in the
crate brings a read down to about a fifth of the pool's CPU.

**Later** the ring moved to [the serving threads](serving-threads.md), one each. This program kept its
threads busy, and so hid what waking the ring's thread costs under a real load.

Mapping the files would spare tmpfs the system call, and was not measured: a file that is cut short
would kill the process, where a corrupt cache may only cause misses.

## How to write

| CPU seconds a GiB | disk | tmpfs |
| --- | --- | --- |
| one plain write (on the disk: then synced, and dropped from the page cache) | 0.54 to 0.65 | 0.52 to 0.54 (two runs) |
| copied through an aligned 1 MiB, `O_DIRECT` | 0.22 to 0.31 | 0.72 (one run) |
| the same, 4 MiB | 0.18 to 0.26 | |
| the crate as built (one run) | 0.27 | 0.79 |

The disk gets 1 MiB pieces, so that reads wait behind less; tmpfs gets one plain write. At 200 MB/s that
comes to a twentieth of a core on the disk, and a seventh on tmpfs. One thread does it all.

## The rest

- **A name is all the record there is**: a 128-bit hash of the path, a random copy number and the size.
  A restart lists the folder and opens nothing. A file of another size, but for the padding of its last page, was unfinished. Anything that is
  not named exactly so is left alone. The lock is on the folder itself, so wiping it does not unlock it.
- **Eviction** takes the file with the fewest reads for its size and age, of 32 drawn at random, and spares
  the newest eighth. A recency bit would say nothing, since at these rates nearly every file has been read
  lately. This was reasoned, not measured against other policies.
  **Later** whole trees [got places](room.md#disk-whole-trees-have-places), and the files of those without one
  go first.
- **Descriptors** are cached, up to a quarter of the process's limit.
- **A hung disk** costs one deadline of 250 ms. Then reads miss at once, until it finishes something or 2.5 s
  have passed. After a failed write the cache stops growing for 30 s and replaces files instead.
  **Later** a disk that is only busy [got up to 2 s](overloaded-disk.md).

## Wrong guesses

- io_uring was expected to be as good on tmpfs, which would have left one way to read. It costs three
  times as much there.
- Deferring the kernel's completion work to the ring's thread was expected to save CPU. In one run it
  took 14.8 µs against 16.8 at 20,000 reads a second, and 12.7 against 9.5 at 100,000.
