# How do jobs share a node?

**Later** [keeping-up](keeping-up.md) has the current figures, and what has changed since.

**The problem.** A connection kept its thread for as long as its socket had requests, and the disk served reads as they came. Beside a flood of gets or scans from a disk,
another job kept 29% and 61% of its reads if the flood had one connection, and 0.1% if it had 64. No metric named the flood's job.

**The decision.** One fair queue, `limits/fair_queue`, stands before each serving thread, the disk's reads and the memory of running lookups.
A job's window stops its connections while its reads pile up, and jobs share unflushed memory.
**The target is not met yet:** the quiet job keeps its writes, but its p99 passes 10 ms beside scans, large batches and writes.

**Later** [the scheduler](scheduler.md) replaced the window.

| question | chosen | why not the other |
| --- | --- | --- |
| What takes turns? | A connection, for 0.5 ms, charged to the job of its last request. | Parking requests leaves reading, decoding and refusing them unshared. |
| A rate for each job? | No. | It needs a setting, and idles a node that has room. |
| Threads for each job? | No. | There may be more jobs than threads, and [a thread that often sleeps costs more](serving-threads.md). |
| How is CPU counted? | By the thread's CPU clock, read when the job changes and at one turn in 32. | The wall clock counts waits for a core, and misses the calls of io_uring between turns. |
| When does a read's time begin? | When its bytes are known to have reached the kernel. | From its start, a backlog in the socket would not show. |

None of those alternatives was built.

## What each step gained

[`noisy_job`](../crates/cli/examples/noisy_job/main.rs) with `--seconds 4`: three serving threads, no tokens, and a flood without any limit over 64 connections.
**One run each, on 32 cores with a load average of 80 to 150,** so the p99 says little. Each cell is the quiet job's share of its reads, and their p50 and p99 in ms.

| cache on tmpfs | gets | 4,096 gets a request | scans | writes |
| --- | --- | --- | --- | --- |
| turns and fair queues | 1.0, 31, 695 | 0.04, 4,674, 26,393 | 0.26, 4,144, 14,092 | |
| and a quota of waiting requests for each job | 1.0, 2.0, 121 | 1.0, 9.1, 174 | 1.0, 162, 348 | 1.0, 4.0, 78 |
| and permits kept free while jobs compete | 1.0, 2.0, 197 | 1.0, 4.9, 80 | 1.0, 3.0, 102 | 1.0, 1.9, 32 |

The last step, one wave for each of two jobs while memory is short, was not measured by itself. With it, on a disk that other programs kept busy, where the p99 was 20 ms with no flood:

| connections | gets | 4,096 gets a request | scans | writes |
| --- | --- | --- | --- | --- |
| 1 | 0.97, 492, 678 | 1.0, 6.6, 96 | 1.0, 3.7, 15 | 1.0, 7.3, 76 |
| 64 | 0.12, 1,954, 3,719 | 0.60, 381, 1,678 | 1.0, 602, 1,126 | 1.0, 4.7, 20 |

In the last cell only 59% of the quiet job's writes were applied in time.

Beside 64 connections of gets, the disk did only 2,000 reads a second. The flood's permits lie idle until their connections have a turn, and it could hold 64 of the 96, so the quiet job's batches of 48 did not fit.
A job that competes may now hold only half. With that, and a p99 of 7.4 ms without a flood:

| connections | gets | 4,096 gets a request | scans |
| --- | --- | --- | --- |
| 1 | 1.0, 2.7, 12.5 | 1.0, 2.5, 9.4 | 1.0, 2.6, 12.2 |
| 64 | 0.99, 46, 249 | 0.58, 1,401, 1,935 | 1.0, 7.6, 736 |

## The cost for a job that is alone

At first about 0.5 µs a payment: once a turn had run long, each later connection queued. Now they skip the queue. In a profile of `peak` at scale 0.03, the queue, the turns, the accounts
and all readings of the clock have 1.25% of the nodes' samples, or 0.75% of the job's CPU. That includes older code, and leaves out what was inlined. No two builds were compared.

## Wrong guesses

- **That being next in line is enough.** Hundreds of half-done scans held all permits, and gave them back slowly.
- **That jobs have their own tokens.** On one host without a keyring they shared a quota, so the quiet job was refused.
- **That the first benchmark flooded.** Its reads were all refused. It now fails on that.

## Back-pressure, and shares for writes

Three causes were left:

- A flood started 12,000 reads before its quota refused it. Memory ran short, and replies were made and then refused. Now `node/read/window` stops reading a job's connections.
- A new connection's first turn was charged to the job that it then named, so new connections went before all jobs.
- Unflushed memory and the buffers of flushes were shared among partitions. Now they are shared among jobs.

