//! What is in object storage, whether or not any node has loaded it.

use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use tidemark_protocol::{Name, PartitionId, Refusal, wire};

use crate::context::{Context, refusal};

const LIMIT: Duration = Duration::from_secs(60);

pub(crate) async fn list(
    context: Arc<Context>,
    list: wire::List,
) -> Result<wire::Listing, Refusal> {
    let job = (!list.job.is_empty()).then(|| Name::new(&list.job)).transpose()?;
    let listed = async {
        let _one_at_a_time = context.listing.lock().await;
        context.forest.partitions(job.as_ref()).await.map_err(refusal)
    };
    let mut partitions = context.within(LIMIT, listed).await?;
    let store = |id: &PartitionId| (id.task.job.clone(), id.store.clone());
    partitions.sort_by_key(|id| (store(id), id.task.index));
    let stores = partitions.chunk_by(|a, b| store(a) == store(b)).map(|ids| wire::ListedStore {
        job: ids[0].task.job.as_str().into(),
        store: ids[0].store.as_str().into(),
        tasks: ids.iter().map(|id| id.task.index).collect(),
    });
    Ok(wire::Listing { stores: stores.collect() })
}

pub(crate) async fn peek(
    context: Arc<Context>,
    peek: wire::Peek,
) -> Result<wire::Description, Refusal> {
    let partition = PartitionId::from_wire(peek.partition.as_ref())?;
    let reading = context.forest.inspect(partition).map_err(|error| context.refuse(error));
    let summary = context.within(LIMIT, reading).await?.unwrap_or_default();
    let head = summary.meta.clone().unwrap_or_default();
    Ok(wire::Description {
        exists: head.exists(),
        epoch: head.epoch.0,
        incarnation: head.incarnation.0,
        applied: head.offset.0,
        durable: head.offset.0,
        stream_time_ms: head.stream_time.0,
        settings: Some(head.settings.into()),
        changelog_id: head.changelog.bytes().clone(),
        generation: summary.generation.0,
        runs: summary.runs.len() as u32,
        stored_bytes: summary.files().map(|file| file.size_bytes).sum(),
        owned: head.exists() && head.owned,
        ceiling: head.ceiling.map(Into::into),
    })
}
