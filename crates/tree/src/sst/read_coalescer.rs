//! Coalesces the block reads of one SST that are waiting for object storage.
//!
//! An SST has one entry in the GET queue. When its permit comes, one GET fetches all the wanted
//! blocks that lie close together. So the longer the queue, the more each GET is worth.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::channel::oneshot;

use crate::error::Error;
use crate::format::{BlockHandle, PackedBlock};
use crate::resources::Loan;

type Waiter = oneshot::Sender<Result<PackedBlock, Error>>;

#[derive(Default)]
pub struct ReadCoalescer {
    /// By the block's number.
    blocks: BTreeMap<u32, Miss>,
    is_queued: bool,
    /// GETs move up the SST from this block on, like an elevator, so that no block starves.
    next: u32,
}

struct Miss {
    handle: BlockHandle,
    waiters: Vec<Waiter>,
    is_sent: bool,
    /// The GET goes on even if its reads give up.
    _loan: Loan,
}

impl ReadCoalescer {
    /// Returns whether the caller must queue the SST for a GET.
    pub fn want(&mut self, handle: BlockHandle, waiter: Waiter, _loan: Loan) -> bool {
        let new = || Miss { handle, waiters: Vec::new(), is_sent: false, _loan };
        let miss = self.blocks.entry(handle.number).or_insert_with(new);
        miss.waiters.retain(|waiter| !waiter.is_canceled());
        miss.waiters.push(waiter);
        !miss.is_sent && !std::mem::replace(&mut self.is_queued, true)
    }

    /// After a read has stopped waiting for the block with this `number`. While GETs queue, reads that
    /// give up would otherwise leave an entry for every block of the file.
    pub fn forget_unless_wanted(&mut self, number: u32) {
        let is_unwanted = |it: &Miss| !it.is_sent && it.waiters.iter().all(Waiter::is_canceled);
        if self.blocks.get(&number).is_some_and(is_unwanted) {
            self.blocks.remove(&number);
        }
    }

    /// The blocks for one GET, in order, and whether the SST stays queued for more. If there are
    /// several, they span at most `span_bytes`.
    pub fn take_next_get(&mut self, span_bytes: u32) -> (Vec<BlockHandle>, bool) {
        if self.blocks.range(self.next..).all(|(_, miss)| miss.is_sent) {
            self.next = 0;
        }
        let mut handles: Vec<BlockHandle> = Vec::new();
        for (_, miss) in self.blocks.range_mut(self.next..).filter(|(_, miss)| !miss.is_sent) {
            if handles.first().is_some_and(|first| miss.handle.end - first.start > span_bytes) {
                break;
            }
            miss.is_sent = true;
            handles.push(miss.handle);
        }
        self.next = handles.last().map_or(0, |last| last.number + 1);
        self.is_queued = self.blocks.values().any(|miss| !miss.is_sent);
        (handles, self.is_queued)
    }

    /// The blocks in `range` that no GET has been sent for, now that another has brought them.
    pub fn take_within(&mut self, range: &Range<u64>) -> Vec<BlockHandle> {
        let is_within = |own: Range<u64>| range.start <= own.start && own.end <= range.end;
        let unsent =
            self.blocks.values_mut().filter(|it| !it.is_sent && is_within(it.handle.range()));
        let take = |miss: &mut Miss| {
            miss.is_sent = true;
            miss.handle
        };
        unsent.map(take).collect()
    }

    pub fn deliver(&mut self, handle: BlockHandle, block: &Result<PackedBlock, Error>) {
        let miss = self.blocks.remove(&handle.number).expect("only wanted blocks are fetched");
        miss.waiters.into_iter().for_each(|waiter| _ = waiter.send(block.clone()));
        if self.blocks.is_empty() {
            // An emptied map would keep its node, in each of very many files.
            self.blocks = BTreeMap::new();
        }
    }
}
