//! One member's loops: it commits bundles, takes slots over, copies pieces, scrubs, and deletes what it no longer needs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all, join4};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidemark_env::{Backoff, Env, Instant};
use tidemark_limits::TokenBucket;
use tidemark_protocol::PartitionId;
use tidemark_storage::Storage;
use tokio::sync::Notify;

use crate::constants::{
    BACKOFF, COMMIT_BURST, COMMIT_INTERVAL, COPIED_BYTES, COPIES_AT_ONCE, COPY_RETRY, GATHERING,
    HURRIED_INTERVAL, LATE_PUT_LISTINGS, SEAL_CHECK_INTERVAL, TIDY_INTERVAL,
};
use crate::entry::{Entries, Entry, FileId};
use crate::error::Error;
use crate::folder::Folder;
use crate::ledger::{Ledger, Move, Ticket, Upload};
use crate::migration::{OldManifests, migrate};
use crate::mirror::{Mirror, Mirrors, last_holder};
use crate::names::{Author, BundleId};
use crate::piece::Piece;
use crate::retry::hedged;
use crate::roster::Roster;
use crate::scrub::Scrubber;
use crate::seal::is_sealed;
use crate::windows::Windows;

/// Unset for a member without trees.
type Old<'a> = &'a OnceLock<Box<dyn OldManifests>>;

pub(crate) struct Writer {
    env: Env,
    storage: Storage,
    pub author: Author,
    pub ledger: Mutex<Ledger>,
    /// `None` if its bundles are not paced at all.
    hurried_until: Mutex<Option<Instant>>,
    /// The next bundle may be due sooner.
    pub wanted: Notify,
    /// The pause before the next bundle is to end.
    hurried: Notify,
    /// There may be a slot to load.
    assigned: Notify,
    /// There may be pieces to copy.
    loaded: Notify,
    /// Notified whenever a bundle is confirmed, a slot is refused or taken away, or the writer stops.
    progress: Notify,
}

/// The right to commit one partition, until its next claim or the end of its slot's term.
pub struct Claim {
    writer: Arc<Writer>,
    ticket: Ticket,
}

/// A commit that the next bundle has, whether or not anybody waits for it.
#[must_use = "nothing may be told of it until it is confirmed"]
pub struct Commit<'a> {
    writer: &'a Writer,
    number: u64,
}

impl Claim {
    /// Stages the partition's next `manifest`, which names these `files`. Those that are `new` pieces come with their
    /// handles. After an error no bundle will have it.
    pub fn commit(
        &self,
        manifest: Bytes,
        files: BTreeSet<FileId>,
        new: BTreeMap<FileId, Arc<Piece>>,
    ) -> Result<Commit<'_>, Error> {
        let change = |last: Option<&Entry>| {
            let piece = |file| last.and_then(|it| it.piece(file)).or(new.get(&file)).cloned();
            let pieces = files.into_iter().filter_map(|file| Some((file, piece(file)?))).collect();
            Entry { manifest, has_objects: last.is_some_and(|it| it.has_objects), pieces }
        };
        let number = self.writer.ledger.lock().commit(&self.ticket, change)?;
        self.writer.wanted.notify_one();
        Ok(Commit { writer: &self.writer, number })
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.writer.ledger.lock().end_claim(&self.ticket);
    }
}

impl Commit<'_> {
    /// Outlasts any outage. After an error a successor may or may not start from it.
    pub async fn confirmed(self) -> Result<(), Error> {
        self.writer.until_confirmed(self.number).await
    }
}

impl Writer {
    pub fn new(env: Env, storage: Storage, author: Author) -> Self {
        let ledger = Ledger::new(author, env.now()).into();
        let hurried_until = Some(env.now()).into();
        let (wanted, hurried, assigned, loaded, progress) = Default::default();
        Self {
            env,
            storage,
            author,
            ledger,
            hurried_until,
            wanted,
            hurried,
            assigned,
            loaded,
            progress,
        }
    }

