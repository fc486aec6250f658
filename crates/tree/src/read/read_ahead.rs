//! After a range has waited for object storage, a node without a disk cache reads on beyond its end,
//! in the background. The next read of those keys is likely to end higher, since its bounds move with
//! time. The blocks are mostly the ones that have just come.

use std::sync::Arc;

use tidemark_protocol::{Direction, KeyRange, RangeRef};

use super::source::Source;
use super::view::View;
use crate::constants::{
    ROWS_BEYOND_MISS, SEQUENTIAL_MISSES, SMALL_READ_BYTES, STORAGE_READ_AHEAD_BYTES,
};
use crate::version::Run;

/// For a range that was read from blocks. Reading ahead stays within its prefix, and where a limit has
/// left `more`, the reader has had enough.
pub fn follow_range(source: &Source<'_>, range: RangeRef<'_>, more: bool, has_missed: bool) {
    let (version, resources) = (source.version, &source.version.io.resources);
    let prefix = source.settings.prefix.of_range(range.keys).unwrap_or_default();
    let is_cut = more && range.direction == Direction::Forward;
    let Some(end) = range.keys.end.filter(|end| !is_cut && end.starts_with(prefix)) else { return };
    let streak = version.rows.note_missed_range(range.keys.into());
    // A large row would take a reader's place in memory.
    let has_small_rows = |run: &Arc<Run>| run.shape.bytes <= run.shape.rows * SMALL_READ_BYTES;
    if has_missed && !resources.gets.is_scarce() && version.runs.iter().all(has_small_rows) {
        let beyond = KeyRange { start: end.to_vec().into(), ..KeyRange::prefix(prefix) };
        let rows = if streak < SEQUENTIAL_MISSES { ROWS_BEYOND_MISS } else { usize::MAX };
        resources.env.detach(read_ahead(source.view.clone(), beyond, rows));
    }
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
