//! Free extents of an address space: best fit, with neighbours merged. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Instant;

#[derive(Default)]
pub(crate) struct FreeList {
    /// The end of each, and since when the oldest part of it has been free.
    by_start: BTreeMap<u64, (u64, Instant)>,
    /// These two have the start second.
    by_size: BTreeSet<(u64, u64)>,
    by_age: BTreeSet<(Instant, u64)>,
    size_bytes: u64,
}

impl FreeList {
    /// Of all extents together.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub fn extents(&self) -> impl Iterator<Item = Range<u64>> {
        self.by_start.iter().map(|(&start, &(end, _))| start..end)
    }

    /// No part of `extent` may be free already.
    pub fn add(&mut self, mut extent: Range<u64>, mut since: Instant) {
        let before = self.by_start.range(..extent.start).next_back();
        let before = before.filter(|(_, (end, _))| *end == extent.start).map(|(&start, _)| start);
        for start in before.into_iter().chain([extent.end]) {
            if let Some((other, other_since)) = self.remove(start) {
                extent = extent.start.min(other.start)..extent.end.max(other.end);
                since = since.min(other_since);
            }
        }
        self.insert(extent, since);
    }

    /// The smallest extent that has `size_bytes`.
    pub fn best_fit(&self, size_bytes: u64) -> Option<Range<u64>> {
        self.by_size.range((size_bytes, 0)..).next().map(|&(size, start)| start..start + size)
    }

    pub fn largest(&self) -> Option<Range<u64>> {
        self.by_size.last().map(|&(size, start)| start..start + size)
    }

    /// With since when it has been free.
    pub fn oldest(&self) -> Option<(Range<u64>, Instant)> {
        self.by_age.first().map(|&(since, start)| (start..self.by_start[&start].0, since))
    }

    /// Takes `wanted` out, if all of it is free. Says whether it was.
    pub fn take(&mut self, wanted: &Range<u64>) -> bool {
        let around = self.by_start.range(..=wanted.start).next_back();
        let around = around.filter(|(_, (end, _))| *end >= wanted.end).map(|(&start, _)| start);
        let Some((around, since)) = around.and_then(|start| self.remove(start)) else {
            return false;
        };
        self.insert(around.start..wanted.start, since);
        self.insert(wanted.end..around.end, since);
        true
    }

    fn insert(&mut self, Range { start, end }: Range<u64>, since: Instant) {
        if start < end {
            self.by_start.insert(start, (end, since));
            self.by_size.insert((end - start, start));
            self.by_age.insert((since, start));
            self.size_bytes += end - start;
        }
    }

    fn remove(&mut self, start: u64) -> Option<(Range<u64>, Instant)> {
        let (end, since) = self.by_start.remove(&start)?;
        self.by_size.remove(&(end - start, start));
        self.by_age.remove(&(since, start));
        self.size_bytes -= end - start;
        Some((start..end, since))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_free_list_agrees_with_a_flag_for_each_byte() {
        let (mut random, mut list) = (fastrand::Rng::with_seed(1), FreeList::default());
        let mut is_free = [false; 200];
        for _ in 0..20_000 {
            let start = random.usize(..190);
            let bytes = start..start + random.usize(1..=10);
            let extent = bytes.start as u64..bytes.end as u64;
            let flags = &mut is_free[bytes];
            if !flags.contains(&true) {
                list.add(extent, Instant::now());
                flags.fill(true);
            } else if flags.contains(&false) {
                assert!(!list.take(&extent));
            } else {
                assert!(list.take(&extent));
                flags.fill(false);
            }
            let stretches = || is_free.split(|&it| !it).map(|it| it.len() as u64);
            let best = list.best_fit(5).map(|it| it.end - it.start);
            assert_eq!(best, stretches().filter(|&size| size >= 5).min());
            assert_eq!(list.size_bytes(), stretches().sum::<u64>());
        }
    }
}
