//! A ranged GET, hedged if a read is waiting for it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_storage::{Error as StorageError, OnBody};
use tokio::sync::mpsc;

use super::partition_io::PartitionIo;
use crate::resources::{Counter, Priority, Resources};

/// The most hedges for one GET.
const MAX_HEDGES: usize = 3;
/// A larger GET spends its time on transfer, which a hedge would only double.
const MAX_HEDGED_BYTES: u64 = 256 << 10;

type Response = Result<Bytes, StorageError>;

/// The caller has a permit for the first GET. Each retry and hedge waits for one of its own.
pub(super) async fn get_range(
    io: &Arc<PartitionIo>,
    path: &str,
    range: Range<u64>,
    priority: Priority,
) -> Response {
    count(io, priority);
    if priority.is_read() && range.end - range.start <= MAX_HEDGED_BYTES {
        get_hedged(io, path, range).await
    } else {
        let permit = || async { io.get_permit(priority).await.is_ok() };
        let _connection = io.resources.connections.acquire().await;
        io.resources.storage.get_range(path, range, permit).await
    }
}

/// As [`get_range`], with no hedge, for a caller whose grant covers the result. While that arrives it is measured,
/// and so must not count as promised too.
pub(super) async fn download(
    io: &Arc<PartitionIo>,
    path: &str,
    range: Range<u64>,
    priority: Priority,
) -> Response {
    count(io, priority);
    let Resources { memory, connections, storage, .. } = &*io.resources;
    let (memory, size_bytes) = (memory.clone(), range.end - range.start);
    let on_body: OnBody = Arc::new(move || Box::new(memory.filled(size_bytes)));
    let permit = || async { io.get_permit(priority).await.is_ok() };
    let _connection = connections.acquire().await;
    storage.download(path, range, permit, on_body).await
}

fn count(io: &PartitionIo, priority: Priority) {
    let counter = if priority.is_read() { Counter::MissGets } else { Counter::BackgroundGets };
    io.stats.count(counter, 1);
    io.resources.hedges.earn();
}

async fn get_hedged(io: &Arc<PartitionIo>, path: &str, range: Range<u64>) -> Response {
    let Resources { env, gets, hedges, .. } = &*io.resources;
    let (sender, mut responses) = mpsc::channel(1);
    let send = |is_hedge| {
        env.detach(attempt(io.clone(), path.into(), range.clone(), sender.clone(), is_hedge));
    };
    send(false);
    let hedge = async {
        for _ in 0..MAX_HEDGES {
            env.sleep(hedges.delay()).await;
            if !gets.is_scarce() && hedges.take() && io.get_permit(Priority::Read).await.is_ok() {
                io.stats.count(Counter::HedgedGets, 1);
                send(true);
            }
        }
        std::future::pending().await
    };
    tokio::select! {
        biased;
        response = responses.recv() => response.expect("this function holds a sender"),
        never = hedge => never,
    }
}

/// A GET that loses the race runs to its end, since cancelling it would close its connection. A
/// hedge is not retried, and its failure is ignored.
async fn attempt(
    io: Arc<PartitionIo>,
    path: String,
    range: Range<u64>,
    responses: mpsc::Sender<Response>,
    is_hedge: bool,
) {
    let _connection = io.resources.connections.acquire().await;
    if responses.is_closed() {
        return;
    }
    let (resources, sent) = (&io.resources, io.resources.env.now());
    let permit = || async {
        !is_hedge && !responses.is_closed() && io.get_permit(Priority::Read).await.is_ok()
    };
    let response = resources.storage.get_range(&path, range, permit).await;
    if response.is_ok() {
        resources.hedges.note(resources.env.now() - sent);
    }
    if response.is_ok() || !is_hedge {
        let _ = responses.try_send(response);
    }
}
