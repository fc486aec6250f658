//! The map from a partition's name to the node's replica of it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::atomic::{
    AtomicUsize,
    Ordering::{Relaxed, SeqCst},
};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::{Mutex, RwLock};
use tidemark_cluster::Role;
use tidemark_protocol::{Invalid, Name, PartitionId, Reason, Records, Refusal, TaskId, wire};
use tidemark_tree::{Error, Forest};
use tokio::sync::Notify;

use super::shortage::Shortage;
use super::{Replica, UnknownPartitions};
use crate::Config;
use crate::constants::{
    CROWDED_MEMORY_PER_REPLICA, FEW_REPLICAS, FEW_REPLICAS_PART, NAME_BYTES_PER_REPLICA,
    NEW_REPLICA_BYTES, RECLAIMED_FILES_PART, RECLAIMED_REPLICAS,
};
use crate::membership::Membership;
use crate::primary::PrimaryPartition;
use crate::refusals::refusal;

type Tasks = BTreeMap<u32, Vec<Arc<Replica>>>;

/// Who names a partition. Operators and other nodes count as owners.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Asker {
    Owner,
    Reader,
}

pub(crate) struct Registry {
    pub(super) forest: Forest,
    address: String,
    memory_bytes: u64,
    max_replicas: usize,
    jobs: RwLock<BTreeMap<Name, Tasks>>,
    /// How many replicas `jobs` has, and the most that it had when some were made to give way.
    len: AtomicUsize,
    crowded_len: AtomicUsize,
    /// The sum of their [`PartitionId::long_name_bytes`].
    long_name_bytes: AtomicUsize,
    /// Those that have worked since the last sample. Weak, so that they can be evicted.
    worked: Mutex<Vec<Weak<Replica>>>,
    pub unknown: Mutex<UnknownPartitions>,
    pub(super) shortage: Mutex<Shortage>,
    /// A segment was refused, since there is no memory to commit its partition's list of files.
    pub no_room_to_commit: Arc<Notify>,
    /// Set once the node has one. It is weak, since the member reports on this.
    pub member: OnceLock<Weak<Membership>>,
}

impl Registry {
    pub fn new(forest: Forest, config: &Config) -> Self {
        let (memory_bytes, max_replicas) = (config.tree.memory_bytes, config.max_replicas);
        let (jobs, len, crowded_len, long_name_bytes, unknown, shortage, member) =
            Default::default();
        Self {
            forest,
            address: config.cluster.address.clone(),
            memory_bytes,
            max_replicas,
            jobs,
            len,
            crowded_len,
            long_name_bytes,
            worked: Mutex::default(),
            unknown,
            shortage,
            no_room_to_commit: Arc::default(),
            member,
        }
    }

    /// The node's replica, which may be a new one with nothing loaded. This counts as a use.
    pub fn find(&self, job: &str, store: &str, task: u32) -> Result<Arc<Replica>, Refusal> {
        self.find_for(Asker::Owner, job, store, task)
    }

    /// The same for a request that any reader can make, and that creates nothing. Other replicas give
    /// way to it only if its partition exists. `None` if it does not, and there is no room to note that.
    pub async fn find_for_reader(
        &self,
        job: &str,
        store: &str,
        task: u32,
    ) -> Result<Option<Arc<Replica>>, Refusal> {
        let refusal = match self.find_for(Asker::Reader, job, store, task) {
            Err(refusal) if refusal.reason() == Reason::Busy => refusal,
            found => return found.map(Some),
        };
        let id = PartitionId::new(job, store, task)?;
        // No other gives way to a job that has named many, so that is not worth a GET.
        if self.unknown.lock().of_job(&id.task.job) < FEW_REPLICAS {
            if let Ok(None) = Box::pin(self.forest.inspect(id.clone())).await {
                return Ok(None);
            }
            self.shortage.lock().note_refused(&id.task, true);
        }
        Err(refusal)
    }

