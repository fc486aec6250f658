//! Finds the runs that may have each lookup's rows, and the place in their indexes.
//!
//! Each stage waits for memory. So it is done for all lookups before the next, and prefetches what the
//! next one reads: the cache misses of a stage overlap.

use smallvec::SmallVec;
use tidemark_env::Prefetches;
use tidemark_protocol::{Direction, KeyRangeRef};

use super::get::GetQuery;
use super::range_query::RangeQuery;
use crate::constants::STAGED_LOOKUPS;
use crate::format::{Filter, IndexGroup};
use crate::sst::{LedKey, Loaded, TableFile};

/// A query with what its lookup works out once.
pub enum Query<'a> {
    Get(GetQuery<'a>),
    Range(RangeQuery<'a>),
}

/// A run that neither the manifest nor a loaded filter rules out for a query.
#[derive(Clone, Copy)]
pub struct Candidate<'a> {
    /// The query's position.
    pub query: u16,
    pub run: u16,
    /// The SSTs whose bounds meet the query's. There is at least one.
    pub files: &'a [TableFile],
    /// Where the query begins in the index of the first SST that it comes to. Set only if that SST has
    /// passed its filter.
    pub group: Option<IndexGroup>,
}

/// In the order of their queries, and then youngest first.
pub type Candidates<'a> = SmallVec<[Candidate<'a>; 2 * STAGED_LOOKUPS]>;

/// A candidate whose first SST has yet to pass its filter.
struct Probe<'a> {
    candidate: Candidate<'a>,
    file: &'a TableFile,
    filter: Option<(&'a Filter, u64)>,
}

/// The search of an index, for the candidate at this position.
type Search<'a> = (usize, &'a TableFile, &'a Loaded);

type Probes<'a> = SmallVec<[Probe<'a>; 2 * STAGED_LOOKUPS]>;
type Searches<'a> = SmallVec<[Search<'a>; STAGED_LOOKUPS]>;

pub fn locate<'a>(queries: &[Query<'a>], candidates: &mut Candidates<'a>) {
    let (probes, searches) = (&mut Probes::new(), &mut Searches::new());
    let hints = &mut Prefetches::default();
    for query in queries {
        let (source, key) = match query {
            Query::Get(get) => (get.source, LedKey::new(get.key)),
            Query::Range(range) => (range.source, LedKey::new(range.keys.start)),
        };
        source.table.runs().for_each(|run| run.prefetch_for(key, hints));
    }
    hints.issue();

    for (position, query) in (0..).zip(queries) {
        find_files(query, |run, files, file, filter| {
            filter.inspect(|(filter, hash)| filter.prefetch(*hash, hints));
            let candidate = Candidate { query: position, run, files, group: None };
            probes.push(Probe { candidate, file, filter });
        });
    }
    hints.issue();

    for &Probe { candidate, file, filter } in &*probes {
        let passes = filter.is_none_or(|(filter, hash)| filter.may_hold(hash));
        // A get that passes a filter nearly always ends there.
        let is_likely = || {
            candidates.last().is_none_or(|last| last.query != candidate.query)
                || matches!(queries[usize::from(candidate.query)], Query::Range(_))
        };
        if passes
            && is_likely()
            && let Some(loaded) = file.loaded()
        {
            hints.add(&loaded.index_filter.index);
            file.sst.prefetch(hints);
            searches.push((candidates.len(), file, loaded));
        }
        if passes || candidate.files.len() > 1 {
            candidates.push(candidate);
        }
    }
    hints.issue();

    for (_, file, loaded) in &*searches {
        loaded.index_filter.index.prefetch_groups(hints);
        file.sst.prefetch_block_state(hints);
    }
    hints.issue();

    for &(position, _, loaded) in &*searches {
        let (candidate, index) = (&mut candidates[position], &loaded.index_filter.index);
        let group = match &queries[usize::from(candidate.query)] {
            Query::Get(get) => {
                index.first_group(KeyRangeRef { start: get.key, end: None }, Direction::Forward)
            }
            Query::Range(range) => index.first_group(range.keys, range.direction),
        };
        index.prefetch_entries(group, hints);
        candidate.group = Some(group);
    }
    hints.issue();
}

/// Gives `found` each run that the manifest does not rule out: its number, the SSTs that may have rows,
/// the first of them, and that one's filter with the hash to look for.
#[inline]
fn find_files<'a>(
    query: &Query<'a>,
    mut found: impl FnMut(u16, &'a [TableFile], &'a TableFile, Option<(&'a Filter, u64)>),
) {
    match query {
        Query::Get(get @ GetQuery { source, key, .. }) => {
            let key = LedKey::new(key);
            for (run, files) in (0..).zip(source.table.runs().map(|run| run.files_for(key))) {
                match files {
                    [] => {}
                    [file] if source.has_expired(file) => {}
                    [file, ..] => found(run, files, file, get.filter(file)),
                }
            }
        }
        Query::Range(range) if range.is_empty() => {}
        Query::Range(range) => {
            let (runs, bounds) = (range.source.table.runs(), range.bounds());
            for (run, mut files) in (0..).zip(runs.map(|run| run.files_in(bounds))) {
                while range.first(files).is_some_and(|file| range.rules_out(file)) {
                    range.drop_first(&mut files);
                }
                if let Some(file) = range.first(files) {
                    let prefixes = file.loaded().map(|loaded| &loaded.prefixes);
                    found(run, files, file, prefixes.zip(range.prefix_hash(file)));
                }
            }
        }
    }
}
