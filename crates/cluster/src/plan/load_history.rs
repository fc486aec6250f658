//! Samples of the slots' loads and sizes, in the planner's memory.
//!
//! A move for the sake of balance must have been worth making at every recent sample, so a swing or a
//! burst moves nothing. The recent samples span two minutes. A change of the nodes that share the load,
//! unlike a restart or a node's trouble, starts them anew, since what it leaves uneven will last.
//!
//! Idle slots are spread only in the run of moves that such a change starts. Once the placement has come to
//! rest, only the next change starts another. So neither the end of a wait nor a load that fades moves one.
//!
//! Nodes that hold much data judge a move by older samples too: see `payback`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidemark_env::Instant;

use super::Step;
use super::absences::Countdown;
use super::balance::{Side, Usage};
use crate::constants::{
    AT_REST_AFTER, CALM_AFTER_RESTART, HISTORY_INTERVAL, HISTORY_SAMPLES, LONGEST_PAYBACK,
    NEWCOMER_FOR, OLD_HISTORY_INTERVAL, RELIEF_LASTS,
};
use crate::lease::MemberId;
use crate::placement::{Absence, Slot};

#[derive(Default)]
pub(crate) struct History {
    pub(super) countdown: Countdown,
    /// The addresses of the nodes that share the load, or are expected back to.
    nodes: BTreeSet<String>,
    members: Vec<MemberId>,
    /// Newest first, with the time of each. Each has an entry for every slot.
    samples: VecDeque<(Instant, Vec<Usage>)>,
    /// Which members were throttled at each of the recent samples.
    throttled: VecDeque<Vec<bool>>,
    /// How many busy slots each member was left with when it was last relieved, and until when that counts.
    reliefs: BTreeMap<(Side, u32), (usize, Instant)>,
    next_due: Instant,
    is_settled: bool,
    /// When the moves that the last change of members has started count as over.
    at_rest_from: Instant,
    /// The same for the moves that give a member its slots back after a trouble.
    recovered_from: Instant,
    /// The members that have lately had no slot in use, and until when they count as new.
    newcomers: BTreeMap<MemberId, Instant>,
    /// Until then, a rolling restart may be under way.
    calm_from: Instant,
    now: Instant,
}

impl History {
    /// Takes `usage` as a sample, if one is due.
    pub(super) fn record(
        &mut self,
        now: Instant,
        step @ Step { members, absences, throttled, .. }: &Step,
        usage: &[Usage],
        slots: &[Slot],
        is_any_moving: bool,
    ) {
        // The number of slots can change with a reset.
        let is_reset = self.samples().any(|sample| sample.len() != usage.len());
        let serving = (0..).zip(*members).filter(|&(at, _)| step.is_staying(at));
        let awaited = absences.iter().filter(|it| !it.is_replaced).map(|it| &it.address);
        let nodes = serving.map(|(_, it)| &it.address).chain(awaited.clone());
        let nodes: BTreeSet<_> = nodes.cloned().collect();
        // A node may come back at another address.
        let is_awaited = |address| awaited.clone().any(|it| it == address);
        let are_same =
            nodes.len() == self.nodes.len() && nodes.difference(&self.nodes).all(is_awaited);
        if !are_same || is_reset {
            (self.throttled, self.reliefs) = Default::default();
            (self.next_due, self.is_settled) = (now, false);
            self.at_rest_from = now + AT_REST_AFTER;
            self.samples.retain(|_| !is_reset);
        }
        (self.nodes, self.now) = (nodes, now);
        if !self.is_at_rest() && (is_any_moving || !step.none_late) {
            self.at_rest_from = now + AT_REST_AFTER;
        }
        let is_any_sidelined = step.standings.iter().any(|it| it.is_sidelined());
        if is_any_sidelined || now < self.recovered_from && (is_any_moving || !step.none_late) {
            self.recovered_from = now + AT_REST_AFTER;
        }
        // These name members by their index.
        let ids: Vec<_> = members.iter().map(|member| member.id).collect();
        if self.members != ids {
            self.throttled.iter_mut().for_each(|sample| *sample = vec![false; ids.len()]);
            (self.members, self.reliefs) = (ids, BTreeMap::new());
        }
        if now >= self.next_due {
            if self.recent() == HISTORY_SAMPLES {
                self.throttled.pop_front();
                self.is_settled |= !is_any_moving;
            }
            self.samples.push_front((now, usage.to_vec()));
            // A fill takes all the GETs there are, and ends by itself.
            let throttled = throttled.iter().zip(&step.filling);
            self.throttled
                .push_back(throttled.map(|(&is, &is_filling)| is && !is_filling).collect());
            self.thin_out();
            self.reliefs.retain(|_, &mut (_, until)| now < until);
            self.next_due = now + HISTORY_INTERVAL;
        }
        if absences.iter().any(Absence::is_restart) {
            self.calm_from = now + CALM_AFTER_RESTART;
        }
        self.note_newcomers(step, usage, slots);
    }

