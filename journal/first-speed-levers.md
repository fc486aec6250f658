# What the first four speed changes gave together

**The result.** Over 0.1.0, `peak` does 1.23 times the work for each core and `spread` 1.12 times, by the medians. The target is 2 times. We had expected about 1.35 of these changes, which was wrong.

The comparison does not separate the compiler's gain from the code's. These entries measured each change alone: [profile-guided-build](profile-guided-build.md), [fewer-segments](fewer-segments.md),
[owner-filter](owner-filter.md) and [runs-at-once](runs-at-once.md). The 1.35 also counted on [reads-in-place](reads-in-place.md), which was not kept.
The compiler alone gave 1.10 in its entry, so the code may have given little in `spread`.

## Every run

Old is `5876ec2e` with fat LTO, and new is `e90e5e7e` with a profile too, both by Rust 1.95.0. [performance.md](early-measurements.md#the-present-build) has the commands and the machine.
They took turns, old first, and each turn ran `peak` and then `spread`. Time ran out before the new build's third `spread`, which was not started.
Every run held its rate, with no wrong answer or lost update. Times are in ms. Only the new build reports steal time.

| | seed | payments a core-second | cores: nodes, workers | read p99; worst 5 s | control's p99 | steady | steal, %; worst 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak`, old | 3164161452 | 17,097 | 7.69, 7.08 | **129; 356** | 7.7 | **no** | |
| new | 3104007622 | 22,179 | 5.48, 5.90 | 5.4; 5.5 | 1.2 | yes | 0.06; 0.12 |
| old | 3659066101 | 18,012 | 7.22, 6.80 | **220; 422** | 10.2 | **no** | |
| new | 496114629 | 21,974 | 5.59, 5.90 | 5.4; 5.8 | 1.3 | yes | 0.6; 4.3 |
| old | 2058034096 | 19,110 | 6.49, 6.72 | 6.7; **11.6** | 2.4 | **not in every 5 s** | |
| new | 3130684729 | 22,421 | 5.51, 5.75 | 5.3; 5.5 | 1.0 | yes | 0.02; 0.06 |
| `spread`, old | 212729269 | 13,767 | 4.95, 4.23 | 5.3; 5.9 | 1.0 | yes | |
| new | 2244835932 | 15,279 | 4.56, 3.70 | 6.0; 8.6 | 2.1 | yes | 3.2; 18.8 |
| old | 1060431540 | 13,771 | 4.98, 4.19 | 5.3; 5.4 | 0.9 | yes | |
| new | 2370729509 | 15,602 | 4.47, 3.63 | 6.2; 15.7 | 1.6 | yes, over the whole run | 1.3; 5.3 |
| old | 2738554856 | 14,284 | 4.83, 4.02 | 5.2; 5.2 | 0.7 | yes | |

**The host was not even.** It kept the cores waiting for 177, 141 and 45 s in the old build's turns, and for 278, 254 and 3 s in the new one's. By the control and the steal time, that fell mostly
on the old build's first two runs of `peak`, and on the new build's `spread`. So 1.23 may be too high, and 1.12 too low. The pairs of `peak` gave 1.30, 1.22 and 1.17, and the last was the quietest.
Nor do these runs show that the code removed the tails of 129 and 220 ms.

The full `peak`, a real disk, RocksDB and a tick of 8 ms were not run.

## The figures that these replace

They are of earlier builds with thin LTO, on other machines.

`tidemark bench peak --scale 0.5 --cache-on-tmpfs --seconds 30 --warm-up 15` ran in turn with `e916ed7`, on two machines of 32 cores. The first ran nothing else, but its host kept its cores
waiting for 10 to 225 s in each turn. On the second, other work took 6 cores during most runs.

| | target | first: `e916ed7` | `389e827` | second: `e916ed7` | `91217ad` |
| --- | --- | --- | --- | --- | --- |
| payments a core-second | 2.2 times | 12,319, 12,713, 13,553 | **14,455, 13,461, 15,062: 1.14** | 14,651, 14,653, 14,840 | **17,857, 17,235, 18,072: 1.22** |
| read p99, ms | 10 | **52, 50, 19** | 7.4, **16**, 6.0 | **29**, 8.8, 6.3 | 5.2, 5.3, 5.2 |
| the same in the worst 5 s | 10 | **81, 87, 48** | **35, 102**, 7.3 | **58, 50, 11** | 5.3, 5.6, 5.3 |
| read p99.9, ms | 20 | **98, 102, 56** | **42, 126, 23** | **65, 69**, 14 | 5.9, 6.4, 6.3 |
| the control's p99, ms | | | 2.5, 3.5, 2.1 | | 0.5, 0.7, 0.4 |
| resident size over `--memory` | 1 | **1.40 to 1.49** | 0.95 to 0.96 | **1.41 to 1.42** | 0.95 |

The newer nodes have a larger `--memory`, about 1,000 MB for 750, which is less than the older ones took. Compaction debt did not grow on the first machine.

| payments a core-second | target | measured |
| --- | --- | --- |
| `spread --scale 0.25 --cache-on-tmpfs`, first machine | 2 times `e916ed7` | 12,326, 12,287, 10,553 against 8,414, 9,565, 10,206: **1.28** |
