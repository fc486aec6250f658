//! Keeps an owner from taking up a store that may lack a delete which its log has forgotten.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tidemark_protocol::wire::open::Proof;
use tidemark_protocol::{LogEpoch, Offset, PartitionId, Timestamp};

use super::Target;
use crate::checkpoint::wall_clock;
use crate::constants::{LONGEST_RENEWAL, RENEWALS_PER_CHECKPOINT, SHORTEST_RENEWAL};
use crate::future_timestamps::is_repeated;
use crate::log_checks::{is_covered, lacks_delete};
use crate::owner_state::{Opened, Owner};
use crate::shared::Shared;
use crate::{Changelog, Checkpoint, Error, Producer};

/// Whether a store may take up its log where it is.
pub(super) enum Resumption {
    /// The log's extent shows all that it forgets.
    Safe,
    Until(Checkpoint),
    Unsafe,
}

/// What an open has found is true as of these. Its process may have been frozen since.
#[derive(Clone, Copy)]
pub(super) struct Times {
    /// The log's extent was read after this.
    pub(super) fenced_at: SystemTime,
    /// The store's offset was read after this.
    pub(super) opened_at: SystemTime,
}

/// Decides for a store at `applied`.
pub(super) async fn resumption(
    client: &Shared,
    log: &dyn Changelog,
    (target, opened): (&Target, &Opened),
    applied: Offset,
    times: Times,
) -> Result<Resumption, Error> {
    let resumption = by_checkpoints(client, log, (target, opened), applied, times).await?;
    let checkpoint = match resumption {
        Resumption::Safe => None,
        Resumption::Until(checkpoint) => Some(checkpoint),
        Resumption::Unsafe => return Ok(resumption),
    };
    let is_unsafe =
        lacks_delete(client, log, (&target.id, applied), &target.extent, checkpoint).await?;
    Ok(if is_unsafe { Resumption::Unsafe } else { resumption })
}

async fn by_checkpoints(
    client: &Shared,
    log: &dyn Changelog,
    (target, opened): (&Target, &Opened),
    applied: Offset,
    times: Times,
) -> Result<Resumption, Error> {
    let retention = log.delete_retention(&target.id).await?;
    if retention.is_none() && applied >= opened.compacted_until {
        return Ok(Resumption::Safe);
    }
    let (store, now) = (opened.identity(), wall_clock(&client.env));
    if applied == Offset::ZERO || applied >= target.extent.end {
        let time = if applied == Offset::ZERO { times.opened_at } else { times.fenced_at };
        let fresh = Checkpoint { store, offset: applied, time, delete_retention: retention };
        log.save_checkpoint(&target.id, fresh).await?;
        return Ok(Resumption::Until(fresh));
    }
    match Checkpoint::find(&log.checkpoints(&target.id).await?, retention, (store, applied), now) {
        Some(saved) => {
            // It may now have a lower retention, which must outlast a raise.
            log.save_checkpoint(&target.id, saved).await?;
            Ok(Resumption::Until(saved))
        }
        None => {
            log.limit_checkpoints(&target.id, retention).await?;
            Ok(Resumption::Unsafe)
        }
    }
}

/// Drops a store that cannot be resumed, if a replay gives it back.
pub(super) async fn start_over(
    client: &Shared,
    log: &dyn Changelog,
    (target, opened): (&Target, &Opened),
    producer: &mut dyn Producer,
) -> Result<(), Error> {
    let id = &target.id;
    let (store, extent) = (client.describe_from_memory(id).await?, log.extent(id).await?);
    let covered =
        is_covered(client, log, (id, &store), &extent, (opened.settings.clone(), None)).await?;
    // A newer owner's checkpoint would explain it all.
    producer.confirm().await?;
    let problem = format!(
        "{id} has been behind for so long that it may lack deletes which its log has forgotten"
    );
    if !covered {
        match client.with_later_rows(id, store.clone()).await {
            Ok(now) if now.incarnation != store.incarnation => {
                tracing::warn!("{problem}: its restore is undone");
                return Ok(());
            }
            Ok(_) | Err(Error::Denied(_)) => {}
            Err(error) => return Err(error),
        }
        return Err(Error::Corrupt(format!(
            "{problem}, and the log no longer covers it. To go on with any such rows, run \
             `tidemark rebuild {id} --keep-rows`"
        )));
    }
    let reached = (Offset(store.applied), Timestamp(store.stream_time_ms));
    keep_stream_times(client, [(opened, reached)], producer).await?;
    tracing::warn!("{problem}: it is dropped and replayed");
    client.drop_as_owner(id, opened.epoch, extent.start()).await.map_err(|error| match error {
        Error::Denied(why) | Error::Invalid(why) => Error::Corrupt(format!(
            "{problem}, and cannot be dropped: {why}. Run `tidemark rebuild {id}`"
        )),
        error => error,
    })
}

