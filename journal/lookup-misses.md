# Why does a tree's lookup cost three times the prototype's?

**The result.** Several small changes save the serving threads 0.7 to 1.2 µs a payment on tmpfs, of which the tree took 11. On a real disk no gain showed, and background work costs what it did.
**The aims of 3 µs for lookups and 2.8 for the background are missed.** The largest lever that we found is one file for the whole disk cache, and it is not built.

All figures are µs of CPU a payment in `peak`, with thin LTO, at load averages of 50 to 160 on 32 cores. Compared builds ran at once with one seed. Background work
differs by 2 or 3 µs between such runs, by which compactions fall into them. No run had a wrong answer.

## Where the time goes

| | tmpfs, scale 0.075 | ext4 on virtio, scale 0.04 |
| --- | --- | --- |
| **serving threads** | **19.5** | **42.9** |
| the kernel's reads: 1.3 and 1.6 blocks | 4.2 | 13.8 |
| the disk cache's own code | 0.6 | about 3 |
| checksum, lz4 and the block cache | 1.5 | 3.5 |
| filters, and prefetching indexes | 2.2 | 3.0 |
| searching and merging | 2.0 | 3.0 |
| **other threads** | **11.4** | **16.0** |
| flushes, with the runs that they merge; compactions | 2.6; 1.1 | |
| writing the disk cache | 1.9 | 2.1 |

The samples lie on first touches of an object. A function that only looks up a descriptor takes 0.4 µs a call, so a miss that nothing overlaps costs about that here. A block's read
meets about seven in the kernel: its file, inode, mapping, page tree and page. That puts the floor near 4 µs on this machine while each SST is a file. In our code no line
but the prefetches has over 0.25. A request has only 2.7 lookups, so few of their misses overlap.

## Kept

| change | by itself |
| --- | --- |
| A range that lies in one block searches its index once. Counters are striped by thread. The first misses of a request's stores overlap, and vectors are sized once. | Filters and searching fell from 5.4 to 4.6, in one pair of profiles. The parts were not measured apart. |
| One block in 64 enters the block cache, not one in 8, while a tree's blocks are evicted unread. An evicted block's bit is cleared. | Checksum, lz4 and caching fell from 1.55 to 1.37 for each block, in the same pair. |
| A new file stays open, so its first read needs no thread of the pool. | The pool's 0.4 to 0.5 are gone, in two pairs on a disk. |
| A batch's next block is prefetched. | Not measured. |
| Beside a disk cache, unflushed segments may take half of the budget, not three eighths. | At scale 0.04, 7 to 14% fewer bytes spill, and at 0.025, 70% fewer. No gain in CPU is proved. |

All of those together, with [the changes to pacing](waves.md):

| before, after | serving | other threads |
| --- | --- | --- |
| `peak`, scale 0.04, tmpfs, 60 s | 19.1, 18.4; 17.3, 16.5; 18.2, 17.0 | 10.6, 11.2; 10.3, 10.8; 10.5, 10.2 |
| `spread`, scale 0.03 on 4 nodes, tmpfs, 25 s | 27.0, 25.3 | 14.7, 17.7, with 37% more compacted |
| `peak`, scale 0.025, disk, 25 s | 35.8, 35.7 | 11.0, 10.1 |

## Not kept

[The patch](alternatives/README.md#patches) has the first three.

| what | before, after | why not |
| --- | --- | --- |
| **One large file for the disk cache** | tmpfs: serving 22.5, 21.3, and writing 1.2, 0.5. Disk: serving 43.7, 40.3 and 67.6, 61.7; writing 1.5, 0.8 and 3.4, 1.6. On a saturated disk, serving 31.1, 31.7. | The patch survives no restart and never gives space back. And on ext4, growing a file or punching a hole takes a lock that all reads would then share. That needs measuring on a quiet disk. |
| Huge pages for the heap, which a node [loses at its first purge](memory-bound.md#why-small-nodes-collapsed) | serving 22.5, 21.8 | Without purges nothing bounds the resident size. |
| No block cache beside a disk | serving 31.1, 30.2, on a saturated disk | Hot keys of external readers would go to the disk. |
| 6 run slots for the store that has ranges | serving 23.4, 22.4; other threads 11.7, 15.1 | A tenth fewer blocks, and nearly twice the compacting. |
| Tokio's own yield between the slices of a merge, which wakes no other worker | flush threads 1.18, 1.24 | No fewer wake-ups. |

**Wrong guess:** that the merge loop had much to give. Its own lines are under 1.5 µs, and lz4 is 1.2. The rest of the background is requests, the kernel's pages and wake-ups.

## What to try next

1. One file for the disk cache, or a few.
2. One engine and one disk batch for a whole message. `multi_read` takes the views of any tasks already.
3. An arena of huge pages that is never purged, for filters and indexes alone.
