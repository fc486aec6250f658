//! Everything about one task: its partitions, and its owners one after another.

use std::collections::BTreeMap;

use crate::constants::REMEMBERED_OPENS;
use crate::owner::Owner;
use crate::partition::Partition;
use crate::verdict::{RecentEvents, Seconds};
use crate::{Micros, NodeCall, OwnerId, OwnerOp, Promise, Verdict, Write};

#[derive(Default)]
pub(crate) struct Task {
    pub recent: RecentEvents,
    partitions: Vec<Partition>,
    owners: BTreeMap<OwnerId, Owner>,
    /// The stores' epochs of recent owners, by the order in which the log fenced them.
    epochs: BTreeMap<u64, Vec<u64>>,
}

impl Task {
    pub fn new(retentions_ms: &[Vec<u64>]) -> Self {
        let stores = retentions_ms.iter().enumerate();
        let partitions = stores.map(|(store, ms)| Partition::new(store, ms)).collect();
        Self { partitions, ..Self::default() }
    }

    pub fn op(&mut self, at: Micros, id: OwnerId, op: OwnerOp, verdict: &mut Verdict) {
        match &op {
            OwnerOp::Opened { began, log_epoch, epochs, ends, .. } => {
                self.recent
                    .push(at, format_args!("{id} opened with epochs {epochs:?} at {ends:?}"));
                self.check_succession(at, *log_epoch, epochs, verdict);
                self.check_nothing_lost(*began, ends, verdict);
                self.owners.insert(id, Owner::new(id, ends.clone()));
            }
            OwnerOp::Confirmed(ends) => {
                for (partition, &end) in self.partitions.iter_mut().zip(ends) {
                    partition.confirmed.raise(at, end);
                }
            }
            OwnerOp::Closed(why) => self.recent.push(at, format_args!("{id} closed: {why}")),
            _ => {}
        }
        let owner = self.owners.get_mut(&id).expect("an owner opens first, and closes last");
        owner.push(at, op);
        owner.advance(&mut self.partitions, verdict);
    }

    pub fn end_process(&mut self, at: Micros, process: u16, verdict: &mut Verdict) {
        let open = self.owners.iter().filter(|(_, owner)| !owner.is_closed());
        let ids: Vec<_> = open.map(|(&id, _)| id).filter(|id| id.process == process).collect();
        for id in ids {
            self.op(at, id, OwnerOp::Closed("its process ended".into()), verdict);
        }
    }

    pub fn extend(
        &mut self,
        at: Micros,
        store: usize,
        records: &[(u64, Write)],
        end: u64,
        verdict: &mut Verdict,
    ) {
        self.partitions[store].extend(at, records, end, verdict);
        self.advance(verdict);
    }

    pub fn observe_call(
        &mut self,
        at: Micros,
        store: usize,
        sent: Micros,
        node_call: NodeCall,
        verdict: &mut Verdict,
    ) {
        if node_call == NodeCall::Dropped {
            self.recent.push(at, format_args!("store {store} was dropped"));
        }
        self.partitions[store].observe_call(sent, at, node_call, verdict);
    }

    pub fn forget_before(&mut self, moment: Micros, verdict: &mut Verdict) {
        self.owners.retain(|_, owner| !owner.is_closed());
        for partition in &mut self.partitions {
            let pinned = self.owners.values().map(|owner| owner.pinned(partition.store)).min();
            partition.forget_before(moment, pinned.unwrap_or(u64::MAX), verdict);
        }
        self.advance(verdict);
    }

    pub fn finish(&mut self, verdict: &mut Verdict) {
        // One owner's progress may let the commit matcher reach what the next one waits for.
        for _ in 0..self.owners.len() {
            for partition in &mut self.partitions {
                partition.matcher.settle(&partition.log, 0, verdict);
            }
            self.advance(verdict);
        }
        self.partitions.iter_mut().for_each(|partition| partition.finish(verdict));
        self.advance(verdict);
        self.owners.values().for_each(|owner| owner.finish(verdict));
    }

    fn advance(&mut self, verdict: &mut Verdict) {
        self.owners.values_mut().for_each(|owner| owner.advance(&mut self.partitions, verdict));
    }

    /// The store must rank owners as the log does, or a zombie that opens late would win.
    fn check_succession(
        &mut self,
        at: Micros,
        log_epoch: u64,
        epochs: &[u64],
        verdict: &mut Verdict,
    ) {
        let rises = |older: &[u64], newer: &[u64]| older.iter().zip(newer).all(|(a, b)| a < b);
        let earlier = self.epochs.range(..log_epoch).next_back().map(|open| open.1);
        let later = self.epochs.range(log_epoch..).next().map(|open| open.1);
        let in_order = earlier.is_none_or(|earlier| rises(earlier, epochs))
            && later.is_none_or(|later| rises(epochs, later));
        if !in_order {
            let summary = format!(
                "{} an open got epochs {epochs:?}; the log puts it between {earlier:?} and {later:?}",
                Seconds(at)
            );
            verdict.violate(Promise::Fenced, summary, Vec::new());
        }
        self.epochs.insert(log_epoch, epochs.to_vec());
        if self.epochs.len() > REMEMBERED_OPENS {
            self.epochs.pop_first();
        }
    }

    fn check_nothing_lost(&self, began: Micros, ends: &[u64], verdict: &mut Verdict) {
        for (Partition { store, confirmed, .. }, &end) in self.partitions.iter().zip(ends) {
            let confirmed = confirmed.before(began);
            if end < confirmed {
                let summary = format!(
                    "{} an open found store {store} at offset {end}, after a commit up to \
                     {confirmed} was confirmed",
                    Seconds(began)
                );
                verdict.violate(Promise::Saved, summary, Vec::new());
            }
        }
    }
}
