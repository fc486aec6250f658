//! Samples of the slots' loads and sizes over the last two minutes, in the planner's memory.
//!
//! A move for the sake of balance must have been worth making at every sample, so a swing or a
//! burst moves nothing. A change of the nodes that share the load, unlike a restart or a node's trouble, empties the history: what it leaves uneven will last,
//! and is evened out at once. Only then are idle slots spread: tasks that fall idle where they are have
//! made nothing uneven.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidemark_env::Instant;

use super::Step;
use super::absences::Countdown;
use super::balance::{Side, Usage};
use crate::constants::{HISTORY_INTERVAL, HISTORY_SAMPLES, RELIEF_LASTS};
use crate::lease::MemberId;

#[derive(Default)]
pub(crate) struct History {
    pub(super) countdown: Countdown,
    /// The addresses of the nodes that share the load, or are expected back to.
    nodes: BTreeSet<String>,
    members: Vec<MemberId>,
    /// Oldest first. Each has an entry for every slot.
    samples: VecDeque<Vec<Usage>>,
    /// Which members were throttled at each of those.
    throttled: VecDeque<Vec<bool>>,
    /// How many busy slots each member was left with when it was last relieved, and until when that counts.
    reliefs: BTreeMap<(Side, u32), (usize, Instant)>,
    next_due: Instant,
    is_settled: bool,
}

impl History {
    /// Takes `usage` as a sample, if one is due.
    pub(super) fn record(
        &mut self,
        now: Instant,
        step @ Step { members, absences, throttled, .. }: &Step,
        usage: &[Usage],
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
            *self = Self { countdown: std::mem::take(&mut self.countdown), ..Self::default() };
        }
        self.nodes = nodes;
        // These name members by their index.
        let ids: Vec<_> = members.iter().map(|member| member.id).collect();
        if self.members != ids {
            self.throttled.iter_mut().for_each(|sample| *sample = vec![false; ids.len()]);
            (self.members, self.reliefs) = (ids, BTreeMap::new());
        }
        if now >= self.next_due {
            if self.samples.len() == HISTORY_SAMPLES {
                self.samples.pop_front();
                self.throttled.pop_front();
                self.is_settled |= !is_any_moving;
            }
            self.samples.push_back(usage.to_vec());
            self.throttled.push_back(throttled.clone());
            self.reliefs.retain(|_, &mut (_, until)| now < until);
            self.next_due = now + HISTORY_INTERVAL;
        }
    }

    /// Whether the last change of members is older than the samples, and its moves have ended.
    pub(super) fn is_settled(&self) -> bool {
        self.is_settled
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

    pub(super) fn samples(&self) -> impl Iterator<Item = &[Usage]> {
        self.samples.iter().map(Vec::as_slice)
    }
}
