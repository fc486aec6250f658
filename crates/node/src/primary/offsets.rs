//! A primary's applied and durable offsets: which segments it accepts, and what its next manifest
//! must say. No I/O.

use std::collections::VecDeque;

use tidemark_protocol::{Epoch, Invalid, Offset, Reason, Refusal, SnapshotId, Timestamp, wire};
use tidemark_tree::{FrozenList, PartitionMeta, SharedList};

use crate::refusals::unknown_store;

/// A partition as its primary knows it. `B` is a batch of records.
pub(crate) struct Offsets<B> {
    /// What the last manifest says.
    durable: PartitionMeta,
    /// What the next one will say. An open or a drop changes this first.
    applied: PartitionMeta,
    /// The records between the two, oldest first.
    unflushed: SharedList<B>,
    /// How many of those each flush that is under way is writing, oldest first.
    flushing: VecDeque<usize>,
}

impl<B: Clone> Offsets<B> {
    /// A partition with no manifest starts from the default.
    pub fn new(durable: PartitionMeta) -> Self {
        Self {
            applied: durable.clone(),
            durable,
            unflushed: SharedList::default(),
            flushing: VecDeque::new(),
        }
    }

    pub fn durable(&self) -> &PartitionMeta {
        &self.durable
    }

    pub fn applied(&self) -> &PartitionMeta {
        &self.applied
    }

    #[cfg(test)]
    pub fn unflushed(&self) -> &[B] {
        &self.unflushed
    }

    /// The unflushed batches, for a read.
    pub fn freeze_unflushed(&mut self) -> FrozenList<B> {
        self.unflushed.freeze()
    }

    /// The batches that no flush has taken yet.
    pub fn waiting(&self) -> &[B] {
        &self.unflushed[self.flushing.iter().sum()..]
    }

    /// Puts `new` in place of `old`, unless those are no longer waiting. Returns whether it did.
    pub fn replace_waiting(&mut self, old: &[B], new: B) -> bool
    where
        B: PartialEq,
    {
        let found = self.waiting().windows(old.len()).position(|batches| batches == old);
        let Some(start) = found.map(|it| it + self.flushing.iter().sum::<usize>()) else {
            return false;
        };
        self.unflushed.splice(start..start + old.len(), [new]);
        true
    }

    /// Puts `new` in place of `old`, which are all the batches of a flush, unless a drop has ended that.
    pub fn replace_flushing(&mut self, old: &[B], new: B)
    where
        B: PartialEq,
    {
        let mut start = 0;
        for count in &mut self.flushing {
            if self.unflushed[start..][..*count] == *old {
                self.unflushed.splice(start..start + std::mem::replace(count, 1), [new]);
                return;
            }
            start += *count;
        }
    }

    pub fn flushes_under_way(&self) -> usize {
        self.flushing.len()
    }

    /// Whether no open or drop is waiting for its manifest.
    pub fn is_settled(&self) -> bool {
        let ownership = |meta: &PartitionMeta| {
            let replay_end = meta.ready_at.max(meta.catch_up_end);
            (meta.epoch, meta.incarnation, meta.store_id, replay_end, meta.compacted_until)
        };
        ownership(&self.applied) == ownership(&self.durable)
    }

    /// Whether an open is waiting for its manifest, and keeps the partition's rows and settings. A run for it can then
    /// be written under the present manifest.
    pub fn is_changing_hands(&self) -> bool {
        let Self { applied, durable, .. } = self;
        !self.is_settled()
            && durable.exists()
            && applied.exists()
            && (applied.incarnation, &applied.settings) == (durable.incarnation, &durable.settings)
    }

    /// Rule 3: only the current epoch may write, and not from the moment that a newer open begins.
    pub fn check_epoch(&self, epoch: Epoch) -> Result<(), Refusal> {
        let current = self.applied.epoch;
        if self.applied.incarnation.0 == 0 || (self.applied.dropped && epoch >= current) {
            return Err(unknown_store());
        }
        if epoch != current {
            return Err(Refusal::new(
                Reason::Fenced,
                format!("epoch {epoch} is not the current one, {current}"),
            ));
        }
        if !self.is_settled() {
            return Err(Refusal::new(
                Reason::Unavailable,
                "the partition's open is not durable yet",
            ));
        }
        Ok(())
    }

