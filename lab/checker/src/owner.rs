//! Follows one owner. Its reads must show the log as it found it, with its own writes on top.

use std::collections::VecDeque;

use crate::changelog::Overlay;
use crate::partition::Partition;
use crate::verdict::Seconds;
use crate::{Micros, OwnerId, OwnerOp, Promise, Query, Row, Verdict, Write};

/// The writes to each store.
type Transaction = Vec<Vec<Write>>;

pub(crate) struct Owner {
    id: OwnerId,
    /// Operations that wait until enough of the log is recorded to check the first of them.
    waiting: VecDeque<(Micros, OwnerOp)>,
    /// The log's ends at the open, or after the last confirmed commit.
    base: Vec<u64>,
    unconfirmed: VecDeque<Transaction>,
    open: Transaction,
    /// `unconfirmed` and `open`, as a read sees them.
    overlays: Vec<Overlay>,
    closed: bool,
}

impl Owner {
    pub fn new(id: OwnerId, base: Vec<u64>) -> Self {
        let open = vec![Vec::new(); base.len()];
        let (waiting, unconfirmed) = (VecDeque::new(), VecDeque::new());
        Self { id, waiting, base, unconfirmed, open, overlays: Vec::new(), closed: false }
    }

    pub fn is_closed(&self) -> bool {
        self.closed
    }

    /// The offset whose state this owner still needs.
    pub fn pinned(&self, store: usize) -> u64 {
        self.base[store]
    }

    pub fn push(&mut self, at: Micros, op: OwnerOp) {
        self.waiting.push_back((at, op));
    }

    /// Checks as many operations as the recorded log allows.
    pub fn advance(&mut self, partitions: &mut [Partition], verdict: &mut Verdict) {
        while let Some((at, op)) = self.waiting.pop_front_if(|(_, op)| is_ready(op, partitions)) {
            match op {
                OwnerOp::Opened { position, .. } => {
                    self.check_position(at, position, &partitions[0], verdict);
                    self.lay_over(partitions);
                }
                OwnerOp::Wrote(store, write) => {
                    self.open[store].push(write);
                    self.overlays[store].write(write);
                }
                OwnerOp::Read(store, query, rows) => {
                    self.check_read(at, &partitions[store], query, &rows, verdict);
                }
                OwnerOp::Submitted => {
                    let transaction = self.take_open();
                    for (partition, writes) in partitions.iter_mut().zip(&transaction) {
                        partition.matcher.submit(writes);
                    }
                    self.unconfirmed.push_back(transaction);
                }
                OwnerOp::Confirmed(ends) => {
                    self.check_commit(at, &ends, partitions, verdict);
                    self.lay_over(partitions);
                }
                OwnerOp::Aborted => {
                    verdict.count("aborts", 1);
                    self.take_open();
                    self.lay_over(partitions);
                }
                OwnerOp::Closed(_) => {
                    self.closed = true;
                    if !self.unconfirmed.is_empty() {
                        verdict.reach("commit_never_confirmed");
                    }
                }
            }
        }
    }

    /// The whole log is recorded, so an operation that still waits for it names offsets that are
    /// lost.
    pub fn finish(&self, verdict: &mut Verdict) {
        if let Some((at, op)) = self.waiting.front() {
            let summary =
                format!("{} the log never got as far as {}'s {op:?}", Seconds(*at), self.id);
            verdict.violate(Promise::Saved, summary, Vec::new());
        }
    }

    fn take_open(&mut self) -> Transaction {
        self.open.iter_mut().map(std::mem::take).collect()
    }

    fn lay_over(&mut self, partitions: &[Partition]) {
        let overlay = |Partition { store, log, .. }: &Partition| {
            let transactions = self.unconfirmed.iter().chain([&self.open]);
            let writes = transactions.flat_map(|transaction| &transaction[*store]);
            Overlay::new(log.stream_time_ms(self.base[*store]), writes.copied())
        };
        self.overlays = partitions.iter().map(overlay).collect();
    }

    fn check_position(
        &self,
        at: Micros,
        got: Option<u64>,
        first: &Partition,
        verdict: &mut Verdict,
    ) {
        if self.base[0] < first.log.horizon() {
            return verdict.too_old_to_check += 1;
        }
        verdict.count("opens", 1);
        let right = first.matcher.position_at(self.base[0]);
        if right != got {
            let summary = format!(
                "{} {} was told input position {got:x?}; the last committed one is {right:x?}",
                Seconds(at),
                self.id
            );
            verdict.violate(Promise::Saved, summary, Vec::new());
        }
    }

    fn check_read(
        &self,
        at: Micros,
        Partition { store, log, .. }: &Partition,
        query: Query,
        got: &[Row],
        verdict: &mut Verdict,
    ) {
        let (base, overlay) = (self.base[*store], &self.overlays[*store]);
        if base < log.horizon() {
            return verdict.too_old_to_check += 1;
        }
        verdict.count(if matches!(query, Query::Get(_)) { "gets" } else { "ranges" }, 1);
        let right = log.answer(base, overlay, query);
        if right != got {
            let summary = format!(
                "{} {}, committed up to offset {base} of store {store}, got {query:?} wrong",
                Seconds(at),
                self.id
            );
            verdict.violate(Promise::Fresh, summary, log.explain(base, overlay, &right, got));
        }
    }

    fn check_commit(
        &mut self,
        at: Micros,
        ends: &[u64],
        partitions: &[Partition],
        verdict: &mut Verdict,
    ) {
        let transaction = self.unconfirmed.pop_front().expect("a commit is submitted first");
        verdict.count("commits", 1);
        for (Partition { store, log, .. }, writes) in partitions.iter().zip(&transaction) {
            let (start, end) = (self.base[*store], ends[*store]);
            verdict.count("writes", writes.len());
            let logged: Vec<_> = log.between(start, end).map(|record| record.1).collect();
            if logged != *writes {
                let summary = format!(
                    "{} {} was told that {} writes to store {store} were saved; offsets \
                     [{start}, {end}) of the log hold {} records, which are not those",
                    Seconds(at),
                    self.id,
                    writes.len(),
                    logged.len()
                );
                let index = logged.iter().zip(writes).take_while(|(a, b)| a == b).count();
                let (sent, found) = (writes.get(index), logged.get(index));
                let history = vec![format!("write {index} was {sent:?}; the log has {found:?}")];
                verdict.violate(Promise::Saved, summary, history);
            }
            self.base[*store] = start.max(end);
        }
    }
}

fn is_ready(op: &OwnerOp, partitions: &[Partition]) -> bool {
    match op {
        // The position comes from the commit matcher, which may be waiting for an earlier owner's
        // events.
        OwnerOp::Opened { ends, .. } if partitions[0].matcher.settled() < ends[0] => false,
        OwnerOp::Opened { ends, .. } | OwnerOp::Confirmed(ends) => {
            partitions.iter().zip(ends).all(|(partition, &end)| partition.log.end() >= end)
        }
        _ => true,
    }
}
