# Can a node take half the CPU for a payment?

**No, not on these machines.** The kernel and lz4 alone come to nearly half of what a node took, so all of our own code would have to cost nothing.
The changes below add up to about 3 µs of 33. Fair shares for jobs and the cache's chunks came at the same time, and cost about 1. **Whole nodes take 1 to 12% less.**

## Where the time went

`peak --scale 0.05 --cache-on-tmpfs` with thin LTO and call stacks, for 30 s, at a load average of 90 on 32 virtual cores. They have no counters, so all figures are CPU time.
A cache miss that nothing overlaps took 300 ns on small pages and 200 on huge ones. Overlapped, it took 22 and 16. The floors are estimates.

| µs a payment | took | floor | what the floor is |
| --- | --- | --- | --- |
| sockets, sleeping and waking | 5.1 | 5.1 | A round trip for each worker's tick. Most of it is the virtual machine's wake-ups. |
| reading 1.2 blocks from the disk cache | 4.9 | 3.0 | The page tree, the page, and the copy. |
| their checksums and lz4 | 1.1 | 0.7 | The library, with warm buffers. |
| lookups: trees, filters, indexes and merging | 5.4 | 1.5 | About 45 lines from memory. |
| frames, limits and replies | 2.4 | 0.3 | |
| ingest, and a standby's updates | 0.6 | 0.3 | |
| the allocator, page faults and purges | 1.9 | 0 | |
| writing and deleting in the disk cache, on two nodes | 2.3 | 0.5 | The copy. |
| flushes and compactions | 4.3 | 2.3 | lz4, filters and reading the inputs. |
| uploads and downloads | 1.9 | 0.8 | The sockets. |
| waking the background threads | 1.6 | 0.5 | |
| manifests, leases, timers and the rest | 2.1 | 0.3 | |
| **all** | **33.6** | **15.3** | |

A standby does no ingest. It downloads and writes each file, for about 3 µs of these, which a failover without a pause needs.

## What each change gained

Compared builds ran at once with one seed, at scale 0.03 unless a row says otherwise. Each figure is from one pair of profiles, and counts only the functions that changed.

| change | µs a payment, before and after |
| --- | --- |
| [The disk cache in slabs](slabs.md) | Reads 4.49, 3.60, and in another pair 4.28, 3.58. Writes 1.69, 0.61, and 1.72, 0.79. |
| A lookup searches each run's files, filter and index groups once. A range works out its read-ahead only when it needs some, and compares 8 bytes before whole keys. | Lookups 5.50, 4.88. On a busy thread 4.81, 4.23. With less memory for blocks 3.97, 3.67. |
| The replicas, versions and tables of all a message's reads are prefetched together. | Finding them took 0.92, and then 0.55, on a busy thread. In a later pair 0.66 and 0.60. |
| jemalloc collects a thread's cache after each 4 MiB, not 64 KiB. | The allocator 1.85, 1.33. That kept more memory, so the interval is 1 MiB. |
| With that interval, background threads cache only small allocations. | The allocator 1.93, 1.68. On nodes of 128 MiB the trees' budget rose from 21 MB to 32, and page faults fell by nearly half. |
| A merge unpacks each block into the memory of an earlier one. A search in a block has no branch. | No gain showed. |

## Whole nodes

The build before all this, and the one after, which also has the shares and the chunks. µs a payment for 35 s, on tmpfs. No answer was wrong.
**The machine was overloaded,** and in the first three rows both builds had reads that waited for seconds. Each unit of write amplification is about 3 µs, and it differs by chance.

| | load average | before: serving + other threads | after | write amplification | gain |
| --- | --- | --- | --- | --- | --- |
| `peak`, scale 0.05 | 140 | 17.8 + 11.8 | 16.9 + 11.5 | 3.15, 3.53 | 4% |
| the same | 106 | 17.4 + 11.9 | 15.5 + 11.5 | 3.75, 3.33 | 8% |
| `spread`, scale 0.042 on 2 nodes | 176 | 17.0 + 15.2 | 16.6 + 11.6 | 3.79, 3.37 | 12% |
| `peak`, scale 0.03, nodes of 180 MB, 30 s | 96 | 20.1 + 10.2 | 19.4 + 10.7 | 2.64, 2.98 | 1% |

Six fresh draws of `shapes` on a disk, at scale 0.15 and half their load, took 0.89 to 1.02 times the nodes' CPU, and 0.99 in the median. Four of them were so light that
idle nodes were most of that. Nothing was run on a quiet machine, or with a profile-guided build.

## Not kept

| what | why not |
| --- | --- |
| Huge pages that outlast a purge | Nodes that never purged served in 17.4 µs with huge pages and 18.9 without, while their workers differed by 0.7. So about 1 µs is the most to gain, and an arena for filters and indexes would get a part of it. Nothing could purge that arena. Not built. |
| jemalloc's own allocator of huge pages, `hpa` | It made none in two tries, and we did not find out why. Its free pages cannot be purged on demand either. |
| lz4 without clearing its table for each block | In a program of its own, it packed 2 to 6% faster on padded rows and slower on JSON. It needs `unsafe`. |
| One engine for all of a message's reads | It would save the waits between a request's stages, about 0.4 µs by arithmetic, and nothing in `spread`. Tasks would share their limits and failures. Not built. |

**Wrong guesses.** That a rewrite of the lookups would save 2.4 µs. In their profile the 60 hottest instructions have a quarter of the samples, and 2,750 others share the rest.
The same code costs about as much on a thread that is 60% busy, so sleeping is not the whole cause. Valgrind could not start a node, and single steps made every timer fire, so we have no count of instructions.

## What is left

- **Small nodes are short of memory.** With 128 MiB they flush early and spill, so write amplification is 3.4 where it is 2.5 with enough. That is about 4 µs of `spread` at scale 0.25.
  Their heap still has 35 MB that nothing counts, and the program's pages take 23.
- **Background threads wake 0.06 to 0.1 times a payment.** Packing their work onto as few threads as it needs, as for [serving](serving-threads.md), might save 0.5 µs.
- **Connections of one job take turns with each other** once a thread has been busy for 0.5 ms. That costs about 0.3 µs.
