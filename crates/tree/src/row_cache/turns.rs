//! Where the working sets do not all fit, whole images take turns in memory.
//!
//! A few rows from every tree would cost several GETs each, and stall every task. An image comes back in one.
//! So protected rows leave singly only to make way for newer ones. See journal/image-turns.md.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidemark_env::Instant;
use tokio::sync::Notify;

use super::cache::RowCache;
use super::saved_image::is_whole;
use super::version_with_cache::SuperVersion;
use crate::resources::FillGuard;

/// An image that has come back stays this long while any other can leave, so that its task catches up.
pub const MIN_TURN: Duration = Duration::from_millis(500);
/// An image stands for a table while it lacks no more runs than this. Each takes a GET to apply.
const MAX_LACKING_RUNS: usize = 2;

/// What a row cache would lose with its table.
#[derive(Default)]
pub(super) enum Residence {
    /// Rows that only misses would bring back.
    #[default]
    Pinned,
    /// Nothing that its image and so many later runs do not have.
    Saved { lacking_runs: usize },
    /// It has given its table up. Reads wait for the image as they do for any load.
    Evicted { wanted_since: Option<Instant>, _waiting: FillGuard },
}

/// What the row caches of a node share of this.
#[derive(Default)]
pub struct Turns {
    /// A read waits for an image that was evicted.
    pub wanted: Notify,
    /// How many bytes of protected rows may leave singly.
    credit_bytes: AtomicU64,
}

impl Turns {
    /// Each byte earns more than its own room, so the turns end where new rows keep replacing old ones.
    pub(super) fn note_protected(&self, size_bytes: u64) {
        self.credit_bytes.fetch_add(size_bytes + size_bytes / 2, Relaxed);
    }

    /// The rows that were in use before a takeover are not to make way for it.
    pub(super) fn note_takeover(&self) {
        self.credit_bytes.store(0, Relaxed);
    }

    pub(super) fn may_evict_rows(&self, size_bytes: u64) -> bool {
        self.credit_bytes.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(size_bytes)).is_ok()
    }
}

/// Evicts whole images until they have freed `excess_bytes` of protected rows. Returns whether they have.
///
/// Those that one GET brings back go first, and of those the ones that have been here longest. One that is
/// still in its turn goes last. That costs it one GET, where the loss of its rows would cost very many.
pub(super) fn evict_images(caches: &[Arc<RowCache>], mut excess_bytes: u64) -> bool {
    let mut evictable = Vec::from_iter(caches.iter().filter_map(|cache| {
        let Residence::Saved { lacking_runs } = *cache.residence.lock() else { return None };
        let turn_ends = cache.with_table(|table| table.turn_ends);
        let is_in_turn = turn_ends.is_some_and(|at| at > cache.io.resources.env.now());
        Some(((is_in_turn, lacking_runs, turn_ends), cache))
    }));
    evictable.sort_by_key(|(order, _)| *order);
    for (_, cache) in evictable {
        if excess_bytes > 0 {
            excess_bytes = excess_bytes.saturating_sub(cache.evict_image());
        }
    }
    excess_bytes == 0
}

impl RowCache {
    /// Returns how many bytes of protected rows that has freed. It frees none while the table is being changed.
    fn evict_image(&self) -> u64 {
        let Ok(mut known_image) = self.catch_up_lock.try_lock() else { return 0 };
        let Some(_waiting) = self.warm_up.start_awaiting_turn() else { return 0 };
        *known_image = None;
        *self.residence.lock() = Residence::Evicted { wanted_since: None, _waiting };
        let (target, size_bytes) = self.with_table(|it| (it.target, it.sizes.protected_bytes()));
        self.start_over(target);
        size_bytes
    }

    /// Whether its image would bring its table back.
    pub fn is_saved(&self) -> bool {
        matches!(*self.residence.lock(), Residence::Saved { .. })
    }

    /// For a read that has missed.
    pub(super) fn ask_for_turn(&self) {
        if let Residence::Evicted { wanted_since, .. } = &mut *self.residence.lock() {
            wanted_since.get_or_insert(self.io.resources.env.now());
            self.all.turns.wanted.notify_one();
        }
    }

    /// Since when reads have been waiting for its image, if that was evicted.
    pub fn wanted_since(&self) -> Option<Instant> {
        let Residence::Evicted { wanted_since, .. } = *self.residence.lock() else { return None };
        wanted_since
    }
}

impl SuperVersion {
    /// Notes whether its image stands for the table, which has just been brought to this version.
    pub(super) fn note_residence(&self) {
        let protected_bytes = self.rows.with_table(|table| table.sizes.protected_bytes());
        let image = self.hot_set.as_ref().filter(|image| {
            is_whole(image, &self.rows)
                && (protected_bytes / 2..=2 * protected_bytes).contains(&image.size_bytes())
        });
        *self.rows.residence.lock() = match image.map(|it| self.runs_after(it.flush_id).len()) {
            Some(lacking_runs @ ..=MAX_LACKING_RUNS) => Residence::Saved { lacking_runs },
            _ => Residence::Pinned,
        };
    }
}
