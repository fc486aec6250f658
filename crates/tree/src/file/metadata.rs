//! A file's index and filters in memory, and what goes when they do not all fit.
//!
//! Filters are nine tenths of it, and a read can do without them: it looks in a block for nothing.
//! That costs far less than to load them again for each read. So filters go first, a standby's
//! before a primary's, and they come back only into room that is free.

use std::cmp::Reverse;
use std::ops::Deref;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::{ArcSwapOption, Guard};
use tokio::sync::Notify;

use super::File;
use super::flight::Flight;
use crate::Error;
use crate::forest::{Charge, Counter, Memory, Purpose, Shared, Urgency};
use crate::format::Metadata;

/// Eviction goes on until this part of the allowance is free, and loading stops there.
const SLACK_PART: u64 = 10;
const SWEEP_PAUSE: Duration = Duration::from_millis(250);
/// Filters that were not used for this many sweeps make way for those that are wanted.
const STALE_SWEEPS: u8 = 40;

/// Metadata, and the memory that it takes.
pub struct Resident {
    metadata: Metadata,
    /// Otherwise it is only the index.
    has_filters: bool,
    _charge: Charge,
}

impl Deref for Resident {
    type Target = Metadata;

    fn deref(&self) -> &Metadata {
        &self.metadata
    }
}

/// The first two fields share a cache line.
#[repr(C, align(16))]
pub(super) struct Residence {
    resident: ArcSwapOption<Resident>,
    /// Zero from a use until the next sweep.
    idle_sweeps: AtomicU8,
    /// Of the reads that want it, the one that is in line for a GET.
    line: tokio::sync::Mutex<()>,
    /// It has come, or is on its way.
    coming: Notify,
    load: Flight<Arc<Resident>>,
}

impl Default for Residence {
    fn default() -> Self {
        let (resident, line, coming, load) = Default::default();
        Self { resident, idle_sweeps: 1.into(), line, coming, load }
    }
}

impl File {
    /// Whether at least its index is in memory.
    pub fn has_metadata(&self) -> bool {
        self.residence.resident.load().is_some()
    }

    pub fn has_filters(&self) -> bool {
        self.residence.resident.load().as_ref().is_some_and(|resident| resident.has_filters)
    }

    /// Whether its metadata has not been used since the last sweep.
    pub fn is_idle(&self) -> bool {
        self.residence.idle_sweeps.load(Relaxed) != 0
    }

    /// Its metadata, if that is in memory.
    pub fn metadata(&self) -> Guard<Option<Arc<Resident>>> {
        if self.is_idle() {
            self.note_use();
        }
        self.residence.resident.load()
    }

    /// Filters that were left out come back, though no read waits for them.
    #[cold]
    fn note_use(&self) {
        let forest = &self.home.forest;
        self.residence.idle_sweeps.store(0, Relaxed);
        if !self.has_metadata() || self.has_filters() {
            return;
        }
        let Some(file) = forest.files.get(&(self.home.hash, self.info.id())) else { return };
        forest.env.detach(async move {
            let forest = &file.home.forest;
            let _room = forest.warming.metadata.enter(file.info.index_filter_bytes.into()).await;
            if !file.has_room_for_filters() || file.load_filters(Urgency::Warming).await.is_err() {
                forest.memory.metadata_crowded.notify_one();
            }
        });
    }

    /// Its index at least.
    pub async fn load_metadata(self: &Arc<Self>, urgency: Urgency) -> Result<Arc<Resident>, Error> {
        // The turn is awaited out here, so that nobody who joins the load waits in another's line.
        let has_turn = !self.is_on_disk() && self.metadata_turn(urgency).await?;
        if let Some(metadata) = self.residence.resident.load_full() {
            return Ok(metadata);
        }
        // Very many reads may be waiting above, so their futures must be small.
        Box::pin(self.fetch_metadata(urgency, has_turn)).await
    }

    async fn fetch_metadata(
        self: &Arc<Self>,
        urgency: Urgency,
        has_turn: bool,
    ) -> Result<Arc<Resident>, Error> {
        let file = self.clone();
        let load = async move {
            file.residence.coming.notify_waiters();
            if let Some(metadata) = file.residence.resident.load_full() {
                return Ok(metadata);
            }
            let (range, parse) =
                (file.info.metadata_range(), |bytes| Metadata::parse(&file.info, &bytes));
            let metadata = match has_turn {
                true => file.read_storage(range, urgency, parse).await?,
                false => file.read(range, urgency, parse).await?,
            };
            Ok(file.keep_what_fits(metadata))
        };
        self.residence.load.join(&self.home.forest.env, load).await
    }

    /// For one that may have only its index.
    pub async fn load_filters(self: &Arc<Self>, urgency: Urgency) -> Result<(), Error> {
        if !self.has_metadata() || self.has_filters() {
            return self.load_metadata(urgency).await.map(drop);
        }
        let file = self.clone();
        let load = async move {
            let parse = |bytes| Metadata::parse(&file.info, &bytes);
            Ok(file.keep_what_fits(file.read(file.info.metadata_range(), urgency, parse).await?))
        };
        self.residence.load.join(&self.home.forest.env, load).await.map(drop)
    }

    /// Waits for a turn, and says so, unless somebody else gets the metadata first.
    async fn metadata_turn(&self, urgency: Urgency) -> Result<bool, Error> {
        let Residence { line, coming, load, .. } = &self.residence;
        let _first = if urgency.is_read() { Some(line.lock().await) } else { None };
        let coming = coming.notified();
        if self.has_metadata() || load.is_under_way() {
            return Ok(false);
        }
        tokio::select! {
            biased;
            () = coming => Ok(false),
            turn = Box::pin(self.turn(urgency)) => turn.map(|()| true),
        }
    }