**They were measured only together.** The node and the callers had 16 cores, beside a Flink job on the other 16 and a compiler at low priority. The quiet job's p99 in ms, with 1 and 64 connections:

| | no flood | gets | 4,096 gets a request | scans | writes | its writes done, beside writes |
| --- | --- | --- | --- | --- | --- | --- |
| before | 3.8 | 7.7, 81 | 5.9, 32 | 15.4, 92 | 12, 61 | 0.58, 0.47 |
| after | 4.4 | 9.3, 7.7 | 4.9, 8.5 | 9.1, 19.0 | 10.8, **110** | 1.0, 1.0 |
| after, again | 3.4 | 5.5, 9.1 | 6.7, 46.5 | 10.6, 13.3 | 11.0, **140** | 1.0, 1.0 |
| the flood's MB/s before | | 7, 0 | 11, 0 | 68, 1 | 417, 354 | |
| and after | | 14, 36 | 28, 18 | 478, 843 | 360, 357 | |

**Beside writes over 64 connections the p99 got worse,** and the cause is not known. That flood sends a refused segment again at once. In a profile, the serving threads
mostly copy, parse and checksum segments, which they do before they refuse one. On 4 cores, they and the flushes and compactions then take all four.

`peak` at scale 0.04, both builds at once on a busy machine, in payments a core-second: 21,857, 19,622 and 24,354 before; 20,962, 20,127 and 23,918 after. The p99s were within 0.1 ms.
So a loss of 1 or 2% cannot be ruled out.

## Taken out, and put back

Back-pressure was reverted once, since `a_token_that_is_over_its_quota_still_gets_the_nodes_status` had hung over gRPC. That test was at risk without it.
It waited for 1,000 refusals, and read none. About 800 fill the window of HTTP/2, and the node rightly stops one batch later, whose size depends on the core's speed.
Without back-pressure, 24 copies on three cores stopped at 1,386 to 2,777 of about 5,500. We did not see one stop under 1,000. The test now takes its refusals.

A build without back-pressure and `bd0cda56` then ran in turn, three times each, with `--cores 24-27 --quiet-core 28 --seconds 5 --cache-dir /dev/shm --connections 64`, and the flood on three more cores.
The builds differ in other changes too. **The load average was 100 to 160, and other programs had the same cores,** so these runs cannot tell our queues from the kernel's.

| | no flood | gets | 4,096 gets a request | scans | writes |
| --- | --- | --- | --- | --- | --- |
| p99 in ms, without | 7.7, 7.1, 7.3 | 69, 121, 59 | 94, 169, 177 | 177, 76, 117 | 1,808, 1,086, 1,465 |
| with | 8.9, 8.3, 8.2 | 58, 94, 83 | 77, 104, 50 | 45, 32, 34 | 1,517, 1,004, 117 |
| the flood's MB/s, without | | 17, 16, 11 | 0, 0, 0 | 6, 15, 2 | 80, 117, 108 |
| with | | 6, 14, 18 | 0, 4, 6 | **0, 0,** 89 | 96, 93, 108 |

Beside writes the quiet job got 0.70, 0.86 and 0.76 of its reads done without, and 0.73, 0.84 and 1.0 with. Elsewhere it got 0.99 or more, and always all its writes.
`status` named the slow reads in all 24 floods, and in none of the 6 runs without one. Why the flood's scans were twice not served is not known.

## Not kept

Both were run only at a load average of 140 to 180 on 32 cores, where the p99 was 16 to 162 ms with no flood. Pinning did not help, since other programs had the same cores.
Nor did `nice`, which with Linux's autogroups counts only within one terminal. So neither gain is known.

| option | the idea | against it |
| --- | --- | --- |
| [A thread for the light jobs](alternatives/light-jobs-apart.patch) | A flood keeps every serving thread busy. Such a thread may wait out the 20 ms time slice of a flush, while one that wakes goes first. | A heavy job loses a thread. Beside gets, scans and writes over 64 connections, the p99 was 40, 49 and 64 ms with it, and 106, 24 and 119 without. With it, the flood's scans were not served at all. |
| [A stall of 50 ms after a refused segment](alternatives/pause-after-refusal.patch) | Clients pause that long by themselves, so only a caller that sends again at once would notice. | It fails two tests that expect a second refusal at once. |

## What is left

- Time those two on a quiet machine. Refusing a segment before it is parsed was not tried.
- `status` goes by round trips in the last 5 s, and the example by when each read was due. In earlier trials, `status` named the slow reads in 28 of 31 runs with a p99 over 10 ms.
  In the others the p99 was 10.4, 19.6 and 71 ms. We did not check whether those waits were in the caller, before it sent the read.