    fn find_for(
        &self,
        asker: Asker,
        job: &str,
        store: &str,
        task: u32,
    ) -> Result<Arc<Replica>, Refusal> {
        let replica = match self.existing(job, store, task) {
            Some(replica) => replica,
            None => {
                let id = PartitionId::new(job, store, task)?;
                let mut unknown = self.unknown.lock();
                self.admit(asker, &id.task, &unknown)?;
                unknown.check_limit(&id.task.job)?;
                let mut jobs = self.jobs.write();
                let stores = jobs.entry(id.task.job.clone()).or_default().entry(task).or_default();
                among(stores, store).unwrap_or_else(|| {
                    unknown.add(&id.task.job);
                    self.len.fetch_add(1, Relaxed);
                    self.long_name_bytes.fetch_add(id.long_name_bytes(), Relaxed);
                    let replica = Replica::new(id.clone(), self.forest.tree(id));
                    stores.push_mut(Arc::new(replica)).clone()
                })
            }
        };
        replica.note_use();
        Ok(replica)
    }

    /// Whether the task may have another replica. What one holds beside its rows and filters can be
    /// neither evicted nor flushed.
    fn admit(
        &self,
        asker: Asker,
        task: &TaskId,
        unknown: &UnknownPartitions,
    ) -> Result<(), Refusal> {
        let member = self.member.get().and_then(Weak::upgrade);
        let role = member.as_ref().map_or(Role::None, |member| member.role(task));
        let is_primary = matches!(role, Role::Primary(_));
        // The job's other new ones may have yet to take theirs.
        let has_room = self.has_room(&task.job, unknown.of_job(&task.job) + 1);
        let is_to_serve = self.is_to_serve(task);
        let mut shortage = self.shortage.lock();
        let is_barred = !is_to_serve && shortage.bars_standbys(&task.job);
        if has_room && !is_barred && !shortage.yields(&task.job, is_to_serve) {
            return Ok(());
        }
        if role != Role::None {
            shortage.is_full |= self.is_full();
            shortage.note_refused(task, is_to_serve && asker == Asker::Owner);
        }
        // An owner that is told to wait would never look for the node that has room.
        Err(match member.filter(|_| !is_primary) {
            Some(member) => member.not_primary(task),
            None => Refusal::new(Reason::Busy, "the node has no memory for another partition"),
        })
    }

    fn has_room(&self, job: &Name, new_replicas: usize) -> bool {
        let replicas =
            |tasks: &Tasks| tasks.values().take(FEW_REPLICAS).map(Vec::len).sum::<usize>();
        let has_few = self.jobs.read().get(job).map_or(0, replicas) < FEW_REPLICAS;
        // Evicted replicas mostly leave holes in pages that are still in use. No measurement finds
        // that room, but new replicas fill it. They may take the reserve, in case they do not.
        let fills_holes = self.len.load(Relaxed) < self.crowded_len.load(Relaxed);
        let size_bytes = new_replicas as u64 * NEW_REPLICA_BYTES;
        // The ledger cannot tell replicas from a flood that passes, so it lets them into the reserve. It is
        // their number that keeps them from staying there.
        let len = self.counted_len();
        let spared = || {
            let firsts: usize =
                self.jobs.read().values().map(|it| replicas(it).min(FEW_REPLICAS)).sum();
            (firsts + usize::from(has_few)).min(self.max_replicas / FEW_REPLICAS_PART)
        };
        (len < self.max_replicas || len < self.max_replicas + spared())
            && self.forest.can_cede_memory(size_bytes, has_few || fills_holes)
    }

    /// What counts toward the most replicas that the node keeps.
    fn counted_len(&self) -> usize {
        self.len.load(Relaxed) + self.long_name_bytes.load(Relaxed) / NAME_BYTES_PER_REPLICA
    }

