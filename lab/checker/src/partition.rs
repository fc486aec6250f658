//! Checks what nodes say about one partition: external reads, offsets and segments.

use std::collections::BTreeMap;

use crate::changelog::{Changelog, Overlay};
use crate::commit_matcher::CommitMatcher;
use crate::running_max::RunningMax;
use crate::verdict::Seconds;
use crate::{
    Digest, Forgery, Micros, NodeCall, Observation, Promise, Query, Reply, Row, Verdict, Write,
};

#[derive(Default)]
pub(crate) struct Partition {
    pub store: usize,
    pub log: Changelog,
    pub matcher: CommitMatcher,
    /// The end of the last confirmed commit.
    pub confirmed: RunningMax<u64>,
    log_end: RunningMax<u64>,
    /// The [`rank`] of the lowest epoch that is not fenced.
    epoch: RunningMax<u64>,
    /// The incarnation, and its durable offset.
    durable: RunningMax<(u64, u64)>,
    /// The incarnation, and the offset below which it serves no external reader.
    filled_at: RunningMax<(u64, u64)>,
    /// As last reported.
    applied: u64,
    /// Calls, by the offset that the log must reach before they can be checked.
    waiting: BTreeMap<u64, Vec<(Micros, NodeCall)>>,
}

impl Partition {
    pub fn new(store: usize, retentions_ms: &[u64]) -> Self {
        Self { store, log: Changelog::new(retentions_ms), ..Self::default() }
    }

    pub fn extend(
        &mut self,
        at: Micros,
        records: &[(u64, Write)],
        end: u64,
        verdict: &mut Verdict,
    ) {
        self.log.extend(records, end);
        self.log_end.raise(at, end);
        self.matcher.settle(&self.log, 0, verdict);
        while let Some(first) = self.waiting.first_entry().filter(|first| *first.key() <= end) {
            for (at, node_call) in first.remove() {
                self.compare(at, &node_call, verdict);
            }
        }
    }

    /// Checks the order of events now, and the content once the log has come far enough.
    pub fn observe_call(
        &mut self,
        sent: Micros,
        at: Micros,
        node_call: NodeCall,
        verdict: &mut Verdict,
    ) {
        let needed = match node_call {
            NodeCall::Read { at_least, offset, .. } => {
                self.check_freshness(sent, at_least, offset, verdict);
                offset
            }
            NodeCall::Granted { epoch, log_end, state } => {
                self.check_grant(sent, at, epoch, verdict);
                if state.applied == 0 && self.filled_at.before(Micros::MAX).0 < state.incarnation {
                    self.filled_at.raise(at, (state.incarnation, log_end));
                }
                self.check_offsets(sent, at, state, verdict)
            }
            NodeCall::Offsets(state) => self.check_offsets(sent, at, state, verdict),
            NodeCall::Segment { epoch, start, end, reply, .. } => {
                self.check_fencing(sent, epoch, start, reply, verdict);
                end
            }
            NodeCall::Forged(forgery, reply) => return self.check_forgery(forgery, reply, verdict),
            NodeCall::Dropped => return self.epoch.raise(at, self.epoch.before(sent) | DROPPED),
            NodeCall::Corrupt(error) => return self.check_corruption(at, &error, verdict),
        };
        if needed <= self.log.end() {
            self.compare(at, &node_call, verdict);
        } else {
            self.waiting.entry(needed).or_default().push((at, node_call));
        }
    }

    /// Forgets what is older than `moment`, but no state from `pinned` on.
    pub fn forget_before(&mut self, moment: Micros, pinned: u64, verdict: &mut Verdict) {
        let old = self.log_end.before(moment);
        self.matcher.settle(&self.log, old, verdict);
        self.log.forget_below(old.min(pinned).min(self.matcher.settled()));
        self.log_end.forget_before(moment);
        self.confirmed.forget_before(moment);
        self.durable.forget_before(moment);
    }

    /// The whole log is recorded, so whatever still waits for it is wrong.
    pub fn finish(&mut self, verdict: &mut Verdict) {
        self.matcher.settle(&self.log, u64::MAX, verdict);
        for (offset, sightings) in std::mem::take(&mut self.waiting) {
            let (store, end, at) = (self.store, self.log.end(), Seconds(sightings[0].0));
            let summary =
                format!("{at} store {store} named offset {offset}; its log ends at {end}");
            verdict.violate(Promise::ExactPrefix, summary, Vec::new());
        }
    }

    fn check_freshness(&self, sent: Micros, at_least: u64, offset: u64, verdict: &mut Verdict) {
        let read = || format!("{} a read of store {} was answered", Seconds(sent), self.store);
        if offset < at_least {
            let summary = format!("{} at offset {offset}, but named {at_least}", read());
            verdict.violate(Promise::Fresh, summary, Vec::new());
        }
        let (_, filled_at) = self.filled_at.before(sent);
        if offset < filled_at {
            let summary =
                format!("{} at {offset}, during a replay from empty to {filled_at}", read());
            verdict.violate(Promise::Fresh, summary, Vec::new());
        }
    }

    fn check_grant(&mut self, sent: Micros, at: Micros, epoch: u64, verdict: &mut Verdict) {
        if rank(epoch) < self.epoch.before(sent) {
            let (sent, store) = (Seconds(sent), self.store);
            let summary = format!("{sent} store {store} issued epoch {epoch}, which it had fenced");
            verdict.violate(Promise::Fenced, summary, Vec::new());
        }
        self.epoch.raise(at, rank(epoch));
    }

