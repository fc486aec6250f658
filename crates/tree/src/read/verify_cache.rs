//! Compares the row cache with the SSTs, by a scan that bypasses that cache.

use tidemark_protocol::{Direction, KeyRange, Page, TARGET_MESSAGE_BYTES, Timestamp};

use super::view::View;
use crate::constants::{VERIFIED_CACHE_BYTES, VERIFY_CACHE_RETRIES};
use crate::error::Error;
use crate::format::Row;
use crate::row_cache::KnownRange;

/// A cache may fill most of the memory, so it is compared a piece at a time, each with the `newest`
/// view: the cache moves on with every flush.
pub(super) async fn cache_agrees(newest: impl Fn() -> View) -> Result<bool, Error> {
    let (mut from, mut retries) = (Vec::new(), 0);
    loop {
        let version = newest().version;
        let (resources, rows) = (&version.io.resources, &version.rows);
        rows.warm_up.filled().await;
        if rows.is_empty() {
            return Ok(true);
        }
        let _grant = resources.buffers.verifications.acquire(2 * VERIFIED_CACHE_BYTES).await;
        let view = newest();
        match view.version.rows.known_ranges(view.version.flush_id, &from) {
            Some((known, _)) if !ranges_agree(&view, &known).await? => return Ok(false),
            Some((_, Some(next))) => (from, retries) = (next.to_vec(), 0),
            None if retries < VERIFY_CACHE_RETRIES.0 => {
                retries += 1;
                resources.env.sleep(VERIFY_CACHE_RETRIES.1).await;
            }
            // A table that nobody keeps up to date answers no read.
            Some((_, None)) | None => return Ok(true),
        }
    }
}

/// One scan in key order serves all `known` ranges.
async fn ranges_agree(view: &View, known: &[KnownRange]) -> Result<bool, Error> {
    // The row cache answers ranges only at the manifest's own stream time.
    let (settings, now) =
        (view.meta().tree_settings(), Timestamp(view.meta().stream_time.0.saturating_add(1)));
    let files = view.with_unflushed(Vec::new(), now).patient();
    let is_live = |row: &Row| !settings.expired(&row.key, row.written, now);
    let mut cached = known.iter().flat_map(KnownRange::rows);
    let mut ranges = known.iter().map(KnownRange::keys).peekable();
    let mut rest = KeyRange::all();
    while let Some(range) = ranges.peek() {
        rest.start = rest.start.max(range.start.clone());
        let page = || files.page(&rest, Direction::Forward, usize::MAX, TARGET_MESSAGE_BYTES);
        let Page { rows, more } = view.version.io.retry_until_available(page).await?;
        for row in rows.iter() {
            let is_passed =
                |range: &KeyRange| range.end.as_ref().is_some_and(|end| **end <= *row.key);
            while ranges.next_if(is_passed).is_some() {}
            if ranges.peek().is_some_and(|it| it.contains(row.key))
                && cached.find(is_live).is_none_or(|it| {
                    (&*it.key, Some(&*it.value), it.written) != (row.key, row.value, row.timestamp)
                })
            {
                return Ok(false);
            }
        }
        let Some(last) = rows.iter().last().filter(|_| more) else { break };
        rest = rest.after(last.key, Direction::Forward);
    }
    Ok(cached.find(is_live).is_none())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_env::Env;
    use tidemark_protocol::{Incarnation, PartitionId, Record, RecordsBuilder};
    use tidemark_storage::{Cloud, Storage};

    use super::*;

    use crate::format::{Entry, PageBuilder, abbreviated_key};
    use crate::row_cache::SuperVersion;
    use crate::{Config, Forest, PartitionMeta};

    const NOW: Timestamp = Timestamp::ZERO;

    type Offer = Box<dyn Fn(&SuperVersion)>;

    /// Whether the check passes with `offer` cached, in a tree whose keys `b` and `d` are `v`.
    async fn passes(offer: Offer) -> bool {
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
        offer(version);
        let passes = view.verify_cache().await.is_ok();
        let (known, _) = version.rows.known_ranges(version.flush_id, b"").unwrap_or_default();
        assert_eq!(known.len(), usize::from(passes));
        passes
    }

    fn row(key: &'static [u8], value: Option<&'static [u8]>) -> Offer {
        Box::new(move |it| {
            it.offer_row(abbreviated_key::hash(key), Entry { key, value, written: NOW })
        })
    }

    fn page(direction: Direction, keys: &[u8], more: bool) -> Offer {
        let mut page = PageBuilder::new(9, 999);
        keys.iter().for_each(|&key| _ = page.push(&[key], b"v", NOW));
        let page: Page = page.finish(more);
        Box::new(move |it| it.offer_page(&KeyRange::between(b"a", b"z"), direction, 9, &page))
    }

    #[tokio::test(start_paused = true)]
    async fn a_wrong_row_is_found_behind_several_pieces_of_right_ones() {
        let offer = |it: &SuperVersion| {
            for number in 0..30_000_u32 {
                let key = &[&b"c"[..], &number.to_be_bytes()].concat();
                it.offer_row(abbreviated_key::hash(key), Entry { key, value: None, written: NOW });
            }
            assert!(it.rows.known_ranges(it.flush_id, b"").unwrap().1.is_some());
            row(b"d", Some(b"x"))(it);
        };
        assert!(!passes(Box::new(offer)).await);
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