    /// Rules 3 and 4: a segment must be of the current epoch, and start at the applied offset.
    pub fn check_segment(&self, epoch: Epoch, start: Offset) -> Result<(), Refusal> {
        self.check_epoch(epoch)?;
        let applied = self.applied.offset;
        if start != applied {
            let message =
                format!("the segment starts at offset {start}, but the next one is {applied}");
            return Err(Refusal {
                applied: applied.0,
                ..Refusal::new(Reason::WrongOffset, message)
            });
        }
        Ok(())
    }

    /// Applies a segment that passed [`Offsets::check_segment`].
    pub fn apply(
        &mut self,
        batches: impl IntoIterator<Item = B>,
        end: Offset,
        stream_time: Timestamp,
    ) {
        assert!(stream_time >= self.applied.stream_time, "stream time went back");
        self.unflushed.extend(batches);
        if self.applied.offset < end && end < self.applied.catch_up_end {
            self.applied.ready_at = self.applied.ready_at.max(self.applied.catch_up_end);
        }
        self.applied.offset = end;
        self.applied.stream_time = stream_time;
        self.applied.replay.take_if(|replay| end >= replay.end);
    }

    /// What the segment that was just applied says of the offset after it.
    pub fn set_expects_marker(&mut self, expects_marker: Option<bool>) {
        self.applied.expects_marker = expects_marker;
    }

    /// Takes the retentions that a segment declares for an open family. Until they are durable its rows only last longer.
    pub fn declare(&mut self, members: &[wire::Member]) -> Result<(), Invalid> {
        match &mut self.applied.settings.family {
            _ if members.is_empty() => {}
            Some(family) => family.declaring(members)?.into_iter().for_each(|new| *family = new),
            None => {
                return Err(Invalid::new(
                    "the segment declares members, but the store is no family",
                ));
            }
        }
        Ok(())
    }

    pub fn set_last_snapshot(&mut self, id: SnapshotId) {
        self.applied.last_snapshot = Some(id);
    }

    /// Whether beginning `meta` discards all that is unflushed.
    pub fn is_discarded_by(&self, meta: &PartitionMeta) -> bool {
        meta.dropped || meta.incarnation != self.applied.incarnation
    }

    /// Begins an open or a drop. It counts only once [`Offsets::is_settled`].
    pub fn begin(&mut self, meta: PartitionMeta) {
        assert!(meta.epoch >= self.applied.epoch, "the epoch went back");
        if self.is_discarded_by(&meta) {
            self.unflushed.clear();
            self.flushing.iter_mut().for_each(|count| *count = 0);
        }
        self.applied = meta;
    }

    /// What to publish after the flushes that are under way, if anything has changed.
    pub fn start_flush(&mut self) -> Option<(Vec<B>, PartitionMeta)> {
        (self.applied != self.durable).then(|| self.force_flush())
    }

    /// The same, even if nothing has changed here.
    pub fn force_flush(&mut self) -> (Vec<B>, PartitionMeta) {
        assert!(
            self.flushing.is_empty() || self.is_settled() || self.is_changing_hands(),
            "a drop, or an open that changes the store, overlaps a flush"
        );
        let batches = self.waiting().to_vec();
        self.flushing.push_back(batches.len());
        (batches, self.applied.clone())
    }

    /// The newest flush will not be published, since its records have been discarded.
    pub fn abandon_flush(&mut self) {
        assert_eq!(self.flushing.pop_back(), Some(0), "an abandoned flush has records");
    }

    /// The oldest flush from [`Offsets::start_flush`] is durable.
    pub fn finish_flush(&mut self, meta: PartitionMeta) {
        let is_recreated = meta.dropped || meta.incarnation != self.durable.incarnation;
        assert!(is_recreated || meta.offset >= self.durable.offset, "the durable offset went back");
        self.unflushed.remove_oldest(self.flushing.pop_front().expect("a flush is under way"));
        self.durable = meta;
    }
}

#[cfg(test)]
mod tests {
    use tidemark_protocol::Incarnation;

    use super::*;

