//! A segment's way into a primary: back-pressure, multipart uploads, and applying it.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::MutexGuard;
use tidemark_env::{Env, Instant};
use tidemark_protocol::{Epoch, Invalid, Offset, Reason, Records, Refusal, Timestamp, wire};
use tidemark_tree::{Forest, UnflushedBatch};
use tokio::sync::Notify;

use super::{PrimaryPartition, State};
use crate::constants::{
    DISK_SPILL_TIMEOUT, MAX_REPLAY_FLUSHES, MAX_WRITE_STALL, MEMORY_PRESSURE_FRACTION,
    MIN_DISK_SPILL, MIN_SPILL_BYTES, REPLAY_FLUSH_PART, UNFLUSHED_FAIR_SHARE, UPLOAD_TIMEOUT,
};
use crate::counters::Counters;
use crate::refusals::{refusal, with_storage_timeout};

/// Signals that unflushed segments are running out of memory, for the parts that can free some.
#[derive(Default)]
pub(crate) struct MemoryPressure {
    /// They have reached [`MEMORY_PRESSURE_FRACTION`] of their budget.
    pub high: Notify,
    /// A segment was refused.
    pub exhausted: Notify,
}

/// A checked `wire::Append`: a whole segment, or one part of a large one.
pub(crate) struct CheckedAppend {
    epoch: Epoch,
    start: Offset,
    end: Offset,
    pub records: Records,
    part: wire::Part,
    flush: bool,
    flush_next: bool,
}

impl CheckedAppend {
    pub fn from_wire(append: &wire::Append) -> Result<Self, Invalid> {
        // Copying frees the network's buffer, which may be many times as large.
        let records = Records::parse(Bytes::copy_from_slice(&append.records))?;
        if records.checksum() != append.checksum {
            return Err(Invalid::new("the segment does not match its checksum"));
        }
        if append.end < append.start {
            return Err(Invalid::new("the segment ends before it starts"));
        }
        Ok(Self {
            epoch: Epoch(append.epoch),
            start: Offset(append.start),
            end: Offset(append.end),
            records,
            part: append.part.unwrap_or(wire::Part { upload: 0, index: 0, last: true }),
            flush: append.flush,
            flush_next: append.flush_next,
        })
    }
}

/// The parts of one segment so far. Nothing reads them until the last has come.
pub(super) struct Upload {
    /// The upload's id, and the segment's epoch and offsets.
    key: (u64, Epoch, Offset, Offset),
    next_index: u32,
    record_count: u64,
    stream_time: Timestamp,
    spilled: Vec<UnflushedBatch>,
    in_memory: Vec<UnflushedBatch>,
    pub expires: Instant,
}

impl Upload {
    fn memory_bytes(&self) -> u64 {
        self.in_memory.iter().map(UnflushedBatch::size_bytes).sum()
    }
}

/// Applies segments to any of the node's primaries, within the memory that they share.
pub(crate) struct Ingest {
    pub env: Env,
    pub forest: Forest,
    pub flush_bytes: u64,
    pub pressure: Arc<MemoryPressure>,
    pub counters: Arc<Counters>,
}

impl Ingest {
    /// Applies a segment whole, or not at all.
    pub async fn append(
        &self,
        primary: &PrimaryPartition,
        append: CheckedAppend,
    ) -> Result<wire::Progress, Refusal> {
        if append.part.index == 0 && !(append.part.last && append.records.is_empty()) {
            self.admit(primary, &append).await?;
        }
        let mut upload = {
            let mut state = state_for(primary, &append)?;
            let upload = add_part(primary, &mut state, &append)?;
            if append.part.last && append.part.index == 0 {
                self.apply(primary, &mut state, upload, &append);
                return Ok(primary.progress(&mut state));
            }
            upload
        };
        if self.should_spill(primary, &upload, append.part.last) {
            self.spill(primary, &mut upload).await?;
        }
        let mut state = state_for(primary, &append)?;
        if append.part.last {
            self.apply(primary, &mut state, upload, &append);
        } else {
            upload.expires = self.env.now() + UPLOAD_TIMEOUT;
            // If the owner has started over meanwhile, its newer upload stays.
            state.upload.get_or_insert(upload);
            primary.flush_wanted.notify_one();
        }
        Ok(primary.progress(&mut state))
    }

