# How many files should the disk cache have?

**Decision.** 32 large sparse files, the *slabs*, in which each SST has one extent. Freed extents are overwritten. That saves a node about 2 µs a payment, on tmpfs and on a disk.
A read never opens a file, so the cache of descriptors is gone.

## The problem

With a file for each SST, the disk cache was the largest part of [a node's profile](node-floor.md): 4.8 µs a payment for reads and 2.3 for writes, of 33.6.
A read missed the processor's cache on the kernel's file, inode and mapping, and on our descriptor. A write created a file and allocated its blocks or pages, and a delete freed them.
A node with 4 TB also needed half a million descriptors.

## The options

| question | chosen | why not the other |
| --- | --- | --- |
| How many files? | 32, whatever the size. | One. On ext4, allocating or punching locks the file: beside 500 punches a second, its reads had a p99 of 0.8 to 2.7 ms, not 0.35. |
| Where do an SST's chunks go? | One extent as long as the SST, with holes for what is not cached. | A slot for each chunk. That needs a table, reads that span two slots, and thousands of writes for one SST once the slots are scattered. Addresses cost nothing, and the file system already maps them. |
| When is a freed extent given back? | After 30 s, beyond an eighth of what is cached, or when `--cache-size` needs the room. | At once, which keeps the cost of allocating. Or never, which keeps deleted rows on the disk. |
| How does a restart find the SSTs? | A catalog of fixed records, overwritten in place and never synced. Holes show which chunks are there. | A log, which has to be compacted. Or an empty file for each SST, which keeps the cost of creating one. |
| What of release 0.1's files? | They stay open and in use until they are evicted, up to a quarter of the limit on open files. With a limit of 20,000, nodes kept 5,000 of 12,000. | Deleting them would make each node of a rolling upgrade cold, and copying them would delay its start. |

After a power cut the catalog may name bytes that are another SST's. Each block's checksum depends on its SST and its position, so that is a miss.
A read that overlaps the removal of its SST is a miss too, and counts as no corruption.

## What it gained

µs a payment in `peak`, with thin LTO and nodes of 180 MB. Both builds ran at once with one seed, for 30 s, at a load average of 80 to 100 on 32 cores. Each row is one pair, with 16 slabs.
The new build also collected the allocator's thread caches less often. That is counted apart on tmpfs, where it saved 0.5, and is within the serving threads' figure on the disk.

| | reads, before and after | writes and deletes |
| --- | --- | --- |
| tmpfs, scale 0.03: `pread` | 4.49, 3.60 | 1.69, 0.61 |
| ext4 on virtio, scale 0.02: serving threads | 33.5, 31.6 | 0.76, 0.40 |

**Wrong guess:** that reads would gain 2 µs. On tmpfs 1.8 are the page tree and the page's reference count, and 1.0 is the copy. Collapsing the slabs into huge pages would
remove most of the first, and mapping them the rest. Both help only on tmpfs, so neither was built.

In `hot-blocks` on a disk for a fifth of the files, where chunks are punched out all the time, writing took 3.4 µs a record for 5.2. Read p99 was 17 and 21 ms for 16 and 16, on a machine
whose bare echo had 3 to 5. The slabs were doubled to 32 after that. **Whether their locks lengthen the tail on a quiet disk is not measured.**

## Limits

Where the file system cannot punch holes, as on macOS, freed extents are only reused. The folder can then pass `--cache-size` by its gaps, and by the evicted chunks of SSTs.
