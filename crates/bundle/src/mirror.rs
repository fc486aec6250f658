//! Another member's slots, as its bundles have them.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidemark_env::Env;
use tidemark_limits::SingleFlight;
use tidemark_storage::Storage;

use crate::constants::READS_AT_ONCE;
use crate::entry::Entries;
use crate::error::Error;
use crate::folder::{Folder, Head, MISSING, Outline};
use crate::index::Index;
use crate::memory::Memory;
use crate::names::{Author, BundleId};
use crate::seal::is_sealed;

type Slots = BTreeMap<u32, Arc<Entries>>;

/// One member's bundles, from its base up to its head.
#[derive(Clone)]
pub(crate) struct Mirror {
    pub author: Author,
    /// 0 if it has no bundle.
    pub head: u64,
    pub slot_count: u32,
    pub terms: BTreeMap<u32, u64>,
    /// A bundle below the head may be unreadable. That matters only to the slots whose highest term is here.
    slots: Result<Slots, Error>,
    /// The head has had both its copies while there was no seal. So no successor can miss it.
    pub is_confirmed: bool,
}

/// The mirrors of a node. Callers who come together share their requests.
pub(crate) struct Mirrors {
    env: Env,
    storage: Storage,
    /// A tool that only looks writes no missing copy.
    mends: bool,
    pub memory: Arc<Memory>,
    kept: Mutex<BTreeMap<Author, Kept>>,
}

#[derive(Default)]
struct Kept {
    flight: Arc<SingleFlight<Result<Arc<Mirror>, Error>>>,
    last: Option<Arc<Mirror>>,
    was_used: bool,
}

impl Mirror {
    fn empty(author: Author) -> Self {
        let (terms, slots) = (BTreeMap::new(), Ok(Slots::new()));
        Self { author, head: 0, slot_count: 0, terms, slots, is_confirmed: false }
    }

    pub fn entries(&self, slot: u32) -> Result<Arc<Entries>, Error> {
        Ok(self.slots.as_ref().map_err(Error::clone)?.get(&slot).cloned().unwrap_or_default())
    }

    /// Takes in the next bundle, or a base.
    fn apply(&mut self, number: u64, Index { base, slot_count, terms, entries }: Index) {
        if base == number {
            self.slots = Ok(Slots::new());
        }
        if let Ok(slots) = &mut self.slots {
            slots.retain(|slot, _| terms.get(slot) == self.terms.get(slot));
            for (slot, partition, entry) in entries {
                Arc::make_mut(slots.entry(slot).or_default()).insert(partition, entry);
            }
        }
        (self.head, self.slot_count, self.terms) = (number, slot_count, terms);
    }

    /// Reads what it lacks up to `head`.
    async fn catch_up(
        &mut self,
        folder: &Folder<'_>,
        memory: &Memory,
        Head { number, index }: Head,
    ) -> Result<(), Error> {
        let continues = self.slots.is_ok() && (index.base..number).contains(&self.head);
        let first = if continues { self.head + 1 } else { index.base };
        let read = |number| async move { (number, folder.index(number, memory).await) };
        let mut chain = stream::iter(first..number).map(read).buffered(READS_AT_ONCE);
        while let Some((number, read)) = chain.next().await {
            match read {
                Ok(index) => self.apply(number, index),
                Err(corrupt @ Error::Corrupt { .. }) => {
                    self.slots = Err(corrupt);
                    break;
                }
                Err(other) => return Err(other),
            }
        }
        self.apply(number, index);
        Ok(())
    }
}

/// `HighestTerm`: of those who have had the slot, the last.
pub(crate) fn last_holder<'a>(
    mirrors: impl IntoIterator<Item = &'a Arc<Mirror>>,
    slot: u32,
) -> Option<(u64, &'a Arc<Mirror>)> {
    let holders = mirrors.into_iter().filter_map(|it| Some((*it.terms.get(&slot)?, it)));
    holders.max_by_key(|(term, _)| *term)
}

impl Mirrors {
    pub fn new(env: Env, storage: Storage, mends: bool) -> Self {
        let memory = Arc::new(Memory::new(env.clone()));
        Self { env, storage, mends, memory, kept: Mutex::default() }
    }

