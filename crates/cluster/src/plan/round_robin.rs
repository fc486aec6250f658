//! Which members may be given slots and may share one, and round-robin assignment among them.

use std::collections::BTreeMap;

use super::standing::Standing;
use crate::placement::MemberEntry;

/// Assigns slots to members in turn, so that a job's consecutive tasks spread evenly. Each primary's
/// standbys rotate over all members of the other zones, so that its failure spreads over all of them.
pub(super) struct RoundRobin<'a> {
    pub members: &'a [MemberEntry],
    /// The members that may be given more, in order.
    pub open: Vec<u32>,
    /// The fit member that joined last, at each address.
    newest: BTreeMap<&'a str, u32>,
    /// For each zone, the open members outside it, unless there are none.
    outside: BTreeMap<&'a str, Vec<u32>>,
}

impl<'a> RoundRobin<'a> {
    /// Over the members that are fit, on time, not draining, and not replaced by a restart of their node.
    pub fn new(
        members: &'a [MemberEntry],
        standings: &[Standing],
        is_on_time: impl Fn(usize) -> bool,
    ) -> Self {
        let fit = (0..members.len()).filter(|&at| standings[at] == Standing::Fit);
        let newest = BTreeMap::from_iter(fit.clone().map(|at| (&*members[at].address, at as u32)));
        let is_open = |&at: &usize| {
            is_on_time(at) && !members[at].draining && newest[&*members[at].address] == at as u32
        };
        let open: Vec<_> = fit.filter(is_open).map(|at| at as u32).collect();
        let mut outside = BTreeMap::<_, Vec<_>>::new();
        for zone in members.iter().map(|member| &*member.zone).filter(|zone| !zone.is_empty()) {
            let others = open.iter().copied().filter(|&it| members[it as usize].zone != zone);
            outside.entry(zone).or_insert_with(|| others.collect());
        }
        outside.retain(|_, others| !others.is_empty());
        Self { members, open, newest, outside }
    }

    pub fn is_open(&self, member: u32) -> bool {
        self.open.binary_search(&member).is_ok()
    }

    /// The open member that has this address.
    pub fn at_address(&self, address: &str) -> Option<u32> {
        self.newest.get(address).copied().filter(|&member| self.is_open(member))
    }

    /// Whether its node has restarted, and has joined again before this member's lease has run out.
    pub fn is_superseded(&self, member: u32) -> bool {
        self.newest.get(&*self.members[member as usize].address).is_some_and(|&it| it > member)
    }

    pub fn is_zone_lost(&self, zone: &str) -> bool {
        !zone.is_empty() && self.open.iter().all(|&it| self.members[it as usize].zone != zone)
    }

    pub fn primary(&self, slot: usize) -> Option<u32> {
        slot.checked_rem(self.open.len()).map(|at| self.open[at])
    }

    pub fn standby(&self, slot: usize, primary: u32) -> Option<u32> {
        let outside = self.outside.get(&*self.members[primary as usize].zone);
        let count = self.open.len();
        let first = match self.open.binary_search(&primary) {
            Ok(at) if outside.is_some() => at + slot / count,
            Ok(at) => at + 1 + (slot / count).checked_rem(count - 1)?,
            Err(_) => slot,
        };
        let among = outside.unwrap_or(&self.open);
        let mut in_turn = (0..among.len()).map(|step| among[(first + step) % among.len()]);
        in_turn.find(|&member| self.are_different_nodes(member, primary))
    }

    /// False for one member, and for a node and the member that it was before it restarted.
    pub fn are_different_nodes(&self, one: u32, other: u32) -> bool {
        self.members[one as usize].address != self.members[other as usize].address
    }

    /// Whether the two should have a slot's replicas. They may share a zone only if no other has a member.
    pub fn are_apart(&self, one: u32, other: u32) -> bool {
        let zone = &*self.members[one as usize].zone;
        self.are_different_nodes(one, other)
            && (zone != self.members[other as usize].zone || !self.outside.contains_key(zone))
    }
}
