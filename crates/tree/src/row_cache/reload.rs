//! Brings a tree's evicted rows back from its hot set, which takes far fewer GETs than a prefill.
//!
//! Where the working sets of all tasks do not fit, the rows of one that waits grow old and are evicted.
//! Reloads then let the tasks take turns in memory. See journal/cold-cache-turns.md.

use super::cache::RowCache;
use super::catch_up::{apply_runs, log_failure};
use super::hot_set::{has_lost_rows, load_hot_set};
use super::span::{Key, KnownRange};
use super::span_table::SpanTable;
use super::version_with_cache::SuperVersion;
use crate::error::Error;
use crate::resources::{Counter, Priority};
use crate::version::HotSet;

pub struct Reload {
    hot_set: HotSet,
    /// For its parts, and for the files that came after it.
    pub gets: u64,
}

impl Reload {
    /// `None` unless rows of the hot set were evicted, and misses have asked for as many GETs as it takes.
    pub fn plan(version: &SuperVersion) -> Option<Self> {
        let [missed_loads, _] = version.rows.missed_loads();
        let hot_set = version.hot_set.as_ref().filter(|_| missed_loads > 0)?;
        let gets = (hot_set.parts.len() + version.files_after(hot_set.flush_id)) as u64;
        let is_due = missed_loads >= gets && has_lost_rows(version);
        is_due.then(|| Self { hot_set: hot_set.clone(), gets })
    }

    /// About what its rows take.
    pub fn size_bytes(&self) -> u64 {
        self.hot_set.size_bytes()
    }

    /// After a failure the rows count as lost for good, which leaves them to a prefill.
    pub async fn run(self, version: &SuperVersion) {
        let outcome = self.load(version).await;
        if outcome.is_err() {
            version.rows.with_table(|table| table.sizes.evicted_bytes = 0);
        }
        log_failure(&version.io, outcome);
    }

    /// The rows catch up in a table of their own, so that the tree's goes on answering and keeps what
    /// it has learned since. If a flush overtakes `version`, they are thrown away.
    async fn load(self, version: &SuperVersion) -> Result<(), Error> {
        let rows = RowCache::new(&version.rows.all, &version.io);
        let loaded = SuperVersion::new(version.version.clone(), rows);
        load_hot_set(&self.hot_set, &loaded, Priority::Warming).await?;
        apply_runs(&loaded, Priority::Warming).await?;
        version.io.stats.count(Counter::HotSetsLoaded, 1);
        let mut next = Some(Key::new());
        while let Some((ranges, rest)) =
            next.and_then(|from| loaded.rows.known_ranges(version.flush_id, &from))
        {
            for range in &ranges {
                if !version.rows.admit_loaded(version.flush_id, |table| renew(table, range)) {
                    return Ok(());
                }
            }
            next = rest;
        }
        // What the copy has lost to eviction meanwhile is still lacking.
        let lost_bytes = loaded.rows.with_table(|table| table.sizes.evicted_bytes);
        version.rows.with_table(|table| table.sizes.evicted_bytes = lost_bytes);
        Ok(())
    }
}

/// The rows that were left count as used too, or they would be the next to go.
fn renew(table: &mut SpanTable, range: &KnownRange) {
    table.learn_hot(range);
    table.note_read((&range.start, range.span.end()), range.newest_rows);
}
