//! Back-pressure for reads: a node stops reading a job's streams while that job has many reads under way.
//!
//! Without it, a flood starts thousands of reads, which hold the node's memory half done, until its quota
//! refuses them and their answers. With it, the flood waits in its caller.
//!
//! Each job has a *window* of bytes. A read takes a place in it while it waits for the CPU or the disk cache.
//! One that is answered at once takes none, nor does one that waits for object storage or for an offset:
//! that would hold up the job's other reads. A read that fills the window stops its stream, and each that
//! ends with room in the window resumes the stream that has waited longest. A stream holds nothing
//! while it waits, so one whose caller is paused delays no other.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tidemark_protocol::TARGET_MESSAGE_BYTES;

use crate::constants::{
    FIRST_WAVE_LOOKUPS, REPLY_DECAY_PART, WINDOW_LOOKUP_BYTES, WINDOW_MEMORY_DIVISOR,
};

/// The windows of all jobs.
pub(crate) struct Windows {
    size_bytes: usize,
    by_job: Mutex<BTreeMap<String, Weak<Window>>>,
}

#[derive(Default)]
struct Window {
    job: String,
    used_bytes: AtomicUsize,
    /// The streams that are stopped, oldest first.
    line: Mutex<VecDeque<Weak<StreamGate>>>,
    /// Whether there are any, so that the usual read takes no lock that other streams share.
    has_line: AtomicBool,
}

/// Whether one stream may be read.
#[derive(Default)]
pub(crate) struct StreamGate {
    is_stopped: AtomicBool,
    resumed: AtomicWaker,
    /// That of the job which it has last read for.
    window: Mutex<Option<Arc<Window>>>,
    /// The size of its largest recent reply, or 0 before the first.
    reply_bytes: AtomicUsize,
}

/// A read's place in its job's window. It is given up when this is dropped.
pub(crate) struct Place<'a> {
    windows: &'a Windows,
    gate: &'a Arc<StreamGate>,
    job: &'a str,
    lookups: usize,
    taken: Option<(Arc<Window>, usize)>,
}

impl Windows {
    pub fn new(memory_bytes: u64) -> Self {
        let size_bytes = (memory_bytes / WINDOW_MEMORY_DIVISOR).max(1) as usize;
        Self { size_bytes, by_job: Mutex::default() }
    }

    /// A place that is not taken yet, for a read of so many `lookups`.
    pub fn place<'a>(
        &'a self,
        gate: &'a Arc<StreamGate>,
        job: &'a str,
        lookups: usize,
    ) -> Place<'a> {
        Place { windows: self, gate, job, lookups, taken: None }
    }

    fn of(&self, job: &str) -> Arc<Window> {
        let mut by_job = self.by_job.lock();
        by_job.get(job).and_then(Weak::upgrade).unwrap_or_else(|| {
            by_job.retain(|_, window| window.strong_count() > 0);
            let window = Arc::new(Window { job: job.into(), ..Window::default() });
            by_job.insert(job.into(), Arc::downgrade(&window));
            window
        })
    }
}

impl Window {
    fn stop(&self, gate: &Arc<StreamGate>) {
        let mut line = self.line.lock();
        if !gate.is_stopped.swap(true, Relaxed) {
            line.push_back(Arc::downgrade(gate));
            self.has_line.store(true, Relaxed);
        }
    }

    fn resume(&self, streams: usize) {
        let mut line = self.line.lock();
        let open = std::iter::from_fn(|| line.pop_front()).filter_map(|gate| gate.upgrade());
        for gate in open.take(streams) {
            gate.is_stopped.store(false, Release);
            gate.resumed.wake();
        }
        self.has_line.store(!line.is_empty(), Relaxed);
    }
}

impl StreamGate {
    pub fn poll_open(&self, cx: &mut Context<'_>) -> Poll<()> {
        if self.is_stopped.load(Relaxed) {
            self.resumed.register(cx.waker());
            if self.is_stopped.load(Acquire) {
                return Poll::Pending;
            }
        }
        Poll::Ready(())
    }

    pub fn note_reply(&self, size_bytes: usize) {
        let before = self.reply_bytes.load(Relaxed);
        self.reply_bytes.store(size_bytes.max(before - before / REPLY_DECAY_PART), Relaxed);
    }

    fn expected_reply_bytes(&self) -> usize {
        match self.reply_bytes.load(Relaxed) {
            0 => TARGET_MESSAGE_BYTES,
            bytes => bytes.min(TARGET_MESSAGE_BYTES),
        }
    }
}

impl Place<'_> {
    /// Call it before the read waits for the CPU or the disk cache.
    pub fn take(&mut self) {
        let Self { windows, gate, job, lookups, taken: taken @ None } = self else { return };
        let mut known = gate.window.lock();
        known.take_if(|window| window.job != *job);
        let window = known.get_or_insert_with(|| windows.of(job));
        let bytes =
            FIRST_WAVE_LOOKUPS.min(*lookups) * WINDOW_LOOKUP_BYTES + gate.expected_reply_bytes();
        if window.used_bytes.fetch_add(bytes, AcqRel) + bytes >= windows.size_bytes {
            window.stop(gate);
        }
        *taken = Some((window.clone(), bytes));
    }

    /// Call it before the read waits for anything slower.
    pub fn give_up(&mut self) {
        let Some((window, bytes)) = self.taken.take() else { return };
        let used_bytes = window.used_bytes.fetch_sub(bytes, AcqRel) - bytes;
        if used_bytes < self.windows.size_bytes && window.has_line.load(Relaxed) {
            // A stream that is resumed may have nothing to send, so the last read resumes all.
            window.resume(if used_bytes == 0 { usize::MAX } else { 1 });
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.give_up();
    }
}
