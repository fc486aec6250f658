//! A node's handle: it commits through its present member's writer, and reads any partition's last commit.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use futures::future::{BoxFuture, join};
use parking_lot::Mutex;
use tidemark_env::{Backoff, Env, Pool, Spawned};
use tidemark_limits::SingleFlight;
use tidemark_protocol::{PartitionId, TaskId};
use tidemark_storage::{Error as StorageError, Storage};

use crate::constants::{BACKOFF, LONGEST_LISTING, MIRROR_KEPT, READ_TIMEOUT, WINDOWS_KEPT};
use crate::entry::{Entries, Entry};
use crate::error::Error;
use crate::folder::{Outline, authors};
use crate::ledger::{Ledger, Report};
use crate::memory::TakeMemory;
use crate::migration::OldManifests;
use crate::mirror::{Mirror, Mirrors, last_holder};
use crate::names::Author;
use crate::piece::Piece;
use crate::roster::{Roster, slot_of};
use crate::seal::is_sealed;
use crate::standalone::take_over;
use crate::windows::Windows;
use crate::writer::{Claim, Writer};

/// Reads the placement, and has [`Bundles::follow`] it. True if that is then as new as storage's was at the call.
pub type RefreshRoster = Box<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>;

/// Cheap to clone.
#[derive(Clone)]
pub struct Bundles(Arc<Shared>);

struct Shared {
    env: Env,
    storage: Storage,
    /// A tool has no placement, and writes nothing unless it claims.
    is_tool: bool,
    /// Locked while a tool takes the bucket over. `None` unless it may.
    taking_over: Option<tokio::sync::Mutex<()>>,
    mirrors: Arc<Mirrors>,
    windows: Arc<Windows>,
    /// The writer's is never older, since both change under this lock.
    roster: Mutex<Arc<Roster>>,
    refresh_roster: OnceLock<RefreshRoster>,
    old: Arc<OnceLock<Box<dyn OldManifests>>>,
    roster_reads: SingleFlight<bool>,
    writer: Mutex<Option<Arc<Writer>>>,
    writing: Mutex<Option<Spawned<()>>>,
    /// Each gives the member that had no seal.
    seal_reads: SingleFlight<Result<Option<Author>, StorageError>>,
    _expiry: Spawned<()>,
}

/// A partition's last commit.
#[derive(Clone, Debug, Default)]
pub struct Found {
    /// `None` if it has never had one.
    pub entry: Option<Arc<Entry>>,
    /// The next primary may start from the commit before. Only a tool is given such a one: a node waits.
    pub is_in_doubt: bool,
}

/// The entries of some slots.
#[derive(Default)]
struct Slots {
    entries: BTreeMap<u32, Arc<Entries>>,
    is_in_doubt: bool,
    /// No bundle has one of them.
    is_unclaimed: bool,
}

impl Bundles {
    /// For a node. Makes no request.
    pub fn new(env: Env, storage: &Storage) -> Self {
        Self::of(env, storage, false, None)
    }

    /// For a tool that reads the bucket, whether or not its cluster runs.
    pub fn for_tool(env: Env, storage: &Storage) -> Self {
        Self::of(env, storage, true, None)
    }

    /// For tests and benchmarks on a bucket without a cluster. It reads as a tool does, and its first claim seals all
    /// other writers, as does the first after it has been sealed itself. Its commits are not paced.
    pub fn standalone(env: Env, storage: &Storage) -> Self {
        Self::of(env, storage, true, Some(Default::default()))
    }

    fn of(
        env: Env,
        storage: &Storage,
        is_tool: bool,
        taking_over: Option<tokio::sync::Mutex<()>>,
    ) -> Self {
        let storage = storage.with_limiter();
        let mirrors = Arc::new(Mirrors::new(env.clone(), storage.clone(), !is_tool));
        let windows = Arc::new(Windows::new(env.clone(), storage.clone(), mirrors.memory.clone()));
        let expiry = expiry_loop(env.clone(), Arc::downgrade(&mirrors), Arc::downgrade(&windows));
        Self(Arc::new(Shared {
            _expiry: env.spawn_on(Pool::Storage, expiry),
            env,
            storage,
            is_tool,
            taking_over,
            mirrors,
            windows,
            roster: Mutex::default(),
            refresh_roster: OnceLock::new(),
            old: Arc::default(),
            roster_reads: SingleFlight::default(),
            writer: Mutex::default(),
            writing: Mutex::default(),
            seal_reads: SingleFlight::default(),
        }))
    }