    /// How much a partition may have in memory before it gets no more.
    fn fair_share_bytes(&self) -> u64 {
        let free_share = 1.0 - self.forest.unflushed_share();
        UNFLUSHED_FAIR_SHARE.limit((free_share * self.forest.unflushed_room_bytes() as f64) as u64)
    }

    /// Back-pressure: a write stall for the partition's compaction debt, and a fair share of memory.
    async fn admit(
        &self,
        primary: &PrimaryPartition,
        append: &CheckedAppend,
    ) -> Result<(), Refusal> {
        self.spill_waiting(primary, append).await?;
        let (stall, own_bytes) = {
            let state = state_for(primary, append)?;
            (state.stalled_until - self.env.now(), state.schedule.memory_bytes())
        };
        if !stall.is_zero() {
            self.env.sleep(stall.min(MAX_WRITE_STALL)).await;
        }
        if self.forest.unflushed_share() >= MEMORY_PRESSURE_FRACTION {
            self.pressure.high.notify_one();
        }
        if own_bytes >= self.fair_share_bytes() {
            self.pressure.exhausted.notify_waiters();
            let message = "the node's memory is full of unflushed segments";
            return Err(Refusal::new(Reason::Busy, message));
        }
        if stall > MAX_WRITE_STALL {
            return Err(Refusal::new(Reason::Busy, "the partition's compactions are behind"));
        }
        Ok(())
    }

    /// Whether `size_bytes` of a partition's batches should leave memory for the disk cache: once they
    /// are as large as what is left before memory pressure. So the largest go first.
    fn should_spill_to_disk(&self, primary: &PrimaryPartition, size_bytes: u64) -> bool {
        let room_bytes = self.forest.unflushed_room_bytes();
        let left_share = MEMORY_PRESSURE_FRACTION - self.forest.unflushed_share();
        let least_bytes = MIN_DISK_SPILL.0.min(room_bytes / MIN_DISK_SPILL.1).max(1);
        size_bytes >= least_bytes.max((left_share * room_bytes as f64) as u64)
            && primary.writer.can_spill_to_disk(size_bytes)
    }

    /// Moves a fast writer's applied batches to the disk cache. In memory they would have to stay for
    /// two requests to object storage, which bounds a small node's intake.
    async fn spill_waiting(
        &self,
        primary: &PrimaryPartition,
        append: &CheckedAppend,
    ) -> Result<(), Refusal> {
        let batches: Vec<_> = {
            let State { schedule, offsets, .. } = &*state_for(primary, append)?;
            if !schedule.is_fast(self.env.now())
                || schedule.has_replay_room()
                || !self.should_spill_to_disk(primary, schedule.waiting_memory_bytes)
            {
                return Ok(());
            }
            offsets.waiting().iter().skip_while(|it| it.memory_bytes() == 0).cloned().collect()
        };
        if batches.is_empty() {
            return Ok(());
        }
        let spill = Box::pin(primary.writer.spill(batches.clone()));
        // If it fails the batches stay in memory, and if a flush has taken them it was in vain.
        if let Ok(Ok(spilled)) = self.env.timeout(DISK_SPILL_TIMEOUT, spill).await
            && let mut state = primary.state()
            && state.offsets.replace_waiting(&batches, spilled)
        {
            let memory_bytes = batches.iter().map(UnflushedBatch::memory_bytes).sum();
            state.schedule.note_spill(self.env.now(), memory_bytes);
            primary.flush_wanted.notify_one();
        }
        Ok(())
    }

    /// Whether an upload's parts should leave memory, so that a segment may be larger than that. A
    /// part beyond the partition's share is spilled and not refused, or the owner would start over.
    fn should_spill(&self, primary: &PrimaryPartition, upload: &Upload, is_whole: bool) -> bool {
        let size_bytes = upload.memory_bytes();
        let is_pressed = self.forest.unflushed_share() >= MEMORY_PRESSURE_FRACTION;
        let is_large = || {
            size_bytes >= self.flush_bytes
                || (is_pressed && size_bytes >= MIN_SPILL_BYTES)
                || self.should_spill_to_disk(primary, size_bytes)
        };
        size_bytes > self.fair_share_bytes() || !is_whole && is_large()
    }

