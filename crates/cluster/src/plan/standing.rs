//! Which members may be given slots, by the troubles that their leases report.

use std::collections::BTreeMap;

use tidemark_protocol::wire::Trouble;

use super::Reports;
use crate::constants::SLOW_MEMBERS_PART;
use crate::lease::MemberId;
use crate::placement::{MemberEntry, Placement};
use crate::review::is_slowness;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    Fit,
    /// It is new, and no peer has reached it yet. That takes about a second, so balancing waits.
    Unproven,
    /// It swaps roles with its standbys once they are warm, and is given nothing.
    Slow,
    /// The same, but its tasks cannot commit, so no swap waits.
    Failing,
}

impl Standing {
    pub fn is_sidelined(self) -> bool {
        matches!(self, Self::Slow | Self::Failing)
    }
}

/// Of each of the next `members`.
pub(super) fn standings(
    present: &Placement,
    members: &[MemberEntry],
    reports: &Reports,
) -> Vec<Standing> {
    let primaries = primaries_of_those_in_use(present);
    let is_established = members.iter().any(|member| primaries.contains_key(&member.id));
    let standing = |member: &MemberEntry| {
        let Some(lease) = reports.get(&member.id).map(|report| report.lease) else {
            return Standing::Fit;
        };
        let is_new = is_established && !primaries.contains_key(&member.id);
        match lease.trouble() {
            Trouble::None if lease.is_unproven && is_new => Standing::Unproven,
            Trouble::None => Standing::Fit,
            trouble if is_slowness(trouble) => Standing::Slow,
            _ => Standing::Failing,
        }
    };
    let mut all: Vec<_> = members.iter().map(standing).collect();
    // The rest must carry their load. Those that have begun to give up their slots come first.
    let mut slow: Vec<_> = (0..all.len()).filter(|&at| all[at] == Standing::Slow).collect();
    slow.sort_by_key(|&at| primaries.get(&members[at].id));
    let most = (members.len() / SLOW_MEMBERS_PART).max(1);
    slow.into_iter().skip(most).for_each(|at| all[at] = Standing::Fit);
    // A slow member is better than a failing one, and that is better than none.
    for excused in [Standing::Slow, Standing::Failing] {
        if members.iter().zip(&all).all(|(member, it)| member.draining || it.is_sidelined()) {
            all.iter_mut().filter(|it| **it == excused).for_each(|it| *it = Standing::Fit);
        }
    }
    all
}

/// For each member that is the primary or the standby of any slot, of how many it is the primary.
fn primaries_of_those_in_use(placement: &Placement) -> BTreeMap<MemberId, usize> {
    let mut counts = vec![None; placement.members.len()];
    for slot in &placement.slots {
        *counts[slot.primary as usize].get_or_insert(0) += 1;
        slot.standby.inspect(|&standby| _ = counts[standby as usize].get_or_insert(0));
    }
    placement.members.iter().zip(counts).filter_map(|(it, count)| Some((it.id, count?))).collect()
}