    /// Gives it the way to read the placement.
    pub fn connect(&self, refresh: RefreshRoster) {
        self.0.refresh_roster.get_or_init(|| refresh);
    }

    /// Gives it the way to the manifests of earlier formats.
    pub fn connect_old(&self, old: Box<dyn OldManifests>) {
        self.0.old.get_or_init(|| old);
    }

    /// Gives it the way to the node's memory budget.
    pub fn connect_memory(&self, budget_bytes: u64, take: TakeMemory) {
        self.0.mirrors.memory.budget.get_or_init(|| (budget_bytes, take));
    }

    /// Reads a member's highest bundle for its terms. It writes nothing.
    pub async fn outline(&self, author: Author) -> Result<Outline, Error> {
        self.0.mirrors.outline(author).await
    }

    /// Whether the bucket has had an earlier format, by the last placement that it was given.
    pub fn is_migrated(&self) -> bool {
        self.0.roster.lock().is_migrated
    }

    /// Takes the newest placement. A slot that it releases takes no commit after this call.
    pub fn follow(&self, roster: Roster) {
        let mut known = self.0.roster.lock();
        *known = Arc::new(roster);
        self.writer().into_iter().for_each(|writer| writer.follow(known.clone()));
    }

    /// Commits as `author` from now on, whose first bundle is [stored](crate::register).
    pub fn start(&self, author: Author) {
        let Shared { env, storage, mirrors, windows, .. } = &*self.0;
        let (writer, roster) =
            (Arc::new(Writer::new(env.clone(), storage.clone(), author)), self.0.roster.lock());
        writer.follow(roster.clone());
        let (own, mirrors, windows) = (writer.clone(), mirrors.clone(), windows.clone());
        let old = self.0.old.clone();
        let task =
            env.spawn_on(Pool::Storage, async move { own.run(&mirrors, &windows, &old).await });
        self.stop();
        *self.0.writer.lock() = Some(writer);
        *self.0.writing.lock() = Some(task);
    }

    /// Ends the commits of the present member.
    pub fn stop(&self) {
        self.writer().into_iter().for_each(|writer| writer.stop());
        *self.0.writing.lock() = None;
    }

    /// Whether those have ended, as when it has found its seal.
    pub fn is_stopped(&self) -> bool {
        !self.writer().is_ok_and(|writer| !writer.ledger.lock().is_stopped)
    }

    /// By the last placement that it was given.
    pub fn report(&self) -> Report {
        self.writer().map(|writer| writer.ledger.lock().report()).unwrap_or_default()
    }

    /// Waits until this member has the partition's slot, and its earlier commits are confirmed. Gives the last of
    /// those, if any. It writes nothing.
    pub async fn claim(
        &self,
        partition: &PartitionId,
    ) -> Result<(Claim, Option<Arc<Entry>>), Error> {
        if let Some(lock) = &self.0.taking_over {
            let _only_one = lock.lock().await;
            Box::pin(self.take_over_unless_writing()).await?;
        }
        self.writer()?.claim(partition).await
    }

    /// For tests: makes `manifest` the partition's last, with no pieces.
    pub async fn plant(&self, partition: &PartitionId, manifest: Bytes) -> Result<(), Error> {
        let (claim, _) = self.claim(partition).await?;
        let commit = claim.commit(manifest, BTreeSet::new(), BTreeMap::new())?;
        self.allow_objects(partition).await?;
        commit.confirmed().await
    }

    async fn take_over_unless_writing(&self) -> Result<(), Error> {
        let Shared { env, storage, .. } = &*self.0;
        if self.is_stopped() || is_sealed(storage, self.writer()?.author).await? {
            let (author, roster) = take_over(env, storage, &self.0.mirrors).await?;
            self.follow(roster);
            self.start(author);
            self.writer()?.hurry_for_good();
        }
        Ok(())
    }

    /// Keeps a small file of `task` in the next bundle, unless that has enough of them. It lasts as long as the handle,
    /// or as a commit names it. The `charge` for its memory is dropped once that bundle is confirmed.
    pub fn stage(
        &self,
        task: &TaskId,
        bytes: &[u8],
        charge: impl Send + Sync + 'static,
    ) -> Option<Arc<Piece>> {
        let writer = self.writer().ok()?;
        let piece = writer.ledger.lock().stage(task, bytes, Box::new(charge), self.0.env.now())?;
        writer.wanted.notify_one();
        Some(piece)
    }

