//! Takes a named snapshot, task by task.
//!
//! A task that writes hears of the request from its primary, and takes the snapshot at a commit. One that is idle
//! or stopped calls no node. Its stores are at the log's end, so the log tells its input position.
//!
//! Until all tasks have theirs, the snapshots are incomplete and short-lived. So a command that fails leaves nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use tidemark_client::{Changelog, Client, Error};
use tidemark_env::Env;
use tidemark_protocol::wire::take_snapshot::Step;
use tidemark_protocol::{Name, Offset, PartitionId, wire};
use tokio::sync::Semaphore;

use crate::constants::{
    MAX_TASKS_ASKING_THE_LOG, OWNER_ANSWERS_WITHIN_MS, OWNER_CALLS_WITHIN_MS,
    OWNER_USUALLY_ANSWERS_WITHIN, UNFINISHED_LIFETIME,
};
use crate::job_snapshot::{JobSnapshot, Parts, for_all};
use crate::target::Target;

/// Takes one named snapshot of a job.
pub struct SnapshotTaker<'a> {
    /// For time and for ids.
    pub env: &'a Env,
    /// With an admin's token.
    pub client: &'a Client,
    /// The job's.
    pub log: &'a dyn Changelog,
    /// No complete snapshot of the job may have it.
    pub name: Name,
    /// For how long a task is tried that neither answers nor is at rest.
    pub timeout: Duration,
    /// Takes the stores of such a task where they are, and does not fail. No clone can then be made.
    pub allows_behind: bool,
}

