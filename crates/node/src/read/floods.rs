//! Back-pressure for reads: a node stops reading the streams of a flood, which then waits in its caller.
//!
//! Without it, a flood would queue thousands of reads, until its quota refused them and their answers. A read that
//! joins a flood stops its stream. Each that leaves the backlog resumes the stream of its job that has waited longest,
//! if the flood has gone down. A stream holds nothing meanwhile, so one whose caller is paused delays no other.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;

/// Whether one stream may be read.
#[derive(Default)]
pub(crate) struct StreamGate {
    stops: AtomicUsize,
    resumed: AtomicWaker,
}

/// Keeps a stream from being read, until it is dropped.
struct Stop(Arc<StreamGate>);

/// By job, for as long as it has reads in the backlog.
#[derive(Default)]
pub(super) struct StoppedStreams(BTreeMap<String, Line>);

#[derive(Default)]
struct Line {
    reads: usize,
    /// Oldest first, each with the task whose read stopped it.
    streams: VecDeque<(u32, Stop)>,
}

impl StreamGate {
    pub fn poll_open(&self, cx: &mut Context<'_>) -> Poll<()> {
        if self.stops.load(Relaxed) > 0 {
            self.resumed.register(cx.waker());
            if self.stops.load(Acquire) > 0 {
                return Poll::Pending;
            }
        }
        Poll::Ready(())
    }
}

impl Drop for Stop {
    fn drop(&mut self) {
        if self.0.stops.fetch_sub(1, AcqRel) == 1 {
            self.0.resumed.wake();
        }
    }
}

impl StoppedStreams {
    /// A task's read has joined the backlog, and `stops` its stream if that is given.
    pub fn note_arrival(&mut self, (job, task): (&str, u32), stops: Option<&Arc<StreamGate>>) {
        let line = self.0.entry(job.into()).or_default();
        line.reads += 1;
        if let Some(gate) = stops {
            gate.stops.fetch_add(1, Relaxed);
            line.streams.push_back((task, Stop(gate.clone())));
        }
    }

    /// One of those has left. A stream that is resumed may have nothing to send, so the last read resumes all.
    pub fn note_departure(&mut self, job: &str, task_floods: impl Fn(u32) -> bool) {
        let line = self.0.get_mut(job).expect("it had arrived");
        line.reads -= 1;
        line.streams.pop_front_if(|&mut (task, _)| !task_floods(task));
        if line.reads == 0 {
            self.0.remove(job);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[test]
    fn streams_resume_one_by_one_once_their_task_has_room_and_all_after_the_last_read() {
        let (mut stopped, gates) = (StoppedStreams::default(), [(); 4].map(|()| Arc::default()));
        gates.iter().for_each(|gate| stopped.note_arrival(("job", 7), Some(gate)));
        stopped.note_arrival(("other", 7), None);
        let departures =
            [("other", false), ("job", true), ("job", false), ("job", true), ("job", true)];
        let open = departures.map(|(job, floods)| {
            stopped.note_departure(job, |_| floods);
            let cx = &mut Context::from_waker(Waker::noop());
            gates.iter().take_while(|gate| gate.poll_open(cx).is_ready()).count()
        });
        assert_eq!(open, [0, 0, 1, 1, 4]);
    }
}
