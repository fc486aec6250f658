//! The blocks of one file that reads are waiting for.
//!
//! A file has one place in the line for GETs. When its turn comes, one GET brings all the wanted
//! blocks that lie close together. So the longer the line, the more each GET is worth.

use std::collections::BTreeMap;

use futures::channel::oneshot;

use crate::Error;
use crate::forest::Loan;
use crate::format::{Packed, Place};

type Waiter = oneshot::Sender<Result<Packed, Error>>;

#[derive(Default)]
pub struct Misses {
    /// By the block's number.
    blocks: BTreeMap<u32, Miss>,
    is_in_line: bool,
    /// GETs go round the file from here, so that no block waits for ever.
    next: u32,
}

struct Miss {
    place: Place,
    waiters: Vec<Waiter>,
    is_sent: bool,
    /// The GET goes on even if its reads give up.
    _loan: Loan,
}

impl Misses {
    /// Says whether the caller must get the file into line.
    pub fn want(&mut self, place: Place, waiter: Waiter, _loan: Loan) -> bool {
        let new = || Miss { place, waiters: Vec::new(), is_sent: false, _loan };
        let miss = self.blocks.entry(place.number).or_insert_with(new);
        miss.waiters.retain(|waiter| !waiter.is_canceled());
        miss.waiters.push(waiter);
        !miss.is_sent && !std::mem::replace(&mut self.is_in_line, true)
    }

    /// The blocks for one GET, in order, and whether the file stays in line for more. If there are
    /// several, they span at most `span_bytes`.
    pub fn take_turn(&mut self, span_bytes: u32) -> (Vec<Place>, bool) {
        self.blocks.retain(|_, miss| miss.is_sent || !miss.waiters.iter().all(Waiter::is_canceled));
        if self.blocks.range(self.next..).all(|(_, miss)| miss.is_sent) {
            self.next = 0;
        }
        let mut places: Vec<Place> = Vec::new();
        for (_, miss) in self.blocks.range_mut(self.next..).filter(|(_, miss)| !miss.is_sent) {
            if places.first().is_some_and(|first| miss.place.end - first.start > span_bytes) {
                break;
            }
            miss.is_sent = true;
            places.push(miss.place);
        }
        self.next = places.last().map_or(0, |last| last.number + 1);
        self.is_in_line = self.blocks.values().any(|miss| !miss.is_sent);
        (places, self.is_in_line)
    }

    /// All the blocks that no GET has been sent for, now that the whole file has come.
    pub fn take_all(&mut self) -> Vec<Place> {
        let unsent = self.blocks.values_mut().filter(|miss| !miss.is_sent);
        let take = |miss: &mut Miss| {
            miss.is_sent = true;
            miss.place
        };
        unsent.map(take).collect()
    }

    pub fn answer(&mut self, place: Place, block: &Result<Packed, Error>) {
        let miss = self.blocks.remove(&place.number).expect("only wanted blocks are fetched");
        miss.waiters.into_iter().for_each(|waiter| _ = waiter.send(block.clone()));
        if self.blocks.is_empty() {
            // An emptied map would keep its node, in each of very many files.
            self.blocks = BTreeMap::new();
        }
    }
}
