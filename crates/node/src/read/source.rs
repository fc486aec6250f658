//! Rule 7: which state of a partition a read may be answered from.

use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tidemark_env::{Env, Prefetches};
use tidemark_protocol::{Epoch, Offset, OwnerFloor, Reason, Refusal, SnapshotId};
use tidemark_rpc::{Binding, PREFETCHED_STORES};
use tidemark_tree::{Forest, PartitionMeta, Snapshot, Tree, View};

use super::request::{PerStore, ReadRequest, StoreRequest};
use super::{StandbyGate, StreamViews};
use crate::counters::Counters;
use crate::primary::{PrimaryPartition, State};
use crate::refusals::{refusal, unknown_store};
use crate::registry::{Claimer, IfCorrupt, Registry, Replica};

/// A partition's state at one offset.
#[derive(Clone)]
pub(crate) struct Source {
    pub view: View,
    pub offset: Offset,
    pub epoch: Epoch,
    /// The snapshot that it is, if any.
    pub snapshot: Option<SnapshotId>,
    /// Whether pinning it keeps unflushed segments in memory.
    pub holds_batches: bool,
}

pub(crate) struct Sources {
    pub env: Env,
    pub forest: Forest,
    pub registry: Arc<Registry>,
    pub claimer: Arc<Claimer>,
    pub gate: StandbyGate,
    pub counters: Arc<Counters>,
}

impl Sources {
    /// The usual case of [`Sources::find`], which needs no future: an owner reads from replicas that
    /// are awake, and at or above its floors. Adds to `sources` until a store is not of that kind.
    pub(super) fn add_at_hand(
        &self,
        read: &ReadRequest<'_>,
        sources: &mut PerStore<Source>,
    ) -> Option<()> {
        for store in &read.stores {
            let by_name = || self.registry.existing(read.job, store.name, read.task);
            let replica = store.binding.map_or_else(by_name, |it| it.resolve(by_name))?;
            let is_usual = store.view == 0 && store.is_owners() && replica.tree.is_awake();
            sources.push(check_view(is_usual.then(|| replica.tree.view())?, store.floor).ok()?);
            replica.note_use();
            self.registry.add_work(&replica, store.queries);
        }
        Some(())
    }

    /// The pinned view that the read names; or durable state for the owner, who alone names an
    /// incarnation; or a snapshot or applied state for an external reader.
    pub(super) async fn find(
        &self,
        views: &StreamViews,
        read: &ReadRequest<'_>,
        store: &StoreRequest<'_>,
        wait: Duration,
    ) -> Result<Source, Refusal> {
        let replica = match store.is_owners() {
            false => self.registry.find_for_reader(read.job, store.name, read.task).await?,
            true => Some(self.registry.find(read.job, store.name, read.task)?),
        };
        let replica = replica.ok_or_else(unknown_store)?;
        self.registry.add_work(&replica, store.queries);
        let at_least = store.floor.at_least;
        if store.view != 0 {
            let source = views.get(store.view, &replica.id, self.env.now())?;
            if source.offset < at_least { Err(behind(source.offset, at_least)) } else { Ok(source) }
        } else if store.is_owners() {
            self.durable_state(&replica, store.floor, Some(read)).await
        } else {
            Box::pin(async {
                if let Some(source) = self.durable_for_reader(&replica, store).await {
                    return of_members(source, store);
                }
                let primary = self.claimer.primary(&replica, IfCorrupt::Refuse).await?;
                // The wait may be long, and the replica could not be evicted while it had a reference.
                drop(replica);
                of_members(external_state(&primary, store.snapshot, at_least, wait).await?, store)
            })
            .await
        }
    }

