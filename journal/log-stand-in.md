# The log stand-in

## The problem

The benchmark commits 6,000 transactions a second, of about 50 KB each, and a checker reads them all.
Each must be synced before it is confirmed. The fault tests kill the log, and trust it to judge the
store afterwards. So it has to be fast enough not to matter, and simple enough to be believed.

## Decisions

None of the alternatives was built; the reasons are arithmetic.

- **One journal for all partitions of a process.** Kafka's file for each partition would need 18,000
  syncs a second, and a protocol to make three of them atomic. With one journal a transaction's end is
  one entry, and one sync serves all that are waiting.
- **Decide at once, answer after the sync.** Every answer waits for the group that is being built,
  reads and refusals too. Keeping a second, durable view would spare readers that wait, and would be one
  more way to show an offset too early.
- **The journal holds the requests.** Recovery passes them through the code that decided them.
- **A snapshot starts each file.** Otherwise files could only be deleted oldest first, and one idle
  partition that nobody trims would keep every later file. The snapshot leaves out the index, which
  would make it grow with the untrimmed log.
- **A checksum for each group, not each entry.** After a power cut any part of the last write may be
  missing, so a good entry after a bad one proves nothing. A good group after a bad one does prove
  damage, since it was begun only after the sync.
- **Open transactions survive a restart, and writes are numbered.** So the client may always send again.
  The trap: a commit lands, its answer is lost, a new owner fences, and the second try is refused as
  fenced, which promises that nothing was committed. That case is `Unavailable`.

## Measured

`standins/log/examples/log_load.rs`: 600 tasks offer 6,000 commits a second for 20 s, 300 MB/s, while
readers read and trim everything. One run each, on 32 cores that others kept busy (a load average of 10
to 18) and a disk that they were compiling on.

| processes | files on | commits/s | due to confirmed, p50 | p99 | CPU of the log | memory of each |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | tmpfs | 5,999 | 1.3 ms | 5.7 ms | 30 s | under 51 MB |
| 4 | disk | 5,999 | 2.2 ms | 416 ms | 50 s | under 115 MB |
| 1 | disk | 4,445 | 1.7 s | 7.0 s | 30 s | 92 MB |

One process on a disk is not enough. The cause of the 416 ms was not found; the shared disk is the
suspect. The load program took 15 to 16 s of CPU, two thirds of it in the kernel on the first two rows:
about 130 µs to commit 50 KB and read it back.

With `fdatasync` made to fail under that load, the log exited with the error.
