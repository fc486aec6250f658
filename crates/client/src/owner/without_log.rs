//! The owner of stores that have no log. Its commits only count their records, and join the tail at once.

use std::sync::Arc;

use async_trait::async_trait;
use tidemark_protocol::wire::{self, open::Start};
use tidemark_protocol::{ChangelogId, Format, Offset, Records, SnapshotId, TaskId};

use super::committer::start_committer;
use super::open::{IfDropped, OpenTask, checked_settings, open_without_log_epoch, store_names};
use super::{Target, start_senders};
use crate::owner_state::Owner;
use crate::shared::Shared;
use crate::{Error, Extent, LogError, Producer, StoreSpec};

pub(crate) async fn open_without_log(
    client: &Arc<Shared>,
    task: TaskId,
    stores: &[(StoreSpec, Option<SnapshotId>)],
) -> Result<OpenTask, Error> {
    let names = store_names(stores.iter().map(|(spec, _)| spec))?;
    let specs = Vec::from_iter(stores.iter().map(|(spec, _)| spec));
    let settings = checked_settings(client, &task, specs.into_iter().zip(&names)).await?;
    let target = |((name, settings), (_, snapshot)): (_, &(_, Option<SnapshotId>))| Target {
        id: task.partition(name),
        settings,
        extent: Extent {
            id: ChangelogId::default(),
            intact_from: Offset::ZERO,
            replay_from: None,
            end: Offset::ZERO,
        },
        ceiling: None,
        is_compacted: None,
        has_streams_rows: false,
        must_exist: false,
        start: Some(
            snapshot.map_or(Start::Empty(wire::Done {}), |id| Start::Snapshot(id.number())),
        ),
    };
    let targets = Vec::from_iter(names.into_iter().zip(settings).zip(stores).map(target));
    // A node of format 1 may not know the request's fields, and would open the store as it is.
    client.require_format(&targets[0].id, Format::V2, "a store without a log").await?;
    let mut counter = Counter::default();
    let stores = open_without_log_epoch(client, (&targets, IfDropped::Create), &mut counter).await;
    // Some may have been opened by then.
    let stores = stores.map_err(|error| error.in_doubt(&targets[0].id, "opened"))?;
    counter.committed = stores.iter().map(|(_, partition)| partition.tail.durable()).collect();
    counter.ends.clone_from(&counter.committed);
    let owner = Owner::new(client.clone(), client.router(&task), stores, false);
    let committer = start_committer(&owner, Box::new(counter), None);
    Ok(OpenTask { committer, senders: start_senders(&owner), owner })
}

/// Gives each record an offset, as a log would, and keeps none.
#[derive(Default)]
struct Counter {
    /// For each store, without the open transaction and with it.
    committed: Vec<Offset>,
    ends: Vec<Offset>,
}

#[async_trait]
impl Producer for Counter {
    async fn send(&mut self, store: usize, records: Records) -> Result<(), LogError> {
        self.ends[store].0 += records.len() as u64;
        Ok(())
    }

    async fn commit(&mut self, _position: u64) -> Result<Vec<Offset>, LogError> {
        self.committed.clone_from(&self.ends);
        Ok(self.ends.clone())
    }

    async fn abort(&mut self) -> Result<Vec<Offset>, LogError> {
        self.ends.clone_from(&self.committed);
        Ok(self.ends.clone())
    }

    /// Nothing can tell who should be the owner, so the last to open is.
    async fn confirm(&mut self) -> Result<(), LogError> {
        Ok(())
    }
}
