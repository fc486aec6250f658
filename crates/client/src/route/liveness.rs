//! What the failure detector knows of one node. No I/O.
//!
//! Silence is counted in the detector's ticks, so a pause of the worker itself counts as one at most.
//! When all nodes are busy each looks silent, and hedges would double the load just then. So each hedge
//! that loses doubles the node's timeout.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use parking_lot::Mutex;
use tidemark_env::Instant;

use crate::constants::{MAX_TIMEOUT_DOUBLINGS, TICKS_PER_TIMEOUT, TIMEOUT_HALF_LIFE};

#[derive(Default)]
pub(crate) struct Liveness {
    /// Reads that wait for the node.
    reads: AtomicU32,
    /// Since the last tick it has replied, or has begun to owe a reply.
    is_fresh: AtomicBool,
    /// It was silent or unreachable, and has answered nothing since.
    is_suspect: AtomicBool,
    silent_ticks: AtomicU32,
    /// How often its timeout has been doubled, and when last.
    doublings: Mutex<(u32, Instant)>,
}

/// What a tick finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Finding {
    /// No read waits for the node.
    Idle,
    Alive,
    /// It has sent nothing for a whole tick, and should be probed.
    Quiet,
    /// It has sent nothing for its whole timeout.
    Silent,
}

impl Liveness {
    pub(crate) fn is_suspect(&self) -> bool {
        self.is_suspect.load(Relaxed)
    }

    /// Says whether that changed anything.
    pub(super) fn set_suspect(&self, is_suspect: bool) -> bool {
        self.is_suspect() != is_suspect && self.is_suspect.swap(is_suspect, Relaxed) != is_suspect
    }

    pub(super) fn note_reply(&self) {
        self.is_fresh.store(true, Relaxed);
    }

    /// Says whether this is the only read that waits.
    pub(super) fn begin_read(&self) -> bool {
        let is_only = self.reads.fetch_add(1, Relaxed) == 0;
        if is_only {
            self.is_fresh.store(true, Relaxed);
        }
        is_only
    }

    /// Says whether this was the only read that waited.
    pub(super) fn end_read(&self) -> bool {
        self.reads.fetch_sub(1, Relaxed) == 1
    }

    pub(super) fn tick(&self, now: Instant) -> Finding {
        if self.reads.load(Relaxed) == 0 {
            Finding::Idle
        } else if self.is_fresh.swap(false, Relaxed) {
            self.silent_ticks.store(0, Relaxed);
            Finding::Alive
        } else if self.silent_ticks.fetch_add(1, Relaxed) + 1
            < TICKS_PER_TIMEOUT << self.doublings(now)
        {
            Finding::Quiet
        } else {
            Finding::Silent
        }
    }

    pub(crate) fn doublings(&self, now: Instant) -> u32 {
        let (doublings, since) = *self.doublings.lock();
        doublings.saturating_sub((now - since).div_duration_f32(TIMEOUT_HALF_LIFE) as u32)
    }

    /// The node was passed over when it had these `doublings`, and answered first all the same. Many
    /// reads may report one silence, and it counts once.
    pub(crate) fn note_lost_hedge(&self, doublings: u32, now: Instant) {
        if doublings >= self.doublings(now) {
            *self.doublings.lock() = ((doublings + 1).min(MAX_TIMEOUT_DOUBLINGS), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Finding::{Alive, Idle, Quiet, Silent};
    use super::*;

    #[test]
    fn silence_counts_from_the_last_reply_or_from_the_first_read() {
        let (node, now) = (Liveness::default(), Instant::default());
        let ticks = || [(); 3].map(|()| node.tick(now));
        assert_eq!(ticks(), [Idle; 3]);
        node.begin_read();
        assert_eq!(ticks(), [Alive, Quiet, Silent]);
        node.begin_read();
        assert_eq!(ticks(), [Silent; 3]);
        node.note_reply();
        node.note_lost_hedge(0, now);
        assert_eq!([ticks(), ticks()], [[Alive, Quiet, Quiet], [Quiet, Silent, Silent]]);
    }

    #[test]
    fn the_timeout_doubles_once_for_each_silence_up_to_a_limit_and_fades() {
        let (node, now) = (Liveness::default(), Instant::default());
        (0..10).for_each(|_| node.note_lost_hedge(0, now));
        assert_eq!(node.doublings(now), 1);
        (0..10).for_each(|_| node.note_lost_hedge(node.doublings(now), now));
        assert_eq!(
            [0, 1, 4].map(|fades| node.doublings(now + TIMEOUT_HALF_LIFE * fades)),
            [3, 2, 0]
        );
    }
}