    pub async fn outline(&self, author: Author) -> Result<Outline, Error> {
        Folder::list(&self.env, &self.storage, author).await?.outline(&self.memory).await
    }

    /// By a listing that began after this call. `floor` is a bundle that `author` is known to have confirmed.
    pub async fn fresh(&self, author: Author, floor: u64) -> Result<Arc<Mirror>, Error> {
        let flight = self.kept.lock().entry(author).or_default().flight.clone();
        let mirror = flight.run_fresh(Box::pin(self.refresh(author))).await?;
        // `Floor`.
        if mirror.head < floor {
            let object = BundleId { author, number: floor }.path(&self.storage, 0);
            return Err(Error::Corrupt { object, problem: MISSING });
        }
        Ok(mirror)
    }

    /// As [`Mirrors::fresh`], for each.
    pub async fn all_fresh(&self, floors: &[(Author, u64)]) -> Result<Vec<Arc<Mirror>>, Error> {
        try_join_all(floors.iter().map(|&(author, floor)| self.fresh(author, floor))).await
    }

    /// Those that have been read lately.
    pub fn at_hand(&self) -> Vec<Arc<Mirror>> {
        self.kept.lock().values().filter_map(|it| it.last.clone()).collect()
    }

    /// Drops those that nobody has asked for since the last call.
    pub fn forget_unused(&self) {
        self.kept
            .lock()
            .retain(|_, it| std::mem::take(&mut it.was_used) || it.flight.is_in_flight());
    }

    /// A live member deletes and adds bundles meanwhile, and a listing is not atomic. So a bundle counts as
    /// unreadable only if it is so twice under the same head.
    async fn refresh(&self, author: Author) -> Result<Arc<Mirror>, Error> {
        let known = self.kept.lock().get(&author).and_then(|it| it.last.clone());
        let mut failed_at = None;
        let mirror = loop {
            let folder = Folder::list(&self.env, &self.storage, author).await?;
            let read = self.read(&folder, author, known.as_ref()).await;
            let failure = read.as_ref().map_or_else(Some, |it| it.slots.as_ref().err());
            let is_corrupt = matches!(failure, Some(Error::Corrupt { .. }));
            if !is_corrupt || failed_at.replace(folder.highest()) == Some(folder.highest()) {
                break read?;
            }
        };
        let mut kept = self.kept.lock();
        let kept = kept.entry(author).or_default();
        (kept.last, kept.was_used) = (Some(mirror.clone()), true);
        Ok(mirror)
    }

    async fn read(
        &self,
        folder: &Folder<'_>,
        author: Author,
        known: Option<&Arc<Mirror>>,
    ) -> Result<Arc<Mirror>, Error> {
        let is_current = |it: &&Arc<Mirror>| {
            folder.highest() == Some(it.head) && folder.has_both_copies(it.head) && it.slots.is_ok()
        };
        if let Some(known) = known.filter(is_current).filter(|it| it.is_confirmed) {
            return Ok(known.clone());
        }
        let read = async {
            let mut mirror = known.map_or_else(|| Mirror::empty(author), |it| Mirror::clone(it));
            if known.filter(is_current).is_none() {
                let Some(head) = folder.head(self.mends, &self.memory).await? else {
                    return Ok(None);
                };
                mirror.catch_up(folder, &self.memory, head).await?;
            }
            Ok::<_, Error>(Some(mirror))
        };
        // The look for the seal must follow both copies of the head. If the listing has them, it need not wait for the reads.
        let look = async || Ok::<_, Error>(is_sealed(&self.storage, author).await?);
        let (mirror, is_confirmed) =
            if folder.highest().is_some_and(|it| folder.has_both_copies(it)) {
                try_join(read, look()).await.map(|(mirror, is_sealed)| (mirror, !is_sealed))?
            } else {
                let mirror = read.await?;
                let has_both_copies = |it: &Mirror| self.mends || folder.has_both_copies(it.head);
                let is_confirmed = mirror.as_ref().is_some_and(has_both_copies) && !look().await?;
                (mirror, is_confirmed)
            };
        Ok(mirror.map_or_else(|| Mirror::empty(author), |it| Mirror { is_confirmed, ..it }).into())
    }
}
