//! The parts of one segment so far. Nothing reads them until the last has come.
//!
//! An owner starts over with the first part if one takes too long, as a spill over a slow link does.
//! The parts that have come are then kept, so that each attempt gets further than the last.

use std::cmp::Reverse;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::Shared;
use tidemark_env::{Instant, Spawned};
use tidemark_protocol::{Epoch, Invalid, Offset, Reason, Refusal, Timestamp};
use tidemark_tree::{Error, Forest, UnflushedBatch};

use super::ingest::CheckedAppend;
use super::{PrimaryPartition, State};
use crate::constants::MAX_UPLOAD_TIMEOUT;
use crate::refusals::refusal;

/// The 64-bit prime of FNV.
const DIGEST_FACTOR: u64 = 0x100_0000_01b3;

/// The log's record, its entry in the owner's index, and the row that says what that index covers.
const RECORDS_PER_OFFSET: u64 = 3;

pub(super) struct Upload {
    /// The id of the owner's latest attempt.
    id: u64,
    segment: (Epoch, Offset, Offset),
    first_checksum: u32,
    /// The parts that it has, and those that the latest attempt has sent.
    held: Parts,
    sent: Parts,
    pub record_count: u64,
    pub stream_time: Timestamp,
    /// Its records are in these three, oldest first.
    pub spilled: Vec<UnflushedBatch>,
    pub spilling: Option<Shared<Spawned<Result<UnflushedBatch, Error>>>>,
    pub in_memory: Vec<UnflushedBatch>,
    /// That spill began between two parts, so the owner has not waited for it.
    spills_unasked: bool,
    pub expires: Instant,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Parts {
    count: u32,
    /// Of their checksums.
    digest: u64,
}

impl Upload {
    fn new(first: &CheckedAppend, stream_time: Timestamp) -> Self {
        Self {
            id: first.part.upload,
            segment: segment_of(first),
            first_checksum: first.checksum,
            held: Parts::default(),
            sent: Parts::default(),
            record_count: 0,
            stream_time,
            spilled: Vec::new(),
            spilling: None,
            in_memory: Vec::new(),
            spills_unasked: false,
            expires: Instant::default(),
        }
    }

    pub fn memory_bytes(&self) -> u64 {
        self.in_memory.iter().map(UnflushedBatch::memory_bytes).sum()
    }

    /// Whether `first` begins another attempt at the same parts, and there is a spill to be saved.
    pub fn is_resumed_by(&self, first: &CheckedAppend) -> bool {
        (self.segment, self.first_checksum) == (segment_of(first), first.checksum)
            && !first.part.last
            && (self.spilling.is_some() || !self.spilled.is_empty())
    }

    /// Whether the latest attempt has yet to come as far as an earlier one.
    pub fn is_repeating(&self) -> bool {
        self.sent.count < self.held.count
    }

    /// Whether the attempt of `append` is the latest, and has sent `count` parts.
    fn is_at(&self, append: &CheckedAppend, count: u32) -> bool {
        (self.id, self.segment, self.sent.count) == (append.part.upload, segment_of(append), count)
    }
}

/// No flush frees the parts of an unfinished segment. So if those have over half of the memory for
/// unflushed segments once that is full, the largest are spilled.
pub(crate) fn spill_unfinished(forest: &Forest, primaries: &[Arc<PrimaryPartition>]) {
    if forest.unflushed_share() < 1.0 {
        return;
    }
    let size = |state: &State| state.upload.as_ref().map_or(0, Upload::memory_bytes);
    let mut by_size = Vec::from_iter(primaries.iter().map(|it| (size(&it.state()), it)));
    by_size.sort_by_key(|(size_bytes, _)| Reverse(*size_bytes));
    let mut left_bytes: u64 = by_size.iter().map(|(size_bytes, _)| size_bytes).sum();
    let most_bytes = forest.unflushed_room_bytes() / 2;
    for (size_bytes, primary) in by_size {
        if left_bytes <= most_bytes {
            break;
        }
        left_bytes -= size_bytes;
        // Each spill leaves the description of a run, which nothing can evict.
        if let Some(upload) = &mut primary.state().upload
            && upload.spilling.is_none()
            && !upload.in_memory.is_empty()
            && (upload.spilled.is_empty() || forest.can_cede_memory(0, false))
        {
            let spill = primary.writer.spill(std::mem::take(&mut upload.in_memory));
            (upload.spilling, upload.spills_unasked) = (Some(spill.shared()), true);
        }
    }
}

fn segment_of(append: &CheckedAppend) -> (Epoch, Offset, Offset) {
    (append.epoch, append.start, append.end)
}

/// Makes the owner start over.
fn parts_are_missing(append: &CheckedAppend) -> Refusal {
    let message = format!("the parts before part {} are missing", append.part.index);
    Refusal { applied: append.start.0, ..Refusal::new(Reason::WrongOffset, message) }
}

/// Takes the upload out of `state`, or starts one, and adds `append` to it unless it has that already.
pub(super) fn add_part(
    primary: &PrimaryPartition,
    state: &mut State,
    append: &CheckedAppend,
) -> Result<Upload, Refusal> {
    let (records, index) = (&append.records, append.part.index);
    let mut upload = if index == 0 {
        match state.upload.take().filter(|earlier| earlier.is_resumed_by(append)) {
            Some(earlier) => Upload { id: append.part.upload, sent: Parts::default(), ..earlier },
            None => Upload::new(append, state.offsets.applied().stream_time),
        }
    } else {
        if state.upload.is_none() {
            state.upload_timeout = MAX_UPLOAD_TIMEOUT.min(2 * state.upload_timeout);
        }
        let is_next = |upload: &mut Upload| {
            let may_grow = upload.spilling.is_none() || upload.spills_unasked;
            upload.is_at(append, index) && (upload.is_repeating() || may_grow)
        };
        state.upload.take_if(is_next).ok_or_else(|| parts_are_missing(append))?
    };
    let is_repeated = upload.is_repeating();
    let digest = (upload.sent.digest ^ u64::from(append.checksum)).wrapping_mul(DIGEST_FACTOR);
    upload.sent = Parts { count: index.saturating_add(1), digest };
    if is_repeated {
        let may_be_same = upload.sent == upload.held || upload.is_repeating() && !append.part.last;
        return if may_be_same { Ok(upload) } else { Err(parts_are_missing(append)) };
    }
    (upload.held, upload.spills_unasked) = (upload.sent, false);
    upload.record_count += records.len() as u64;
    if upload.record_count.div_ceil(RECORDS_PER_OFFSET) > append.end.0 - append.start.0 {
        return Err(Invalid::new("the segment holds too many records for its offsets").into());
    }
    upload.in_memory.extend(primary.writer.batches(records, upload.stream_time));
    upload.stream_time = upload.stream_time.max(records.latest());
    Ok(upload)
}

/// Takes the upload out of `state`, once the spill that `append` has waited for has ended. If the owner
/// has started over meanwhile, it stays for that attempt.
pub(super) fn take_spilled(state: &mut State, append: &CheckedAppend) -> Result<Upload, Refusal> {
    let spilled = |upload: &Upload| upload.spilling.as_ref()?.peek().cloned();
    let is_own = |upload: &mut Upload| {
        upload.is_at(append, append.part.index.saturating_add(1))
            && !upload.is_repeating()
            && spilled(upload).is_some()
    };
    let mut upload = state.upload.take_if(is_own).ok_or_else(|| parts_are_missing(append))?;
    upload.spilled.extend(spilled(&upload).transpose().map_err(refusal)?);
    upload.spilling = None;
    Ok(upload)
}
