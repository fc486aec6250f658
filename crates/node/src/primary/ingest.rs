//! A segment's way into a primary: back-pressure, multipart uploads, and applying it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use tidemark_env::{Env, Instant};
use tidemark_protocol::{Epoch, Invalid, Offset, Reason, Records, Refusal, wire};
use tidemark_tree::{Forest, UnflushedBatch};
use tokio::sync::{Notify, Semaphore};

use super::snapshots::NewSnapshot;
use super::upload::{Upload, add_part, take_spilled};
use super::{PrimaryPartition, State};
use crate::constants::{
    BLOCKED_SEGMENT_POLL, BLOCKED_SEGMENT_WAIT, DISK_SPILL_TIMEOUT, FLUSH_TURNS_FRACTION,
    MAX_BLOCKED_SEGMENTS, MAX_REPLAY_FLUSHES, MAX_WRITE_STALL, MEMORY_PRESSURE_FRACTION,
    MIN_DISK_SPILL, MIN_SPILL_BYTES, REPLAY_FLUSH_PART, UNFLUSHED_CONTEST_TTL,
    UNFLUSHED_FAIR_SHARE, UNFLUSHED_LEFT_PART, UPLOAD_TIMEOUT, USUAL_SEGMENT_RECORDS,
};
use crate::counters::Counters;
use crate::refusals::with_storage_timeout;

/// Signals that unflushed segments are running out of memory, for the parts that can free some.
pub(crate) struct MemoryPressure {
    /// They have reached [`MEMORY_PRESSURE_FRACTION`] of their budget.
    pub high: Notify,
    /// A segment was refused.
    pub exhausted: Notify,
    /// A permit for each segment that waits for room.
    waiting: Semaphore,
    /// Until when more than one job is known to write.
    contested_until: Mutex<Instant>,
}

impl Default for MemoryPressure {
    fn default() -> Self {
        let waiting = Semaphore::new(MAX_BLOCKED_SEGMENTS);
        Self {
            high: Notify::new(),
            exhausted: Notify::new(),
            waiting,
            contested_until: Mutex::default(),
        }
    }
}

