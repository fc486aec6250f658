//! The client's side of one stream: batches waiting requests, matches replies by id, and times calls out.
//!
//! A call takes a slot of a table, and allocates nothing. The stream has one timer, for the earliest deadline.
//!
//! A request that starts a segment waits behind all others. So on a slow link only a few segments are
//! under way at once, and each ends before the node gives up on its parts.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidemark_env::{Env, Instant, Spawned};
use tidemark_protocol::wire::{Replies, Reply, Request, Requests, reply, request};
use tidemark_protocol::{AnswerRef, TARGET_MESSAGE_BYTES};

use crate::constants::MAX_BATCH_LEN;
use crate::cork::wake_sender;
use crate::packed_reads::{PackedRead, UnsentReads};
use crate::{Broken, Network};

pub(crate) struct Connection {
    calls: Arc<Mutex<Calls>>,
    _receiver: Spawned<()>,
}

/// `None` if the deadline passed first.
pub(crate) type Outcome = Option<Result<Received, Broken>>;

/// What a node has sent for one call.
pub(crate) enum Received {
    /// Boxed, so that slots stay small for reads.
    Reply(Box<reply::Body>),
    /// One whole answer.
    Packed(Bytes),
}

/// Holds one entry for each caller that is still waiting, which bounds it.
#[derive(Default)]
struct Calls {
    slots: Vec<Slot>,
    vacant: Vec<u32>,
    /// With their sizes. The second queue has those that start a segment.
    unsent: [VecDeque<(Request, usize)>; 2],
    unsent_reads: UnsentReads,
    /// Reads that were dropped after they had been sent.
    cancelled: Vec<u64>,
    /// No later than any deadline.
    alarm: Option<Instant>,
    /// Takes `unsent`.
    sender: Option<Waker>,
    /// Waits for `alarm`.
    receiver: Option<Waker>,
    broken: Option<Broken>,
    /// When the node last said that it holds the stream back.
    held_back_at: Option<Instant>,
}

/// A request's id is its slot's generation, and the slot's index in the lower half.
#[derive(Default)]
struct Slot {
    /// Rises with each call, so that a late reply to one is not taken for the next's.
    generation: u32,
    state: State,
}

#[derive(Default)]
enum State {
    #[default]
    Vacant,
    Waiting {
        deadline: Instant,
        caller: Option<Waker>,
    },
    Ended(Outcome),
}

/// A call under way. Dropping it cancels a packed read, and any other request that has not been sent yet.
pub(crate) struct Call {
    calls: Arc<Mutex<Calls>>,
    id: u64,
    is_read: bool,
    is_answered: bool,
}

impl Connection {
    pub(crate) fn open(env: &Env, network: &dyn Network, address: &str) -> Self {
        let calls = Arc::<Mutex<Calls>>::default();
        let source = calls.clone();
        let requests = stream::poll_fn(move |cx| source.lock().poll_batch(cx));
        let replies = network.connect(address, requests.boxed());
        let mut receiver =
            Receiver { env: env.clone(), calls: calls.clone(), replies, timer: None };
        Self { calls, _receiver: env.spawn(poll_fn(move |cx| receiver.poll(cx))) }
    }

    pub(crate) fn is_open(&self) -> bool {
        self.calls.lock().broken.is_none()
    }

    pub(crate) fn held_back_at(&self) -> Option<Instant> {
        self.calls.lock().held_back_at
    }

    pub(crate) fn call(&self, mut request: Request, size_bytes: usize, deadline: Instant) -> Call {
        self.start(deadline, false, |calls, id| {
            request.id = id;
            calls.unsent[usize::from(starts_segment(&request))].push_back((request, size_bytes));
        })
    }

    pub(crate) fn read(&self, mut read: PackedRead<'_>, deadline: Instant) -> Call {
        self.start(deadline, true, |calls, id| {
            read.header.id = id;
            calls.unsent_reads.push(read);
        })
    }