    fn note_newcomers(&mut self, step: &Step, usage: &[Usage], slots: &[Slot]) {
        let [mut has_replica, mut is_target] = [(); 2].map(|()| vec![false; self.members.len()]);
        for (slot, _) in slots.iter().zip(usage).filter(|(_, usage)| usage.load > 0) {
            slot.replicas().for_each(|member| has_replica[member as usize] = true);
            slot.target().inspect(|&member| is_target[member as usize] = true);
        }
        self.newcomers.retain(|_, until| self.now < *until);
        for at in step.round_robin.open.iter().map(|&member| member as usize) {
            // One that has only moves to it, and is not known to be new, is taking up its reservations.
            let is_new = if is_target[at] { self.is_newcomer(at as u32) } else { !has_replica[at] };
            if is_new {
                self.newcomers.insert(self.members[at], self.now + NEWCOMER_FOR);
            }
        }
    }

    /// Whether it has joined with nothing, and is still being given its share.
    pub(super) fn is_newcomer(&self, member: u32) -> bool {
        self.newcomers.contains_key(&self.members[member as usize])
    }

    /// Whether no node has restarted lately.
    pub(super) fn is_calm(&self) -> bool {
        self.now >= self.calm_from
    }

    /// Whether the last change of members is older than the samples, and its moves have ended.
    pub(super) fn is_settled(&self) -> bool {
        self.is_settled
    }

    /// Whether the placement has come to rest since the last change of members.
    pub(super) fn is_at_rest(&self) -> bool {
        self.now >= self.at_rest_from
    }

    /// Whether it has also come to rest since the last trouble of a member.
    pub(super) fn is_steady(&self) -> bool {
        self.is_at_rest() && self.now >= self.recovered_from
    }

    /// Whether it was at more than half of the samples.
    pub(super) fn was_mostly_throttled(&self, member: u32) -> bool {
        2 * self.throttled.iter().filter(|it| it[member as usize]).count() > self.throttled.len()
    }

    /// Notes that `member` stayed throttled, and was left with so many `busy` slots. Soon after a change of
    /// members that says little, since all are cold or behind.
    pub(super) fn note_relief(&mut self, side: Side, member: u32, busy: usize) {
        if self.is_settled {
            self.reliefs.insert((side, member), (busy, self.next_due + RELIEF_LASTS));
        }
    }

    /// How many busy slots its last relief left it with.
    pub(super) fn relieved_to(&self, side: Side, member: u32) -> Option<usize> {
        self.reliefs.get(&(side, member)).map(|&(busy, _)| busy)
    }

    /// Newest first.
    pub(super) fn samples(&self) -> impl Iterator<Item = &[Usage]> {
        self.samples.iter().map(|(_, usage)| usage.as_slice())
    }

    pub(super) fn has_just_sampled(&self) -> bool {
        self.next_due == self.now + HISTORY_INTERVAL
    }

    /// How many of the samples are recent.
    pub(super) fn recent(&self) -> usize {
        self.throttled.len()
    }

    /// How many of the samples are recent or within `span`. `None` if they do not reach back so far.
    pub(super) fn covering(&self, span: Duration) -> Option<usize> {
        let is_last = |(taken, _): &(Instant, _)| self.now - *taken + HISTORY_INTERVAL > span;
        Some(self.recent().max(self.samples.iter().position(is_last)? + 1))
    }

    /// Keeps one old sample for each [`OLD_HISTORY_INTERVAL`], back to [`LONGEST_PAYBACK`].
    fn thin_out(&mut self) {
        let taken = |at: usize| Some(self.samples.get(at)?.0);
        if let Some((newer, older)) = taken(HISTORY_SAMPLES).zip(taken(HISTORY_SAMPLES + 1))
            && newer - older < OLD_HISTORY_INTERVAL
        {
            self.samples.remove(HISTORY_SAMPLES);
        }
        self.samples.truncate(self.covering(LONGEST_PAYBACK).unwrap_or(usize::MAX));
    }
}

#[cfg(test)]
impl History {
    /// As if its samples had been taken when time began.
    pub(super) fn backdate(&mut self) {
        self.samples.iter_mut().for_each(|(taken, _)| *taken = Instant::default());
    }
}
