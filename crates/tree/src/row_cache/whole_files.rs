//! Reads whole files for a row cache, a few at a time, and hands them over in order.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, Stream, StreamExt};

use crate::constants::CATCH_UP_FILES_AT_ONCE;
use crate::error::{Error, Problem};
use crate::format::{IndexFilter, SstMeta};
use crate::resources::{Filled, Grant, Priority};
use crate::sst::Sst;

pub(super) fn parse_whole(meta: &SstMeta, bytes: &Bytes) -> Result<(IndexFilter, Bytes), Problem> {
    Ok((IndexFilter::of_file(meta, bytes)?, bytes.clone()))
}

/// Each file comes with the grant for its buffer.
pub(super) fn read_in_order<T: Send>(
    files: Vec<Arc<Sst>>,
    priority: Priority,
    parse: fn(&SstMeta, &Bytes) -> Result<T, Problem>,
) -> impl Stream<Item = (Arc<Sst>, Result<T, Error>, (Filled, Grant))> {
    let reserve = |file: Arc<Sst>| async move {
        let grant = file.io.resources.buffers.row_cache_loads.acquire(file.meta.size_bytes()).await;
        (file, grant)
    };
    let read = move |(file, grant): (Arc<Sst>, Grant)| async move {
        let (resources, size_bytes) = (&file.io.resources, file.meta.size_bytes());
        let attempt = || file.read_whole(priority, |bytes| parse(&file.meta, &bytes));
        let read = file.io.retry_until_available(attempt).await;
        let filled = resources.memory.filled(size_bytes);
        (file, read, (filled, grant))
    };
    reserve_then_read(files, reserve, read)
}

/// Reads run side by side, but room is reserved for one item after another. An item keeps its room until the
/// earlier ones have been taken, so it must never have room that one of those waits for.
fn reserve_then_read<I, Reserving: Future, Reading: Future>(
    items: Vec<I>,
    reserve: impl FnMut(I) -> Reserving,
    read: impl FnMut(Reserving::Output) -> Reading,
) -> impl Stream<Item = Reading::Output> {
    stream::iter(items).then(reserve).map(read).buffered(CATCH_UP_FILES_AT_ONCE)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidemark_env::Env;
    use tokio::sync::Semaphore;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn later_files_do_not_take_the_room_that_an_earlier_one_is_slow_to_get() {
        let (env, room, second) = (&Env::seeded(1), &Semaphore::new(2), Duration::from_secs(1));
        let reserve = |number: u32| async move {
            env.sleep(second * u32::from(number == 0)).await;
            (number, room.acquire().await)
        };
        let read = |reserved| async move {
            env.sleep(second).await;
            reserved
        };
        let reads = reserve_then_read((0..6).collect(), reserve, read).map(|(number, _)| number);
        // Two at a time take 4 s.
        assert_eq!(env.timeout(5 * second, reads.collect()).await, Ok(Vec::from_iter(0..6)));
    }
}