    /// What new replicas have only reserved does not count, since they may not exist.
    fn is_full(&self) -> bool {
        self.counted_len() >= self.max_replicas
            || !self.forest.can_cede_memory(FEW_REPLICAS as u64 * NEW_REPLICA_BYTES, false)
    }

    /// Whether replicas have taken even the reserve. They grow after they are admitted: each SST has
    /// a description, which cannot be evicted.
    fn is_overgrown(&self) -> bool {
        self.len.load(Relaxed) as u64 * CROWDED_MEMORY_PER_REPLICA >= self.memory_bytes
            && !self.forest.can_cede_memory(0, true)
    }

    /// Refuses the segments of the jobs with most replicas, while those have outgrown the node, and any
    /// for whose files it has no room.
    pub fn admit_segment(&self, replica: &Replica, records: &Records) -> Result<(), Refusal> {
        let task = &replica.id.task;
        let is_large = self.shortage.lock().is_large(&task.job);
        if is_large && self.is_overgrown() {
            return Err(Refusal::new(Reason::Busy, "the node's memory is full of partitions"));
        }
        let checked = replica.tree.check_room_for_files(records);
        if checked == Err(Error::NoRoom) {
            self.no_room_to_commit.notify_waiters();
        }
        checked.inspect_err(|error| self.note_failure(task, error)).map_err(refusal)
    }

    /// If the task lacks room for its files, standbys give way to it, or else the planner moves it.
    pub fn note_failure(&self, task: &TaskId, error: &Error) {
        if *error == Error::TooManyFiles && self.is_to_serve(task) {
            self.shortage.lock().note_too_many_files(task);
        }
    }

    /// Whether the placement makes this node the task's primary, or the target of its move.
    pub(super) fn is_to_serve(&self, task: &TaskId) -> bool {
        self.member.get().and_then(Weak::upgrade).is_some_and(|member| {
            matches!(member.role(task), Role::Primary(_))
                || member.move_target(task).is_some_and(|target| target == self.address)
        })
    }

    /// Whether all replicas were wanted at their last review, none has come since, and none lacks room.
    pub fn is_calm(&self) -> bool {
        let has_unknown = self.unknown.lock().total() > 0;
        !has_unknown && !self.is_overgrown() && self.shortage.lock().is_over()
    }

    pub(super) fn is_due_for_claim(&self, replica: &Replica) -> bool {
        self.member.get().and_then(Weak::upgrade).is_some_and(|it| replica.is_due_for_claim(&it))
    }

    /// Evicts replicas for the sake of the primaries that were refused since the last call, or because
    /// they have outgrown the node.
    pub fn reclaim(&self) {
        let count =
            |(job, tasks): (&Name, &Tasks)| (job.clone(), tasks.values().map(Vec::len).sum());
        let counts: BTreeMap<_, usize> = self.jobs.read().iter().map(count).collect();
        // Any reader can name partitions that do not exist. No other gives way to those.
        let unknown = self.unknown.lock().clone();
        self.shortage.lock().forget_refused(|job| unknown.of_job(job) >= FEW_REPLICAS);
        let neediest = self.shortage.lock().neediest(&counts);
        let lacks_room = neediest.is_some_and(|job| {
            let demand = self.shortage.lock().demand(&job);
            !self.has_room(&job, unknown.of_job(&job) + demand)
        });
        let is_overgrown = self.is_overgrown();
        let has_many_unknown =
            (lacks_room || is_overgrown) && unknown.total() >= RECLAIMED_REPLICAS;
        if has_many_unknown {
            self.shortage.lock().forget_refused(|_| true);
        }
        let refused = self.shortage.lock().review(&counts, lacks_room);
        let must_shrink =
            self.shortage.lock().review_growth(&counts, is_overgrown && !has_many_unknown);
        let evicted = match () {
            () if has_many_unknown => self.evict_unknown(),
            () if lacks_room || must_shrink => self.evict_yielding(),
            () => 0,
        };
        if must_shrink {
            self.crowded_len.store(0, Relaxed);
        } else if evicted > 0 {
            self.crowded_len.fetch_max(counts.values().sum(), Relaxed);
        }
        let (is_full, mut stalled) = (self.is_full(), self.shortage.lock().review_files());
        if !stalled.is_empty() && self.evict_for_files() {
            stalled.clear();
        }
        let mut shortage = self.shortage.lock();
        shortage.is_full = shortage.is_full && (is_full || evicted > 0) || !stalled.is_empty();
        shortage.unserved = if is_full && evicted == 0 { refused } else { Vec::new() };
        shortage.unserved.extend(stalled);
    }

