//! Finds the runs that may have each lookup's rows, and prefetches the way to their blocks.
//!
//! Each step waits for memory, so it is taken for all lookups before the next: their misses overlap.

use smallvec::SmallVec;
use tidemark_env::Prefetches;
use tidemark_protocol::{Direction, QueryRef};

use super::range_query::RangeQuery;
use super::source::{RunSet, Source};
use super::view::View;
use crate::constants::{MAX_PREFETCHED_TABLE_FILES, STAGED_LOOKUPS};
use crate::format::{Filter, abbreviated_key};
use crate::sst::{LedKey, Loaded, TableFile};

/// A lookup on its way through the filters.
pub struct Probe<'a> {
    pub query: QueryRef<'a>,
    /// Of a get's key.
    pub hash: u64,
    /// Those that no metadata and no loaded filter rules out.
    pub runs: RunSet,
}

pub type Probes<'a> = SmallVec<[Probe<'a>; STAGED_LOOKUPS]>;

/// The one SST of a run in which a lookup's rows may be, and the filter that will tell.
struct Candidate<'a> {
    probe: u16,
    run: u16,
    file: &'a TableFile,
    filter: Option<(&'a Filter, u64)>,
}

/// Adds a source for each of `views`, and prefetches what every lookup in it touches.
pub fn open_sources<'a>(
    views: impl Iterator<Item = &'a View>,
    sources: &mut SmallVec<[Source<'a>; 4]>,
) {
    let (views, hints) = (SmallVec::<[_; 16]>::from_iter(views), &mut Prefetches::default());
    for View { version, .. } in views.iter().copied() {
        hints.add(&*version.table);
        hints.add(&*version.io);
        version.rows.prefetch(hints);
    }
    hints.issue();
    sources.reserve(views.len());
    for source in views.into_iter().map(Source::new) {
        let files = &source.table.files;
        hints.add(&*source.table);
        hints.add(&files[..files.len().min(MAX_PREFETCHED_TABLE_FILES)]);
        hints.issue();
        sources.push(source);
    }
}

pub fn probe_filters<'a>(
    sources: &'a [Source<'a>],
    queries: impl Iterator<Item = QueryRef<'a>>,
    probes: &mut Probes<'a>,
) {
    let mut candidates = SmallVec::<[Candidate<'a>; 4 * STAGED_LOOKUPS]>::new();
    let hints = &mut Prefetches::default();
    for query in queries {
        let (source, number) = (&sources[query.store()], probes.len() as u16);
        let mut probe = Probe { query, hash: 0, runs: RunSet::default() };
        let mut add = |run: usize, file, filter: Option<(&'a Filter, u64)>| {
            filter.inspect(|(filter, hash)| filter.prefetch(*hash, hints));
            candidates.push(Candidate { probe: number, run: run as u16, file, filter });
        };
        match query {
            QueryRef::Get(_, key) => {
                probe.hash = abbreviated_key::hash(key);
                let key = LedKey::new(key);
                for (run, files) in source.table.runs().map(|it| it.files_for(key)).enumerate() {
                    match files {
                        [file] if source.has_expired(file) => {}
                        [file] => add(run, file, file.loaded().map(|it| (&it.keys, probe.hash))),
                        _ => probe.runs.add_if(run, !files.is_empty()),
                    }
                }
            }
            QueryRef::Range(_, range) if range.is_empty() => {}
            QueryRef::Range(_, range) => {
                let query = RangeQuery::new(source, range);
                let bounds = query.bounds();
                for (run, files) in source.table.runs().map(|it| it.files_in(bounds)).enumerate() {
                    match files {
                        [] => {}
                        [file] if query.rules_out(file) => {}
                        [file] => {
                            let prefixes = file.loaded().map(|loaded| &loaded.prefixes);
                            add(run, file, prefixes.zip(query.prefix_hash(file)));
                        }
                        _ => add(run, query.first(files).expect("there are several"), None),
                    }
                }
            }
        }
        probes.push(probe);
    }
    hints.issue();
    let mut likely = SmallVec::<[_; STAGED_LOOKUPS]>::new();
    for Candidate { probe, run, file, filter } in candidates {
        if filter.is_none_or(|(filter, hash)| filter.may_hold(hash)) {
            let probe = &mut probes[usize::from(probe)];
            // A get that passes a filter nearly always ends there.
            if probe.runs.is_empty() || matches!(probe.query, QueryRef::Range(..)) {
                likely.extend(file.loaded().map(|loaded| (file, loaded, probe.query)));
            }
            probe.runs.add_if(run.into(), true);
        }
    }
    prefetch_indexes(&likely, hints);
}

fn prefetch_indexes(likely: &[(&TableFile, &Loaded, QueryRef<'_>)], hints: &mut Prefetches) {
    for (file, loaded, _) in likely {
        hints.add(&loaded.index_filter.index);
        file.sst.prefetch(hints);
    }
    hints.issue();
    for (file, loaded, _) in likely {
        loaded.index_filter.index.prefetch_groups(hints);
        file.sst.prefetch_block_state(hints);
    }
    hints.issue();
    for &(_, loaded, query) in likely {
        let key = match query {
            QueryRef::Range(_, range) if range.direction == Direction::Reverse => range.keys.end,
            _ => Some(query.key()),
        };
        key.inspect(|key| loaded.index_filter.index.prefetch_entries(key, hints));
    }
    hints.issue();
}