    pub fn has_room_for_filters(&self) -> bool {
        let size_bytes = self.info.index_filter_bytes.into();
        excess_bytes(&self.home.forest.memory, self.is_needed(), size_bytes) == 0
    }

    /// A standby's index, too, may take what only a primary's filters may.
    pub fn has_room_for_index(&self) -> bool {
        excess_bytes(&self.home.forest.memory, true, 0) == 0
    }

    /// Whether reads come to it, or are about to.
    fn is_needed(&self) -> bool {
        self.home.standing.is_served() || !self.is_idle()
    }

    /// Keeps metadata that came along with the rest of the file, as far as there is room.
    pub fn offer_metadata(&self, metadata: Metadata) {
        if !self.has_filters() && self.has_room_for_index() {
            self.keep_what_fits(metadata);
        }
    }

    /// Whether there is room or not: the next sweep makes some. A new file's filters are worth most.
    pub fn keep_metadata(&self, metadata: Metadata) {
        self.keep(metadata, true);
    }

    fn keep_what_fits(&self, metadata: Metadata) -> Arc<Resident> {
        if self.has_room_for_filters() {
            return self.keep(metadata, true);
        }
        self.note_shortage();
        self.keep(metadata.without_filters(), false)
    }

    fn keep(&self, metadata: Metadata, has_filters: bool) -> Arc<Resident> {
        let charge = self.home.forest.memory.charge(Purpose::Metadata, metadata.size_bytes());
        let words = metadata.index.blocks().div_ceil(u64::BITS);
        self.cached.get_or_init(|| (0..words).map(|_| Default::default()).collect());
        let resident = Arc::new(Resident { metadata, has_filters, _charge: charge });
        self.residence.resident.store(Some(resident.clone()));
        self.residence.coming.notify_waiters();
        resident
    }

    /// Drops its filters, or else its index. Says how much that frees.
    fn evict(&self) -> u64 {
        let Some(resident) = self.residence.resident.load_full() else { return 0 };
        self.note_shortage();
        if !resident.has_filters {
            self.residence.resident.store(None);
            return resident.size_bytes();
        }
        resident.size_bytes() - self.keep(resident.without_filters(), false).size_bytes()
    }

    fn note_shortage(&self) {
        if !self.is_needed() {
            return;
        }
        if self.home.counters.total(Counter::IndexFilterEvictions) == 0 {
            tracing::warn!(
                "the filters of what this node holds do not fit in --memory, so reads will be slower"
            );
        }
        self.home.count(Counter::IndexFilterEvictions, 1);
    }
}

/// How far `more_bytes` would take metadata past the point at which loading stops.
fn excess_bytes(memory: &Memory, is_needed: bool, more_bytes: u64) -> u64 {
    let room_bytes = memory.metadata_room_bytes(is_needed);
    let held_bytes = memory.held_bytes(Purpose::Metadata) + more_bytes;
    held_bytes.saturating_sub(room_bytes - room_bytes / SLACK_PART)
}

/// Sweeps whenever metadata is past what standbys may take, or a read finds no room for filters.
pub async fn keep_metadata_room(forest: Weak<Shared>, memory: Arc<Memory>) {
    loop {
        memory.metadata_crowded.notified().await;
        let Some(forest) = forest.upgrade() else { return };
        sweep(&forest);
        let pause = forest.env.sleep(SWEEP_PAUSE);
        drop(forest);
        pause.await;
    }
}

fn sweep(forest: &Shared) {
    let memory = &forest.memory;
    let is_over =
        |is_needed| memory.held_bytes(Purpose::Metadata) > memory.metadata_room_bytes(is_needed);
    let (mut spare, mut needed, mut wanted_bytes) = (Vec::new(), Vec::new(), 0);
    for file in forest.files.all().into_iter().filter(|file| file.has_metadata()) {
        let (is_needed, idle) = (file.is_needed(), &file.residence.idle_sweeps);
        let idle = idle.swap(idle.load(Relaxed).saturating_add(1), Relaxed);
        match (file.has_filters(), is_needed) {
            (true, true) => needed.push((idle, file)),
            (true, false) => spare.push((idle, file)),
            (false, _) if idle == 0 => wanted_bytes += u64::from(file.info.index_filter_bytes),
            (false, _) => {}
        }
    }
    if is_over(false) {
        evict(spare, excess_bytes(memory, false, 0));
    }
    if is_over(true) {
        evict(needed, excess_bytes(memory, true, 0));
    } else if wanted_bytes > 0 {
        needed.retain(|(idle, _)| *idle >= STALE_SWEEPS);
        evict(needed, excess_bytes(memory, true, wanted_bytes));
    }
    if is_over(true) {
        let files = forest.files.all().into_iter();
        let files = files.map(|file| (file.residence.idle_sweeps.load(Relaxed), file));
        evict(files.collect(), excess_bytes(memory, true, 0));
    }
}

/// The longest unused go first, and of those the largest: a small file is a young run's, which
/// every read probes.
fn evict(mut files: Vec<(u8, Arc<File>)>, mut excess_bytes: u64) {
    files.sort_by_key(|(idle, file)| Reverse((*idle, file.info.index_filter_bytes)));
    for (_, file) in files {
        if excess_bytes == 0 {
            break;
        }
        excess_bytes = excess_bytes.saturating_sub(file.evict());
    }
}