    /// `queue` is given the call's id.
    fn start(&self, deadline: Instant, is_read: bool, queue: impl FnOnce(&mut Calls, u64)) -> Call {
        let mut calls = self.calls.lock();
        let id = calls.occupy(deadline);
        queue(&mut calls, id);
        let (sender, mut receiver) = (calls.sender.take(), None);
        if calls.alarm.is_none_or(|alarm| deadline < alarm) {
            (calls.alarm, receiver) = (Some(deadline), calls.receiver.take());
        }
        drop(calls);
        sender.into_iter().chain(receiver).for_each(wake_sender);
        Call { calls: self.calls.clone(), id, is_read, is_answered: false }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        close(&self.calls, Broken::Lost("closed".into()));
    }
}

impl Future for Call {
    type Output = Outcome;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Outcome> {
        let Self { calls, id, is_answered, .. } = &mut *self;
        let Calls { slots, broken, .. } = &mut *calls.lock();
        match (&mut slots[*id as u32 as usize].state, broken) {
            (State::Ended(outcome), _) => {
                *is_answered = outcome.is_some();
                Poll::Ready(outcome.take())
            }
            (_, Some(why)) => Poll::Ready(Some(Err(why.clone()))),
            (State::Waiting { caller, .. }, None) => {
                set_waker(caller, cx);
                Poll::Pending
            }
            (State::Vacant, None) => unreachable!("a call keeps its slot until it is dropped"),
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let (mut calls, index, mut sender) = (self.calls.lock(), self.id as u32, None);
        let state = std::mem::take(&mut calls.slots[index as usize].state);
        if !self.is_answered && !self.is_read {
            for queue in &mut calls.unsent {
                if let Some(index) = queue.iter().position(|(request, _)| request.id == self.id) {
                    queue.remove(index);
                }
            }
        } else if !self.is_answered
            && !calls.unsent_reads.cancel(self.id)
            // One that has timed out goes on: its retry needs the blocks that it is loading.
            && matches!(state, State::Waiting { .. })
            && calls.broken.is_none()
        {
            calls.cancelled.push(self.id);
            sender = calls.sender.take();
        }
        calls.vacant.push(index);
        drop(calls);
        sender.into_iter().for_each(wake_sender);
    }
}

impl Calls {
    /// Gives the new call's id.
    fn occupy(&mut self, deadline: Instant) -> u64 {
        let index = self.vacant.pop().unwrap_or_else(|| {
            self.slots.push(Slot::default());
            self.slots.len() as u32 - 1
        });
        let slot = &mut self.slots[index as usize];
        slot.generation = slot.generation.wrapping_add(1);
        slot.state = State::Waiting { deadline, caller: None };
        u64::from(slot.generation) << 32 | u64::from(index)
    }

    fn poll_batch(&mut self, cx: &mut Context<'_>) -> Poll<Option<Requests>> {
        if self.broken.is_some() {
            return Poll::Ready(None);
        }
        let count: usize = self.unsent.iter().map(VecDeque::len).sum();
        let (packed, cancelled) = (self.unsent_reads.take(), std::mem::take(&mut self.cancelled));
        if count == 0 && packed.is_empty() && cancelled.is_empty() {
            set_waker(&mut self.sender, cx);
            return Poll::Pending;
        }
        let mut requests = Vec::with_capacity(count.min(MAX_BATCH_LEN));
        let mut batch_bytes = packed.len();
        while batch_bytes < TARGET_MESSAGE_BYTES
            && requests.len() < MAX_BATCH_LEN
            && let Some((request, size_bytes)) =
                self.unsent.iter_mut().find_map(VecDeque::pop_front)
        {
            requests.push(request);
            batch_bytes += size_bytes;
        }
        Poll::Ready(Some(Requests { requests, packed, cancelled }))
    }

    /// Gives the caller to wake, if one still waits for this reply.
    fn deliver(&mut self, id: u64, reply: Result<Received, Broken>) -> Option<Waker> {
        let slot = self.slots.get_mut(id as u32 as usize)?;
        (u64::from(slot.generation) == id >> 32).then(|| slot.state.end(Some(reply)))?
    }

    /// Ends the calls whose deadlines have come, and sets the alarm for the others.
    fn expire(&mut self, now: Instant) -> Vec<Waker> {
        let is_due = |slot: &&mut Slot| slot.state.deadline().is_some_and(|it| it <= now);
        let due = self.slots.iter_mut().filter(is_due);
        let callers = due.filter_map(|slot| slot.state.end(None)).collect();
        self.alarm = self.slots.iter().filter_map(|slot| slot.state.deadline()).min();
        callers
    }
}

impl State {
    fn deadline(&self) -> Option<Instant> {
        let Self::Waiting { deadline, .. } = self else { return None };
        Some(*deadline)
    }