impl SnapshotTaker<'_> {
    /// The partitions that a snapshot of `job` must have.
    pub async fn partitions(&self, job: &Name) -> Result<Vec<PartitionId>, Error> {
        let check = async |partition| match self.client.describe_from_memory(&partition).await? {
            // It exists only while a command fills it, or after one was killed.
            _ if PartitionId::has_records_in_flight(&partition) => Ok(None),
            found if found.exists && found.settings.as_ref().is_some_and(|it| it.without_log) => {
                Err(Error::Invalid(format!(
                    "{partition} has no log: its job takes its snapshots itself"
                )))
            }
            found if !found.exists && found.has_predecessor => {
                Err(Error::absent(&partition, &found))
            }
            found if !found.exists && found.snapshot_count > 0 => {
                self.check_name_in_dropped(&partition).await.map(|()| None)
            }
            found => Ok(found.exists.then_some(partition)),
        };
        let listed = self.client.partitions(job).await?;
        Ok(for_all(listed.into_iter().map(check).collect()).await?.into_iter().flatten().collect())
    }

    /// A name is the whole job's. The partitions that take the snapshot check it themselves.
    async fn check_name_in_dropped(&self, partition: &PartitionId) -> Result<(), Error> {
        let (kept, name) = (self.client.snapshots(partition).await?, &self.name);
        if kept.iter().any(|it| it.is_named(name.as_str())) {
            return Err(Error::Invalid(format!(
                "{partition} was dropped, and has kept a snapshot named {name}: choose another name"
            )));
        }
        Ok(())
    }

    /// Takes it in those `partitions`, and calls `on_task` after each task. The result counts only once it is
    /// [complete](Self::complete).
    pub async fn take(
        &self,
        partitions: &[PartitionId],
        on_task: &(dyn Fn() + Sync),
    ) -> Result<JobSnapshot, Error> {
        let mut tasks = BTreeMap::<_, Vec<_>>::new();
        partitions.iter().for_each(|it| tasks.entry(it.task.index).or_default().push(it.clone()));
        let label = &self.unfinished_label(partitions.len());
        let log_turns = &Semaphore::new(MAX_TASKS_ASKING_THE_LOG);
        let take =
            async |stores| self.take_task(stores, label, log_turns).await.inspect(|_| on_task());
        let parts = for_all(tasks.into_values().map(take).collect()).await?;
        let no_store = || Error::Invalid("the job has no store".into());
        let taken = JobSnapshot::of(parts.into_iter().flatten().collect(), [].into())?;
        let taken = taken.ok_or_else(no_store)?;
        let job = Target::Stores(taken.job.clone(), None);
        taken.within(&job)?.ok_or_else(no_store)
    }

    pub(crate) fn unfinished_label(&self, partitions: usize) -> wire::SnapshotLabel {
        wire::SnapshotLabel {
            name: self.name.to_string(),
            lifetime_ms: UNFINISHED_LIFETIME.as_millis() as u64,
            partitions: partitions as u32,
            cut: None,
        }
    }

    /// [Completes](Self::complete) its first partition alone. Of two commands with one name, only one gets past
    /// this. Otherwise each could complete some partitions, and the name would stand for parts of both.
    pub async fn claim_name(
        &self,
        snapshot: &JobSnapshot,
        lifetime: Option<Duration>,
    ) -> Result<(), Error> {
        let parts = snapshot.parts.clone().into_iter().take(1).collect();
        self.complete(&JobSnapshot { parts, ..snapshot.clone() }, lifetime).await
    }

    /// Marks it complete, with the cuts that it has now. It is released `lifetime` after it was taken.
    pub async fn complete(
        &self,
        snapshot: &JobSnapshot,
        lifetime: Option<Duration>,
    ) -> Result<(), Error> {
        let lifetime_ms = lifetime.map_or(0, |it| it.as_millis().clamp(1, u64::MAX.into()) as u64);
        let complete = async |(partition, part): (PartitionId, wire::Snapshot)| {
            let label = wire::SnapshotLabel { lifetime_ms, ..part.label.unwrap_or_default() };
            self.client
                .take_snapshot(&partition, part.id, label, Step::Complete(wire::Done {}))
                .await
        };
        for_all(snapshot.parts.clone().into_iter().map(complete).collect()).await.map(drop)
    }

    /// The `stores` have one task number. In Kafka Streams they may yet have several owners, one for each subtopology.
    async fn take_task(
        &self,
        mut stores: Vec<PartitionId>,
        label: &wire::SnapshotLabel,
        log_turns: &Semaphore,
    ) -> Result<Parts, Error> {
        let (mut parts, deadline) = (Parts::new(), self.env.now() + self.timeout);
        loop {
            let answers = tokio::select! {
                biased;
                answers = self.ask_owners(&stores, label) => answers?,
                () = self.if_silent_at_rest(&stores, log_turns) => Parts::new(),
            };
            parts.extend(
                answers
                    .iter()
                    .filter(|(_, it)| is_whole(it, &answers))
                    .map(|(a, b)| (a.clone(), b.clone())),
            );
            stores.retain(|store| !parts.contains_key(store));
            if stores.is_empty() {
                return Ok(parts);
            }
            let is_late = self.env.now() >= deadline;
            match self.take_at_rest(&stores, label, log_turns, is_late).await {
                Ok(rest) => return Ok(parts.into_iter().chain(rest).collect()),
                Err(Error::Fenced(_) | Error::Reopen(_)) if !is_late => {}
                Err(Error::Fenced(why)) => {
                    return Err(Error::Retry(format!(
                        "no owner of {} has answered, and {why}. Start the job, or let it finish its \
                         replay. For a snapshot that cannot be cloned, give --allow-behind",
                        stores[0].task
                    )));
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn ask_owners(
        &self,
        stores: &[PartitionId],
        label: &wire::SnapshotLabel,
    ) -> Result<Parts, Error> {
        let request = self.env.random() | 1;
        // The node's reply must come within the timeout too.
        let answer_ms = (self.timeout.as_millis() / 2).min(OWNER_ANSWERS_WITHIN_MS.into()) as u32;
        let ask = async |store, wait_ms| {
            self.client
                .take_snapshot(store, request, label.clone(), Step::AskOwnerMs(wait_ms))
                .await
        };
        let mut states =
            try_join_all(stores.iter().map(|it| ask(it, OWNER_CALLS_WITHIN_MS))).await?;
        // First for the stores that have told an owner, and then for the others of the same owners.
        for is_first in [true, false] {
            let cuts =
                Vec::from_iter(states.iter().filter_map(|it| it.snapshot.as_ref()?.cut().cloned()));
            let is_in_cut =
                |store: &str| cuts.iter().any(|cut| cut.stores.iter().any(|it| it == store));
            let wait = async |(index, state): (usize, wire::SnapshotState)| {
                let store = &stores[index];
                let is_due =
                    if is_first { state.owner_was_told } else { is_in_cut(store.store.as_str()) };
                if is_due && state.snapshot.is_none() {
                    ask(store, answer_ms).await
                } else {
                    Ok(state)
                }
            };
            states = try_join_all(states.into_iter().enumerate().map(wait)).await?;
        }
        Ok(stores
            .iter()
            .zip(states)
            .filter_map(|(store, it)| Some((store.clone(), it.snapshot?)))
            .collect())
    }

    /// An owner that has just stopped may seem to have been told, since its last call is still open. This ends
    /// after a while if the snapshot needs no owner, and otherwise never.
    async fn if_silent_at_rest(&self, stores: &[PartitionId], log_turns: &Semaphore) {
        self.env.sleep(OWNER_USUALLY_ANSWERS_WITHIN).await;
        let turn = log_turns.acquire().await;
        let check = async {
            let found =
                try_join_all(stores.iter().map(|it| self.client.describe_from_memory(it))).await?;
            self.cut_at_rest(stores, &found).await
        };
        if !check.await.is_ok_and(|cut| cut.obstacle.is_empty()) {
            drop(turn);
            std::future::pending().await
        }
    }

    /// Fails as `Fenced` if the stores are behind the log or move, or are ahead of their input. Once it
    /// `is_late` it takes the last, which are enough for a backup, and any if it `allows_behind`.
    async fn take_at_rest(
        &self,
        stores: &[PartitionId],
        label: &wire::SnapshotLabel,
        log_turns: &Semaphore,
        is_late: bool,
    ) -> Result<Parts, Error> {
        let turn = log_turns.acquire().await;
        let found =
            try_join_all(stores.iter().map(|store| self.client.describe_from_memory(store)))
                .await?;
        if let Some((store, found)) = stores.iter().zip(&found).find(|(_, found)| !found.exists) {
            return Err(Error::absent(store, found));
        }
        let cut = match self.cut_at_rest(stores, &found).await {
            Err(Error::Fenced(why)) if is_late && self.allows_behind => {
                try_join_all(
                    stores.iter().zip(&found).map(|(it, found)| self.check_no_gap(it, found)),
                )
                .await?;
                wire::Cut { obstacle: format!("when it was taken, {why}"), ..Default::default() }
            }
            Ok(cut) if !cut.obstacle.is_empty() && !is_late => {
                return Err(Error::Fenced(cut.obstacle));
            }
            cut => cut?,
        };
        drop(turn);
        let names = stores.iter().map(|it| it.store.to_string()).collect();
        let label =
            wire::SnapshotLabel { cut: Some(wire::Cut { stores: names, ..cut }), ..label.clone() };
        let id = self.env.random() | 1;
        let take = async |(store, found): (PartitionId, wire::Description)| {
            let at = Step::At(wire::Accept { epoch: found.epoch, offset: found.applied });
            let state = self.client.take_snapshot(&store, id, label.clone(), at).await?;
            Ok::<_, Error>(state.snapshot.map(|snapshot| (store, snapshot)))
        };
        Ok(try_join_all(stores.iter().cloned().zip(found).map(take))
            .await?
            .into_iter()
            .flatten()
            .collect())
    }

    /// The log's input position goes with the stores as they were `found`, if they lack no record before and after
    /// it is read.
    async fn cut_at_rest(
        &self,
        stores: &[PartitionId],
        found: &[wire::Description],
    ) -> Result<wire::Cut, Error> {
        let checks = stores.iter().zip(found).map(|(store, found)| self.check_at_end(store, found));
        try_join_all(checks).await?;
        let cut = self.log.input_position(&stores[0]).await?;
        let checks =
            stores.iter().zip(found).map(|(store, found)| self.check_unwritten(store, found));
        try_join_all(checks).await?;
        let unknown = || Error::Fenced("its log cannot tell its input position".into());
        let mut cut = cut.ok_or_else(unknown)?;
        if self.log.may_be_ahead(stores, found, &cut).await? {
            cut.obstacle = format!(
                "{} may have had rows of input that it had not committed. Take a snapshot after its \
                 next commit",
                stores[0].task
            );
        }
        Ok(cut)
    }

    async fn check_at_end(
        &self,
        store: &PartitionId,
        found: &wire::Description,
    ) -> Result<(), Error> {
        let extent = self.log.extent(store).await?;
        if found.changelog_id != extent.id.bytes() {
            return Err(Error::Invalid(format!(
                "{store} was built from another log than this one"
            )));
        }
        check_reaches(store, found, extent.end)
    }

    /// A store that is behind is worth a snapshot only if its log can bring it up to date.
    async fn check_no_gap(
        &self,
        store: &PartitionId,
        found: &wire::Description,
    ) -> Result<(), Error> {
        let extent = self.log.extent(store).await?;
        let needed = if found.applied > 0 { extent.intact_from } else { extent.start() };
        if Offset(found.applied + u64::from(found.expects_marker)) < needed {
            return Err(Error::Retry(format!(
                "{store} is at offset {}, but its log is whole only from {needed}, so its snapshot could \
                 never be opened. Start the job first",
                found.applied
            )));
        }
        Ok(())
    }

    /// An open transaction counts too: its offsets may show before its marker does.
    async fn check_unwritten(
        &self,
        store: &PartitionId,
        found: &wire::Description,
    ) -> Result<(), Error> {
        match self.log.written_end(store).await? {
            Some(end) => check_reaches(store, found, end),
            None => self.check_at_end(store, found).await,
        }
    }
}

/// The store may lack only a marker that is due. Any other offset that has no record now may have had a delete.
fn check_reaches(store: &PartitionId, found: &wire::Description, end: Offset) -> Result<(), Error> {
    if Offset(found.applied + u64::from(found.expects_marker)) != end {
        return Err(Error::Fenced(format!(
            "{store} is at offset {} of {end} in its log",
            found.applied
        )));
    }
    Ok(())
}

/// Whether all the stores that took `snapshot` together have it among the `answers`.
fn is_whole(snapshot: &wire::Snapshot, answers: &Parts) -> bool {
    let has_it = |store: &String| {
        answers.iter().any(|(at, it)| at.store.as_str() == store && it.id == snapshot.id)
    };
    snapshot.cut().is_some_and(|cut| cut.stores.iter().all(has_it))
}