    /// Evicts the standbys that have most files, and says whether there were any. Primaries stay, so that what
    /// does not fit can still be read.
    fn evict_for_files(&self) -> bool {
        let mut replicas = self.all();
        replicas.retain(|it| {
            let task = &it.id.task;
            it.tree.file_list_bytes() > 0
                && !self.forest.has_few_files(&task.job)
                && !self.is_to_serve(task)
        });
        replicas.sort_by_cached_key(|replica| Reverse(replica.tree.file_list_bytes()));
        let mut freed_bytes = 0;
        for replica in replicas {
            if freed_bytes < self.forest.file_list_room_bytes() / RECLAIMED_FILES_PART
                && self.evict(&replica)
            {
                freed_bytes += replica.tree.file_list_bytes();
                self.shortage.lock().bar_standbys(&replica.id.task.job);
            }
        }
        freed_bytes > 0
    }

    fn evict_unknown(&self) -> usize {
        let is_unknown = |replica: &&Arc<Replica>| {
            replica.tree.view().is_none() && !replica.primary().is_some_and(|it| it.exists())
        };
        self.all().iter().filter(is_unknown).filter(|replica| self.evict(replica)).count()
    }

    /// Standbys go first, and of either kind the least recently used. The owner of an evicted primary
    /// sends its tail again.
    fn evict_yielding(&self) -> usize {
        let with_role = |replica: Arc<Replica>| (self.is_to_serve(&replica.id.task), replica);
        let mut replicas: Vec<_> = self.all().into_iter().map(with_role).collect();
        {
            let shortage = self.shortage.lock();
            replicas.retain(|(is_primary, it)| shortage.yields(&it.id.task.job, *is_primary));
        }
        replicas.sort_by_cached_key(|(is_primary, it)| (*is_primary, *it.last_used.lock()));
        replicas.iter().filter(|(_, replica)| self.evict(replica)).take(RECLAIMED_REPLICAS).count()
    }

    /// How many tasks wait for memory that the node cannot give them.
    pub fn unserved_tasks(&self) -> usize {
        self.shortage.lock().unserved.len()
    }

    /// The node's replica, if it has one.
    pub fn existing(&self, job: &str, store: &str, task: u32) -> Option<Arc<Replica>> {
        among(self.jobs.read().get(job)?.get(&task)?, store)
    }

    /// As [`Registry::find`], for the partition that a request names.
    pub fn named(&self, partition: Option<&wire::Partition>) -> Result<Arc<Replica>, Refusal> {
        let partition = partition.ok_or_else(|| Invalid::new("the request names no partition"))?;
        self.find(&partition.job, &partition.store, partition.task)
    }

    /// Whether all of the task's replicas are idle. This does not count as a use.
    pub(super) fn is_idle(&self, task: &TaskId) -> bool {
        let jobs = self.jobs.read();
        let stores = jobs.get(&task.job).and_then(|tasks| tasks.get(&task.index));
        stores.is_some_and(|stores| stores.iter().all(|replica| replica.is_idle()))
    }

    /// Whether this node has claimed the partition. This does not count as a use.
    pub fn is_primary(&self, id: &PartitionId) -> bool {
        let jobs = self.jobs.read();
        let stores = jobs.get(&id.task.job).and_then(|tasks| tasks.get(&id.task.index));
        let replica = stores.into_iter().flatten().find(|it| it.id == *id).cloned();
        drop(jobs);
        replica.is_some_and(|replica| replica.primary().is_some())
    }

