//! Decides when a drain stops waiting for other nodes to warm up.
//!
//! A node with terabytes takes the others many minutes, so no fixed limit will do. But a target that is
//! busy with reads may load files more slowly than compactions replace them, and never get warm. So a
//! drain waits for as long as moves finish or their targets' backlogs shrink.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tidemark_env::Instant;

use crate::Role;
use crate::cluster_state::Shared;
use crate::constants::{BACKLOG_RISE_PART, DRAIN_CHECKS_PER_LEASE};
use crate::format::decode;
use crate::lease::{Lease, MemberId};
use crate::placement::{Placement, Slot};

/// What a drain has seen of the moves that it waits for. No I/O.
struct Progress {
    timeout: Duration,
    /// The slots that are warming up elsewhere, and since when it has been those.
    warming: (BTreeSet<u32>, Instant),
    /// The backlog to beat: the lowest since its peak.
    least_loads: u64,
    /// The most by which the backlog has been above that. Flushes make it swing, so a smaller fall
    /// proves nothing.
    swing: u64,
    last: Instant,
}

impl Progress {
    fn new(timeout: Duration, now: Instant) -> Self {
        Self { timeout, warming: (BTreeSet::new(), now), least_loads: 0, swing: 0, last: now }
    }

    /// `loads` is the sum of the targets' backlogs, if all could be read.
    fn observe(&mut self, now: Instant, warming: BTreeSet<u32>, loads: Option<u64>) {
        if !self.warming.0.is_subset(&warming) {
            self.last = now;
        }
        if self.warming.0 != warming {
            (self.warming, self.least_loads, self.swing) = ((warming, now), 0, 0);
        }
        let Some(loads) = loads else { return };
        if now - self.warming.1 < self.timeout / BACKLOG_RISE_PART {
            self.least_loads = self.least_loads.max(loads);
        } else if loads >= self.least_loads {
            self.swing = self.swing.max(loads - self.least_loads);
        } else if self.least_loads - loads > self.swing {
            (self.least_loads, self.last) = (loads, now);
        }
    }

    fn deadline(&self) -> Instant {
        self.last + self.timeout
    }
}

/// Completes once the node is draining, and the others have made no progress for its timeout.
pub(crate) async fn until_stalled(shared: &Shared) {
    let Shared { env, config, state, .. } = shared;
    shared.wait_for(|state| state.is_draining).await;
    let mut progress = Progress::new(config.drain_timeout, env.now());
    let period = config.lease / DRAIN_CHECKS_PER_LEASE;
    while env.now() < progress.deadline() {
        let next = env.now() + period;
        let (warming, targets) = {
            let state = state.read();
            if state.index.is_some_and(|member| waits_for_its_turn(&state.placement, member)) {
                progress.last = env.now();
            }
            state.index.map(|member| warming_moves(&state.placement, member)).unwrap_or_default()
        };
        let backlogs = join_all(targets.into_iter().map(|target| backlog(shared, target)));
        let loads = env.timeout(period, backlogs).await.ok().and_then(|all| {
            all.into_iter().try_fold(0, |sum: u64, loads| Some(sum.saturating_add(loads?)))
        });
        progress.observe(env.now(), warming, loads);
        env.sleep_until(next.min(progress.deadline())).await;
    }
}

/// Whether the planner has `member` keep a slot until the standby can take it. The planner limits that time.
fn waits_for_its_turn(placement: &Placement, member: u32) -> bool {
    let is_restart = |id| placement.absences.iter().any(|it| it.id == id && it.is_restart());
    placement.primary_slots(member).any(|(_, slot)| {
        slot.moving.is_none() && slot.awaited().is_some_and(|it| is_restart(it.absence))
    })
}

/// The slots of `member` that wait for a target to warm up, and those targets.
fn warming_moves(placement: &Placement, member: u32) -> (BTreeSet<u32>, BTreeSet<MemberId>) {
    let waits = |(number, slot): (u32, &Slot)| {
        let target = slot.warming_target().filter(|_| slot.role(member) != Role::None)?;
        Some((number, placement.members[target as usize].id))
    };
    (0..).zip(&placement.slots).filter_map(waits).unzip()
}

async fn backlog(shared: &Shared, target: MemberId) -> Option<u64> {
    let object = shared.storage.get(&target.path()).await.ok()?;
    Some(decode::<Lease>(&object.bytes).ok()?.pending_loads)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which a drain gives up, given its warming slots and the backlog in each second.
    fn gives_up_at(seen: impl Fn(u64) -> (u32, Option<u64>)) -> Option<u64> {
        let at = |second| Instant::at(Duration::from_secs(second));
        let mut progress = Progress::new(Duration::from_secs(40), at(0));
        (0..1000).find(|&second| {
            let (slot, loads) = seen(second);
            progress.observe(at(second), [slot].into(), loads);
            at(second) >= progress.deadline()
        })
    }

    #[test]
    fn a_backlog_that_shrinks_is_progress_even_if_it_was_reported_late() {
        assert_eq!(gives_up_at(|s| (0, Some(if s < 5 { 0 } else { 5000 - s }))), None);
        assert_eq!(gives_up_at(|s| (0, Some(100_u64.saturating_sub(s)))), Some(140));
    }

    #[test]
    fn a_backlog_that_grows_or_swings_or_is_unknown_is_not() {
        assert_eq!(gives_up_at(|s| (0, Some(s))), Some(40));
        assert_eq!(gives_up_at(|s| (0, Some(100 - s % 7))), Some(53));
        assert_eq!(gives_up_at(|_| (0, None)), Some(40));
    }

    #[test]
    fn a_new_low_counts_only_if_it_is_beyond_the_swings() {
        let swinging = |s: u64| 5000 + s % 2 * 30;
        assert_eq!(gives_up_at(|s| (0, Some(swinging(s) - s / 30))), Some(50));
        assert_eq!(gives_up_at(|s| (0, Some(swinging(s) - s))), None);
    }

    #[test]
    fn a_move_that_ends_is_progress() {
        assert_eq!(gives_up_at(|s| (s.min(300) as u32 / 30, Some(0))), Some(340));
    }
}
