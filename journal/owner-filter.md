# A filter in the owner

## The problem

In `peak`, 99 of 100 ids are new. Their gets were 0.95 of the 1.7 lookups that a payment sent to a node, and many ticks needed a request for nothing else. An experiment kept a Bloom filter
in the job, built from its input and never aged, and saved 2.4 µs of 48. A real one must start from a store that the owner has never seen, stay inside `cache_bytes`, and never hide a row.

## Options

Only the last was built. The others were rejected on paper.

| option | against it |
| --- | --- |
| The node builds one Bloom filter for the owner | It reads every row at each open: 33 GB for the largest task. A fuse filter does not give its keys back. |
| The owner mirrors the files' filters, as it does their bounds | They are void once the floor passes them, so each flush and compaction needs a fetch, and gets go to the node meanwhile. |
| The files' filters once, then generations of Bloom filters that expire | The largest run stays for a whole retention beside the generations: 3.3 bytes a row. It needs more memory as it goes. Without retention the generations pile up, so it needs a reload anyway. |
| **The files' filters, and one Bloom filter of the keys put since. Start over when that is full** | Each get probes every run. A reload moves about 2 bytes for each new key. |

The choice has one way to age, which also sheds deleted keys and works without retention, and its memory is fixed when it is loaded.

- **One byte of each fingerprint is sent, where files have two.** XOR carries nothing over, so the low bytes are a filter too. That halves the memory, and lets 1 in 256 pass for each run.
- **A list, and then pages by file id.** Pages by a cursor would be wrong across a compaction, or need a pinned view. A file never changes, so a load that meets a compaction lists again and keeps what it has. So does a reload.
- **It is right by rule 7.** The list is an answer at an offset at or above the floor, and the overlay has all from the floor on. Its keys are added in that moment, and none is ever removed. So it needs nothing from the nodes afterwards.
- **A store that is too large gets a filter of its lowest keys.** Shorter fingerprints would cover all keys, but with 4 bits and 8 runs 40% would pass, and 167 million rows would still take 95 MB.
- **It must earn its place.** One review every 10 s covers an idle task, a store whose gets have begun to find rows, files without a filter of keys, and a huge store that is seldom read.

## What failed

- **The first probe cost all that it saved.** It went from each run's vector to a file of several cache lines, compared keys, and only then read three fingerprints, run after run. A profile gave it 2.2 µs
  a payment, and one round was 2.6 µs worse than the control. The files now lie in one array, a line each, and a batch's probes are prefetched with its other lookups.
- **A pause of at least 10 s after a failed review** left a task without a filter long after a restart of the nodes had stalled it. The pause now doubles from 1 s.
- **The simulation's seeds loaded one filter in a hundred runs,** since their keys are few and mostly there. The seeds from 5000000000000 on get many new ids: 660 of them loaded 11,600 filters, which answered 4.3 million gets.
  The mutant that leaves out the tail's keys fails 20 of the first 33.

## What it gains

`peak --scale 0.01 --cache-on-tmpfs`, release build, all variants at the same time, at a load of 70 to 110. µs are those of the workers and the nodes' serving threads, over 30 s. Take differences under 1.5 µs as unproved.

| for each payment | control | filter | with [fewer segments](fewer-segments.md) too |
| --- | --- | --- | --- |
| lookups at nodes | 1.71 | **0.78** | 0.78 |
| requests | 0.332 | 0.275 | 0.245 |
| blocks read | 1.13 | 1.21 | 1.20 |
| µs, three rounds | 56.9, 58.0, 63.3 | **55.4, 54.7, 60.8** | 52.6, 53.6, 61.1 |

By itself it saves 1.5, 3.3 and 2.5 µs. The experiment reached 0.67 lookups, since its filter was outside the cache. This one takes 2.2 of the cache's 13 MB, which costs the 7% more blocks, and lets a few new ids pass.

On 20 draws of `bench shapes` at scale 0.1, the median was 1.0 times the control. One draw with ids gained 1.61, as its reads at nodes fell from 46% to 10%. The others were between 0.86 and 1.33,
which is mostly noise: the lowest only gets rows that exist, so it loads no filter, and gave 0.95 in a second run. The next, at 0.91, has ids with a retention of 1.6 s, and sent 5% of its reads to
nodes where the control sent none. We suspect a flush that fell into its 10 s, and did not look further.

With 10 million random ids in one store, on real processes, and one get in a hundred finding a row:

| `cache_bytes` | the filter | whole after | gets that reached the node |
| --- | --- | --- | --- |
| 64 MiB | 20.0 MB | 0.34 s | 4.8% |
| 24 MiB | 12.6 MB | 0.19 s | 40% |
| 8 MiB | 4.2 MB | 0.07 s | 85% |

A store of 167 million rows was not run.
