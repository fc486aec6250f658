//! Checks every request that a node gets, and its answer.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{Epoch, Generation, Offset, Reason, Refusal};
use tidemark_rpc::Session;

use crate::ambush::Moment;
use crate::machine::Process;
use crate::oracle::ledger::Ledger;
use crate::plan::Partition;
use crate::world::World;

type Answer = Result<reply::Body, Refusal>;

/// What one node process has been asked about one partition.
#[derive(Default)]
pub(super) struct Visit {
    arrivals: u64,
    /// The ends of segments that it has not answered yet, and may have applied.
    unanswered: Vec<Offset>,
    accepted: Vec<Accepted>,
    opens: Vec<Opened>,
}

struct Accepted {
    arrival: Arrival,
    epoch: Epoch,
    start: Offset,
    end: Offset,
    /// The manifest's generation when the segment was answered.
    generation: Generation,
}

struct Opened {
    arrival: Arrival,
    epoch: Epoch,
    applied: Offset,
}

/// The partition's state when a request reached its node.
#[derive(Clone, Copy)]
struct Arrival {
    number: u64,
    epoch: Epoch,
    generation: Generation,
    durable: Offset,
    /// The node had accepted a segment in this generation, so it had no claim to wait for.
    serving: bool,
}

/// A session with the oracle listening in.
pub(crate) struct Tap {
    world: Arc<World>,
    caller: Process,
    node: Process,
    session: Arc<dyn Session>,
}

impl Session for Tap {
    fn check_cluster(&self, cluster: u64) -> Result<(), Refusal> {
        let checked = self.session.check_cluster(cluster);
        checked.inspect_err(|refusal| {
            self.world.note(format_args!("{:?} refuses {:?}: {refusal}", self.node, self.caller));
            self.world.trace.count(refusal.reason().as_str_name());
        })
    }

    fn answer(self: Arc<Self>, request: request::Body) -> BoxFuture<'static, Answer> {
        self.world.trace.count("call");
        self.world.note(format_args!(
            "{:?} asks {:?}: {}",
            self.caller,
            self.node,
            Brief(&request)
        ));
        let arrival = self.arrive(&request);
        let answer = self.session.clone().answer(request.clone());
        answer.inspect(move |answer| self.depart(&request, arrival, answer)).boxed()
    }
}

impl Tap {
    pub(crate) fn new(
        world: Arc<World>,
        caller: Process,
        node: Process,
        session: Arc<dyn Session>,
    ) -> Self {
        Self { world, caller, node, session }
    }

    fn arrive(&self, request: &request::Body) -> Option<(Partition, Arrival)> {
        let named = match request {
            request::Body::Append(append) => append.partition.as_ref(),
            request::Body::Open(open) => open.partition.as_ref(),
            request::Body::Watch(watch) => watch.partition.as_ref(),
            _ => None,
        }?;
        let partition = self.world.plan.partition(&named.store, named.task);
        let mut ledger = self.world.ledgers.of(partition);
        let ((epoch, generation), durable) = (counters(&ledger), ledger.durable());
        let visit = ledger.visits.entry(self.node.id).or_default();
        visit.arrivals += 1;
        if let request::Body::Append(append) = request {
            visit.unanswered.push(Offset(append.end));
        }
        let serving = visit.accepted.last().is_some_and(|it| it.arrival.generation == generation);
        Some((partition, Arrival { number: visit.arrivals, epoch, generation, durable, serving }))
    }

    fn depart(
        &self,
        request: &request::Body,
        arrival: Option<(Partition, Arrival)>,
        answer: &Answer,
    ) {
        let (world, node) = (&self.world, &self.node);
        world.note(format_args!("{node:?} answers {:?}: {}", self.caller, Brief(answer)));
        match answer {
            Err(refusal) => world.trace.count(refusal.reason().as_str_name()),
            Ok(reply::Body::Answers(answers)) if answers.stores.iter().any(|it| it.view != 0) => {
                world.trace.count("read from a pinned view");
            }
            Ok(reply::Body::Followed(followed)) => {
                let is_move_target =
                    matches!(request, request::Body::Follow(follow) if follow.is_move_target);
                world.trace.count(match (is_move_target, followed.warm) {
                    (true, true) => "move target warm",
                    (true, false) => "move waits for its move target",
                    (false, true) => "standby warm",
                    (false, false) => "standby still downloading",
                });
            }
            Ok(_) => {}
        }
        let Some((partition, arrival)) = arrival else { return };
        let mut ledger = world.ledgers.of(partition);
        let verdict = match (request, answer) {
            (request::Body::Append(append), _) => {
                self.appended(&mut ledger, partition, arrival, append, answer)
            }
            (request::Body::Watch(watch), Ok(reply::Body::Progress(progress))) => {
                check_progress(&ledger, node, Epoch(watch.epoch), progress)
            }
            (request::Body::Open(_), Ok(reply::Body::Description(description))) => {
                world.ambushes.spring(Moment::Opened, &self.caller, partition.task);
                self.opened(&mut ledger, arrival, description)
            }
            _ => Ok(()),
        };
        if let Err(kind) = verdict {
            world.violate(
                kind,
                format!("{node:?} answered {} with {}", Brief(request), Brief(answer)),
            );
        }
    }

