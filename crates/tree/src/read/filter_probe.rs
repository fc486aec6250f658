//! Probes the filters of all runs, for all the keys or prefixes of a request at once.
//!
//! Getting from a run to its filter's result takes seven dependent CPU cache misses. So each step
//! is taken for all runs before the next, and their misses overlap.

use std::hint::black_box;
use std::sync::Arc;

use smallvec::{SmallVec, smallvec};

use crate::format::{IndexFilter, MAX_RUNS, SstMeta};
use crate::sst::Sst;
use crate::version::Run;

/// One for each read of a usual request, without an allocation.
pub type Several<T> = SmallVec<[T; 16]>;

/// Some of a version's runs, by their positions.
#[derive(Clone, Copy)]
pub struct RunSet(u32);

impl RunSet {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u32::MAX);

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Those of `runs` that are in it, oldest first.
    pub fn of(self, runs: &[Arc<Run>]) -> SmallVec<[&Run; MAX_RUNS]> {
        let numbered = runs.iter().enumerate();
        numbered.filter(|&(position, _)| self.has(position)).map(|(_, run)| &**run).collect()
    }

    /// A guess at how rare a prefix's rows are, as one in so many, if these of `runs` have any.
    /// They are rarer than in the largest run that has none, and a prefix that every run has may be
    /// hot.
    pub fn spacing(self, runs: &[Arc<Run>]) -> u64 {
        let lacking = runs.iter().enumerate().filter(|&(position, _)| !self.has(position));
        lacking.map(|(_, run)| run.shape.rows).fold(1, u64::max)
    }

    fn has(self, position: usize) -> bool {
        (self.0 >> position) & 1 == 1
    }

    fn add_if(&mut self, position: usize, passes: bool) {
        self.0 |= u32::from(passes) << position;
    }
}

/// For each of `reads`, the runs that no loaded filter rules out. `files` gives the SSTs of a run
/// in which a read's rows may be.
pub fn probe_filters<'a, R, F: Iterator<Item = &'a Arc<Sst>>>(
    runs: &'a [Arc<Run>],
    reads: &'a [R],
    files: impl Fn(&'a Run, &'a R) -> F,
    passes: impl Fn(&SstMeta, &IndexFilter, &R) -> bool,
) -> Several<RunSet> {
    assert!(runs.len() <= u32::BITS as usize, "a tree has too many runs");
    let mut sets = smallvec![RunSet::NONE; reads.len()];
    let (mut small, mut large) = (Candidates::new(), SmallVec::<[_; MAX_RUNS]>::new());
    for (position, run) in runs.iter().enumerate().filter(|_| !reads.is_empty()) {
        match &run.files[..] {
            [file] => small.push((position, file)),
            _ => large.push(position),
        }
    }
    probe(&small, reads, &mut sets, &passes);
    for (read, set) in reads.iter().zip(&mut sets).filter(|_| !large.is_empty()) {
        let of_run =
            |&position: &usize| files(&runs[position], read).map(move |file| (position, &**file));
        let candidates: Candidates<'_> = large.iter().flat_map(of_run).collect();
        probe(&candidates, std::slice::from_ref(read), std::slice::from_mut(set), &passes);
    }
    sets
}

/// Files, each with its run's position.
type Candidates<'a> = SmallVec<[(usize, &'a Sst); MAX_RUNS]>;

fn probe<R>(
    files: &[(usize, &Sst)],
    reads: &[R],
    sets: &mut [RunSet],
    passes: impl Fn(&SstMeta, &IndexFilter, &R) -> bool,
) {
    // An `ArcSwap` load waits for all earlier memory loads, so this prefetches what it needs.
    black_box(files.iter().fold(false, |any, (_, file)| any | file.is_idle()));
    let held: SmallVec<[_; MAX_RUNS]> = files.iter().map(|(_, file)| file.index_filter()).collect();
    for (read, set) in reads.iter().zip(sets) {
        for (&(position, file), index_filter) in files.iter().zip(&held) {
            let passes = index_filter.as_ref().is_none_or(|it| passes(&file.meta, it, read));
            set.add_if(position, passes);
        }
    }
}
