//! A segment's way into a holding.

use std::time::Duration;

use bytes::Bytes;
use tidemark_env::Instant;
use tidemark_protocol::{Epoch, Invalid, Offset, Reason, Records, Refusal, Timestamp, wire};
use tidemark_tree::UnflushedBatch;

use super::{PrimaryPartition, State};
use crate::context::refusal;

/// A segment is held back this long at most. If debt asks for more, it is refused as busy.
const LONGEST_DELAY: Duration = Duration::from_millis(500);
/// The parts of a segment are forgotten if the next one takes longer than this.
const UPLOAD_LIMIT: Duration = Duration::from_secs(30);
/// When memory is short, parts move to storage as soon as there is this much of them.
const SMALLEST_SPILL_BYTES: u64 = 4 << 20;
/// From this share of their memory on, unflushed segments are flushed early.
pub(crate) const CROWDED_SHARE: f64 = 0.7;
/// A partition may hold this many times the room that is still free. So those who hold the most
/// are refused first, and leave some for the others.
const GREED: f64 = 4.0;

/// A checked `wire::Append`: a whole segment, or one part of a large one.
pub(crate) struct Delivery {
    epoch: Epoch,
    start: Offset,
    end: Offset,
    pub records: Records,
    part: wire::Part,
    flush: bool,
}

impl Delivery {
    pub fn from_wire(append: &wire::Append) -> Result<Self, Invalid> {
        // The copy lets go of the network's buffer, which may be many times as large.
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
        })
    }
}

/// The parts of one segment so far. Nothing reads them until the last has come.
pub(crate) struct Upload {
    /// The upload's id, and the segment's epoch and offsets.
    name: (u64, Epoch, Offset, Offset),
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

impl PrimaryPartition {
    /// Applies a segment whole, or not at all.
    pub async fn append(&self, delivery: Delivery) -> Result<wire::Progress, Refusal> {
        if delivery.part.index == 0 && !delivery.records.is_empty() {
            self.admit(&delivery).await?;
        }
        let mut upload = {
            let mut state = self.state_for(&delivery)?;
            let upload = self.gather(&mut state, &delivery)?;
            if delivery.part.last {
                self.apply(&mut state, upload, &delivery);
                return Ok(self.progress(&mut state));
            }
            upload
        };
        self.spill_if_large(&mut upload).await?;
        let mut state = self.state_for(&delivery)?;
        upload.expires = self.context.env.now() + UPLOAD_LIMIT;
        // If the owner has started over meanwhile, its newer upload stays.
        state.upload.get_or_insert(upload);
        self.flush_wanted.notify_one();
        Ok(self.progress(&mut state))
    }

    fn state_for(
        &self,
        delivery: &Delivery,
    ) -> Result<parking_lot::MutexGuard<'_, State>, Refusal> {
        let state = self.leased_state()?;
        state.ledger.check_segment(delivery.epoch, delivery.start)?;
        Ok(state)
    }

    /// Back-pressure: for the node's memory, and for this partition's compaction debt.
    async fn admit(&self, delivery: &Delivery) -> Result<(), Refusal> {
        let context = &self.context;
        let (delay, own_bytes) = {
            let state = self.state_for(delivery)?;
            (state.not_before - context.env.now(), state.schedule.unflushed_bytes())
        };
        if !delay.is_zero() {
            context.env.sleep(delay.min(LONGEST_DELAY)).await;
        }
        let share = context.forest.unflushed_share();
        if share >= CROWDED_SHARE {
            context.memory_wanted.notify_one();
        }
        let free_bytes = (1.0 - share) * context.forest.unflushed_room_bytes() as f64;
        if own_bytes as f64 >= GREED * free_bytes {
            context.memory_exhausted.notify_waiters();
            return Err(Refusal::new(
                Reason::Busy,
                "the node's memory is full of unflushed segments",
            ));
        }
        if delay > LONGEST_DELAY {
            return Err(Refusal::new(Reason::Busy, "the partition's compactions are behind"));
        }
        Ok(())
    }

    /// Joins the delivery to the parts before it.
    fn gather(&self, state: &mut State, delivery: &Delivery) -> Result<Upload, Refusal> {
        let (records, index) = (&delivery.records, delivery.part.index);
        let name = (delivery.part.upload, delivery.epoch, delivery.start, delivery.end);
        let mut upload = if index == 0 {
            state.upload = None;
            let (stream_time, expires) = (state.ledger.applied().stream_time, Instant::default());
            Upload {
                name,
                next_index: 0,
                record_count: 0,
                stream_time,
                spilled: vec![],
                in_memory: vec![],
                expires,
            }
        } else {
            let earlier =
                state.upload.take_if(|upload| (upload.name, upload.next_index) == (name, index));
            earlier.ok_or_else(|| Refusal {
                applied: delivery.start.0,
                ..Refusal::new(
                    Reason::WrongOffset,
                    format!("the parts before part {index} are not here"),
                )
            })?
        };
        upload.next_index = index.saturating_add(1);
        upload.record_count += records.len() as u64;
        if upload.record_count > delivery.end.0 - delivery.start.0 {
            return Err(Invalid::new("the segment holds more records than offsets").into());
        }
        if !records.is_empty() {
            upload.in_memory.push(self.writer.batch(records.clone(), upload.stream_time));
            upload.stream_time = upload.stream_time.max(records.latest());
        }
        Ok(upload)
    }

    async fn spill_if_large(&self, upload: &mut Upload) -> Result<(), Refusal> {
        let (context, size_bytes) = (&self.context, upload.memory_bytes());
        let crowded = context.forest.unflushed_share() >= CROWDED_SHARE;
        if size_bytes >= context.config.flush_bytes
            || (crowded && size_bytes >= SMALLEST_SPILL_BYTES)
        {
            let spill = async {
                self.writer.spill(std::mem::take(&mut upload.in_memory)).await.map_err(refusal)
            };
            let spilled = context.within(UPLOAD_LIMIT, spill).await?;
            upload.spilled.push(spilled);
        }
        Ok(())
    }

    fn apply(&self, state: &mut State, upload: Upload, delivery: &Delivery) {
        let context = &self.context;
        let batches = || upload.spilled.iter().chain(&upload.in_memory);
        let size_bytes = batches().map(UnflushedBatch::size_bytes).sum();
        state.ledger.apply(batches().cloned(), delivery.end, upload.stream_time);
        state.not_before = context.env.now() + self.writer.delay(size_bytes);
        self.flush_in_time(state, size_bytes);
        if delivery.flush {
            self.flush_for_owner(state);
        }
        self.changed.notify_waiters();
        context.counters.applied_segments.add(1);
        context.counters.applied_records.add(upload.record_count as usize);
    }
}