    /// For an external reader, while no primary can answer: durable state, if that has the offset which it names.
    /// One that names none expects the applied state, and waits for a primary.
    async fn durable_for_reader(
        &self,
        replica: &Replica,
        store: &StoreRequest<'_>,
    ) -> Option<Source> {
        let at_least = store.floor.at_least;
        let is_wanted =
            at_least > Offset::ZERO && store.snapshot.is_none() && replica.primary().is_none();
        let view = is_wanted.then(|| replica.tree.view())??;
        let (own, offset, epoch) = (view.meta(), view.meta().offset, view.meta().epoch);
        let will_do = |meta: &PartitionMeta| {
            let is_same = (meta.incarnation, meta.store_id) == (own.incarnation, own.store_id);
            is_same
                && meta.exists()
                && !meta.without_log
                && (at_least.max(meta.ready_at)..=meta.offset).contains(&offset)
        };
        if !will_do(own) {
            return None;
        }
        // Only storage knows of a drop or a restore that this replica has missed. It is not refreshed, since the
        // owner's reads would turn to files that are not here.
        let stored = self.gate.admit_reader(replica, self.forest.peek(replica.id.clone())).await?;
        will_do(&stored).then(|| Source {
            view: view.clone(),
            offset,
            epoch,
            snapshot: None,
            holds_batches: false,
        })
    }

    /// For the owner: any durable state at or above its floor. This needs no lease.
    pub(super) async fn durable_state(
        &self,
        replica: &Replica,
        owner: OwnerFloor,
        read: Option<&ReadRequest<'_>>,
    ) -> Result<Source, Refusal> {
        let is_cut_off = read.is_some_and(|read| read.is_cut_off);
        self.gate.admit(replica, read.map_or(&[], |read| &read.queries), is_cut_off).await?;
        if let Ok(source) = check_view(replica.tree.view(), owner) {
            return Ok(source);
        }
        // This replica may just be behind, so only the manifest in storage can fence the owner.
        if !is_cut_off {
            Box::pin(self.gate.refuse_if_primary_alive(&replica.id.task)).await?;
        }
        self.counters.reads_behind.add(1);
        let view = Box::pin(replica.tree.refresh()).await;
        let view = view.inspect_err(|error| self.registry.note_failure(&replica.id.task, error));
        check_view(view.map_err(refusal)?, owner)
    }
}

/// Prefetches what [`Sources::add_at_hand`] and the lookups will touch, for all `stores` at once.
pub(crate) fn prefetch_replicas(stores: &[&Arc<Binding>]) {
    Prefetches::default().stage(stores, |hints, binding| binding.prefetch::<Replica>(hints));
    let replicas: SmallVec<[Arc<Replica>; PREFETCHED_STORES]> =
        stores.iter().filter_map(|binding| binding.resolve(|| None)).collect();
    Tree::prefetch(replicas.iter().map(|replica| &replica.tree));
}

/// A reader that took a family for another would get one member's rows for another's.
fn of_members(source: Source, store: &StoreRequest<'_>) -> Result<Source, Refusal> {
    if [0, source.view.meta().settings.members_id()].contains(&store.members_id) {
        return Ok(source);
    }
    let why = "the store is not the family that the reader declares: it is no family, or has another prefix";
    Err(Refusal::new(Reason::Invalid, why))
}

/// For an external reader, once it is at `at_least` or later: the snapshot that is `named`, or the applied
/// state. Without a log that may yet be taken back, so the last complete snapshot stands in for it.
async fn external_state(
    primary: &PrimaryPartition,
    named: Option<SnapshotId>,
    at_least: Offset,
    wait: Duration,
) -> Result<Source, Refusal> {
    let fresh = |state: &mut State, late| {
        primary.note_reader(state);
        let (durable, applied) = (state.offsets.durable(), state.offsets.applied());
        if named.is_some() || durable.without_log && !applied.dropped {
            return durable_snapshot(primary, state, named, at_least, late);
        }
        let created = applied.exists() && applied.incarnation == durable.incarnation;
        if !created && (applied.is_put_back || applied.opened_at_snapshot.is_some()) {
            let why = "an earlier state of it is being put back";
            return if late { Err(Refusal::new(Reason::Unavailable, why)) } else { Ok(None) };
        }
        let Some(view) = primary.writer.view().filter(|_| created) else {
            // A drop for a rebuild is followed by its replay.
            if applied.replay.is_some() && !late {
                return Ok(None);
            }
            return Err(unknown_store());
        };
        let needed = at_least.max(applied.ready_at);
        if applied.offset < needed {
            return if late { Err(behind(applied.offset, needed)) } else { Ok(None) };
        }
        // The view may hold the oldest of these batches already, which changes no row.
        let (offset, stream_time, epoch) = (applied.offset, applied.stream_time, durable.epoch);
        let batches = state.offsets.freeze_unflushed();
        Ok(Some(Source {
            holds_batches: !batches.is_empty(),
            view: view.with_all_unflushed(batches, stream_time),
            offset,
            epoch,
            snapshot: None,
        }))
    };
    let source = primary.wait_for(wait, fresh).await?;
    // Not under the primary's lock, since it may open thousands of files.
    let at_snapshot = |id| primary.writer.at_snapshot(&source.view, id).expect("the view has it");
    Ok(Source { view: source.snapshot.map(at_snapshot).unwrap_or(source.view), ..source })
}

