# Can a node take half the CPU for a payment?

**No, not on these machines.** The kernel and lz4 alone come to nearly half of what a node took, so all of our own code would have to cost nothing.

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
