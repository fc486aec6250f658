# The merge policy

## The problem

At most 12 runs whatever the debt, about 8 at rest, write amplification of 8 or less at 33 GB, and space
under twice the live data. Some trees are overwritten, and in others every row dies of age.

The figures come from `crates/tree/src/write/policy/tests.rs`, which runs the policy on sizes alone, with
flushes of 16 MB. They are counts, not times. Amplification includes the flush. Space leaves out a running
merge's output and files in their grace period.

## What we built

The binomial schedule (Mathieu et al.) is defined by a count of flushes. A count is wrong after an import,
after expiry, and when flushes differ in size. So it is restated in sizes: a run with `p` places, merged
`d` times, is due when the younger runs add up to `p / (d + 1)` of it, and `d` is read off its size.
Three rules go on top:

- Everything is merged when the younger runs reach 0.8 of the oldest. A tombstone counts as two rows.
- If merges find few overwrites in a tree with retention, that rule is off, and a run whose oldest row
  has lived 45% of its time is left to expire. Its files are dropped unread.
- A run is rewritten alone if its expired rows are 45% of the tree.

| tree, in flushes | growing | overwritten | expiring | most space |
| --- | --- | --- | --- | --- |
| 40 | 2.80 | 3.30 | 2.57 | 1.79 |
| 300 | 4.84 | 5.15 | 4.84 | 1.80 |
| 2,000 (32 GB) | 6.12 | 7.02 | 7.23 | 1.80 |
| 2,000, merging at 20 times the rate of flushes | 6.39 | 7.58 | 7.39 | 1.86 |

## The other side: tiering over a levelled last run

```rust
fn tiered(runs: &[Shape], busy: usize, width: usize) -> Option<Range<usize>> {
    let (last, younger) = runs.split_first()?;
    if busy == 0 && younger.iter().map(|run| run.bytes).sum::<u64>() > last.bytes / 5 * 4 {
        return Some(0..runs.len());
    }
    let free = runs.get(busy.max(1)..)?;
    let youngest = free.last()?.bytes;
    let alike = free.iter().rev().take_while(|run| run.bytes < 2 * youngest).count();
    (alike >= width).then(|| runs.len() - alike..runs.len())
}
```

| growing, overwritten, expiring | 40 flushes | 300 | 2,000 |
| --- | --- | --- | --- |
| width 2 | 4.33, 5.76, 6.70 | 8.60, 8.66, 8.44 | 10.18, 11.56, 221 |
| width 3 | 3.70, 4.07, 4.61 | 5.94, 166, 5.76 | 375, 1,727, 735 |
| width 4 | 3.12, 3.59, 4.05 | 4.39, 234, 48 | 730, 1,760, 865 |

The huge figures are trees that want more than 12 runs, where every flush then merges into the youngest.
A fallback would soften them, and would be a bounded schedule again. Where tiering fits, it won one case
of the 27. It was compared in this simulation only, not on real traffic.

## Wrong guesses

- Eight runs are not enough at 32 GB: 7.76 overwritten and 8.02 expiring, and 8.18 once merges take time.
  A tree over 8 GiB has nine.
- The age at which a run retires matters little. From 40% to 75% the sum over 30 loads moved by under 1%.
  Not retiring at all costs 3.17 against 2.60 at 40 flushes, and 7.95 against 7.19 at 2,000.
- The first space rule weighed younger runs against all of the oldest. With retention and overwrites
  together, space reached 2.14. It now counts only what has not expired.
- What counts is the number of flushes, not of bytes. The same 32 GB, overwritten in uneven flushes of about
  4.5 MB, came to 8.75. Very small flushes into a very large tree will pass 8.

## Debt

The policy never takes the twelfth run, so a flush at the cap can always merge into it and waits for
nobody. From 11 runs on, a segment is held back as if by a limit of 512 MB/s, which halves with the twelfth
run and with each flush at the cap. A long merge leaves out its small young runs, so that places stay free
while it lasts. Merges queue in four lanes by size, each bounded by memory.
