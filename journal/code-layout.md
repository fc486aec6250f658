# Does the layout of the code matter?

**Yes: serving threads and workers take 4 to 9% less CPU.** `scripts/build-optimized` now lays out the linked binary with BOLT, after the [profile-guided build](profile-guided-build.md). A user's Rust job gets the workers' part only if it is built in the same way.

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

## The script's own training

This build has the script's BOLT stage and all three trainings, on the middle column's binary. The other is the profile-guided build of the same source. Each row is one pair, run at once for 15 to 20 s at a load average of 110 to 130.
So the read p99s say nothing: they were 10 ms to 2.8 s, and alike on both sides. No answer was wrong.

| | serving, µs | workers, µs | payments a core-second, with the chance in compactions |
| --- | --- | --- | --- |
| `peak --scale 0.03` | 23.6 to 21.8 | 18.0 to 16.9 | 1.08 times |
| `spread --scale 0.02` on 3 nodes | 23.5 to 21.5 | 16.2 to 15.1 | 1.11 |
| `peak --scale 0.02 --no-family`, while the disk stalled | 22.7 to 21.5 | 16.1 to 15.1 | 1.05 |
| six fresh draws of `shapes`, at scale 0.1 and half their load | | | 1.07, 1.09, 1.12, 1.12, 1.14, 1.16 |

State was 3 to 7% less times the memory that holds rows, probably because fewer pages of code leave a small node more for those. Two draws of `shapes` were unsteady before, and three after.
A pair with Zipf 0.6 fell seconds behind on both sides, and is left out.

**A mistake.** The same three pairs first gave 1.24, 1.18 and 1.09. One binary was on tmpfs and the other on ext4, which may change how many of its pages count as resident. The table has both on ext4.
In the first table only the column "before" was on ext4.

[An earlier try](packed-reads.md#not-kept-denser-hot-code) asked the compiler for the same, and gained 1%. It had the same counts to go by.

## What it costs

- A second training, and two minutes for BOLT. The stripped binary grows from 38 to 54 MB, since the old code stays in the file, where nothing loads it.
- **GNU's `strip` breaks the binary.** `--use-gnu-stack` avoids that by giving up the header that makes stacks not executable, so the scripts strip with LLVM's tool.
- BOLT takes the module `warm` in a symbol's name for a part of a split function, and stops. The script renames those symbols.
- Only Rust, jemalloc and lz4 are moved. The TLS libraries' assembly has data among its code.
- It was run only on Linux for x86-64, and other machines skip the step. With the feature `kafka` it was tried on a debug build, which then served a checked run with TLS.
- **The release and the image,** once each, on a debug build with `kafka` in place of the optimized one. Only the nodes carried BOLT's counters, and another build drove them, as in the Dockerfile. Both nodes wrote their counts.
  `scripts/release` stripped and packed the laid-out binary, and its demo passed. The packed binary then ran `scripts/kafka-example`, with its `import` and `verify`, and `scripts/flink-example`. No Docker engine was at hand, so the image itself is still unbuilt.
