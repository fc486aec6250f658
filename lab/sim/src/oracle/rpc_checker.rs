//! Checks every request that a node gets, and its answer.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{
    AnswerRef, Epoch, Generation, Incarnation, Offset, ReadAt, Reason, Record, Refusal, ResultRef,
};
use tidemark_rpc::{PendingAnswer, Session, TaskRead};

use crate::failpoints::Failpoint;
use crate::machine::Process;
use crate::oracle::partition_facts::PartitionFacts;
use crate::plan::{JOB, Partition};
use crate::world::World;

type Answer = Result<reply::Body, Refusal>;

/// What one node process has been asked about one partition.
#[derive(Default)]
pub(super) struct NodeCalls {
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
pub(crate) struct CheckedSession {
    world: Arc<World>,
    caller: Process,
    node: Process,
    session: Arc<dyn Session>,
}

impl Session for CheckedSession {
    fn check_cluster(&self, cluster: u64) -> Result<(), Refusal> {
        let checked = self.session.check_cluster(cluster);
        checked.inspect_err(|refusal| {
            self.world.note(format_args!("{:?} refuses {:?}: {refusal}", self.node, self.caller));
            self.world.trace.count(refusal.reason().as_str_name());
        })
    }

    fn read(self: Arc<Self>, mut read: TaskRead, answer: &mut PendingAnswer) {
        let most = &mut read.header.max_dead_rows;
        *most = self.world.plan.max_dead_rows.unwrap_or(*most);
        let request = request::Body::Read(read.to_wire());
        self.note_call(&request);
        let mut unchecked = PendingAnswer::new(std::future::pending());
        self.session.clone().read(read, &mut unchecked);
        answer.set(unchecked.inspect(move |answer| {
            let reply = answer.as_ref().map(|packed| reply_to_read(&packed.to_vec()));
            self.depart(&request, None, &reply.map_err(Refusal::clone));
        }));
    }

    fn answer(self: Arc<Self>, mut request: request::Body) -> BoxFuture<'static, Answer> {
        if let (request::Body::Read(read), Some(most)) =
            (&mut request, self.world.plan.max_dead_rows)
        {
            read.max_dead_rows = most;
        }
        // Members probe each other all the time, whatever becomes of the partitions.
        if let request::Body::Probe(_) = request {
            return self.session.clone().answer(request);
        }
        self.note_call(&request);
        if let request::Body::Append(wire::Append { snapshot: 1.., start, end, .. }) = request {
            self.world.trace.count(if start < end {
                "snapshot with a segment"
            } else {
                "snapshot after its segment"
            });
        }
        let answer = || self.session.clone().answer(request.clone());
        let checked = match request.clone() {
            request::Body::Relay(relay) if relay.is_passed_on => {
                self.world.trace.count("request relayed");
                relay.into_request().expect("it has a request")
            }
            other => other,
        };
        let (arrival, answer) = (self.arrive(&checked), answer());
        answer.inspect(move |answer| self.depart(&checked, arrival, answer)).boxed()
    }
}

impl CheckedSession {
    pub(crate) fn new(
        world: Arc<World>,
        caller: Process,
        node: Process,
        session: Arc<dyn Session>,
    ) -> Self {
        Self { world, caller, node, session }
    }

    fn note_call(&self, request: &request::Body) {
        let Self { world, caller, node, .. } = self;
        world.trace.count("call");
        world.note(format_args!("{caller:?} asks {node:?}: {}", WithoutPayload(request)));
    }

    fn arrive(&self, request: &request::Body) -> Option<(Partition, Arrival)> {
        if let request::Body::DropStore(drop) = request
            && let Some(named) = drop.partition.as_ref().filter(|named| named.job == JOB)
        {
            let mut facts =
                self.world.facts.of(self.world.plan.partition(&named.store, named.task));
            facts.last_dropped = facts.last_dropped.max(Incarnation(drop.incarnation));
        }
        let named = match request {
            request::Body::Append(append) => append.partition.as_ref(),
            request::Body::Open(open) => open.partition.as_ref(),
            request::Body::Watch(watch) => watch.partition.as_ref(),
            _ => None,
        };
        let named = named.filter(|named| named.job == JOB)?;
        let partition = self.world.plan.partition(&named.store, named.task);
        let mut facts = self.world.facts.of(partition);
        let ((epoch, generation), durable) = (counters(&facts), facts.durable());
        let calls = facts.node_calls.entry(self.node.id).or_default();
        calls.arrivals += 1;
        if let request::Body::Append(append) = request {
            calls.unanswered.push(Offset(append.end));
        }
        let serving = calls.accepted.last().is_some_and(|it| it.arrival.generation == generation);
        Some((partition, Arrival { number: calls.arrivals, epoch, generation, durable, serving }))
    }

