# How does a node run a request's lookups?

**The decision.** One state machine takes all the lookups of a request through the filters together, and then advances each
until it has its result or is parked for a load. It does no I/O, and a key has no future. **It falls far short of its aim:**
[the distance to the prototype](#the-distance-to-the-prototype) is below, and [first-speed-levers](first-speed-levers.md#the-figures-that-these-replace) has the ratios.

**The problem.** [Three passes of tuning](node-cpu.md) had left a flat profile. A bare prototype, with rows of fixed sizes and no
failures, did the same lookups, block reads and compactions in 18 µs a payment where we took 55. Each of our keys had a boxed
future, and reached each filter through seven dependent cache misses and an atomic operation.

All figures are µs a payment in `peak` at scale 0.05 or 0.08 on tmpfs, with thin LTO. Compared builds ran at once on the same cores
of a machine with a load of 25 to 300. Each figure is one run, and two runs differ by 1 or 2 µs in compactions alone.

## The design

- **A table for each version** has every SST's bounds and filters side by side. It is filled as reads meet the files, and dropped when
  a filter is evicted, so it pins nothing.
- **Lookups are plain data.** A get is a set of runs, and a range is some iterators in one array. Either can stop anywhere, and say what it lacks.
- **Small blocks go to the disk cache in one batch,** into buffers that the thread reuses. Anything else (an index, a GET, a large block,
  a scan's read-ahead) is a load with a future of its own. The lookup resumes in the same code either way.
- **Results are packed as they come,** each with its query's number. So a reply can leave out what needs object storage.
- **Gone:** the fan-out of large reads to other threads, and a future, a `Bytes` and a lookup by path for each block.

| option | why not |
| --- | --- |
| One batch for all requests of a message | A request already has about a hundred cache lines in flight, which is more than the processor overlaps. We estimated 0.3 µs, and did not build it. |
| A parked lookup starts over when its block comes | No state to keep, but a long scan would be quadratic. |
| Prefetch along the old pointers, with no table | Twice the cache lines, on many more pages, and an atomic load for each file. Not built. |
| A reply in several parts, for warm and cold results | State on both sides. Asking again costs a round trip beside a GET of 20 ms or more. |

## What it gained

| node, µs | before | after |
| --- | --- | --- |
| the engine | 39.0 | 33.9 |
| the same on a real disk, scale 0.02, with [frames](frames.md) and packed queries too | 68.1 | 51.5 |
| prefetches issued back to back (`Engine::admit`, from two profiles) | 3.2 | 2.3 |
| [no block cache beside a disk](alternatives/no-blocks-beside-disk.patch) | 33.0 | 32.6 |

The last was also within 1.5% on four workloads of `shapes` on a real disk, and 3.7% better on a fifth. The block cache stays: a node
without a disk needs the code anyway, and we did not measure the external reader of a hot key, who would lose most. The row cache now
takes nothing that came from the disk.

## What a review found

- **Two rows of 8 MiB could share a reply,** which no message can carry, so that read failed at every try. The first query always has a result, and
  it could come after another had filled the reply. Now it then replaces the others.
- **One read of 2,752 ranges took a node of 128 MiB to 251.** Absent keys before them had let the waves grow, and small blocks take no loan. A wave now
  has at most 256 ranges, and that read peaks at 94 MiB. Those blocks are still not counted.

## Wrong guess: that a prefetch is free

With every probe prefetched, the samples moved to the prefetch instructions. On these virtual machines a line that misses the TLB holds
up the instructions behind it. [A small program](alternatives/page-walks/main.c) shows what one line costs a thread that has just woken:

| ns, two runs | small pages | huge pages |
| --- | --- | --- |
| with 150 instructions after every third prefetch | 108, 129 | 57, 64 |
| back to back | 58, 65 | 31, 31 |
| back to back, four lines to a page | 24, 29 | 15, 14 |

So `Prefetches` gathers addresses and issues them in one loop. What counts is pages, not lines, and a fuse filter's probe touches up to three.
A ribbon filter would touch one, and an arena of huge pages for filters would halve the rest. We estimate 1 µs for either, and built neither.

## The distance to the prototype

Both ran at once on ten cores under one profile, at `497424c` with the first form of [the memory bound](memory-bound.md).

| µs a payment | Tidemark | prototype | what the difference is |
| --- | --- | --- | --- |
| node, serving, in the kernel | 8.1 | 5.9 | reading blocks 0.9, wake-ups 0.8 |
| node, serving, our code | 13.0 | 3.1 | filters and indexes about 3, the stream and protobuf 2, finding trees and files 1.5, the rest in pieces under 0.5 |
| node, flushes and compactions | 5.2 | 4.1 | |
| node, other threads | 6.9 | | object storage's HTTP 2.3, manifests and standbys 2.0, writing the disk cache 1.5, watching memory 1.1. The prototype's few writes are in the row above |
| worker, in the kernel | 5.3 | 4.4 | the log |
| worker, our code | 22.4 | 4.9 | [see there](client-batches.md#what-is-left) |
| all | 60.9 | 22.4 | |

The serving thread's samples fall in nearly 400 functions, and a worker's in 450. Most cost about half a microsecond for each message, whatever
they do, which looks like instructions that are fetched from memory after every sleep. These machines have no counters to prove it. If so, the
prototype is fast mostly because it is small, and no rewrite of one part closes the gap.