    fn take_caller(&mut self) -> Option<Waker> {
        let Self::Waiting { caller, .. } = self else { return None };
        caller.take()
    }

    /// Does nothing unless the call is waiting.
    fn end(&mut self, outcome: Outcome) -> Option<Waker> {
        let Self::Waiting { caller, .. } = self else { return None };
        let caller = caller.take();
        *self = Self::Ended(outcome);
        caller
    }
}

/// The stream's task.
struct Receiver {
    env: Env,
    calls: Arc<Mutex<Calls>>,
    replies: BoxStream<'static, Result<Replies, Broken>>,
    /// With the alarm that it was set for.
    timer: Option<(Instant, BoxFuture<'static, ()>)>,
}

impl Receiver {
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let why = loop {
            match self.replies.poll_next_unpin(cx) {
                Poll::Ready(Some(batch)) => {
                    if let Err(why) = batch.and_then(|batch| self.deliver(batch)) {
                        break why;
                    }
                }
                Poll::Ready(None) => break Broken::Lost("it closed the stream".into()),
                Poll::Pending => {
                    self.poll_alarm(cx);
                    return Poll::Pending;
                }
            }
        };
        close(&self.calls, why);
        Poll::Ready(())
    }

    fn deliver(&self, message: Replies) -> Result<(), Broken> {
        let Replies { replies, mut packed, is_held_back } = message;
        if is_held_back {
            self.calls.lock().held_back_at = Some(self.env.now());
        }
        let deliver = |id, reply| {
            let caller = self.calls.lock().deliver(id, reply);
            caller.into_iter().for_each(Waker::wake);
        };
        while !packed.is_empty() {
            let mut rest = &packed[..];
            let malformed = || Broken::Lost("its packed answer is malformed".into());
            let id = AnswerRef::take(&mut rest).ok_or_else(malformed)?.id;
            deliver(id, Ok(Received::Packed(packed.split_to(packed.len() - rest.len()))));
        }
        for Reply { id, body } in replies {
            let unknown = || Broken::Lost("its reply is empty, or of an unknown kind".into());
            deliver(id, body.map(|body| Received::Reply(body.into())).ok_or_else(unknown));
        }
        Ok(())
    }

    fn poll_alarm(&mut self, cx: &mut Context<'_>) {
        loop {
            let alarm = {
                let mut calls = self.calls.lock();
                set_waker(&mut calls.receiver, cx);
                calls.alarm
            };
            self.timer.take_if(|(set_for, _)| Some(*set_for) != alarm);
            let Some(alarm) = alarm else { return };
            let (_, timer) = self.timer.get_or_insert_with(|| (alarm, self.env.sleep_until(alarm)));
            if timer.poll_unpin(cx).is_pending() {
                return;
            }
            self.timer = None;
            let callers = self.calls.lock().expire(self.env.now().max(alarm));
            callers.into_iter().for_each(Waker::wake);
        }
    }
}

fn starts_segment(request: &Request) -> bool {
    let segment = request.body.as_ref().and_then(request::Body::segment);
    segment.is_some_and(|append| append.part.is_none_or(|part| part.index == 0))
}

fn set_waker(waker: &mut Option<Waker>, cx: &Context<'_>) {
    match waker {
        Some(waker) => waker.clone_from(cx.waker()),
        None => *waker = Some(cx.waker().clone()),
    }
}

fn close(calls: &Mutex<Calls>, why: Broken) {
    let wakers: Vec<_> = {
        let Calls { slots, unsent, sender, receiver, broken, .. } = &mut *calls.lock();
        broken.get_or_insert(why);
        unsent.iter_mut().for_each(VecDeque::clear);
        let callers = slots.iter_mut().filter_map(|slot| slot.state.take_caller());
        callers.chain(sender.take()).chain(receiver.take()).collect()
    };
    wakers.into_iter().for_each(Waker::wake);
}