    /// In order of their tasks.
    pub fn all(&self) -> Vec<Arc<Replica>> {
        self.jobs.read().values().flat_map(Tasks::values).flatten().cloned().collect()
    }

    /// The same, of some tasks. The other replicas are not touched.
    pub fn of_tasks(&self, is_wanted: impl Fn(&TaskId) -> bool) -> Vec<Arc<Replica>> {
        let mut replicas = Vec::new();
        for (job, tasks) in &*self.jobs.read() {
            let mut task = TaskId { job: job.clone(), index: 0 };
            for (&index, stores) in tasks {
                task.index = index;
                replicas.extend_from_slice(if is_wanted(&task) { stores } else { &[] });
            }
        }
        replicas
    }

    pub fn len(&self) -> usize {
        self.len.load(Relaxed)
    }

    /// Those of the tasks from `first` on, until it has `count`. Also gives the task after them, if there is one.
    pub fn page(
        &self,
        first: Option<&TaskId>,
        count: usize,
    ) -> (Vec<Arc<Replica>>, Option<TaskId>) {
        let (jobs, mut page) = (self.jobs.read(), Vec::new());
        let from = first.map_or(Bound::Unbounded, |task| Bound::Included(&task.job));
        for (job, tasks) in jobs.range::<Name, _>((from, Bound::Unbounded)) {
            let from = first.filter(|task| task.job == *job).map_or(0, |task| task.index);
            for (&index, stores) in tasks.range(from..) {
                if page.len() >= count {
                    return (page, Some(TaskId { job: job.clone(), index }));
                }
                page.extend_from_slice(stores);
            }
        }
        (page, None)
    }

    /// Counts rows that were read or written.
    pub fn add_work(&self, replica: &Arc<Replica>, rows: usize) {
        replica.work.add(rows);
        if !replica.has_worked.load(Relaxed) && !replica.has_worked.swap(true, Relaxed) {
            self.worked.lock().push(Arc::downgrade(replica));
        }
    }

    /// Those that have worked since the last call.
    pub fn take_worked(&self) -> Vec<Arc<Replica>> {
        let worked = std::mem::take(&mut *self.worked.lock());
        let worked = Vec::from_iter(worked.iter().filter_map(Weak::upgrade));
        worked.iter().for_each(|replica| replica.has_worked.store(false, SeqCst));
        worked
    }

    pub fn primaries(&self) -> Vec<Arc<PrimaryPartition>> {
        self.all().iter().filter_map(|replica| replica.primary()).collect()
    }

    /// Removes the replica unless a request is using it, so that a partition never has two on one
    /// node. Returns whether it is gone.
    pub fn evict(&self, replica: &Arc<Replica>) -> bool {
        let (task, mut jobs) = (&replica.id.task, self.jobs.write());
        // One reference is the map's, and one is the caller's.
        if Arc::strong_count(replica) > 2 {
            return false;
        }
        let Some(tasks) = jobs.get_mut(&task.job) else { return true };
        let Some(stores) = tasks.get_mut(&task.index) else { return true };
        let evicted = stores.extract_if(.., |other| Arc::ptr_eq(other, replica)).count();
        self.len.fetch_sub(evicted, Relaxed);
        self.long_name_bytes.fetch_sub(evicted * replica.id.long_name_bytes(), Relaxed);
        if stores.is_empty() {
            tasks.remove(&task.index);
        }
        if tasks.is_empty() {
            jobs.remove(&task.job);
        }
        drop(jobs);
        replica.primary().inspect(|primary| primary.end());
        true
    }
}

fn among(replicas: &[Arc<Replica>], store: &str) -> Option<Arc<Replica>> {
    replicas.iter().find(|replica| replica.id.store.as_str() == store).cloned()
}
