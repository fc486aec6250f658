# Do the promises hold after the work since 30b3ca48?

A tester who wrote none of the product judged the tests that had changed, read the new code behind each promise, and recorded what clients sent and got back while nodes failed.
[promises](promises.md) has the list. All runs shared three cores of a busy machine, so their loads are light, and no time here is a figure of speed.

## Changed tests

| change | verdict | why |
| --- | --- | --- |
| 70b91ce5: the oracle compares sets of the runs' files | accepted | It applies only while a manifest names a lost file. The generation must still rise, and the offset and the files be the backup's. It gives up the order of the runs in that one step. |
| b42adea2: `without_a_disk_they_come_no_faster…` lets no young run last | accepted | Its load and bounds are the same. Without that line it fails with 1,385 flushes, over a bound of 1,240, but makes no GET, so the bound no longer measured what it is named for. With it there are 1,127 flushes and 783 GETs. No test bounds the flushes at the default, which rose by 23%. |
| d5f5c411: `UncommittedWritesTest` | accepted, stricter | It also loses the file. It waits for the file's end, which has moved to another thread. |
| d5f5c411: `OutageTest` gives the file no room, or a quarter of the memory | accepted | Otherwise the tails would not fill. |
| e294e49e: `OutageTest` waits for "a poll with full tails" | **eased** | The wait orders away a real race. A punctuator that is under way as another thread exhausts the memory waits in its write, and does not poll. That is old, and loses nothing. It is now a known issue, with a test. |
| b1568bbc: `SyncPrefetchTest` | accepted, stricter | It now fails if the state fits its memory. |
| 28ebae2a: a change of TTL on Flink 1.20 | accepted | It changes the product, and Flink's suite runs as it was. It was only read. |
| de1f4125: the benchmark announces its backlog | no easing | Arrivals, batches and checks are the same. It announces only input that is due, by the documented call, and pays for that. But a job that does not announce gains 1.3 times on a disk and 1.2 on tmpfs, by [the table of levers](hot-task.md#each-lever), not 1.7 and 1.4. And to drop a prefetch while the worker is busy is a policy that belongs in the client. |
| d3a765c2: the memory of an image's upload | accepted | It was 20 MiB with the bucket's copy of a part of the rows, and is 8 MiB beside the copy of all. The test of reloads went with them. |

**The mutants.** All 62 patches apply at 3931d6fc. The simulation catches all 22 that it must, each within 23 seeds, and each such seed passes without its mutant.
They were one build with a switch for each, since `scripts/mutants` would have taken an hour. The 40 patches that name a directed test were not run.

## Recorded runs

## Read, and used beside a model

## Not checked
