# Can a payment take a third less CPU?

**Not by any change that we found.** The target is 1.5 times the payments a core-second of 30b3ca48. [The code's layout](code-layout.md) gives 1.05 to 1.11, and the changes below about 1.01.
We had set out to rewrite the worker's cache around one entry for each card. The profile says that all of that cache is about 2 µs of 49, so it was not built.

## Where the time goes

The profile-guided build of `f74f0e35`, in `peak --scale 0.04` on a disk, for 15 s on four cores of a busy machine. Each sample of `perf` went to the innermost inlined frame that is ours, or else to its library.
Those cores never halted, so an idle machine has [more in the kernel](payment-cpu.md#where-the-time-goes).

| µs a payment | workers | serving | the nodes' other threads | all |
| --- | --- | --- | --- | --- |
| the kernel | 3.4 | 7.8 | 2.0 | 13.1 |
| lz4 and checksums | 0.1 | 1.1 | 2.5 | 3.7 |
| libc: copies, comparisons, clocks | 1.7 | 1.4 | 1.4 | 4.5 |
| jemalloc | 0.6 | 0.6 | 0.6 | 1.8 |
| Tokio and futures | 1.5 | 1.7 | 0.4 | 3.6 |
| the job and the benchmark, with their hashing | 1.4 | | | 1.4 |
| the store's own code | 6.0 | 6.0 | 2.4 | 14.4 |
| other libraries, and files with under 0.05 | 1.8 | 2.2 | 2.0 | 6.0 |
| all | 16.5 | 20.8 | 11.3 | 48.6 |

1.5 times needs 16 µs to go. The kernel, lz4 and the job keep 18, so **everything else would have to take half its time.** No file of ours has over 0.6.

- **System calls are near their least.** A worker's tick makes one send, one receive and three `epoll_wait`, of which two sleep. A node's message makes one receive, one `io_uring_enter`, one send and about three `epoll_wait`.
- **A worker copies 6.5 kB a payment, in 44 calls,** by a shim around `memcpy`. All of that takes 0.74 µs. The largest parts are a segment's two copies, when it is joined and when it is encoded.
- **The kernel's part of a disk read is about 6 µs.** Over 1 is the virtual disk's doorbell, 0.9 ext4's map of extents, and 0.7 pinning the buffer.

## What was tried

Pairs of builds with thin LTO and no profile ran at once, four times. Their totals differed by 5% either way, which hides all of this. So the figures are shares of a profile, against the code that did not change.

| change | gain |
| --- | --- |
| Keys of up to 32 bytes are compared without `memcmp`. A family's keys mostly share 16. | 0.7% of a worker, and 0.4% of a serving thread |
| A run's files are searched in an array of their last keys, once for a range and not twice. The file is prefetched. | 0.9% of a serving thread |
| A family's get and range share a block, where each had a copy. | 0.3% of it |
| [A task issues its prefetches back to back](alternatives/README.md#patches). Not kept. | The client's share of a worker went from 41.0 to 40.5%. The worker's CPU fell by 4% in one pair, and rose by 1% in another. |
| lz4 with an acceleration of 9 to 33, in a program of its own. Not kept. | 17 to 35% of packing a family's blocks, for 2 to 8% more bytes. Keeping its table between blocks was no faster. |

## What was not built

These are estimates from the profile. Together they come to about 6 µs, or 1.14 times.

| what | µs | its price |
| --- | --- | --- |
| Waiting reads are polled by their stream, with no task | 1.4 | A second way to wait, since they must go on while the socket is full. [A try](reads-in-place.md) gained 0.3. |
| One entry in the worker for a card's profile and events; routing and answers without copies | 1.5 | A new cache |
| The worker's cache packed a quarter more densely, for 7% fewer disk reads | 0.9 | Keys must be put together at each read |
| Registered buffers and files, and no channel to the ring's task | 0.9 | Pinned memory, and more `unsafe` |
| One lookup for a family's get and range | 0.5 | A third kind of lookup |
| Four slabs and not 32 | 0.4 | Allocating in one holds up more reads |
| No timer of the failure detector for each tick | 0.3 | It would depend on the caller's runtime |

**Wrong guess:** that a build without LTO shows what to change. Its worker took 27.6 µs, where the profile-guided one took 17.4, and 1.3 µs of that were helpers of `array::map` that any real build inlines.