    /// Has bundles follow each other faster for a moment, since a task waits for a claim, an open or its flushes. Call
    /// it before the commit.
    pub fn hurry(&self) {
        self.writer().into_iter().for_each(|writer| writer.hurry());
    }

    /// The same, and it ends a pause that has begun, since a task stands still.
    pub fn hurry_at_once(&self) {
        self.writer().into_iter().for_each(|writer| writer.hurry_at_once());
    }

    /// Call it before a file of a claimed partition is uploaded as an object of its own. See [`Entry::has_objects`].
    pub async fn allow_objects(&self, partition: &PartitionId) -> Result<(), Error> {
        let writer = self.writer()?;
        let number = writer.ledger.lock().allow_objects(partition)?;
        writer.wanted.notify_one();
        writer.until_confirmed(number).await
    }

    /// Reads both copies of the bundles in which this member has the partition. A damaged one is replaced in seconds.
    pub async fn scrub(&self, partition: &PartitionId) -> Result<(), Error> {
        let writer = self.writer()?;
        let entry = writer.ledger.lock().entry(partition).flatten().unwrap_or_default();
        writer.scrubber().read_those_of(&entry).await
    }

    /// The partition's last commit, as of some moment during this call.
    pub async fn read(&self, partition: &PartitionId) -> Result<Found, Error> {
        if self.0.is_tool {
            let slots =
                self.read_as_tool(|count| Vec::from_iter(slot_of(&partition.task, count))).await?;
            let old = self.0.old.get().filter(|_| slots.is_unclaimed || slots.entries.is_empty());
            if let Some(old) = old
                && old.list().await?.contains(partition)
            {
                let why = "the partition has an earlier format, and no node has migrated it yet";
                return Err(Error::Unavailable(why.into()));
            }
            let entry = slots.entries.values().find_map(|entries| entries.get(partition).cloned());
            return Ok(Found { entry, is_in_doubt: slots.is_in_doubt });
        }
        let read = async || {
            let roster = self.roster()?;
            let slot = slot_of(&partition.task, roster.slots.len()).expect("it has slots");
            match self.read_own(&[slot], |ledger| ledger.entry(partition).flatten()).await? {
                Some(entry) => Ok(entry),
                None => Ok(self.read_slots(&roster, &[slot]).await?[&slot].get(partition).cloned()),
            }
        };
        Ok(Found { entry: self.patiently(read).await?, is_in_doubt: false })
    }

    /// The commit that was the partition's last when this call began, or a later one, which may never count. That is
    /// enough to rule out a drop. Unlike [`Bundles::read`] it waits for no takeover, and reads the placement beside the
    /// listings. `None` if there is no such commit, or if it cannot tell at once.
    pub async fn peek(&self, partition: &PartitionId) -> Option<Arc<Entry>> {
        let (began, writer, roster) = (self.0.env.now(), self.writer().ok()?, self.roster().ok()?);
        let slot = slot_of(&partition.task, roster.slots.len())?;
        let others =
            |it: &Roster| it.holders_of(slot).into_iter().filter(|it| it.0 != writer.author);
        let floors = Vec::from_iter(others(&roster));
        let (mirrors, is_fresh) =
            join(self.0.mirrors.all_fresh(&floors), self.refresh_roster()).await;
        let (mirrors, ledger) = (mirrors.ok()?, writer.ledger.lock());
        // The placement may have changed before a listing. A live source then drops the slot, and the bundles of any
        // other outlast the longest listing.
        let has_slot = |(author, floor)| {
            let mirror = mirrors.iter().find(|it| it.author == author);
            mirror.is_some_and(|it| it.head >= floor && it.terms.contains_key(&slot))
        };
        let is_whole = others(&ledger.roster).all(has_slot) && !ledger.is_stopped;
        if !is_fresh || !is_whole || self.0.env.now() - began > LONGEST_LISTING {
            return None;
        }
        match (ledger.latest(slot, partition), last_holder(&mirrors, slot)) {
            (Some((own, entry)), other) if other.is_none_or(|(term, _)| term < own) => entry,
            (_, other) => other?.1.entries(slot).ok()?.get(partition).cloned(),
        }
    }

