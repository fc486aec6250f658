# Does the layout of the code matter?

**Yes: serving threads and workers take 4 to 8% less CPU.** `scripts/build-optimized` now lays out the linked binary with BOLT, after the [profile-guided build](profile-guided-build.md). A user's Rust job gets the workers' part only if it is built in the same way.

## The problem

A thread wakes for one message, runs about 400 functions once, and sleeps. Each jump to another cache line then waits for memory, since no predictor remembers it.
The compiler's counts fit that badly, in two ways:

- **They are taken before most inlining,** so all callers of `partition_point` or of `Future::poll` share one profile.
- **They say how often, and not how dear.** In training, code that runs once a message ran 18,000 to 92,000 times, and LLVM called nothing hot under 63,648. Three loops that fill buffers with zeros had 45% of all counts.

## What each step gains

`peak` on a disk, with thin LTO and new seeds. A row's builds ran at once on four cores of a busy machine, for 20 s. No answer was wrong.
Flushes and compactions are left out: they differ by up to 5 µs by chance, and their loops run warm.

| µs a payment: serving, workers | before | 99.9% of the counts are hot, and ext-TSP | and BOLT |
| --- | --- | --- | --- |
| scale 0.02 | 20.2, 14.8 | 20.4, 14.3 | **19.3, 13.8** |
| scale 0.014 | 25.1, 17.6 | | **23.0, 16.1** |

In these two rows BOLT was trained on `peak` alone. By its own count it removes 21% of the taken branches. The script leaves ext-TSP to BOLT.

| tried in the second row | serving, workers | |
| --- | --- | --- |
| a third, warm part of each function (`cdsplit`) | 23.3, 16.1 | no gain |
| promoting indirect calls, inlining, and less padding | 22.8, 16.3 | no gain |

[An earlier try](packed-reads.md#not-kept-denser-hot-code) asked the compiler for the same, and gained 1%. It had the same counts to go by.

## What it costs

- A second training, and two minutes for BOLT. The stripped binary grows from 38 to 54 MB, since the old code stays in the file, where nothing loads it.
- **GNU's `strip` breaks the binary.** `--use-gnu-stack` avoids that by giving up the header that makes stacks not executable, so the scripts strip with LLVM's tool.
- BOLT takes the module `warm` in a symbol's name for a part of a split function, and stops. The script renames those symbols.
- Only Rust, jemalloc and lz4 are moved. The TLS libraries' assembly has data among its code.
- It was run only on Linux for x86-64, and without the feature `kafka`. Other machines skip the step.