    fn offsets() -> Offsets<&'static str> {
        Offsets::new(PartitionMeta {
            incarnation: Incarnation(1),
            epoch: Epoch(3),
            offset: Offset(10),
            ..PartitionMeta::default()
        })
    }

    fn verdict(offsets: &Offsets<&str>, epoch: u64, start: u64) -> Option<Reason> {
        offsets.check_segment(Epoch(epoch), Offset(start)).err().map(|refusal| refusal.reason())
    }

    #[test]
    fn a_segment_at_the_wrong_offset_is_told_the_right_one() {
        for start in [9, 11] {
            let refusal = offsets().check_segment(Epoch(3), Offset(start)).unwrap_err();
            assert_eq!((refusal.reason(), refusal.applied), (Reason::WrongOffset, 10));
        }
    }

    #[test]
    fn the_old_epoch_is_refused_once_an_open_begins_and_the_new_one_until_it_is_durable() {
        let mut offsets = offsets();
        assert_eq!(verdict(&offsets, 3, 10), None);
        offsets.begin(PartitionMeta { epoch: Epoch(4), ..offsets.applied().clone() });
        assert_eq!(verdict(&offsets, 3, 10), Some(Reason::Fenced));
        assert_eq!(verdict(&offsets, 4, 10), Some(Reason::Unavailable));
        let (_, meta) = offsets.start_flush().unwrap();
        offsets.finish_flush(meta);
        assert_eq!(verdict(&offsets, 4, 10), None);
        assert_eq!(verdict(&offsets, 5, 10), Some(Reason::Fenced));
    }

    #[test]
    fn a_segment_that_arrives_during_a_flush_waits_for_the_next() {
        let mut offsets = offsets();
        offsets.apply(["a"], Offset(12), Timestamp(1));
        let (batches, meta) = offsets.start_flush().unwrap();
        offsets.apply(["b"], Offset(15), Timestamp(2));
        offsets.finish_flush(meta);
        assert_eq!((batches, offsets.durable().offset), (vec!["a"], Offset(12)));
        assert_eq!((offsets.unflushed(), offsets.applied().offset), (&["b"][..], Offset(15)));
    }

    #[test]
    fn flushes_that_overlap_have_each_segment_once() {
        let mut offsets = offsets();
        offsets.apply(["a"], Offset(12), Timestamp(1));
        let first = offsets.start_flush().unwrap();
        offsets.apply(["b", "c"], Offset(15), Timestamp(2));
        let second = offsets.start_flush().unwrap();
        offsets.apply(["d"], Offset(16), Timestamp(2));
        assert_eq!((first.0, second.0), (vec!["a"], vec!["b", "c"]));
        offsets.finish_flush(first.1);
        assert_eq!(offsets.unflushed(), ["b", "c", "d"]);
        let third = offsets.start_flush().unwrap();
        offsets.finish_flush(second.1);
        assert_eq!((third.0, offsets.durable().offset), (vec!["d"], Offset(15)));
    }

    #[test]
    fn a_run_that_is_written_takes_the_place_of_its_flushs_batches() {
        let mut offsets = offsets();
        let mut start_flush = |batches: [&'static str; 2], end| {
            offsets.apply(batches, Offset(end), Timestamp::ZERO);
            offsets.start_flush().unwrap().1
        };
        let metas = [start_flush(["a", "b"], 12), start_flush(["c", "d"], 14)];
        offsets.apply(["e"], Offset(15), Timestamp::ZERO);
        offsets.replace_flushing(&["c", "d"], "cd");
        assert_eq!(
            (offsets.unflushed(), offsets.waiting()),
            (&["a", "b", "cd", "e"][..], &["e"][..])
        );
        metas.into_iter().for_each(|meta| offsets.finish_flush(meta));
        assert_eq!(offsets.unflushed(), ["e"]);
    }

    #[test]
    fn a_drop_during_a_flush_leaves_no_records_for_the_next_incarnation() {
        let mut offsets = offsets();
        offsets.apply(["a"], Offset(12), Timestamp(1));
        let (_, meta) = offsets.start_flush().unwrap();
        offsets.apply(["b"], Offset(15), Timestamp(2));
        offsets.begin(PartitionMeta {
            dropped: true,
            epoch: Epoch(4),
            ..offsets.applied().clone()
        });
        offsets.finish_flush(meta);
        assert_eq!(verdict(&offsets, 3, 15), Some(Reason::Fenced));
        assert!(offsets.start_flush().unwrap().0.is_empty());
    }

    #[test]
    fn a_spill_replaces_its_batches_unless_a_flush_has_taken_them() {
        let mut offsets = Offsets::new(PartitionMeta::default());
        offsets.apply(["a", "b"], Offset(2), Timestamp::ZERO);
        let (_, meta) = offsets.start_flush().unwrap();
        offsets.apply(["c", "d", "e"], Offset(5), Timestamp::ZERO);
        assert!(!offsets.replace_waiting(&["a", "b"], "ab"));
        assert!(offsets.replace_waiting(&["c", "d"], "cd"));
        assert!(!offsets.replace_waiting(&["c", "d", "e"], "cde"));
        offsets.finish_flush(meta);
        assert_eq!(offsets.unflushed(), ["cd", "e"]);
    }
}