/// A checked `wire::Append`: a whole segment, or one part of a large one.
pub(crate) struct CheckedAppend {
    pub(super) epoch: Epoch,
    pub(super) start: Offset,
    pub(super) end: Offset,
    pub records: Records,
    pub(super) checksum: u32,
    pub(super) part: wire::Part,
    flush: bool,
    flush_next: bool,
    expects_marker: Option<bool>,
    snapshot: Option<NewSnapshot>,
    members: Vec<wire::Member>,
    /// The owner's tails are full.
    is_blocked: bool,
    /// The end of what the owner has committed.
    committed: Offset,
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
            checksum: append.checksum,
            part: append.part.unwrap_or(wire::Part { upload: 0, index: 0, last: true }),
            flush: append.flush,
            flush_next: append.flush_next,
            expects_marker: (append.expects_marker || append.expects_no_marker)
                .then_some(!append.expects_no_marker),
            snapshot: NewSnapshot::from_wire(append)?,
            members: append.members.clone(),
            is_blocked: append.backlog.is_some_and(|backlog| backlog.blocked),
            committed: Offset(append.backlog.map_or(0, |it| it.committed).max(append.end)),
        })
    }

    /// Its size with all that waits behind it in the owner's tail, if those records are like its own.
    fn backlog_bytes(&self) -> u64 {
        let [own, all] = [self.end, self.committed].map(|end| end.0 - self.start.0);
        (self.records.bytes().len() as u64).saturating_mul(all) / own.max(1)
    }

    /// Whether the owner waits for it to be durable.
    fn is_awaited(&self) -> bool {
        self.is_blocked || self.flush || self.flush_next || self.snapshot.is_some()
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
        // No offset shows whether a new primary has this snapshot, so no segment may follow before it is durable.
        let awaited =
            append.snapshot.as_ref().map(|it| it.id).filter(|_| append.start == append.end);
        let (epoch, progress) = (append.epoch, self.take_in(primary, append).await?);
        match awaited {
            Some(id) => Box::pin(NewSnapshot::until_durable(id, primary, epoch)).await,
            None => Ok(progress),
        }
    }

    async fn take_in(
        &self,
        primary: &PrimaryPartition,
        append: CheckedAppend,
    ) -> Result<wire::Progress, Refusal> {
        let wire::Part { index, last, .. } = append.part;
        let resumes =
            || primary.state().upload.as_ref().is_some_and(|it| it.is_resumed_by(&append));
        if index == 0 && if last { !append.records.is_empty() } else { !resumes() } {
            self.admit(primary, &append).await?;
        }
        let spill = {
            let mut state = state_for(primary, &append)?;
            let mut upload = add_part(primary, &mut state, &append)?;
            let is_usual = last && index == 0 && append.records.len() <= USUAL_SEGMENT_RECORDS;
            if !(is_usual || upload.is_repeating() || upload.spilling.is_some()) {
                self.spill_if_due(primary, &mut upload, last)?;
            }
            let Some(spill) = upload.spilling.clone().filter(|_| !upload.is_repeating()) else {
                return Ok(self.accept(primary, &mut state, upload, &append));
            };
            // The spill goes on if this request gives up, since the owner's next attempt needs it.
            self.keep(primary, &mut state, upload, UPLOAD_TIMEOUT);
            spill
        };
        with_storage_timeout(&self.env, UPLOAD_TIMEOUT, spill.map(|_| Ok(()))).await?;
        let mut state = state_for(primary, &append)?;
        let upload = take_spilled(&mut state, &append)?;
        Ok(self.accept(primary, &mut state, upload, &append))
    }

    /// Applies `upload` if `append` is its last part, or else keeps it for the next.
    fn accept(
        &self,
        primary: &PrimaryPartition,
        state: &mut State,
        upload: Upload,
        append: &CheckedAppend,
    ) -> wire::Progress {
        match append.part.last {
            true => self.apply(primary, state, upload, append),
            false => self.keep(primary, state, upload, Duration::ZERO),
        }
        primary.progress(state)
    }

    /// Keeps `upload` for its next part, which is asked for within `reply_time`.
    fn keep(
        &self,
        primary: &PrimaryPartition,
        state: &mut State,
        mut upload: Upload,
        reply_time: Duration,
    ) {
        upload.expires = self.env.now() + reply_time + state.upload_timeout;
        state.upload = Some(upload);
        primary.flush_wanted.notify_one();
    }

    /// How much a partition may have in memory before it gets no more.
    fn fair_share_bytes(&self, primary: &PrimaryPartition) -> u64 {
        let free_share = 1.0 - self.forest.unflushed_share();
        let free_bytes = (free_share * self.forest.unflushed_room_bytes() as f64) as u64;
        UNFLUSHED_FAIR_SHARE.limit(free_bytes.saturating_sub(self.bytes_for_other_jobs(primary)))
    }

    /// What the partition's job must leave free. It is nothing for a job that is alone.
    fn bytes_for_other_jobs(&self, primary: &PrimaryPartition) -> u64 {
        let (job_bytes, all_bytes) = primary.writer.unflushed_bytes_of_job_and_node();
        let (now, mut contested_until) = (self.env.now(), self.pressure.contested_until.lock());
        if job_bytes < all_bytes / 2 {
            *contested_until = now + UNFLUSHED_CONTEST_TTL;
        }
        if now < *contested_until { job_bytes / UNFLUSHED_LEFT_PART } else { 0 }
    }

    /// Back-pressure: a write stall for the partition's compaction debt, and a fair share of memory.
    async fn admit(
        &self,
        primary: &PrimaryPartition,
        append: &CheckedAppend,
    ) -> Result<(), Refusal> {
        self.spill_waiting(primary, append).await?;
        let (stall, own_bytes, begins_flush) = {
            let State { stalled_until, schedule, .. } = &*state_for(primary, append)?;
            (*stalled_until - self.env.now(), schedule.memory_bytes(), schedule.waiting_bytes == 0)
        };
        if !stall.is_zero() {
            self.env.sleep(stall.min(MAX_WRITE_STALL)).await;
        }
        let unflushed_share = self.forest.unflushed_share();
        if unflushed_share >= MEMORY_PRESSURE_FRACTION {
            self.pressure.high.notify_one();
        }
        if own_bytes >= self.fair_share_bytes(primary) {
            if append.is_awaited() {
                self.forest.note_refused_segment();
            }
            // With nowhere to spill, the node takes in no more than its memory for each flush's time.
            if !self.forest.has_disk() {
                primary.writer.hurry();
            }
            self.pressure.exhausted.notify_waiters();
            if !(append.is_blocked && self.wait_for_room(primary).await) {
                let message = "the node's memory is full of unflushed segments";
                return Err(Refusal::new(Reason::Busy, message));
            }
        }
        if stall > MAX_WRITE_STALL {
            return Err(Refusal::new(Reason::Busy, "the partition's compactions are behind"));
        }
        // Last, so that a segment which is refused anyway takes no other's turn.
        let lacks_gets = begins_flush && !self.forest.try_count_flush(append.backlog_bytes());
        if unflushed_share >= FLUSH_TURNS_FRACTION && lacks_gets && !append.is_awaited() {
            // Here it would be flushed early, as a tiny run. In the owner's tail it grows for free.
            let (job_bytes, all_bytes) = primary.writer.unflushed_bytes_of_job_and_node();
            if job_bytes > all_bytes / UNFLUSHED_LEFT_PART {
                let message = "the node has too little memory and too few GETs for more flushes";
                return Err(Refusal::new(Reason::Busy, message));
            }
        }
        Ok(())
    }

    /// Waits a little for the partition to be within its share, and says whether it is.
    ///
    /// Room goes to whichever segment comes next, so all partitions get about the same. That may be less
    /// than a busy task writes, which would stay behind for as long as the others have backlogs. So a few
    /// segments of blocked owners wait here. Beside a disk cache, spills make room instead.
    async fn wait_for_room(&self, primary: &PrimaryPartition) -> bool {
        let place = self.pressure.waiting.try_acquire().ok().filter(|_| !self.forest.has_disk());
        let give_up = self.env.now() + BLOCKED_SEGMENT_WAIT;
        while place.is_some() && self.env.now() < give_up {
            self.env.sleep(BLOCKED_SEGMENT_POLL).await;
            let own_bytes = primary.state().schedule.memory_bytes();
            if own_bytes < self.fair_share_bytes(primary) {
                return true;
            }
        }
        false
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
        let spill = primary.writer.spill(batches.clone());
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
        size_bytes > self.fair_share_bytes(primary) || !is_whole && is_large()
    }

    fn spill_if_due(
        &self,
        primary: &PrimaryPartition,
        upload: &mut Upload,
        is_whole: bool,
    ) -> Result<(), Refusal> {
        if !self.should_spill(primary, upload, is_whole) {
            return Ok(());
        }
        // Each spill leaves the description of a run, which nothing can evict.
        if !upload.spilled.is_empty() && !self.forest.can_cede_memory(0, false) {
            return Err(Refusal::new(Reason::Busy, "the node has no memory for this segment"));
        }
        upload.spilling =
            Some(primary.writer.spill(std::mem::take(&mut upload.in_memory)).shared());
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
        if append.end > append.start {
            state.offsets.set_expects_marker(append.expects_marker);
        }
        // An owner that asks for flushes keeps its replay in its tail, and cannot wait for large ones.
        let streams = state.is_replaying(append.end) && !append.flush;
        state.schedule.replay_flush_bytes =
            if streams { self.forest.unflushed_room_bytes() / REPLAY_FLUSH_PART } else { 0 };
        if !state.schedule.has_replay_room()
            || 2 * state.offsets.flushes_under_way() > MAX_REPLAY_FLUSHES
        {
            state.stalled_until = self.env.now() + primary.writer.delay(size_bytes);
        }
        if state.schedule.add(
            &self.env,
            size_bytes,
            upload.memory_bytes(),
            !upload.spilled.is_empty(),
        ) {
            primary.flush_wanted.notify_one();
        }
        if let Some(snapshot) = append.snapshot.as_ref().filter(|it| !it.is_repeated(state)) {
            if let Some(cut) = &snapshot.cut {
                primary.note_answer(state, snapshot.id, cut);
            }
            state.offsets.set_last_snapshot(snapshot.id);
            state.seal_flush(self.env.now(), snapshot.id);
            primary.flush_wanted.notify_one();
        } else if append.flush_next {
            primary.flush_now(state);
        } else if append.flush {
            primary.flush_for_owner(state);
        }
        primary.changed.notify_waiters();
        self.counters.applied_segments.add(1);
        self.counters.applied_records.add(upload.record_count as usize);
    }
}

/// The primary's state, if the lease runs and the segment has the right epoch, offset and snapshot. It has the
/// segment's members by then.
fn state_for<'a>(
    primary: &'a PrimaryPartition,
    append: &CheckedAppend,
) -> Result<MutexGuard<'a, State>, Refusal> {
    let mut state = primary.leased_state()?;
    state.offsets.check_segment(append.epoch, append.start)?;
    append
        .snapshot
        .as_ref()
        .map_or(Ok(()), |snapshot| snapshot.check(primary, &state, append.end))?;
    state.offsets.declare(&append.members)?;
    Ok(state)
}
