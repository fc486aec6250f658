# Alternatives

Designs that were built, measured and not kept, and small programs that compared several ways at once.
None is part of the build.

## Patches

Each applies to its base commit, and not to the present code. From the root of the repository:

```
git worktree add ../tiering fc74457
git -C ../tiering apply "$PWD/journal/alternatives/tiering.patch"
```

| patch | base | what it does | why it lost |
| --- | --- | --- | --- |
| [java-lookout-first](java-lookout-first.patch) | `1016830d` | Has only the Java client's lookouts locate their tasks at a new placement. | [Its own test fails, and we did not find out why](../a-fleet.md#what-grew-with-the-partitions). |
| [longer-gathering](longer-gathering.patch) | `7565d85f` | Has a bundle wait up to 30 ms for the commits that follow from the last one. Its tests were not run. | [As many opens missed their bundle](../pauses.md#what-was-tried-last). |
| [no-compaction-after-an-open](no-compaction-after-an-open.patch) | `7565d85f` | Leaves the compactions that an open's run makes due to the next flush. Its tests were not run. | [Its gain was within the noise](../pauses.md#what-was-tried-last). |
| [fills-behind-the-backlog](fills-behind-the-backlog.patch) | `7565d85f` | Slows fills while a turn on the backlog's threads takes 2 ms. Its tests were not run. | [It hardly slowed them](../pauses.md#a-lost-zone). |
| [refuse-versioned](refuse-versioned.patch) | `b1ec8588` | Stops a node on a bucket that keeps old versions, until a flag is given. | [It turns a cost into an outage](../other-storage.md#versions-of-leases). |
| [switches-during-a-run](switches-during-a-run.patch) | `10278331` | Switches that a script changes while a benchmark runs, with the threads' slices and niceness, and scripts that compare the seconds of each setting. Only for measuring. | [No setting shortened the full peak's tail](../keeping-up.md#the-full-peak). |
| [overload-switches](overload-switches.patch) | `399d28e0` | Switches for the slots, the yields, the limits of light reads, and each limiter. | [Fewer slots did best, and would leave a disk fewer reads at once](../keeping-up.md#light-reads). |
| [scheduler-switches](scheduler-switches.patch) | `f374a427` | Queues large segments in the backlog, and lets light tasks catch up with larger reads, with switches for those and for the turns and yields. | [Neither reached its target](../scheduler.md#on-a-quiet-machine). |
| [compaction-switches](compaction-switches.patch) | `d09341dc` | Switches for when a family compacts everything (`X_SHARE`, `X_FLUSHES`, `X_SYM`), for the pacer (`X_SPEED`, `X_STEADY`) and for the runs at rest (`X_RUNS`). Only for measuring. | [Fewer reads cost more CPU](../reads-targets.md#disk-reads-against-bytes-written). |
| [cache-bypass](cache-bypass.patch) | `2645b820` | Sends Flink's rows past a write-back cache that saves little. | [The loss that it was built for was the JIT compiler's](../flink-write-back.md#wrong-guesses-and-what-lost). |
| [prefetch-pieces](prefetch-pieces.patch) | `865de4f6` | Prefetches the pieces of Flink's large values. | [It gained nothing with little memory](../flink-family.md#what-stands-in-the-way). [Another form](../clients-against-rocksdb.md#what-was-changed-last) is in the product. |
| [small-chunks](small-chunks.patch) | `15a816e0` | Stores Flink's trimmed lists in smaller chunks. | [It was written, and never run](../flink-family.md#what-stands-in-the-way). |
| [reset-by-terms](reset-by-terms.patch) | `0375bb8c` | Resets an old copy of the placement once a member is found sealed already, and a bundle has a later term. | It passed its test, but adds a GET to every takeover. A look for seals after a lapse closes the same hole without. |
| [terms-before-planning](terms-before-planning.patch) | `c616dc81` | A planner reads every head's terms before it goes on from a placement that it did not write. | It closes the known issue O12, but fails four fault tests, since a takeover then needs the planner's listings. |
| [tiering](tiering.patch) | `fc74457` | Compacts runs of like size, in place of the binomial schedule. | [Narrowly](../compaction-policy.md#the-other-side-tiering-over-a-levelled-last-run): it rewrites more in small trees, and has more runs at its worst. |
| [hot-blocks](hot-blocks.patch) | `42bc3a0` | Caches and saves hot blocks, in place of hot rows. | [The working set no longer fitted](../cold-cache.md) in three times the memory. |
| [thread-per-connection](thread-per-connection.patch) | `47ed2eb` | Gives each connection a thread and an io_uring. | [No clear gain](../node-cpu.md#not-kept-at-first-a-thread-for-each-connection). With fewer threads the idea [later won](../serving-threads.md). |
| [squeezed-spans](squeezed-spans.patch) | `ae7a584` | Compresses the seldom read ranges in a task's cache. | [It saved 2%](../client-cache.md#compressed-spans). |
| [background-arena](background-arena.patch) | `2531ec0b` | Gives background threads an arena of their own. | [Reads waited for the allocator nearly as long](../full-peak.md#tried-and-not-kept). |
| [read-ahead](read-ahead.patch) | `b49c2e0` | Has the benchmark's job send its next batch's reads before it processes the one at hand. | [A better median, the same p99, and a third more of the worker's CPU](../stalls.md#reading-ahead). |
| [bounded-line](bounded-line.patch) | `7b6e20f` | Turns large reads away sooner on a cold node. | [It saved no memory](../memory.md#the-line-for-a-turn). |
| [proven-heir](proven-heir.patch) | `f57151d` | Has the floor wait only for an heir that has just answered quickly. | [No slot moved to a slow node](../move-target.md#the-options). |
| [no-blocks-beside-disk](no-blocks-beside-disk.patch) | `f7b13fb` | Caches no block that came from the disk cache. | [It gained about 1%](../read-engine.md#what-it-gained). |
| [earned-hedges](earned-hedges.patch) | `eea3e77` | Has each GET pay for half a hedge, so that most GETs are not hedges. | [Reads that miss took up to twice as long](../cold-cache.md#fewer-hedges). With longer read-ahead the idea [later won](../node-ranges.md). |
| [riding-segments](riding-segments.patch) | `b477773` | Sends small segments behind the next reads, in the same write. | [It saved half a percent](../frames.md#not-kept-segments-that-ride-behind-reads). |
| [one-cache-file](one-cache-file.patch) | `4fff414a` | Three switches: the disk cache in one large file (`X_ONE`), huge pages for good (`X_NOPURGE`), and no block cache (`X_NOBLOCKS`). Only for measuring. | [One file saves 2 to 4 µs a payment, but is unfinished](../lookup-misses.md#not-kept). |
| [reads-in-place](reads-in-place.patch) | `8b4f1ecc` | Has a serving thread wait up to 1 ms for a message's disk reads, with no task or timer for each. | [It saved under half a microsecond a payment](../reads-in-place.md#what-it-gained). |
| [node-beat](node-beat.patch) | `0d54ab9b` | Has a busy serving thread look at its sockets once a millisecond, if the binary's name ends in `-b1000`. | [It saved nothing](../packed-reads.md#not-kept-a-beat-in-the-node). |
| [whole-trees](whole-trees.patch) | `f5cd79e3` | Has a node without a disk evict the hot rows of few trees, and not the oldest of all. | [The longest wait stayed](../cold-cache-memory.md#not-kept-evicting-whole-trees). |
| [less-probation](less-probation.patch) | `c1b0c904` | Keeps rows on probation out of the memory's reserve, which flushes need. | [Hot rows were then evicted all the time](../cold-cache-turns.md#measured). |
| [inline-key](inline-key.patch) | `d1daa74e` | Clones the short keys of a task's cache as whole words. | [It gained nothing](../deferred-indexing.md). |
| [unzeroed-disk-buffers](unzeroed-disk-buffers.patch) | `034b349e` | Does not zero a buffer that io_uring is about to fill. Untested. | [Under 1% to gain, with `unsafe`](../large-answers.md#not-kept). |
| [fewer-threads](fewer-threads.patch) | `034b349e` | Two switches: the number of threads for storage (`X_ST`), and in each other background pool (`X_PO`). | [It freed 8 MB, and saved no CPU](../large-answers.md#not-kept). |
| [stagger-each-run](stagger-each-run.patch) | `9f79eec5` | Staggers each run's compaction, and not each tree's. | [A lower wave in the model for 18% more compaction, and only one pair of runs](../cpu-shortage.md#the-stagger-in-the-model). |
| [cpu-shortage](cpu-shortage.patch) | `9f79eec5` | Slows fills and reclaiming while reads wait for cores. | [Its own gain is unknown, and standbys stay cold for longer](../cpu-shortage.md#at-full-scale). |
| [open-without-merge](open-without-merge.patch) | `9f79eec5` | Merges no runs in the flush that an open waits for. | [Its gain was not measured](../cpu-shortage.md#the-problem). |
| [light-jobs-apart](light-jobs-apart.patch) | `2921cf50` | Gives the lightest jobs a serving thread of their own while all threads are crowded. | [Its gain is not known, and a heavy job loses a thread](../noisy-job.md). |
| [pause-after-refusal](pause-after-refusal.patch) | `5b45dae8` | Stalls a partition for 50 ms after it refuses a segment for memory. | [Its gain is not known, and it fails two tests](../noisy-job.md). |
| [urgent-flushes](urgent-flushes.patch) | `3bec9320` | Starts a flush beside the running one when the owner's tail is nearly full. | [Its gain was not measured](../kafka-misses.md#the-two-misses-profiles). |
| [images-beside-disks](images-beside-disks.patch) | `0289c6a2` | Has nodes with disks keep rows and save images, as those without do. | [A wiped job catches up in 14 s, but is not steady, and every node would upload much more](../cold-targets.md#wiped-disks). |
| [gathered-prefetches](gathered-prefetches.patch) | `2844cf3d` | Has a task issue the prefetches of its filter and its overlay back to back, and tag a key with fewer copies. Its tests were not run. | [No gain showed](../what-a-payment-is-made-of.md#what-was-tried). |

## Programs

Run each in its own folder.

| program | what it compares | command |
| --- | --- | --- |
| [codecs](codecs) | lz4_flex, liblz4 and zstd on blocks, for [node-cpu](../node-cpu.md#kept) | `cargo run --release` |
| [page-walks](page-walks) | ways to prefetch, for [read-engine](../read-engine.md#wrong-guess-that-a-prefetch-is-free) | `cc -O2 main.c && ./a.out` |
| [chunk-hits](chunk-hits) | foyer, many files and one file, for [chunks](../chunks.md#foyer) | `cargo run --release -- NEW_DIR foyer 16`. Its first lines name the other ways |
| [disk-reads](disk-reads) | ways to read 3 KB from a disk, for [disk-cache](../disk-cache.md) | `cargo run --release -- DIR write 1048576` makes the files. Then `cargo run --release -- DIR WAY 20000 8`, where the way is `pool`, `inline`, `ring-task`, `ring-thread`, `ring-deferred` or `crate`. It builds at `5876ec2e` |

`disk-reads` links the store's own disk cache, for the way `crate`. Its figures are from commit `226526d`, and
the cache has changed since.
