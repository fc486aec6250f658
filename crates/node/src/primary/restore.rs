//! Makes a snapshot's rows the partition's, in one manifest write. `restore_rules` decides its metadata.
//!
//! The present rows may be the only sound ones. So nothing changes until every file that is to stand in for
//! them has been read.

use tidemark_protocol::{Epoch, Offset, Reason, Refusal, SnapshotId, wire};
use tidemark_tree::{Error, PartitionMeta, View};

use super::open_and_drop::{begin, description, name_partition, new_store_id};
use super::open_rules::{may_lack_rows, put_back};
use super::restore_rules::restored;
use super::{PrimaryPartition, State};
use crate::constants::{OPEN_TIMEOUT, RESTORE_EPOCH_LEAP, RESTORE_EPOCH_STEP};
use crate::corruption_log::CorruptionLog;
use crate::refusals::refusal;

const FINISH_REPLAY: &str = "an unfinished replay has passed the snapshot, and may have the only sound \
                             copy of some rows. Start the job to finish that, or drop the store to give them up";

struct Plan {
    meta: PartitionMeta,
    /// A manifest keeps only one earlier state. In an unfinished replay that stays the predecessor, so the
    /// replayed rows are given up for it, though the log may have been trimmed up to them.
    relies_on_predecessor: bool,
}

/// The epoch that it names makes a late copy of the request harmless.
pub(crate) async fn restore(
    primary: &PrimaryPartition,
    corruption: &CorruptionLog,
    id: SnapshotId,
    after_epoch: Epoch,
) -> Result<wire::Description, Refusal> {
    let first = plan(primary, &*primary.leased_state()?, id, after_epoch)?;
    let files = primary
        .writer
        .copier()
        .check(Some(id), first.relies_on_predecessor)
        .await
        .map_err(refusal)?;
    let begun = {
        let mut state = primary.leased_state()?;
        // This comes first, since a release would explain a missing file.
        let Plan { meta, relies_on_predecessor } = plan(primary, &state, id, after_epoch)?;
        let files = files
            .filter(|_| relies_on_predecessor == first.relies_on_predecessor)
            .ok_or_else(still_checking)?;
        let epoch = meta.epoch;
        files.require_sound().map(|()| begin(primary, &mut state, meta)).map(|()| epoch)
    };
    match begun {
        Ok(epoch) => until_durable(primary, epoch).await,
        Err(error) => {
            corruption.note_durably(&primary.writer, &error).await;
            Err(refuse_damage(primary, &error, first.relies_on_predecessor))
        }
    }
}

/// Gives a partition that was restored to snapshot `id` its later rows back, if it still keeps those and they are sound.
pub(crate) async fn undo_restore(
    primary: &PrimaryPartition,
    id: SnapshotId,
    after_epoch: Epoch,
) -> Result<wire::Description, Refusal> {
    let files = primary.writer.copier().check(None, true).await.map_err(refusal)?;
    let epoch = {
        let (mut state, view) = (primary.leased_state()?, primary.writer.view());
        let before = as_described(&state, after_epoch)?;
        let later = view.as_ref().and_then(View::predecessor).filter(|kept| {
            kept.exists() && kept.offset > before.offset && before.opened_at_snapshot == Some(id)
        });
        let later = later.filter(|kept| !may_lack_rows(kept, before));
        let Some(later) = later else { return Ok(description(primary, &state)) };
        files.ok_or_else(still_checking)?.require_sound().map_err(refusal)?;
        let meta = put_back(before, later);
        let epoch = meta.epoch;
        begin(primary, &mut state, meta);
        epoch
    };
    until_durable(primary, epoch).await
}

fn as_described(state: &State, after_epoch: Epoch) -> Result<&PartitionMeta, Refusal> {
    if state.offsets.applied().epoch != after_epoch || !state.offsets.is_settled() {
        return Err(Refusal::new(Reason::Fenced, "it has been opened since it was described"));
    }
    Ok(state.offsets.applied())
}

fn still_checking() -> Refusal {
    Refusal::new(Reason::Busy, "its files are still being checked")
}

async fn until_durable(
    primary: &PrimaryPartition,
    epoch: Epoch,
) -> Result<wire::Description, Refusal> {
    let durable = |state: &mut State, late| match (state.offsets.durable().epoch >= epoch, late) {
        (true, _) => Ok(Some(description(primary, state))),
        (false, false) => Ok(None),
        (false, true) => Err(Refusal::new(Reason::Unavailable, "the restore is not durable yet")),
    };
    primary.wait_for(OPEN_TIMEOUT, durable).await.map_err(Refusal::in_doubt)
}

/// For a restore that begins now. It changes nothing.
fn plan(
    primary: &PrimaryPartition,
    state: &State,
    id: SnapshotId,
    after_epoch: Epoch,
) -> Result<Plan, Refusal> {
    let before = as_described(state, after_epoch)?;
    let view = primary.writer.view().filter(|_| !state.snapshots.is_releasing(id));
    let Some((view, snapshot)) = view.as_ref().and_then(|it| Some((it, it.snapshot(id)?))) else {
        return Err(state.refuse_snapshot(&primary.id, id));
    };
    let steps = RESTORE_EPOCH_LEAP + primary.env.random() % RESTORE_EPOCH_LEAP;
    let opens = before.epoch.next().0.wrapping_sub(snapshot.meta.epoch.0);
    let leap = steps * RESTORE_EPOCH_STEP + opens % RESTORE_EPOCH_STEP;
    let mut meta = restored(before, view.predecessor(), snapshot, leap)
        .map_err(|refusal| name_partition(primary, refusal))?;
    // An owner notes in the log that the store of this id was empty just now. That is not true of the later
    // snapshots, which have the same id.
    if meta.offset == Offset::ZERO {
        meta.store_id = new_store_id(primary);
    }
    let relied_on = view.predecessor().filter(|_| before.offset > meta.offset);
    if relied_on.is_some_and(|kept| !kept.exists()) {
        return Err(name_partition(primary, Refusal::new(Reason::Mismatch, FINISH_REPLAY)));
    }
    Ok(Plan { meta, relies_on_predecessor: relied_on.is_some() })
}

fn refuse_damage(
    primary: &PrimaryPartition,
    error: &Error,
    relies_on_predecessor: bool,
) -> Refusal {
    let view = primary.writer.view().filter(|_| relies_on_predecessor);
    let is_it = |path: String| matches!(error, Error::Corrupt { object, .. } if *object == path);
    let why = match view.is_some_and(|view| view.predecessors_files().any(is_it)) {
        true => FINISH_REPLAY,
        false => "the snapshot needs that file. Use another, or its backup",
    };
    Refusal::new(Reason::Corrupt, format!("{error}. {} stays as it is: {why}", primary.id))
}
