//! Routes an operator's requests about snapshots to the primary: take one, copy one out or in, and restore one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_env::Env;
use tidemark_protocol::wire::{self, add_snapshot, take_snapshot};
use tidemark_protocol::{
    ChangelogId, Epoch, Invalid, LogEpoch, Offset, PartitionId, Refusal, SnapshotId,
};
use tidemark_tree::{Offered, PartitionMeta, SnapshotImage, SnapshotOffer};

use crate::constants::SNAPSHOT_COPY_TIMEOUT;
use crate::corruption_log::CorruptionLog;
use crate::expiry_times::ExpiryTimes;
use crate::primary::{PrimaryPartition, State, check_label, restore, undo_restore};
use crate::refusals::{refusal, with_storage_timeout};
use crate::registry::{Claimer, IfCorrupt, Registry};

pub(crate) struct SnapshotRequests {
    pub env: Env,
    pub registry: Arc<Registry>,
    pub claimer: Arc<Claimer>,
    pub corruption: Arc<CorruptionLog>,
    pub expiries: Arc<ExpiryTimes>,
}

impl SnapshotRequests {
    pub async fn take(&self, request: wire::TakeSnapshot) -> Result<wire::SnapshotState, Refusal> {
        let wire::TakeSnapshot { partition, id, label, step } = request;
        let (label, step) =
            label.zip(step).ok_or_else(|| Invalid::new("it lacks a label or a step"))?;
        check_label(&label)?;
        let (primary, id) = self.primary(partition, id).await?;
        self.note_lifetime(&primary, &label);
        let snapshot = match step {
            take_snapshot::Step::AskOwnerMs(wait_ms) => {
                let wait = Duration::from_millis(wait_ms.into());
                return primary.ask_owner(id.number(), label, wait).await;
            }
            take_snapshot::Step::At(at) => {
                primary.writer.check_files().await.map_err(|it| self.corruption.refuse(it))?;
                primary.take_snapshot_at(id, label, at).await?
            }
            take_snapshot::Step::Complete(_) => primary.complete_snapshot(id, label).await?,
        };
        Ok(wire::SnapshotState { snapshot: Some(snapshot), ..Default::default() })
    }

    pub async fn read(&self, request: wire::ReadSnapshot) -> Result<Bytes, Refusal> {
        let (primary, id) = self.primary(request.partition, request.id).await?;
        let read = async {
            Ok(match request.file {
                None => Ok(primary.writer.copier().image(id)),
                Some(file) => primary.writer.copier().read(id, file, request.offset).await,
            })
        };
        match with_storage_timeout(&self.env, SNAPSHOT_COPY_TIMEOUT, read).await? {
            Ok(Some(bytes)) => Ok(bytes),
            // Its files may have been deleted under the read.
            _ if primary.find_snapshot(|it| it.id == id).is_none() => {
                let refuse = |state: &mut State, _| Err(state.refuse_snapshot(&primary.id, id));
                primary.wait_for(Duration::ZERO, refuse).await
            }
            Ok(None) => Err(Invalid::new("the snapshot has no such file or offset").into()),
            Err(error) => Err(self.corruption.refuse(error)),
        }
    }

    pub async fn add(&self, request: wire::AddSnapshot) -> Result<wire::SnapshotState, Refusal> {
        let step = request.step.ok_or_else(|| Invalid::new("it lacks a step"))?;
        let (primary, id) = self.primary(request.partition, request.id).await?;
        let add = async {
            match step {
                add_snapshot::Step::Offer(offer) => {
                    self.offer(&primary, check_offer(id, offer)?).await
                }
                add_snapshot::Step::Piece(piece) => {
                    primary.writer.copier().write(id, &piece).await.map_err(refusal)?;
                    Ok(wire::SnapshotState::default())
                }
            }
        };
        with_storage_timeout(&self.env, SNAPSHOT_COPY_TIMEOUT, add).await
    }

    async fn offer(
        &self,
        primary: &Arc<PrimaryPartition>,
        offer: SnapshotOffer,
    ) -> Result<wire::SnapshotState, Refusal> {
        let (id, mut state) = (offer.id, wire::SnapshotState::default());
        // So that no file is sent in vain.
        primary.check_copy(&offer)?;
        offer.label.iter().for_each(|label| self.note_lifetime(primary, label));
        match primary.writer.copier().offer(offer).await.map_err(refusal)? {
            Offered::Checking => state.is_checking = true,
            Offered::Missing(files) => state.missing_files = files,
            Offered::Whole(copy) => {
                let permit = primary.admit_copy(copy.offer())?;
                copy.commit(permit).await.map_err(refusal)?;
                state.snapshot = primary.find_snapshot(|it| it.id == id);
            }
        }
        Ok(state)
    }

    pub async fn restore(&self, request: wire::Restore) -> Result<wire::Description, Refusal> {
        let (primary, id) = self.primary(request.partition, request.id).await?;
        match request.undo {
            true => undo_restore(&primary, id, Epoch(request.after_epoch)).await,
            false => restore(&primary, &self.corruption, id, Epoch(request.after_epoch)).await,
        }
    }

    fn note_lifetime(&self, primary: &PrimaryPartition, label: &wire::SnapshotLabel) {
        if label.lifetime_ms > 0 {
            self.expiries
                .note(&primary.id, self.env.wall_clock_ms().saturating_add(label.lifetime_ms));
        }
    }

    async fn primary(
        &self,
        partition: Option<wire::Partition>,
        id: u64,
    ) -> Result<(Arc<PrimaryPartition>, SnapshotId), Refusal> {
        let id = SnapshotId::new(id).ok_or_else(|| Invalid::new("no snapshot has id 0"))?;
        let replica = self.registry.named(partition.as_ref())?;
        let primary = self.claimer.primary(&replica, IfCorrupt::Refuse).await?;
        Ok((primary, id))
    }
}

fn check_offer(id: SnapshotId, offer: wire::SnapshotOffer) -> Result<SnapshotOffer, Invalid> {
    offer.label.as_ref().map_or(Ok(()), check_label)?;
    let image = SnapshotImage::parse(&PartitionId::from_wire(offer.source.as_ref())?, offer.image)
        .map_err(|problem| Invalid::new(format!("the snapshot's image is corrupt: {problem}")))?;
    let mut meta = match Offset(offer.offset) {
        Offset::ZERO => image.snapshot().meta.clone(),
        offset => {
            on_new_log(&image.snapshot().meta, ChangelogId::new(&offer.changelog_id)?, offset)
        }
    };
    // The next open sets it anew.
    meta.catch_up_end = Offset::ZERO;
    // A temporary copy is no part of a named snapshot, and so takes no name.
    let is_complete =
        offer.label.as_ref().map_or(image.snapshot().is_complete, |label| label.partitions > 0);
    Ok(SnapshotOffer { id, meta, label: offer.label.map(Arc::new), is_complete, image })
}

/// The same rows, as if they had come from the records below `offset` of another log.
fn on_new_log(meta: &PartitionMeta, changelog: ChangelogId, offset: Offset) -> PartitionMeta {
    PartitionMeta {
        changelog,
        offset,
        log_epoch: meta.log_epoch.map(|_| LogEpoch::ZERO),
        log_start: Offset::ZERO,
        expects_marker: Some(false),
        ready_at: Offset::ZERO,
        ceiling: None,
        compacted_until: Offset::ZERO,
        ..meta.clone()
    }
}
