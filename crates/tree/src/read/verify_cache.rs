//! Compares the row cache with the SSTs, by a scan that bypasses that cache.

use std::iter::Peekable;
use std::vec;

use tidemark_protocol::{Direction, KeyRange, TARGET_MESSAGE_BYTES};

use super::view::View;
use crate::error::Error;
use crate::format::Row;

/// A range, and those of the rows that the cache has for it that the scan has yet to meet.
type Expected = (KeyRange, Peekable<vec::IntoIter<Row>>);

/// One scan in key order serves all entries.
pub(super) async fn cache_agrees(view: &View) -> Result<bool, Error> {
    let (version, settings) = (&*view.version, view.meta().settings);
    let mut entries = version.rows.entries(version.flush_id);
    entries.sort_by_cached_key(|entry| entry.known().0.start);
    let mut ahead = entries
        .into_iter()
        .map(|entry| {
            let (keys, mut rows) = entry.known();
            rows.retain(|row| !settings.expired(row.written, view.now));
            (keys, rows.into_iter().peekable())
        })
        .peekable();
    let mut open: Vec<Expected> = Vec::new();
    let mut rest = KeyRange::all();
    while !open.is_empty() || ahead.peek().is_some() {
        if let Some((keys, _)) = ahead.peek().filter(|_| open.is_empty()) {
            rest.start = keys.start.clone();
        }
        let page = view.page(&rest, Direction::Forward, usize::MAX, TARGET_MESSAGE_BYTES).await?;
        for row in Row::all_of(&page) {
            open.extend(std::iter::from_fn(|| ahead.next_if(|it| it.0.start <= row.key)));
            open.retain_mut(|(keys, rows)| keys.contains(&row.key) || rows.peek().is_some());
            if !open.iter_mut().all(|(_, rows)| rows.next().as_ref() == Some(&row)) {
                return Ok(false);
            }
            rest = rest.after(&row.key, Direction::Forward);
        }
        if !page.more {
            break;
        }
    }
    Ok(open.into_iter().chain(ahead).all(|(_, mut rows)| rows.next().is_none()))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_env::Env;
    use tidemark_protocol::{Incarnation, Page, PartitionId, Record, RecordsBuilder, Timestamp};
    use tidemark_storage::{Cloud, Storage};

    use super::*;

    use crate::format::{Entry, PageBuilder, abbreviated_key};
    use crate::row_cache::{CacheEntry, CacheKey};
    use crate::{Config, Forest, PartitionMeta};

    const NOW: Timestamp = Timestamp::ZERO;

    /// Whether the check passes with `entry` cached, in a tree whose keys `b` and `d` are `v`.
    async fn passes(entry: Option<CacheEntry>) -> bool {
        let env = Env::seeded(1);
        let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
        let forest = Forest::new(env, storage, None, Config::default());
        let tree = forest.tree(PartitionId::new("job", "store", 0).unwrap());
        let (writer, mut records) =
            (tree.claim(&|| true).await.unwrap(), RecordsBuilder::default());
        for key in [b"b", b"d"] {
            records.push(Record { key, value: Some(b"v"), timestamp: NOW }).unwrap();
        }
        let meta = PartitionMeta { incarnation: Incarnation(1), ..PartitionMeta::default() };
        writer.publish(vec![writer.batch(records.finish(), NOW)], meta).await.unwrap();
        let view = writer.view().unwrap();
        let version = &view.version;
        version.rows.warm_up.filled().await;
        version
            .rows
            .admit(CacheKey::row(abbreviated_key::hash(b"any")), version.flush_id, || entry);
        let passes = view.verify_cache().await.is_ok();
        assert_eq!(version.rows.entries(version.flush_id).len(), usize::from(passes));
        passes
    }

    fn row(key: &[u8], value: Option<&[u8]>) -> Option<CacheEntry> {
        CacheEntry::of_row(Entry { key, value, written: NOW })
    }

    fn page(direction: Direction, keys: &[u8], more: bool) -> Option<CacheEntry> {
        let mut page = PageBuilder::new(9, 999);
        keys.iter().for_each(|&key| _ = page.push(&[key], b"v", NOW));
        let page: Page = page.finish(more);
        CacheEntry::of_page(&KeyRange::between(b"a", b"z"), direction, 9, &page)
    }

    #[tokio::test(start_paused = true)]
    async fn a_cached_row_or_page_that_the_files_do_not_have_is_found_and_dropped() {
        use Direction::{Forward, Reverse};
        let right = [row(b"b", Some(b"v")), row(b"c", None), page(Forward, b"bd", false)];
        for entry in right.into_iter().chain([page(Forward, b"b", true), page(Reverse, b"d", true)])
        {
            assert!(passes(entry).await);
        }
        let rows =
            [row(b"b", Some(b"x")), row(b"b", None), row(b"c", Some(b"v")), row(b"e", Some(b"v"))];
        let pages =
            [page(Forward, b"b", false), page(Forward, b"bcd", false), page(Reverse, b"b", true)];
        for (index, entry) in rows.into_iter().chain(pages).enumerate() {
            assert!(!passes(entry).await, "answer {index}");
        }
    }
}