    fn check_offsets(
        &mut self,
        sent: Micros,
        at: Micros,
        state: Observation,
        verdict: &mut Verdict,
    ) -> u64 {
        let earlier = self.durable.before(sent);
        self.durable.raise(at, (state.incarnation, state.durable));
        if (state.incarnation, state.durable) < earlier || state.applied < state.durable {
            let summary = format!(
                "{} store {} reported {state:?}, after (incarnation, durable) was {earlier:?}",
                Seconds(sent),
                self.store
            );
            verdict.violate(Promise::Saved, summary, Vec::new());
        }
        self.applied = state.applied;
        state.applied
    }

    fn check_corruption(&self, at: Micros, error: &str, verdict: &mut Verdict) {
        let summary = format!("{} store {} failed with: {error}", Seconds(at), self.store);
        verdict.violate(Promise::Recovers, summary, Vec::new());
    }

    fn check_fencing(
        &self,
        sent: Micros,
        epoch: u64,
        start: u64,
        reply: Reply,
        verdict: &mut Verdict,
    ) {
        if rank(epoch) >= self.epoch.before(sent) {
            if reply == Reply::WrongOffset {
                verdict.reach("segment_at_a_wrong_offset");
            }
            return;
        }
        match reply {
            Reply::Accepted => {
                let summary = format!(
                    "{} store {} accepted a segment of epoch {epoch} at offset {start}, sent after \
                     a newer open or a drop had been answered",
                    Seconds(sent),
                    self.store
                );
                verdict.violate(Promise::Fenced, summary, Vec::new());
            }
            Reply::NotPrimary => verdict.reach("stale_segment_at_an_old_primary"),
            _ if start == self.applied => verdict.reach("stale_segment_at_the_right_offset"),
            _ => verdict.reach("stale_segment_at_another_offset"),
        }
    }

    fn check_forgery(&self, forgery: Forgery, reply: Reply, verdict: &mut Verdict) {
        verdict.count("forgeries", 1);
        if reply == Reply::Accepted {
            let promise = match forgery {
                Forgery::Overlap | Forgery::Gap => Promise::ExactPrefix,
                _ => Promise::Fenced,
            };
            let summary = format!("store {} accepted a forged request: {forgery:?}", self.store);
            verdict.violate(promise, summary, Vec::new());
        }
    }

    fn compare(&self, at: Micros, node_call: &NodeCall, verdict: &mut Verdict) {
        match *node_call {
            NodeCall::Read { offset, query, ref rows, .. } => {
                self.compare_read(at, offset, query, rows, verdict);
            }
            NodeCall::Segment { start, end, digest: Some(digest), .. } => {
                self.compare_segment(at, start, end, digest, verdict);
            }
            NodeCall::Granted { state, .. } | NodeCall::Offsets(state) => {
                self.compare_stream_time(at, state, verdict);
            }
            _ => {}
        }
    }

    fn compare_read(
        &self,
        at: Micros,
        offset: u64,
        query: Query,
        got: &[Row],
        verdict: &mut Verdict,
    ) {
        if offset < self.log.horizon() {
            return verdict.too_old_to_check += 1;
        }
        verdict.count("external_reads", 1);
        let nothing = Overlay::new(self.log.stream_time_ms(offset), []);
        let right = self.log.answer(offset, &nothing, query);
        if right != got {
            let (at, store) = (Seconds(at), self.store);
            let summary = format!("{at} store {store} at offset {offset} got {query:?} wrong");
            let history = self.log.explain(offset, &nothing, &right, got);
            verdict.violate(Promise::ExactPrefix, summary, history);
        }
    }

    fn compare_segment(
        &self,
        at: Micros,
        start: u64,
        end: u64,
        got: Digest,
        verdict: &mut Verdict,
    ) {
        if start < self.log.horizon() {
            return verdict.too_old_to_check += 1;
        }
        verdict.count("segments", 1);
        let writes = || self.log.between(start, end).map(|record| record.1);
        let right: Digest = writes().collect();
        if right == got {
            return;
        }
        if got == without_overwritten(writes()).collect() {
            verdict.reach("segment_without_its_overwritten_records");
        } else {
            let summary = format!(
                "{} a segment [{start}, {end}) of store {} held {got:?}; the log has {right:?}",
                Seconds(at),
                self.store
            );
            verdict.violate(Promise::ExactPrefix, summary, Vec::new());
        }
    }

    fn compare_stream_time(&self, at: Micros, state: Observation, verdict: &mut Verdict) {
        let right_ms = self.log.stream_time_ms(state.applied);
        let known = state.applied >= self.log.horizon();
        if known && state.stream_time_ms.is_some_and(|got_ms| got_ms != right_ms) {
            let (at, store) = (Seconds(at), self.store);
            let summary =
                format!("{at} store {store} reported {state:?}; stream time is {right_ms}");
            verdict.violate(Promise::ExactPrefix, summary, Vec::new());
        }
    }
}

/// A drop fences an epoch as the next one would, and may or may not use up a number itself.
const DROPPED: u64 = 1;

/// Orders epochs with room for a drop after each.
fn rank(epoch: u64) -> u64 {
    epoch << 1
}

/// The only other form that a segment may have: each key's last write, with the highest timestamp up
/// to there. A node makes the same state of it.
fn without_overwritten(writes: impl Iterator<Item = Write>) -> impl Iterator<Item = Write> {
    let writes: Vec<_> = writes.collect();
    let lasts: BTreeMap<_, _> = writes.iter().zip(0..).map(|(write, at)| (write.key, at)).collect();
    let mut timestamp_ms = 0;
    writes.into_iter().zip(0..).filter_map(move |(write, at)| {
        timestamp_ms = write.timestamp_ms.max(timestamp_ms);
        (lasts[&write.key] == at).then_some(Write { timestamp_ms, ..write })
    })
}
