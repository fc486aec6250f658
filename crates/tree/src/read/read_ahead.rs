//! After a range has waited for object storage, a node without a disk cache reads on beyond its end,
//! in the background. The next read of those keys is likely to end higher, since its bounds move with
//! time. The blocks are mostly the ones that have just come.

use futures::FutureExt;
use tidemark_protocol::{Direction, KeyRange, Page, RangeRef};

use super::merge_iter::MergeIter;
use super::source::Source;
use super::view::View;
use crate::constants::{
    MAX_CACHED_PAGE_ROWS, ROWS_BEYOND_MISS, SEQUENTIAL_MISSES, SMALL_READ_BYTES,
    STORAGE_READ_AHEAD_BYTES,
};
use crate::version::Version;

/// For a range that was read from blocks. Reading ahead stays within its prefix. Where a limit has `cut`
/// a page the reader has had enough, unless that is a prefix's oldest rows, and those expire.
pub fn follow_range(
    source: &Source<'_>,
    range: RangeRef<'_>,
    cut: Option<&MergeIter<'_>>,
    has_missed: bool,
) {
    let (version, resources) = (source.version, &source.version.io.resources);
    let of_member = source.settings.range_prefix().of_range(range.keys);
    let prefix = of_member.or_else(|| source.prefix.of_range(range.keys)).unwrap_or_default();
    let cut = cut.filter(|_| range.direction == Direction::Forward);
    let moves_on = source.settings.expires() && !prefix.is_empty();
    // The reader itself goes on from a page that has stopped among dead rows.
    let has_stopped = cut.is_some_and(|merge| merge.delete_at.is_some());
    if source.view.is_reading_ahead || has_stopped || cut.is_some() && !(moves_on && has_missed) {
        return;
    }
    let page = cut.map(|merge| merge.to_page(true));
    let last = page.as_ref().and_then(|page| page.rows.iter().last()).map(|row| row.key);
    let Some(end) = last.or(range.keys.end).filter(|end| end.starts_with(prefix)) else { return };
    let streak = version.rows.note_missed_range(range.keys.into());
    if has_missed && !resources.gets.is_scarce() && has_small_rows(version) {
        let beyond = KeyRange { start: end.to_vec().into(), ..KeyRange::prefix(prefix) };
        let rows = if streak < SEQUENTIAL_MISSES { ROWS_BEYOND_MISS } else { usize::MAX };
        detach(source, |view| read_ahead(view, beyond, rows));
    }
}

/// The rows with which `range` begins, as far as the row cache knows them. The reader may come back for
/// the rest, so that is read ahead; but not the older rows of a prefix, which were let go on purpose.
/// A long range across prefixes has none. The row cache would keep one row of what is read ahead for it,
/// so its reader would come back for each row.
pub fn known_start(source: &Source<'_>, range: RangeRef<'_>, max_bytes: usize) -> Option<Page> {
    let (version, resources) = (source.version, &source.version.io.resources);
    let is_of_prefix = source.prefix.of_range(range.keys).is_some();
    let may_cut = source.is_durable() && (is_of_prefix || range.limit <= MAX_CACHED_PAGE_ROWS);
    let page = may_cut.then(|| version.cached_page_start(range, max_bytes))??;
    let is_history = range.direction == Direction::Reverse && is_of_prefix;
    let rows = range.limit - page.rows.len();
    if page.more
        && rows > 0
        && !is_history
        && !resources.gets.is_scarce()
        && has_small_rows(version)
    {
        let rest = KeyRange::from(range.keys).after(page.rows.iter().last()?.key, range.direction);
        let (direction, max_bytes) = (range.direction, STORAGE_READ_AHEAD_BYTES as usize);
        detach(
            source,
            |view| async move { _ = view.page(&rest, direction, rows, max_bytes).await },
        );
    }
    Some(page)
}

/// Starts a read-ahead on a view of `source`, unless too many are under way.
fn detach<F>(source: &Source<'_>, read: impl FnOnce(View) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let resources = &source.version.io.resources;
    let blocks = source.view.lookup_blocks().range as u64;
    let size_bytes = blocks * SMALL_READ_BYTES + size_of::<F>() as u64;
    let size_bytes = size_bytes.min(resources.read_aheads.capacity_bytes());
    if let Some(permit) = resources.read_aheads.try_acquire(size_bytes) {
        let mut view = source.view.clone();
        view.is_reading_ahead = true;
        resources.env.detach(read(view).map(|()| drop(permit)));
    }
}

/// A large row that is read ahead would take a reader's place in memory.
fn has_small_rows(version: &Version) -> bool {
    version.runs.iter().all(|run| run.shape.bytes <= run.shape.rows * SMALL_READ_BYTES)
}

async fn read_ahead(view: View, keys: KeyRange, max_rows: usize) {
    let max_bytes = STORAGE_READ_AHEAD_BYTES as usize;
    let Ok(page) = view.page(&keys, Direction::Forward, max_rows, max_bytes).await else { return };
    view.version.learn_page(&keys, &page);
    if let Some(last) = page.rows.iter().last() {
        view.version
            .rows
            .extend_missed_range(&keys.start, keys.after(last.key, Direction::Forward).start);
    }
}
