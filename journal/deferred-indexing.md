# When does a write reach the index, the cache and the filter?

**The result.** At the next read, where its cache misses overlap with that read's. It saves about 0.7 µs of the 9 that the
partition's code takes for a payment. **The floor is 2 µs, so the aim is missed.** The worker's total moved by 2 to 3%, which is within the noise.

## Measured

`bench peak --scale 0.027 --cache-on-tmpfs --seconds 20 --warm-up 15`, with thin LTO. The three builds ran at once, with one seed, on a heavily loaded machine.
`perf record -e cpu-clock:u` sampled the workers, and each sample went to its innermost source file of ours. No answer was wrong. `spread` and `shapes` were not run.

| µs a payment, in two rounds | before | with an inline key type | and deferred indexing |
| --- | --- | --- | --- |
| cache | 3.35, 2.94 | 3.32, 2.88 | 3.20, 2.97 |
| overlay | 1.61, 1.40 | 1.58, 1.30 | 1.09, 0.96 |
| filter | 0.94, 0.84 | 1.04, 0.88 | 0.84, 0.76 |
| those, the rest of the partition, and all of the worker's copies and collections | 9.82, 8.76 | 10.02, 8.64 | 9.21, 8.04 |
| the whole worker | 31.7, 29.9 | 32.2, 30.1 | 31.6, 29.1 |

**Kept.** The last step has four changes, which were not timed apart: writes are deferred, the partitions' own structs are prefetched, so is all of a hash table's
entry, and the doorkeeper loads and stores in place of an atomic swap. It was timed only on top of the key type.

**Not kept.** A key type with 30 inline bytes that clones as four words, since `SmallVec` clones byte by byte. It gained nothing, and added 140 lines.

**A wrong guess.** A write after a read used to be indexed at once, since its lines should still be in the processor's cache. But linking it to its bucket was the
partition's costliest line, at 0.32 µs. Probably the thread loses its core's cache during the round trip. A quiet machine may show less.

## Not tried

The profile is flat, so no single change will reach the floor.

- The cache's own lock: its lines have about 0.7 µs. The cache could live under the owner's lock, and evict when that is released.
- Prefetching the overlay's links and records for a range that missed. Walking them takes about 0.3 µs.
- One pass over the files' filters for a get, and not one to prefetch and one to probe. The second takes 0.14 µs.
- A set-associative cache with rows in place, and an overlay in a ring of bytes.