    /// Only a caller that has asked for them may get pages that end in a delete.
    fn note_final_deletes(&self, read: &wire::Read, answers: &wire::Answers) {
        let is_delete = |row: Record<'_>| row.value.is_none();
        let mut results = &answers.results[..];
        let of_owner = std::iter::from_fn(|| ResultRef::take(&mut results))
            .any(|result| result.records().any(is_delete));
        let mut pages = answers.stores.iter().flat_map(|answer| &answer.pages);
        let of_scan = pages.any(|page| {
            ResultRef { query: 0, rows: &page.packed, more: page.more }.records().any(is_delete)
        });
        if (of_owner || of_scan) && read.max_dead_rows == 0 {
            self.world.violate("page that its caller cannot read", format!("from {:?}", self.node));
        } else if of_owner {
            self.world.trace.count("owner's page ends among dead rows");
        } else if of_scan {
            self.world.trace.count("scan's page ends among dead rows");
        }
    }

    fn depart(
        &self,
        request: &request::Body,
        arrival: Option<(Partition, Arrival)>,
        answer: &Answer,
    ) {
        let (world, node) = (&self.world, &self.node);
        world.note(format_args!("{node:?} answers {:?}: {}", self.caller, WithoutPayload(answer)));
        if let (request::Body::Read(read), Ok(reply::Body::Answers(answers))) = (request, answer) {
            self.note_final_deletes(read, answers);
        }
        match answer {
            Err(refusal) => world.trace.count(refusal.reason().as_str_name()),
            Ok(reply::Body::Answers(answers)) if answers.stores.iter().any(|it| it.view != 0) => {
                world.trace.count("read from a pinned view");
            }
            Ok(reply::Body::FilterList(list)) if list.end.is_some() => {
                world.trace.count("owner's filter too large for its cache");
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
        let mut facts = world.facts.of(partition);
        let verdict = match (request, answer) {
            (request::Body::Append(append), _) => {
                self.appended(&mut facts, partition, arrival, append, answer)
            }
            (request::Body::Watch(watch), Ok(reply::Body::Progress(progress))) => {
                check_progress(&facts, Epoch(watch.epoch), progress)
            }
            (request::Body::Open(_), Ok(reply::Body::Description(description))) => {
                world.failpoints.trigger(Failpoint::Opened, &self.caller, partition.task);
                self.opened(&mut facts, arrival, description)
            }
            _ => Ok(()),
        };
        if let Err(kind) = verdict {
            world.violate(
                kind,
                format!(
                    "{node:?} answered {} with {}",
                    WithoutPayload(request),
                    WithoutPayload(answer)
                ),
            );
        }
    }

    fn appended(
        &self,
        facts: &mut PartitionFacts,
        partition: Partition,
        arrival: Arrival,
        append: &wire::Append,
        answer: &Answer,
    ) -> Result<(), &'static str> {
        let (epoch, start, end) = (Epoch(append.epoch), Offset(append.start), Offset(append.end));
        let (generation, from_manifest) =
            (counters(facts).1, facts.durable_offsets.contains(&start));
        let calls = facts.node_calls.entry(self.node.id).or_default();
        let index = calls.unanswered.iter().position(|other| *other == end).expect("it arrived");
        calls.unanswered.swap_remove(index);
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
        if !(from_manifest || calls.has_reached(start)) || calls.overlaps(&segment) {
            return Err("segment accepted at a wrong offset");
        }
        if calls.opens.last().is_some_and(|open| slipped_past(&segment, open)) {
            return Err("segment accepted during a newer open");
        }
        calls.accepted.push(segment);
        check_progress(facts, epoch, progress)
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
        facts: &mut PartitionFacts,
        arrival: Arrival,
        description: &wire::Description,
    ) -> Result<(), &'static str> {
        let open = Opened {
            arrival,
            epoch: Epoch(description.epoch),
            applied: Offset(description.applied),
        };
        let is_durable = facts.durable_offsets.contains(&Offset(description.durable));
        if counters(facts).0 < open.epoch || !is_durable {
            return Err("open answered before it was durable");
        }
        let calls = facts.node_calls.entry(self.node.id).or_default();
        if calls.accepted.iter().any(|segment| slipped_past(segment, &open)) {
            return Err("segment accepted during a newer open");
        }
        calls.opens.push(open);
        Ok(())
    }
}

/// The reply that says what a `packed` answer does.
fn reply_to_read(mut packed: &[u8]) -> reply::Body {
    let answer = AnswerRef::take(&mut packed).expect("a node packs a whole answer");
    let store =
        |at: ReadAt| wire::Answer { offset: at.offset.0, epoch: at.epoch.0, ..Default::default() };
    let (stores, results) = (answer.stores().map(store).collect(), answer.results.to_vec().into());
    reply::Body::Answers(wire::Answers { stores, results, ..Default::default() })
}

impl NodeCalls {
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
    facts: &PartitionFacts,
    epoch: Epoch,
    progress: &wire::Progress,
) -> Result<(), &'static str> {
    let current = facts.manifest.as_ref().filter(|it| it.head.epoch == epoch && !it.head.dropped);
    let reported = Offset(progress.durable.max(progress.floor));
    if current.is_some_and(|it| reported > it.head.offset) {
        return Err("offset reported durable too early");
    }
    Ok(())
}

fn counters(facts: &PartitionFacts) -> (Epoch, Generation) {
    facts.manifest.as_ref().map(|it| (it.head.epoch, it.generation)).unwrap_or_default()
}

/// Formats a message without its payload.
struct WithoutPayload<'a, T>(&'a T);

impl<T: std::fmt::Debug> std::fmt::Display for WithoutPayload<'_, T> {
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
