//! Where a slot goes when nothing is known of it.

use std::collections::BTreeMap;

use crate::placement::Seat;

/// Deals slots out in turn, so that a job's consecutive tasks spread evenly, and deals each
/// primary's slots out to all the others as standbys, so that its death falls on all of them.
pub(super) struct Stripe<'a> {
    seats: &'a [Seat],
    /// The seats that may be given more, in order.
    pub open: Vec<u32>,
}

impl<'a> Stripe<'a> {
    /// Over the seats that are `fit`, and neither draining nor left behind by a restart.
    pub fn new(seats: &'a [Seat], fit: impl Fn(usize) -> bool) -> Self {
        let newest: BTreeMap<_, _> = seats.iter().map(|seat| &seat.address).zip(0..).collect();
        let is_open =
            |&at: &usize| fit(at) && !seats[at].draining && newest[&seats[at].address] == at;
        Self { seats, open: (0..seats.len()).filter(is_open).map(|at| at as u32).collect() }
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
        in_turn.find(|&seat| self.are_apart(seat, primary))
    }

    /// False for one seat, and for a node and the member that it was before it restarted.
    pub fn are_apart(&self, one: u32, other: u32) -> bool {
        self.seats[one as usize].address != self.seats[other as usize].address
    }
}