    /// Ends once it finds its seal.
    pub async fn run(&self, mirrors: &Mirrors, windows: &Windows, old: Old<'_>) {
        let (wasteful, scrubber) = (Mutex::default(), self.scrubber());
        tokio::select! {
            biased;
            () = self.commit_loop() => tracing::warn!(member = %self.author, "this member has been sealed"),
            _ = join4(self.load_loop(mirrors, old), self.copy_loop(windows, &wasteful), self.tidy_loop(&wasteful), scrubber.run()) => {}
        }
        // `KeepInDoubt`: a successor may have taken its last bundle over, so it deletes nothing.
        self.stop();
    }

    pub fn scrubber(&self) -> Scrubber<'_> {
        let Self { env, storage, author, ledger, .. } = self;
        Scrubber { env, storage, author: *author, ledger }
    }

    pub fn follow(&self, roster: Arc<Roster>) {
        self.ledger.lock().follow(roster);
        self.assigned.notify_one();
        self.progress.notify_waiters();
    }

    pub fn hurry(&self) {
        let until = self.env.now() + HURRIED_INTERVAL.1;
        self.hurried_until.lock().iter_mut().for_each(|it| *it = until);
    }

    pub fn hurry_at_once(&self) {
        self.hurry();
        self.hurried.notify_waiters();
    }

    pub fn hurry_for_good(&self) {
        *self.hurried_until.lock() = None;
    }

    pub fn stop(&self) {
        self.ledger.lock().is_stopped = true;
        self.progress.notify_waiters();
    }

    /// Calls `check` after each change, until it has a result.
    pub async fn wait_for<T>(
        &self,
        mut check: impl FnMut(&mut Ledger) -> Result<Option<T>, Error>,
    ) -> Result<T, Error> {
        loop {
            let progress = self.progress.notified();
            if let Some(result) = check(&mut self.ledger.lock())? {
                return Ok(result);
            }
            progress.await;
        }
    }

    pub async fn until_confirmed(&self, number: u64) -> Result<(), Error> {
        self.wait_for(|ledger| match ledger.confirmed >= number {
            false if ledger.is_stopped => Err(Error::Superseded),
            is_confirmed => Ok(is_confirmed.then_some(())),
        })
        .await
    }

    pub async fn claim(
        self: Arc<Self>,
        partition: &PartitionId,
    ) -> Result<(Claim, Option<Arc<Entry>>), Error> {
        let claim = |ledger: &mut Ledger| {
            Ok(ledger.open_slot(partition)?.map(|slot| ledger.claim(slot, partition.clone())))
        };
        let (ticket, entry, last_change) = self.wait_for(claim).await?;
        let claim = Claim { writer: self, ticket };
        claim.writer.until_confirmed(last_change).await.map(|()| (claim, entry))
    }

    async fn commit_loop(&self) {
        let (env, mut pace) = (&self.env, TokenBucket::default());
        loop {
            let due = self.ledger.lock().due(env.now());
            match due.map(|due| due - env.now()) {
                None => {
                    let is_idle =
                        env.timeout(SEAL_CHECK_INTERVAL, self.wanted.notified()).await.is_err();
                    if is_idle && is_sealed(&self.storage, self.author).await == Ok(true) {
                        return;
                    }
                }
                Some(wait) if !wait.is_zero() => {
                    _ = env.timeout(wait, self.wanted.notified()).await
                }
                Some(_) => {
                    let hurried = self.hurried.notified();
                    let cost = match *self.hurried_until.lock() {
                        Some(until) if env.now() < until => HURRIED_INTERVAL.0,
                        Some(_) => COMMIT_INTERVAL,
                        None => Duration::ZERO,
                    };
                    let wait = pace.wait_for(env.now(), cost, COMMIT_INTERVAL * COMMIT_BURST);
                    if cost < COMMIT_INTERVAL || wait <= GATHERING {
                        env.sleep(wait.max(GATHERING)).await;
                    } else if env.timeout(wait, hurried).await.is_ok() {
                        continue;
                    }
                    pace.take(env.now(), cost);
                    let upload = self.ledger.lock().begin(env.now());
                    if !self.commit(upload).await {
                        return;
                    }
                }
            }
        }
    }

    /// False if it finds its seal.
    async fn commit(&self, upload: Upload) -> bool {
        let (env, storage) = (&self.env, &self.storage);
        let bytes = &upload.index.encode(upload.id, &upload.piece_bytes);
        let paths = [0, 1].map(|copy| upload.id.path(storage, copy));
        let put = |copy: usize| {
            let path = &paths[copy];
            hedged(env, bytes.len(), move || storage.put_ahead(path, bytes.clone()))
        };
        let look_for_seal = || hedged(env, 0, || is_sealed(storage, self.author));
        // `Twin`, and then `Seal` and `LookLast`.
        join(put(0), put(1)).await;
        if look_for_seal().await {
            return false;
        }
        let written = upload.written(bytes);
        self.ledger.lock().confirm(upload, written);
        self.progress.notify_waiters();
        true
    }

    async fn load_loop(&self, mirrors: &Mirrors, old: Old<'_>) {
        let mut backoff = Backoff::new(BACKOFF[0], BACKOFF[1]);
        loop {
            let (roster, unloaded) = {
                let ledger = self.ledger.lock();
                (ledger.roster.clone(), ledger.unloaded())
            };
            if unloaded.is_empty() {
                backoff.reset();
                self.assigned.notified().await;
                continue;
            }
            let (is_loaded, unmigrated) = self.load(mirrors, &roster, unloaded).await;
            if !(self.migrate(old, &roster, unmigrated).await && is_loaded) {
                backoff.wait(&self.env).await;
            }
        }
    }

    /// Reads the sources of some slots, each once. False if any could not be read. Also gives the slots that have yet to
    /// be migrated.
    async fn load(
        &self,
        mirrors: &Mirrors,
        roster: &Roster,
        slots: Vec<(u32, u64)>,
    ) -> (bool, BTreeMap<u32, u64>) {
        let sources = roster.sources.iter().filter(|source| {
            source.author != self.author && slots.iter().any(|&(slot, _)| source.has(slot))
        });
        let reads = sources.map(async |it| (it.author, mirrors.fresh(it.author, it.floor).await));
        let read = BTreeMap::from_iter(join_all(reads).await);
        let (mut ledger, mut is_done) = (self.ledger.lock(), true);
        let mut unmigrated = BTreeMap::new();
        for (slot, term) in slots {
            let sources = roster.sources_of(slot).filter_map(|source| read.get(&source.author));
            let sources: Result<Vec<Arc<Mirror>>, _> = sources.cloned().collect();
            let entries = sources.and_then(|sources| {
                let last =
                    last_holder(&sources, slot).filter(|it| Some(it.0) > ledger.term_of(slot));
                last.map(|(_, mirror)| mirror.entries(slot)).transpose()
            });
            is_done &= entries.is_ok();
            match entries {
                // `BundlesWin`.
                Ok(None) if roster.is_migrated && ledger.term_of(slot).is_none() => {
                    unmigrated.insert(slot, term);
                }
                Ok(entries) => ledger.load(slot, term, entries.as_deref()),
                Err(error @ Error::Corrupt { .. }) => {
                    if ledger.refused.is_empty() {
                        tracing::error!(slot, %error, "cannot take a slot over{}", error.advice());
                    }
                    ledger.refused.insert(slot, error);
                }
                Err(_) => {}
            }
        }
        self.announce_loads();
        (is_done, unmigrated)
    }

    /// Takes the slots' terms. False if any slot is left.
    async fn migrate(&self, old: Old<'_>, roster: &Roster, terms: BTreeMap<u32, u64>) -> bool {
        if terms.is_empty() {
            return true;
        }
        let Some(old) = old.get() else { return false };
        let is_wanted = |slot| self.ledger.lock().is_given(slot, terms[&slot]);
        let load = |slot, entries: &Entries| {
            self.ledger.lock().load(slot, terms[&slot], Some(entries));
            self.announce_loads();
        };
        let slots = (terms.keys().copied(), roster.slots.len());
        let outcome = migrate(&**old, slots, is_wanted, load).await;
        outcome.inspect_err(|error| tracing::warn!(%error, "the migration is held up")).is_ok()
    }

    fn announce_loads(&self) {
        // Their tasks wait for the claims of the slots, and then of the partitions.
        self.hurry();
        self.wanted.notify_one();
        self.loaded.notify_one();
        self.progress.notify_waiters();
    }

    async fn copy_loop(&self, windows: &Windows, wasteful: &Mutex<BTreeSet<u64>>) {
        // When a read of each of these bundles last failed.
        let mut failed = BTreeMap::<BundleId, Instant>::new();
        loop {
            // The claims and the tails of a takeover go first.
            let _ = self.env.timeout(TIDY_INTERVAL, self.loaded.notified()).await;
            self.env.sleep(COMMIT_INTERVAL * COMMIT_BURST).await;
            failed.retain(|_, at| self.env.now() - *at < COPY_RETRY);
            let wasteful = std::mem::take(&mut *wasteful.lock());
            loop {
                let most_bytes = windows.memory.scaled(COPIED_BYTES);
                let moves = self
                    .ledger
                    .lock()
                    .moves(&wasteful, most_bytes, |it| failed.contains_key(&it.bundle));
                if moves.is_empty() {
                    break;
                }
                let unread = self.copy(windows, moves).await;
                failed.extend(unread.into_iter().map(|bundle| (bundle, self.env.now())));
            }
        }
    }

    /// Gives the bundles from which it could not read a piece.
    async fn copy(&self, windows: &Windows, moves: Vec<Move>) -> BTreeSet<BundleId> {
        let read = |it: Move| async move {
            (it.piece.read(&self.storage, |path, range| windows.get(path, range)).await, it)
        };
        let read: Vec<_> = stream::iter(moves).map(read).buffered(COPIES_AT_ONCE).collect().await;
        let (mut unread, mut number) = (BTreeSet::new(), None);
        for (bytes, it) in read {
            match bytes {
                Ok(Some(bytes)) => number = number.max(self.ledger.lock().stage_move(it, bytes)),
                _ => _ = unread.insert(it.from.bundle),
            }
        }
        self.wanted.notify_one();
        let _ = self.until_confirmed(number.unwrap_or(0)).await;
        unread
    }

    async fn tidy_loop(&self, wasteful: &Mutex<BTreeSet<u64>>) {
        // For each of `LATE_PUT_LISTINGS`: the first delete that it has yet to cover, and the last.
        let mut uncovered = LATE_PUT_LISTINGS.map(|_| None::<(Instant, Instant)>);
        loop {
            self.env.sleep(TIDY_INTERVAL).await;
            let (now, base) = (self.env.now(), self.ledger.lock().base.0);
            let verdict = self.ledger.lock().retention.judge(base, now);
            *wasteful.lock() = verdict.wasteful;
            if verdict.wants_base {
                self.ledger.lock().wants_base = true;
                self.wanted.notify_one();
            }
            if !verdict.dead.is_empty() && self.delete(&verdict.dead).await.is_ok() {
                uncovered
                    .iter_mut()
                    .for_each(|it| *it = Some((it.map_or(now, |(first, _)| first), now)));
            }
            for (deletes, delay) in uncovered.iter_mut().zip(LATE_PUT_LISTINGS) {
                if let Some((_, last)) = deletes.filter(|&(first, _)| now - first >= delay)
                    && self.delete_late_puts(base).await.is_ok()
                {
                    *deletes = (now - last < delay).then_some((last, last));
                }
            }
        }
    }

    async fn delete_late_puts(&self, base: u64) -> Result<(), Error> {
        let mut late = Folder::list(&self.env, &self.storage, self.author).await?.numbers();
        late.retain(|&number| number < base && !self.ledger.lock().retention.has(number));
        if late.is_empty() { Ok(()) } else { self.delete(&late).await }
    }

    async fn delete(&self, numbers: &BTreeSet<u64>) -> Result<(), Error> {
        let ids = numbers.iter().map(|&number| BundleId { author: self.author, number });
        let paths = ids.flat_map(|id| [0, 1].map(|copy| id.path(&self.storage, copy)));
        self.storage.delete(&Vec::from_iter(paths)).await?;
        self.ledger.lock().retention.forget(numbers);
        Ok(())
    }
}
