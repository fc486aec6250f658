# A profile-guided build

**The decision.** `scripts/build-optimized` builds with counters, runs three benchmarks, and builds again from the counts. Over fat LTO alone, it does
1.09 to 1.14 times the work for each core, on workloads that it was not trained on too. It takes over twice as long to build.

## The problem

A node wakes for a few requests and sleeps again, so it runs much code with cold caches and predictors. The compiler could not know which paths are usual.
An experiment that was trained and measured on the same load saved a tenth. But it had patched the profile files by hand, and needed the feature `lab`.

## What it gained

Both builds are of one tree, with fat LTO, and ran at once with one new seed. That tree also had [reads-in-place](reads-in-place.md). The machine had a load average
of 60 to 120 on 32 cores, which sets the p99s, and it has no instruction counter. Each row is one pair of runs, of 8 to 20 s. No answer was wrong.

| | µs a payment in nodes | in workers | work for each core | read p99, ms |
| --- | --- | --- | --- | --- |
| `peak --scale 0.02`, on a disk | 50.4 to 45.3 | 27.0 to 23.7 | 1.12 times | 38 to 35 |
| `spread --scale 0.02` on 4 nodes, on a disk | 67.5 to 61.7 | 31.9 to 28.9 | 1.10 | 28 to 25 |
| `peak --scale 0.015`, on tmpfs | 30.6 to 28.0 | 20.9 to 19.0 | 1.10 | 6.2 to 6.3 |
| four new draws of `bench shapes`, on a disk | | | 1.09, 1.09, 1.10, 1.14 | level, or lower |

The workers' part comes from building the benchmark's job in the same way. A user's Rust job gets it only from a profile of its own.

## The options

- **Where the profile comes from.** One that is committed would spare a build, but goes stale with each change, silently. So each build trains.
- **Killed processes write no profile.** LLVM's continuous mode keeps their counts, but has no value profiles, and its files had to be patched before they would merge.
  So the benchmark now lets its workers exit and stops its nodes. The stand-ins are still killed, which keeps their work out of the profile.
- **A build without `lab` cannot load itself.** Training a build with it would not do, since symbols carry a hash of the features. So the script instruments exactly what
  was asked for, and a quick second build drives it through `bench --node-binary`. That build trained and served a checked run. Its gain was not measured apart.
- **The training** is `peak`, `spread` with TLS, and six draws of `bench shapes`, with the caches beside the build and so on a disk. The rates are low, and it ran on 2 cores in 2.6 minutes.
  It has no failover, and no node without a disk cache. Code that it never runs is built for size, and was not timed.
- **`llvm-profdata`** comes from rustup, whose version always matches the compiler's. Debian's is of LLVM 14, and the compiler's is 22.

## What it costs

On that busy machine, 23 minutes without `lab`, and 29 with it at a load average of up to 240, where fat LTO alone took 18. It needs 3 to 5 GB of disk.
`scripts/build-peers` stays as it was, since RocksDB's C++ would get no profile.