    /// As [`Bundles::read`], but without a request if this member has the slot, or has had it. A file that this
    /// member has stopped naming is named by no later commit either.
    pub async fn read_nearby(&self, partition: &PartitionId) -> Result<Option<Arc<Entry>>, Error> {
        match self.writer().ok().and_then(|writer| writer.ledger.lock().entry(partition)) {
            Some(own) => Ok(own),
            None => Ok(Box::pin(self.read(partition)).await?.entry),
        }
    }

    /// The partition's last commit that this node has made, or has read within a minute. It takes no request.
    pub fn at_hand(&self, partition: &PartitionId) -> Option<Arc<Entry>> {
        let own = self.writer().ok().and_then(|writer| writer.ledger.lock().entry(partition));
        own.flatten().or_else(|| {
            let mirrors = self.0.mirrors.at_hand();
            let slot =
                slot_of(&partition.task, mirrors.iter().map(|it| it.slot_count).max()? as usize)?;
            last_holder(&mirrors, slot)?.1.entries(slot).ok()?.get(partition).cloned()
        })
    }

    /// For [`Piece::read`], if nobody waits: reads a range of a bundle together with its neighbours.
    pub async fn get_shared(&self, path: String, range: Range<u64>) -> Result<Bytes, StorageError> {
        self.0.windows.get(path, range).await
    }

    /// Whether that has the byte at `offset`, or is fetching it.
    pub fn has_shared(&self, path: &str, offset: u64) -> bool {
        self.0.windows.has(path, offset)
    }

    /// Shows `visit` every partition that has had a commit, of these `slots` or of all. It may see some twice.
    pub async fn partitions(
        &self,
        slots: Option<&BTreeSet<u32>>,
        visit: impl Fn(&PartitionId),
    ) -> Result<(), Error> {
        let among = |count: usize| {
            Vec::from_iter((0..count as u32).filter(|it| slots.is_none_or(|all| all.contains(it))))
        };
        let visit_all = |entries: BTreeMap<u32, Arc<Entries>>| {
            entries.values().flat_map(|it| it.keys()).for_each(&visit);
        };
        if self.0.is_tool {
            return self.read_as_tool(among).await.map(|slots| visit_all(slots.entries));
        }
        let read = async || {
            let (roster, me) = (self.roster()?, self.writer().ok().map(|writer| writer.author));
            let is_own = |&slot: &u32| {
                let given = roster.slots[slot as usize];
                Some(given.primary) == me && !given.is_releasing
            };
            let (own, mut others): (Vec<_>, Vec<_>) =
                among(roster.slots.len()).into_iter().partition(is_own);
            let list =
                |ledger: &Ledger| own.iter().flat_map(|&it| ledger.partitions(it)).for_each(&visit);
            if self.read_own(&own, list).await?.is_none() {
                others.extend(&own);
            }
            self.read_slots(&roster, &others).await.map(visit_all)
        };
        self.patiently(read).await
    }

    fn writer(&self) -> Result<Arc<Writer>, Error> {
        self.0.writer.lock().clone().ok_or(Error::Superseded)
    }

    fn roster(&self) -> Result<Arc<Roster>, Error> {
        let roster = Some(self.0.roster.lock().clone()).filter(|it| !it.slots.is_empty());
        roster.ok_or_else(|| Error::Unavailable("this node has not joined a cluster yet".into()))
    }

    /// By a request that began after this call. False if that has failed.
    async fn refresh_roster(&self) -> bool {
        let refresh = async { self.0.refresh_roster.get().expect("it was given a roster")().await };
        self.0.roster_reads.run_fresh(Box::pin(refresh)).await
    }

    /// Repeats `read` for a while if it is unavailable.
    async fn patiently<T, F>(&self, read: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (env, mut why) = (&self.0.env, "object storage is slow to answer".to_owned());
        let insist = async {
            let mut backoff = Backoff::new(BACKOFF[0], BACKOFF[1] / 4);
            loop {
                match read().await {
                    Err(Error::Unavailable(error)) => why = error,
                    outcome => return outcome,
                }
                backoff.wait(env).await;
            }
        };
        let outcome = env.timeout(READ_TIMEOUT, Box::pin(insist)).await;
        outcome.unwrap_or(Err(Error::Unavailable(why)))
    }

