//! Round-robin assignment, for slots whose load is unknown.

use std::collections::BTreeMap;

use super::standing::Standing;
use crate::placement::MemberEntry;

/// Assigns slots to members in turn, so that a job's consecutive tasks spread evenly. Each primary's
/// standbys rotate over all the other members, so that its failure spreads over all of them.
pub(super) struct RoundRobin<'a> {
    members: &'a [MemberEntry],
    /// The members that may be given more, in order.
    pub open: Vec<u32>,
}

impl<'a> RoundRobin<'a> {
    /// Over the members that are fit, on time, not draining, and not replaced by a restart of their node.
    pub fn new(
        members: &'a [MemberEntry],
        standings: &[Standing],
        is_on_time: impl Fn(usize) -> bool,
    ) -> Self {
        let fit = (0..members.len()).filter(|&at| standings[at] == Standing::Fit);
        let newest: BTreeMap<_, _> = fit.clone().map(|at| (&members[at].address, at)).collect();
        let is_open = |&at: &usize| {
            is_on_time(at) && !members[at].draining && newest[&members[at].address] == at
        };
        Self { members, open: fit.filter(is_open).map(|at| at as u32).collect() }
    }

    pub fn primary(&self, slot: usize) -> Option<u32> {
        slot.checked_rem(self.open.len()).map(|at| self.open[at])
    }

    pub fn standby(&self, slot: usize, primary: u32) -> Option<u32> {
        let count = self.open.len();
        let first = match self.open.binary_search(&primary) {
            Ok(at) => at + 1 + (slot / count).checked_rem(count - 1)?,
            Err(_) => slot,
        };
        let mut in_turn = (0..count).map(|step| self.open[(first + step) % count]);
        in_turn.find(|&member| self.are_different_nodes(member, primary))
    }

    /// False for one member, and for a node and the member that it was before it restarted.
    pub fn are_different_nodes(&self, one: u32, other: u32) -> bool {
        self.members[one as usize].address != self.members[other as usize].address
    }
}
