//! Carries out the plans of all replicas of a node.
//!
//! Each urgency has a lane, in which replicas take turns. A turn is long enough for all of a small
//! replica, so they become warm one by one and not all at the end. A new plan replaces the loads that
//! have not started, and keeps the replica's place.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidemark_env::{Env, Pool};
use tokio::sync::{Mutex, Semaphore, watch};

use super::plan::{Part, Urgency};
use crate::constants::{
    DISK_LOADS_AT_ONCE, LOADS_IN_FLIGHT_PART, MIN_LOADS_IN_FLIGHT, SPARE_BYTES_PER_GET,
    SPARE_GETS_PART, TURN_BYTES,
};
use crate::error::Error;
use crate::resources::{BufferLimit, Class, Priority, Resources};
use crate::sst::Sst;

/// One replica's loads of one urgency.
#[derive(Default)]
pub struct Backlog {
    /// Warming must not keep an obsolete file from being deleted.
    pub waiting: VecDeque<(Weak<Sst>, Part)>,
    pub running: usize,
    /// It has a place in its lane.
    is_queued: bool,
}

impl Backlog {
    pub fn len(&self) -> usize {
        self.waiting.len() + self.running
    }

    pub fn is_done(&self) -> bool {
        self.len() == 0
    }
}

pub type SharedBacklog = Arc<watch::Sender<Backlog>>;

pub struct Lane {
    env: Env,
    priority: Priority,
    /// Before each load, for each [`SPARE_BYTES_PER_GET`] of it.
    pause: Duration,
    turn: Mutex<()>,
    slots: Arc<Semaphore>,
    /// How many of those a load from the disk cache takes.
    disk_slots: u32,
    buffers: BufferLimit,
}

/// In the order of [`Urgency`].
pub type Lanes = [Arc<Lane>; 4];

impl Lane {
    pub fn all(resources: &Resources) -> Lanes {
        let gets_per_s = resources.config.gets_per_s.max(1);
        let slots = (gets_per_s / LOADS_IN_FLIGHT_PART).max(MIN_LOADS_IN_FLIGHT);
        [Urgency::Reads, Urgency::Switch, Urgency::Soon, Urgency::Spare].map(|urgency| {
            let (class, priority) = match urgency {
                Urgency::Reads => (Class::Read, Priority::Warming),
                _ => (Class::Background, Priority::Background),
            };
            let pause = Duration::from_secs(1) * SPARE_GETS_PART / gets_per_s;
            Arc::new(Self {
                env: resources.env.clone(),
                priority,
                pause: if urgency == Urgency::Spare { pause } else { Duration::ZERO },
                turn: Mutex::default(),
                slots: Arc::new(Semaphore::new(slots as usize)),
                disk_slots: slots / DISK_LOADS_AT_ONCE,
                buffers: BufferLimit::new(&resources.memory, class),
            })
        })
    }

    /// Puts `loads` in place of those that wait in `backlog`.
    pub fn submit(self: &Arc<Self>, backlog: &SharedBacklog, loads: VecDeque<(Weak<Sst>, Part)>) {
        let mut joins = false;
        backlog.send_modify(|backlog| {
            joins = !loads.is_empty() && !std::mem::replace(&mut backlog.is_queued, true);
            backlog.waiting = loads;
        });
        if joins {
            self.env.detach_on(Pool::Storage, self.clone().take_turns(backlog.clone()));
        }
    }

    async fn take_turns(self: Arc<Self>, backlog: SharedBacklog) {
        loop {
            let (_turn, mut turn_bytes) = (self.turn.lock().await, 0);
            while turn_bytes < TURN_BYTES {
                let mut next = None;
                backlog.send_modify(|backlog| {
                    next = backlog.waiting.pop_front();
                    backlog.is_queued = next.is_some();
                    backlog.running += usize::from(next.is_some());
                });
                let Some((file, part)) = next else { return };
                turn_bytes += self.start(file, part, Running(backlog.clone())).await;
            }
        }
    }

    /// Waits until there is room for the load, and returns its size.
    async fn start(&self, handle: Weak<Sst>, part: Part, running: Running) -> u64 {
        let Some((file, due)) = still_due(&handle, part) else { return 0 };
        let size_bytes = match due {
            Part::IndexFilter => file.meta.index_filter_bytes.into(),
            Part::Download | Part::Blocks => file.meta.size_bytes(),
        };
        let slots = if file.is_on_disk() { self.disk_slots } else { 1 };
        let (io, priority) = (file.io.clone(), self.priority);
        drop(file);
        if !self.pause.is_zero() {
            self.env.sleep(self.pause * size_bytes.div_ceil(SPARE_BYTES_PER_GET) as u32).await;
        }
        let slots = self.slots.clone().acquire_many_owned(slots).await;
        let grant = Arc::new(self.buffers.acquire(size_bytes).await);
        self.env.detach(async move {
            let _held = (running, slots);
            let attempt = || async {
                let Some((file, part)) = still_due(&handle, due) else { return Ok(()) };
                let outcome = match part {
                    Part::IndexFilter => file.load_filters(priority).await,
                    Part::Download => file.download(grant.clone(), priority).await,
                    Part::Blocks => file.load_all_blocks().await,
                };
                // Later plans pass it over. A read that needs it will report that.
                file.is_corrupt.store(matches!(outcome, Err(Error::Corrupt { .. })), Relaxed);
                outcome
            };
            let _ = io.retry_until_available(attempt).await;
        });
        size_bytes
    }
}

/// Since the plan, a read may have loaded the file, or other replicas may have taken its room.
fn still_due(file: &Weak<Sst>, part: Part) -> Option<(Arc<Sst>, Part)> {
    let file = file.upgrade()?;
    let part = match part {
        Part::Download if file.needs_download() => part,
        Part::Blocks if file.io.resources.memory.spare_block_bytes() > file.meta.size_bytes() => {
            part
        }
        _ if !file.has_filters() && file.has_room_for_filters() => Part::IndexFilter,
        _ if !file.has_index_filter() && file.is_on_disk() && file.has_room_for_index() => {
            Part::IndexFilter
        }
        _ => return None,
    };
    Some((file, part))
}

/// Counts a load in its backlog until it is dropped.
struct Running(SharedBacklog);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.send_modify(|backlog| backlog.running -= 1);
    }
}