    /// Has `look` read from memory, if these slots are this member's. While it has no seal and has not released them,
    /// nobody else has committed anything.
    async fn read_own<T>(
        &self,
        slots: &[u32],
        look: impl Fn(&Ledger) -> T,
    ) -> Result<Option<T>, Error> {
        let Ok(writer) = self.writer() else { return Ok(None) };
        let has_all = |ledger: &Ledger| {
            slots.iter().try_fold(true, |all, &it| ledger.has_claimed(it).map(|has| has && all))
        };
        match writer.wait_for(|ledger| Ok(has_all(ledger)?.then_some(()))).await {
            Err(Error::Superseded) => return Ok(None),
            claimed => claimed?,
        }
        let seen = {
            let ledger = writer.ledger.lock();
            (has_all(&ledger) == Ok(true)).then(|| look(&ledger))
        };
        let unsealed = async {
            Ok((!is_sealed(&self.0.storage, writer.author).await?).then_some(writer.author))
        };
        let unsealed = self.0.seal_reads.run_fresh(Box::pin(unsealed)).await?;
        Ok(seen.filter(|_| unsealed == Some(writer.author)))
    }

    /// From the bundles of their primaries and sources. That counts only if the placement still names the same ones
    /// afterwards: a source may have dropped a slot, or have been deleted.
    async fn read_slots(
        &self,
        roster: &Roster,
        slots: &[u32],
    ) -> Result<BTreeMap<u32, Arc<Entries>>, Error> {
        if slots.is_empty() {
            return Ok(BTreeMap::new());
        }
        let mut floors = BTreeMap::<Author, u64>::new();
        for (author, floor) in slots.iter().flat_map(|&slot| roster.holders_of(slot)) {
            floors.entry(author).and_modify(|it| *it = floor.max(*it)).or_insert(floor);
        }
        let mirrors = self.0.mirrors.all_fresh(&Vec::from_iter(floors.clone())).await;
        let is_fresh = self.refresh_roster().await;
        let newest = self.roster()?;
        let term = |roster: &Roster, slot: u32| roster.slots.get(slot as usize).map(|it| it.term);
        let is_same = |&it: &u32| {
            (term(roster, it), roster.holders_of(it)) == (term(&newest, it), newest.holders_of(it))
        };
        if !is_fresh || !slots.iter().all(is_same) {
            return Err(Error::Unavailable("the placement is changing, or cannot be read".into()));
        }
        let found = Slots::of(&mirrors?, slots, |mirror| mirror.head <= floors[&mirror.author])?;
        match found.is_in_doubt || found.is_unclaimed && roster.is_migrated {
            true => {
                Err(Error::Unavailable("the slot's next primary has yet to take it over".into()))
            }
            false => Ok(found.entries),
        }
    }

    /// From the bundles of everyone who has any. `slots` is given their count.
    async fn read_as_tool(&self, slots: impl Fn(usize) -> Vec<u32>) -> Result<Slots, Error> {
        let floors = Vec::from_iter(authors(&self.0.storage).await?.into_iter().map(|it| (it, 0)));
        let mirrors = self.0.mirrors.all_fresh(&floors).await?;
        let count = mirrors.iter().map(|mirror| mirror.slot_count).max().unwrap_or(0);
        Slots::of(&mirrors, &slots(count as usize), |_| false)
    }
}

impl Slots {
    /// `was_confirmed` tells of a head whose member may have been sealed since.
    fn of(
        mirrors: &[Arc<Mirror>],
        slots: &[u32],
        was_confirmed: impl Fn(&Mirror) -> bool,
    ) -> Result<Self, Error> {
        let mut found = Self::default();
        for &slot in slots {
            let last = last_holder(mirrors, slot).map(|(_, mirror)| mirror);
            found.is_unclaimed |= last.is_none();
            found.is_in_doubt |= last.is_some_and(|it| !it.is_confirmed && !was_confirmed(it));
            found
                .entries
                .insert(slot, last.map(|it| it.entries(slot)).transpose()?.unwrap_or_default());
        }
        Ok(found)
    }
}

async fn expiry_loop(env: Env, mirrors: Weak<Mirrors>, windows: Weak<Windows>) {
    loop {
        for _ in 0..MIRROR_KEPT.as_secs() / WINDOWS_KEPT.2.as_secs() {
            env.sleep(WINDOWS_KEPT.2).await;
            windows.upgrade().inspect(|it| it.expire());
        }
        mirrors.upgrade().inspect(|it| it.forget_unused());
    }
}
