# The path of a range

## The problem

"The newest 10 under this prefix" is the dearest read of a typical job. A plain merging iterator opens a
block in every run before it yields a row, and a prefix filter does not help a busy prefix, which is in
every run.

## Bounds on what follows the prefix

The manifest holds, for each file, the lowest and highest of the 8 key bytes after the prefix. In a
windowed store that is the time, so young runs have high bounds. A run stays closed until its bound could
beat the best row at hand. The store does not know that the bytes are a time: where they are random, the
bounds are wide, and every run opens as it would have anyway.

Measured with `cargo run --release -p tidemark-tree --example speed`: 2M rows in 5 runs, 100,000 prefixes
with a Zipf-like skew, all in memory. The runs were side by side on an overloaded machine, so trust the
blocks more than the times.

| | blocks a page | time |
| --- | --- | --- |
| open every run that passes its filter | 4.26 | 7.7 µs |
| open by bounds (chosen) | 2.11 | 5.5 and 5.7 µs |

The bounds are used only while one file of a run is left in the range, since one file's bounds say nothing
about the next. A prefix seldom spans two files.

## When blocks are not in memory

Opening runs one by one would pay one latency for each. Opening all at once reads blocks in vain.

- From object storage, a wait is 20 ms or more, so the first miss loads for every run that is still closed.
  A test reads 8 cold runs in one latency.
- From disk, a wait is short and a read costs CPU. So loads go in waves of 1, 1, 2, 2, 3 runs. In the same
  test the newest 10 take 2 reads. The sizes of the waves are a guess, and were not tuned.
  **Later** the waves went, and a page
  [loads at once the runs that it is likely to need](node-cpu.md#the-third-pass).

## Long pages

A cursor's first two blocks enter the memory cache. After that it reads three times as many blocks as it has
passed, up to 1 MiB at once, and caches none. A page of 20,000 rows in 2 MB takes under 12 GETs in either
direction. Each page starts over at one block. **Later** a long page came to
[ask for its likely part of each run in one GET](cold-cache.md#meeting-it).

## Batches

Only external readers search unflushed segments. So a batch is kept as it arrived, and sorted by the first
such reader. A flush sorts all its batches once, by 16 bytes of each key after what all keys share.

## Not done

Tombstones are skipped one by one, with a yield every 1,024 rows. They go when they reach the oldest run,
which takes 40% of its rows or the ordinary schedule. A queue that is deleted from its head, in a large tree,
will read slowly until then. **Later** ranges that step over many dead rows came to
[start a compaction](compaction-policy.md#dead-rows).