    fn appended(
        &self,
        ledger: &mut Ledger,
        partition: Partition,
        arrival: Arrival,
        append: &wire::Append,
        answer: &Answer,
    ) -> Result<(), &'static str> {
        let (epoch, start, end) = (Epoch(append.epoch), Offset(append.start), Offset(append.end));
        let (generation, from_manifest) =
            (counters(ledger).1, ledger.durable_offsets.contains(&start));
        let visit = ledger.visits.entry(self.node.id).or_default();
        let index = visit.unanswered.iter().position(|other| *other == end).expect("it arrived");
        visit.unanswered.swap_remove(index);
        if end > self.world.log.end(partition) {
            return Err("segment beyond the log");
        }
        let progress = match answer {
            Ok(reply::Body::Progress(progress)) => progress,
            Err(refusal) if epoch < arrival.epoch => {
                self.count_stale(refusal, start == arrival.durable);
                return Ok(());
            }
            _ => return Ok(()),
        };
        if epoch < arrival.epoch {
            return Err("stale segment accepted");
        }
        if append.part.is_some_and(|part| !part.last) {
            self.world.trace.count("part of a segment accepted");
            return Ok(());
        }
        let segment = Accepted { arrival, epoch, start, end, generation };
        if !(from_manifest || visit.has_reached(start)) || visit.overlaps(&segment) {
            return Err("segment accepted at a wrong offset");
        }
        if visit.opens.last().is_some_and(|open| slipped_past(&segment, open)) {
            return Err("segment accepted during a newer open");
        }
        visit.accepted.push(segment);
        check_progress(ledger, &self.node, epoch, progress)
    }

    fn count_stale(&self, refusal: &Refusal, at_the_right_offset: bool) {
        self.world.trace.count(match refusal.reason() {
            Reason::Fenced if at_the_right_offset => "stale segment at the right offset",
            Reason::NotPrimary => "stale segment at an old primary",
            _ => "stale segment",
        });
    }

    fn opened(
        &self,
        ledger: &mut Ledger,
        arrival: Arrival,
        description: &wire::Description,
    ) -> Result<(), &'static str> {
        let open = Opened {
            arrival,
            epoch: Epoch(description.epoch),
            applied: Offset(description.applied),
        };
        let is_durable = ledger.durable_offsets.contains(&Offset(description.durable));
        let stored_epoch = match ledger.restores.is_unknown_to(&self.node) {
            true => ledger.highest_epoch,
            false => ledger.manifest.as_ref().map_or(Epoch::ZERO, |it| it.head.epoch),
        };
        if stored_epoch < open.epoch || !is_durable {
            return Err("open answered before it was durable");
        }
        ledger.answered_epoch = ledger.answered_epoch.max(open.epoch);
        let visit = ledger.visits.entry(self.node.id).or_default();
        if visit.accepted.iter().any(|segment| slipped_past(segment, &open)) {
            return Err("segment accepted during a newer open");
        }
        visit.opens.push(open);
        Ok(())
    }
}

impl Visit {
    fn has_reached(&self, offset: Offset) -> bool {
        self.unanswered.contains(&offset)
            || self.accepted.iter().rev().any(|other| other.end == offset)
    }

    /// Within one generation and epoch the applied offset never falls.
    fn overlaps(&self, segment: &Accepted) -> bool {
        let spell = (segment.arrival.generation, segment.epoch);
        let same_spell = |other: &&Accepted| {
            (other.arrival.generation, other.epoch) == spell && other.generation == spell.0
        };
        let mut others = self.accepted.iter().rev().take(16).take_while(same_spell);
        segment.generation == spell.0
            && others.any(|other| segment.start < other.end && other.start < segment.end)
    }
}

/// An open begins when it arrives. Only if both wait for a claim may a later segment go first, and
/// then the open reports it.
fn slipped_past(segment: &Accepted, open: &Opened) -> bool {
    let began_at_once = open.arrival.serving && open.arrival.generation == segment.generation;
    let is_stale = segment.arrival.number > open.arrival.number && segment.epoch < open.epoch;
    is_stale && (began_at_once || segment.end > open.applied)
}

fn check_progress(
    ledger: &Ledger,
    node: &Process,
    epoch: Epoch,
    progress: &wire::Progress,
) -> Result<(), &'static str> {
    let current = ledger.manifest.as_ref().filter(|it| it.head.epoch == epoch && !it.head.dropped);
    let reported = Offset(progress.durable.max(progress.floor));
    let was_durable =
        ledger.restores.is_unknown_to(node) && ledger.durable_offsets.contains(&reported);
    if current.is_some_and(|it| reported > it.head.offset) && !was_durable {
        return Err("offset reported durable too early");
    }
    Ok(())
}

fn counters(ledger: &Ledger) -> (Epoch, Generation) {
    let stored = ledger.manifest.as_ref().map(|it| (it.head.epoch, it.generation));
    let (epoch, generation) = stored.unwrap_or_default();
    (epoch.max(ledger.answered_epoch), generation)
}

/// Formats a message without its payload.
struct Brief<'a, T>(&'a T);

impl<T: std::fmt::Debug> std::fmt::Display for Brief<'_, T> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let text = format!("{:?}", self.0);
        match text.floor_char_boundary(300) {
            cut if cut + 80 >= text.len() => f.write_str(&text),
            cut => write!(
                f,
                "{}...{}",
                &text[..cut],
                &text[text.ceil_char_boundary(text.len() - 80)..]
            ),
        }
    }
}