/// Its view is still that of the manifest which has the snapshot. `None` if it is worth waiting for one.
fn durable_snapshot(
    primary: &PrimaryPartition,
    state: &State,
    named: Option<SnapshotId>,
    at_least: Offset,
    late: bool,
) -> Result<Option<Source>, Refusal> {
    let view = primary.writer.view();
    let is_wanted = |snapshot: &&Snapshot| match named {
        Some(id) => snapshot.id == id,
        None => snapshot.is_complete && snapshot.meta.without_log,
    };
    let found =
        view.as_ref().and_then(|view| Some((view, view.snapshots().iter().rfind(is_wanted)?)));
    // Any other is of a store that was dropped, or is a copy from another history.
    let is_of_store =
        |now: &PartitionMeta, it: &Snapshot| (now.ready_at..=now.offset).contains(&it.meta.offset);
    let found = found.filter(|(view, it)| named.is_some() || is_of_store(view.meta(), it));
    match (found, named) {
        (Some((view, Snapshot { id, meta, .. })), _) if meta.offset >= at_least => {
            let (view, snapshot, offset, epoch) =
                (view.clone(), Some(*id), meta.offset, meta.epoch);
            Ok(Some(Source { view, offset, epoch, snapshot, holds_batches: false }))
        }
        (None, Some(id)) => Err(state.refuse_snapshot(&primary.id, id)),
        _ if !late => Ok(None),
        (Some((_, snapshot)), _) => Err(behind(snapshot.meta.offset, at_least)),
        (None, None) => {
            let why = "the partition has no log, and none of its snapshots is marked complete";
            Err(Refusal::new(Reason::Behind, why))
        }
    }
}

/// For an owner's read.
fn check_view(view: Option<View>, owner: OwnerFloor) -> Result<Source, Refusal> {
    let OwnerFloor { incarnation, at_least: floor, stream_time } = owner;
    let Some(view) = view.filter(|view| view.meta().incarnation >= incarnation) else {
        return Err(Refusal::new(
            Reason::UnknownStore,
            format!("the partition has no incarnation {incarnation}"),
        ));
    };
    let meta = view.meta();
    if meta.incarnation > incarnation || meta.dropped {
        let why = if meta.without_log { "has a newer owner" } else { "was dropped" };
        return Err(Refusal::new(Reason::Fenced, format!("the partition {why}")));
    }
    if meta.offset < floor {
        let message = format!(
            "the partition was restored to offset {}, below the owner's floor of {floor}; open the task again",
            meta.offset
        );
        return Err(Refusal::new(Reason::Fenced, message));
    }
    let (offset, epoch) = (meta.offset, meta.epoch);
    let view = view.for_reader_at(stream_time);
    Ok(Source { offset, epoch, snapshot: None, holds_batches: false, view })
}

fn behind(offset: Offset, needed: Offset) -> Refusal {
    let message = format!("the partition is at offset {offset}, and the read needs {needed}");
    Refusal { applied: offset.0, ..Refusal::new(Reason::Behind, message) }
}