    async fn spill(&self, primary: &PrimaryPartition, upload: &mut Upload) -> Result<(), Refusal> {
        // Each spill leaves the description of a run, which nothing can evict.
        if !upload.spilled.is_empty() && !self.forest.can_cede_memory(0, false) {
            return Err(Refusal::new(Reason::Busy, "the node has no memory for this segment"));
        }
        let spill = primary.writer.spill(std::mem::take(&mut upload.in_memory));
        let spill = async { spill.await.map_err(refusal) };
        upload.spilled.push(with_storage_timeout(&self.env, UPLOAD_TIMEOUT, spill).await?);
        Ok(())
    }

    fn apply(
        &self,
        primary: &PrimaryPartition,
        state: &mut State,
        upload: Upload,
        append: &CheckedAppend,
    ) {
        let batches = || upload.spilled.iter().chain(&upload.in_memory);
        let size_bytes = batches().map(UnflushedBatch::size_bytes).sum();
        state.offsets.apply(batches().cloned(), append.end, upload.stream_time);
        // An owner that asks for flushes keeps its replay in its tail, and cannot wait for large ones.
        let streams = state.is_replaying(append.end) && !append.flush;
        state.schedule.replay_flush_bytes =
            if streams { self.forest.unflushed_room_bytes() / REPLAY_FLUSH_PART } else { 0 };
        if !state.schedule.has_replay_room()
            || 2 * state.offsets.flushes_under_way() > MAX_REPLAY_FLUSHES
        {
            state.stalled_until = self.env.now() + primary.writer.delay(size_bytes);
        }
        if state.schedule.add(&self.env, size_bytes, upload.memory_bytes()) {
            primary.flush_wanted.notify_one();
        }
        if append.flush_next {
            primary.flush_now(state);
        } else if append.flush {
            primary.flush_for_owner(state);
        }
        primary.changed.notify_waiters();
        self.counters.applied_segments.add(1);
        self.counters.applied_records.add(upload.record_count as usize);
    }
}

/// The primary's state, if the lease runs and the segment has the right epoch and offset.
fn state_for<'a>(
    primary: &'a PrimaryPartition,
    append: &CheckedAppend,
) -> Result<MutexGuard<'a, State>, Refusal> {
    let state = primary.leased_state()?;
    state.offsets.check_segment(append.epoch, append.start)?;
    Ok(state)
}

/// Takes the upload out of `state`, or starts one, and adds `append` to it.
fn add_part(
    primary: &PrimaryPartition,
    state: &mut State,
    append: &CheckedAppend,
) -> Result<Upload, Refusal> {
    let (records, index) = (&append.records, append.part.index);
    let key = (append.part.upload, append.epoch, append.start, append.end);
    let mut upload = if index == 0 {
        state.upload = None;
        let (stream_time, expires) = (state.offsets.applied().stream_time, Instant::default());
        Upload {
            key,
            next_index: 0,
            record_count: 0,
            stream_time,
            spilled: vec![],
            in_memory: vec![],
            expires,
        }
    } else {
        let earlier =
            state.upload.take_if(|upload| (upload.key, upload.next_index) == (key, index));
        earlier.ok_or_else(|| Refusal {
            applied: append.start.0,
            ..Refusal::new(
                Reason::WrongOffset,
                format!("the parts before part {index} are missing"),
            )
        })?
    };
    upload.next_index = index.saturating_add(1);
    upload.record_count += records.len() as u64;
    if upload.record_count > append.end.0 - append.start.0 {
        return Err(Invalid::new("the segment holds more records than offsets").into());
    }
    if !records.is_empty() {
        upload.in_memory.push(primary.writer.batch(records.clone(), upload.stream_time));
        upload.stream_time = upload.stream_time.max(records.latest());
    }
    Ok(upload)
}
