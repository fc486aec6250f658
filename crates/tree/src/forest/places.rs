//! Which trees have a place in the disk cache.
//!
//! Those that reads come to always have. Standbys share the rest, each with all its files or with
//! none: were all of them to lack a few, none would be warm, and they would evict each other's.
//! Before it comes to that, compactions shed dead rows sooner than they otherwise would.

use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::Instant;
use tokio::sync::Notify;

use super::Shared;
use super::metrics::{Gauge, Part};

/// This part of the disk is left for what is written between two reviews.
const SLACK_PART: u64 = 64;
const REVIEW_PAUSE: Duration = Duration::from_millis(250);
/// A standby without a place is weighed as if it were this much larger, or two would take turns.
const NEWCOMER_HANDICAP: u64 = 3;
/// Heat is the count of reads over about this long.
const HEAT_SPAN: Duration = Duration::from_secs(60);
/// Compactions start to reclaim room once the files would fill the first share of the disk, and are at
/// their keenest from the second. Beyond the third, no compaction would make them fit.
const FULL_PERCENTS: [u32; 3] = [85, 95, 125];
/// At the first two of those, such a compaction must free this share of what it reads.
const FREED_SHARES: [f64; 2] = [0.5, 0.2];
/// It must also free this part of the disk, or it is not worth its requests.
const LEAST_FREED_PART: u64 = 1 << 16;
/// None is started while compactions have this part of the disk to read, since those may free enough.
const MOST_DEBT_PART: u64 = 64;

/// A tree's claim to the node's memory and disk.
#[derive(Default)]
pub struct Standing {
    /// It is the copy that reads go to, or is being warmed for that.
    is_served: AtomicBool,
    is_shut_out: AtomicBool,
    /// What its open files would take on the disk.
    size_bytes: Gauge,
    new_reads: AtomicU64,
    heat: Mutex<(f64, Instant)>,
}

impl Standing {
    pub fn is_served(&self) -> bool {
        self.is_served.load(Relaxed)
    }

    /// Says whether that is news.
    pub fn set_served(&self, is_served: bool) -> bool {
        self.is_served.swap(is_served, Relaxed) != is_served
    }

    pub fn has_place(&self) -> bool {
        !self.is_shut_out.load(Relaxed)
    }

    /// Of blocks that were not in memory.
    pub fn note_reads(&self, count: u64) {
        self.new_reads.fetch_add(count, Relaxed);
    }

    /// For the primary to tell its standbys.
    pub fn measure_heat(&self, now: Instant) -> u64 {
        let (heat, measured) = &mut *self.heat.lock();
        let passed = (now - std::mem::replace(measured, now)).div_duration_f64(HEAT_SPAN);
        *heat = *heat / (1.0 + passed) + self.new_reads.swap(0, Relaxed) as f64;
        *heat as u64
    }

    /// As the primary has told it.
    pub fn set_heat(&self, heat: u64, now: Instant) {
        self.new_reads.store(0, Relaxed);
        *self.heat.lock() = (heat as f64, now);
    }

    fn bid(&self) -> Bid {
        let (is_served, has_place) = (self.is_served(), self.has_place());
        let (size_bytes, heat) = (self.size_bytes.value(), self.heat.lock().0 as u64);
        Bid { is_served, has_place, size_bytes, heat }
    }
}

#[derive(Default)]
pub struct DiskRoom {
    /// What all open files would take.
    pub size_bytes: Gauge,
    /// How many trees had no place after the last review. Held during one.
    shut_out: Mutex<u64>,
    changed: Arc<Notify>,
    reviewed: Notify,
}

impl DiskRoom {
    /// Counts one of a tree's files until the result is dropped.
    pub fn add(&self, standing: &Standing, size_bytes: u64) -> [Part; 2] {
        let parts = [&self.size_bytes, &standing.size_bytes].map(|gauge| gauge.add(size_bytes));
        // Only now, since the review runs on another thread.
        self.changed.notify_one();
        parts
    }

    pub fn shut_out(&self) -> u64 {
        *self.shut_out.lock()
    }

    /// Reviews the places whenever files are opened, and while a tree waits for one.
    pub fn keep(&self, forest: Weak<Shared>) -> impl Future<Output = ()> + use<> {
        let changed = self.changed.clone();
        async move {
            loop {
                changed.notified().await;
                let Some(forest) = forest.upgrade().filter(|it| it.disk.is_some()) else { return };
                review_places(&forest);
                forest.disk_room.reviewed.notify_waiters();
                let pause = forest.env.sleep(REVIEW_PAUSE);
                drop(forest);
                pause.await;
            }
        }
    }
}

/// What a compaction must free to be worth starting for the sake of room alone.
#[derive(Clone, Copy)]
pub struct Bargain {
    /// The least share of the bytes that it reads.
    pub share: f64,
    pub least_bytes: u64,
}

pub fn disk_percent(forest: &Shared) -> u32 {
    let capacity_bytes = forest.disk.as_ref().map_or(0, |disk| disk.capacity_bytes());
    let percent = (forest.disk_room.size_bytes.value() * 100).checked_div(capacity_bytes);
    percent.map_or(0, |percent| percent.try_into().unwrap_or(u32::MAX))
}

