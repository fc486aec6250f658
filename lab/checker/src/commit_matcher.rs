//! Matches every committed record to a submitted transaction, even if its owner never learned the
//! outcome.

use std::collections::{BTreeMap, VecDeque};

use crate::changelog::Changelog;
use crate::{Promise, Value, Verdict, Write};

/// Matches one partition's log against the transactions that owners submitted.
#[derive(Default)]
pub(crate) struct CommitMatcher {
    /// Transactions that are not in the log so far, by their first value.
    submitted: BTreeMap<Value, Vec<Write>>,
    /// Every record below this offset is accounted for.
    settled: u64,
    /// The offset and the first value of each settled transaction.
    firsts: VecDeque<(u64, Value)>,
}

impl CommitMatcher {
    pub fn settled(&self) -> u64 {
        self.settled
    }

    /// The first value of the last transaction below `offset`.
    pub fn position_at(&self, offset: u64) -> Option<u64> {
        let last = self.firsts.partition_point(|first| first.0 < offset).checked_sub(1)?;
        Some(self.firsts[last].1.0)
    }

    pub fn submit(&mut self, writes: &[Write]) {
        if let Some(first) = writes.first() {
            let value = first.value.expect("a transaction starts with a put");
            self.submitted.insert(value, writes.to_vec());
        }
    }

    /// Matches as far as it can. An unmatched record below `overdue` is a violation.
    pub fn settle(&mut self, log: &Changelog, overdue: u64, verdict: &mut Verdict) {
        while self.firsts.get(1).is_some_and(|second| second.0 < log.horizon()) {
            self.firsts.pop_front();
        }
        loop {
            let mut records = log.between(self.settled, log.end()).peekable();
            let Some(&(offset, first)) = records.peek() else {
                self.settled = log.end();
                return;
            };
            self.settled = offset;
            let writes = first.value.and_then(|value| self.submitted.get(&value));
            let logged: Vec<_> = records.take(writes.map_or(0, Vec::len)).collect();
            match (writes, logged.last()) {
                (Some(writes), Some(last)) if logged.iter().map(|record| &record.1).eq(writes) => {
                    let value = first.value.expect("it was found by its value");
                    self.settled = last.0 + 1;
                    self.submitted.remove(&value);
                    self.firsts.push_back((offset, value));
                }
                _ if offset >= overdue => return,
                _ => {
                    let summary = format!(
                        "the log holds {first:?} at offset {offset} as committed, and no whole \
                         submitted transaction starts with it"
                    );
                    verdict.violate(Promise::ExactPrefix, summary, Vec::new());
                    self.settled = offset + 1;
                }
            }
        }
    }
}