/// Has the log keep the stream time that each store has reached, and by which offset. It may come from a
/// delete that the log forgets without a trace, if an earlier version has logged that.
pub(super) async fn keep_stream_times(
    client: &Shared,
    stores: impl IntoIterator<Item = (&Opened, (Offset, Timestamp))>,
    producer: &mut dyn Producer,
) -> Result<(), Error> {
    let mut times = Vec::new();
    for (store, (offset, time)) in stores {
        if store.logs_stream_time && is_repeated(client, time) {
            times.push((store.id.store.clone(), offset, time));
        }
    }
    Ok(producer.keep_stream_times(&times).await?)
}

/// If log compaction overtook a replay, a row that was read earlier could outlive its delete.
pub(super) struct Pace {
    checkpoint: Checkpoint,
}

impl Pace {
    /// For a replay that begins now.
    pub(super) fn new(client: &Shared, opened: &Opened) -> Self {
        let (store, time) = (opened.identity(), wall_clock(&client.env));
        let fresh = Checkpoint { store, offset: Offset::ZERO, time, delete_retention: None };
        Self { checkpoint: opened.resumed_by.unwrap_or(fresh) }
    }

    /// After each read, since an operator may change the log's settings at any time.
    pub(super) async fn check(
        &mut self,
        client: &Shared,
        log: &dyn Changelog,
        id: &PartitionId,
    ) -> Result<(), Error> {
        let limited = self.checkpoint.limited_by_any(log.delete_retention(id).await?);
        // A lower retention must outlast the raise that the error asks for.
        if limited != self.checkpoint {
            log.limit_checkpoints(id, limited.delete_retention).await?;
        }
        self.checkpoint = limited;
        let age = wall_clock(&client.env).duration_since(limited.time).unwrap_or_default();
        if limited.delete_retention.is_some_and(|retention| age > retention) {
            return Err(Error::Corrupt(format!(
                "the replay of {id} has taken longer than its log keeps deletes: raise the topic's \
                 delete.retention.ms"
            )));
        }
        Ok(())
    }
}

/// Tells a store whose replay has stopped that log compaction was turned on after its open. Otherwise
/// the next open would take it for safe once that is turned off again.
pub(super) async fn note_log_compaction(
    client: &Shared,
    log: &dyn Changelog,
    (target, opened): (&Target, &Opened),
    epoch: Option<LogEpoch>,
) -> Result<(), Error> {
    if target.is_compacted == Some(false) && log.delete_retention(&target.id).await?.is_some() {
        let proof = epoch.map_or(Proof::AfterEpoch(opened.epoch.0), |it| Proof::LogEpoch(it.0));
        let again = Target { is_compacted: Some(true), must_exist: true, ..target.clone() };
        again.open(client, proof).await?;
    }
    Ok(())
}

/// After a crash a store is a little behind, and only a recent checkpoint spares it a full replay.
pub(super) async fn renewal_loop(
    owner: Arc<Owner>,
    store: usize,
    log: Arc<dyn Changelog>,
    mut saved: Checkpoint,
) {
    let (env, id) = (&owner.client.env, &owner.stores[store].id);
    while owner.lock().is_ok() {
        let age = wall_clock(env).duration_since(saved.time).unwrap_or_default();
        let retention = saved.delete_retention.unwrap_or(Duration::MAX);
        let due_in =
            (retention / 2 / RENEWALS_PER_CHECKPOINT).min(LONGEST_RENEWAL).saturating_sub(age);
        env.sleep(due_in.max(SHORTEST_RENEWAL)).await;
        match renew(&owner, store, &*log).await {
            Ok(renewed) => saved = renewed,
            Err(error) => {
                tracing::debug!(partition = %id, %error, "the checkpoint was not renewed")
            }
        }
    }
}

async fn renew(owner: &Owner, store: usize, log: &dyn Changelog) -> Result<Checkpoint, Error> {
    let (opened, time) = (&owner.stores[store], wall_clock(&owner.client.env));
    let offset = match log.written_end(&opened.id).await? {
        Some(end) => end,
        None => log.extent(&opened.id).await?.end,
    };
    // A deposed leader gives an old end for as long as it is cut off.
    let offset = offset.max(owner.lock()?.partitions[store].tail.offsets().committed);
    let delete_retention = log.delete_retention(&opened.id).await?;
    owner.until(|state| state.partitions[store].tail.durable() >= offset).await?;
    let checkpoint = Checkpoint { store: opened.identity(), offset, time, delete_retention };
    log.save_checkpoint(&opened.id, checkpoint).await?;
    Ok(checkpoint)
}