/// For a tree's primary. `None` unless its own disk is nearly full, or its follower's.
pub fn bargain(forest: &Shared, followers_percent: u32) -> Option<Bargain> {
    let capacity_bytes = forest.disk.as_ref()?.capacity_bytes();
    let ([start, keenest, hopeless], [most, least]) = (FULL_PERCENTS, FREED_SHARES);
    let percents = [disk_percent(forest), followers_percent].into_iter();
    let percent = percents.filter(|percent| (start..hopeless).contains(percent)).max()?;
    let keenness = f64::from(percent.min(keenest) - start) / f64::from(keenest - start);
    let share = most + (least - most) * keenness;
    let is_calm = forest.compactions.debt_bytes.value() <= capacity_bytes / MOST_DEBT_PART;
    is_calm.then_some(Bargain { share, least_bytes: capacity_bytes / LEAST_FREED_PART + 1 })
}

/// The room to share out, unless all trees have a place and still fit.
fn contested_bytes(forest: &Shared) -> Option<u64> {
    let (capacity_bytes, room) = (forest.disk.as_ref()?.capacity_bytes(), &forest.disk_room);
    let room_bytes = capacity_bytes - capacity_bytes / SLACK_PART;
    (room.size_bytes.value() > room_bytes || room.shut_out() > 0).then_some(room_bytes)
}

/// Completes once the trees that there are now know whether they have a place. After a death
/// thousands are new at once, and a review for each would hold up reads.
pub async fn await_places(forest: &Shared) {
    if contested_bytes(forest).is_some() {
        let reviewed = forest.disk_room.reviewed.notified();
        forest.disk_room.changed.notify_one();
        reviewed.await;
    }
}

pub fn review_places(forest: &Shared) {
    let Some((disk, room_bytes)) = forest.disk.as_ref().zip(contested_bytes(forest)) else {
        return;
    };
    let mut shut_out = forest.disk_room.shut_out.lock();
    let trees = forest.trees.all();
    let bids: Vec<_> = trees.iter().map(|tree| tree.home.standing.bid()).collect();
    let places = allot(&bids, room_bytes);
    for (tree, &has_place) in trees.iter().zip(&places) {
        if tree.home.standing.is_shut_out.swap(!has_place, Relaxed) == has_place {
            tree.files().iter().for_each(|file| disk.set_wanted(&file.path, has_place));
        }
    }
    let count = places.iter().filter(|&&has_place| !has_place).count() as u64;
    if count > 0 {
        forest.disk_room.changed.notify_one();
    }
    if std::mem::replace(&mut *shut_out, count) == 0 && count > 0 {
        tracing::warn!("not all standbys fit in --cache-size, so a failover would be partly cold");
    }
}

#[derive(Clone, Copy)]
struct Bid {
    is_served: bool,
    has_place: bool,
    size_bytes: u64,
    heat: u64,
}

/// Who gets a place: the standbys that are read most for each byte.
fn allot(bids: &[Bid], room_bytes: u64) -> Vec<bool> {
    let worth = |bid: &Bid| {
        let handicap = if bid.has_place { 1 } else { NEWCOMER_HANDICAP };
        let worth = (bid.heat as f64 + 1.0) / (bid.size_bytes * handicap + 1) as f64;
        // The bits of positive floats order as the floats do.
        (bid.is_served, worth.to_bits())
    };
    let mut order: Vec<_> = (0..bids.len()).collect();
    order.sort_by_cached_key(|&index| Reverse(worth(&bids[index])));
    let (mut places, mut left_bytes) = (vec![false; bids.len()], room_bytes);
    for index in order {
        let Bid { is_served, has_place, size_bytes, .. } = bids[index];
        // One that only just fits would lose its place at the next compaction.
        let margin_bytes = if has_place { 0 } else { room_bytes / SLACK_PART };
        places[index] = is_served || size_bytes + margin_bytes <= left_bytes;
        if places[index] {
            left_bytes = left_bytes.saturating_sub(size_bytes);
        }
    }
    places
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Wake, Waker};

    use futures::FutureExt;

    use super::*;

    const STANDBY: Bid = Bid { is_served: false, has_place: true, size_bytes: 400, heat: 100 };

    #[test]
    fn a_review_that_runs_the_moment_it_is_asked_for_sees_the_new_file() {
        #[derive(Default)]
        struct Review {
            room: DiskRoom,
            seen_bytes: AtomicU64,
        }
        impl Wake for Review {
            fn wake(self: Arc<Self>) {
                self.seen_bytes.store(self.room.size_bytes.value(), Relaxed);
            }
        }
        let review = Arc::new(Review::default());
        let (mut asked, waker) =
            (review.room.changed.notified().boxed(), Waker::from(review.clone()));
        assert!(asked.poll_unpin(&mut Context::from_waker(&waker)).is_pending());
        let _file = review.room.add(&Standing::default(), 400);
        assert_eq!(review.seen_bytes.load(Relaxed), 400);
    }

    #[test]
    fn what_is_served_comes_first_and_then_what_is_read_most() {
        let (served, hot) =
            (Bid { is_served: true, heat: 0, ..STANDBY }, Bid { heat: 101, ..STANDBY });
        assert_eq!(allot(&[STANDBY, hot, served], 1000), [false, true, true]);
        assert_eq!(allot(&[served, hot, served], 500), [true, false, true]);
    }

    #[test]
    fn a_place_changes_hands_only_for_a_clear_gain() {
        let rival = |heat| Bid { has_place: false, heat, ..STANDBY };
        assert_eq!(allot(&[rival(200), STANDBY], 500), [false, true]);
        assert_eq!(allot(&[rival(400), STANDBY], 500), [true, false]);
    }
}
