//! Keeps the tables of all trees within their share of memory, by dropping the longest unused.

use std::collections::BinaryHeap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidemark_env::yield_now;

use super::RowCache;
use super::table::{Shelf, Table};
use crate::forest::{Memory, Purpose, Registry};

/// Of the room for rows, the part that probation keeps against proven answers, and the most it gets.
const LEAST_PROBATION_PART: u64 = 8;
const MOST_PROBATION_PART: u64 = 2;
/// Eviction begins when less than this part is free, and frees as much again.
const SLACK_PART: u64 = 32;
/// Time is measured in answers that enter. It moves on this often while they fill the whole budget.
const TICKS: u64 = 256;
/// A table's lock is held for this many evictions at most.
const EVICTIONS_AT_ONCE: usize = 128;

const SHELVES: [(Shelf, Purpose); 2] =
    [(Shelf::Probation, Purpose::NewRows), (Shelf::Proven, Purpose::ProvenRows)];

/// What the tables of a node share.
pub struct RowCaches {
    pub(super) memory: Arc<Memory>,
    pub(super) caches: Registry<u64, RowCache>,
    pub(super) has_disk: bool,
    entered_bytes: AtomicU64,
    tick_shift: u32,
}

impl RowCaches {
    pub fn new(memory: Arc<Memory>, budget_bytes: u64, has_disk: bool) -> Self {
        let tick_shift = (budget_bytes / TICKS).max(1).ilog2();
        Self { memory, caches: Registry::default(), has_disk, entered_bytes: 0.into(), tick_shift }
    }

    pub fn size_bytes(&self) -> u64 {
        self.held_bytes().iter().sum()
    }

    pub(super) fn now(&self) -> u32 {
        (self.entered_bytes.load(Relaxed) >> self.tick_shift) as u32
    }

    pub(super) fn has_room(&self) -> bool {
        self.size_bytes() < self.memory.row_room_bytes()
    }

    /// How much more can be proven before something else that is proven has to go.
    pub(super) fn proven_room_bytes(&self) -> u64 {
        let calm_bytes = self.memory.calm_row_room_bytes();
        let room_bytes = calm_bytes - calm_bytes / LEAST_PROBATION_PART;
        (room_bytes.min(self.memory.row_room_bytes()))
            .saturating_sub(self.memory.held_bytes(Purpose::ProvenRows))
    }

    pub(super) fn resized(&self, before: [u64; 2], after: [u64; 2]) {
        for (shelf, purpose) in SHELVES {
            self.memory.recharge(purpose, before[shelf as usize], after[shelf as usize]);
        }
        let grown_bytes = after.iter().sum::<u64>().saturating_sub(before.iter().sum());
        self.entered_bytes.fetch_add(grown_bytes, Relaxed);
        if self.is_crowded() {
            self.memory.rows_crowded.notify_one();
        }
    }

    fn held_bytes(&self) -> [u64; 2] {
        SHELVES.map(|(_, purpose)| self.memory.held_bytes(purpose))
    }

    fn is_crowded(&self) -> bool {
        let held = self.held_bytes();
        self.limits(held, 1) != held
    }

    /// How much of each shelf may stay, with this many times the slack. What buffers take comes out of
    /// probation first.
    fn limits(&self, held: [u64; 2], slacks: u64) -> [u64; 2] {
        let rooms = [self.memory.calm_row_room_bytes(), self.memory.row_room_bytes()];
        let [calm_bytes, room_bytes] = rooms.map(|bytes| bytes - slacks * bytes / SLACK_PART);
        let [probation, proven] = limits(held, calm_bytes);
        let proven = proven.min(room_bytes);
        [probation.min(room_bytes - proven), proven]
    }

    pub(super) async fn make_room(&self) {
        if !self.is_crowded() {
            return;
        }
        let limits = self.limits(self.held_bytes(), 2);
        for (shelf, purpose) in SHELVES {
            let excess_bytes =
                self.memory.held_bytes(purpose).saturating_sub(limits[shelf as usize]);
            if excess_bytes > 0 {
                self.evict(shelf, excess_bytes).await;
            }
        }
    }

    async fn evict(&self, shelf: Shelf, mut excess_bytes: u64) {
        let caches = self.caches.all();
        let age = |(index, cache): (usize, &Arc<RowCache>)| {
            Some((cache.with_table(|table| table.oldest_age(shelf))?, index))
        };
        let mut oldest: BinaryHeap<_> = caches.iter().enumerate().filter_map(age).collect();
        while let Some((_, index)) = oldest.pop().filter(|_| excess_bytes > 0) {
            let evict = |table: &mut Table| {
                let (age, before) = (table.oldest_age(shelf)?, table.size_bytes());
                for _ in 0..EVICTIONS_AT_ONCE {
                    table.evict_oldest(shelf);
                    let is_enough = before - table.size_bytes() >= excess_bytes;
                    if is_enough || table.oldest_age(shelf) != Some(age) {
                        break;
                    }
                }
                excess_bytes = excess_bytes.saturating_sub(before - table.size_bytes());
                table.oldest_age(shelf)
            };
            oldest.extend(caches[index].with_table(evict).map(|age| (age, index)));
            yield_now().await;
        }
    }
}

/// Evicts whenever the tables grow, or something else takes their room.
pub async fn keep_room(caches: Arc<RowCaches>) {
    loop {
        caches.memory.rows_crowded.notified().await;
        caches.make_room().await;
    }
}

fn limits([probation, proven]: [u64; 2], room_bytes: u64) -> [u64; 2] {
    let (least, most) = (room_bytes / LEAST_PROBATION_PART, room_bytes / MOST_PROBATION_PART);
    let probation = probation.min(room_bytes.saturating_sub(proven).clamp(least, most));
    [probation, proven.min(room_bytes - probation)]
}
