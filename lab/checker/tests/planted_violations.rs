//! A correct history passes, and each kind of violation is caught once it is planted in it.

use tidemark_checker::{
    Checker, Entry, Event, Forgery, NodeCall, Observation, OwnerId, OwnerOp, Promise, Query, Reply,
    Row, Value, Verdict, Write,
};

const RETENTION_MS: u64 = 100;
const OLD: OwnerId = OwnerId { process: 1, open: 0 };
const NEW: OwnerId = OwnerId { process: 2, open: 0 };
/// The line at index `i` is recorded at `i` steps. A request is sent just before its line.
const STEP_US: u64 = 1000;

fn put(key: u32, value: u64, timestamp_ms: u64) -> Write {
    Write { key, value: Some(Value(value)), timestamp_ms }
}

fn delete(key: u32, timestamp_ms: u64) -> Write {
    Write { key, value: None, timestamp_ms }
}

fn all(reverse: bool, limit: usize) -> Query {
    Query::Range { start: 0, end: None, reverse, limit }
}

fn rows(rows: &[(u32, u64)]) -> Vec<Row> {
    rows.iter().map(|&(key, value)| (key, Value(value))).collect()
}

fn op(owner: OwnerId, op: OwnerOp) -> Event {
    Event::Owner { task: 0, owner, op }
}

fn wrote(owner: OwnerId, write: Write) -> Event {
    op(owner, OwnerOp::Wrote(0, write))
}

fn read(owner: OwnerId, query: Query, answer: &[(u32, u64)]) -> Event {
    op(owner, OwnerOp::Read(0, query, rows(answer)))
}

fn opened(owner: OwnerId, epoch: u64, end: u64, position: Option<u64>) -> Event {
    let (log_epoch, epochs, ends) = (owner.process.into(), vec![epoch], vec![end]);
    op(owner, OwnerOp::Opened { began: 0, log_epoch, epochs, ends, position })
}

fn log(records: &[(u64, Write)], end: u64) -> Event {
    Event::Log { task: 0, store: 0, records: records.to_vec(), end }
}

fn called(node_call: NodeCall) -> Event {
    Event::Partition { task: 0, store: 0, sent: 0, node_call }
}

fn outside(at_least: u64, offset: u64, answer: &[(u32, u64)]) -> Event {
    called(NodeCall::Read { at_least, offset, query: all(false, 9), rows: rows(answer) })
}

fn state(incarnation: u64, applied: u64, durable: u64) -> Observation {
    Observation { incarnation, applied, durable, stream_time_ms: None }
}

fn granted(epoch: u64, log_end: u64, state: Observation) -> Event {
    called(NodeCall::Granted { epoch, log_end, state })
}

fn segment(epoch: u64, start: u64, end: u64, writes: &[Write], reply: Reply) -> Event {
    let digest = Some(writes.iter().copied().collect());
    called(NodeCall::Segment { epoch, start, end, digest, reply })
}

/// An owner commits, aborts, and commits again without hearing the answer. Another takes over.
fn sound() -> Vec<(&'static str, Event)> {
    let first = [put(1, 11, 10), put(2, 12, 50)];
    // The late record's age counts from stream time 60, so it outlives key 2.
    let second = [put(3, 14, 60), delete(1, 5), put(4, 15, 1)];
    vec![
        ("", granted(1, 0, state(1, 0, 0))),
        ("", opened(OLD, 1, 0, None)),
        ("", wrote(OLD, first[0])),
        ("", wrote(OLD, first[1])),
        ("own write", read(OLD, Query::Get(1), &[(1, 11)])),
        ("", op(OLD, OwnerOp::Submitted)),
        ("confirmed", op(OLD, OwnerOp::Confirmed(vec![3]))),
        ("segment", segment(1, 0, 3, &first, Reply::Accepted)),
        ("outside", outside(3, 3, &[(1, 11), (2, 12)])),
        ("first log", log(&[(0, first[0]), (1, first[1])], 3)),
        ("", wrote(OLD, put(2, 13, 500))),
        ("", op(OLD, OwnerOp::Aborted)),
        ("after abort", read(OLD, all(true, 9), &[(2, 12), (1, 11)])),
        ("", wrote(OLD, second[0])),
        ("", wrote(OLD, second[1])),
        ("", wrote(OLD, second[2])),
        ("second submitted", op(OLD, OwnerOp::Submitted)),
        ("", called(NodeCall::Offsets(state(1, 3, 3)))),
        ("takeover", granted(2, 9, state(1, 3, 3))),
        ("stale", segment(1, 3, 9, &second, Reply::Fenced)),
        ("reopened", opened(NEW, 2, 9, Some(14))),
        ("second log", log(&[(5, second[0]), (6, second[1]), (7, second[2])], 9)),
        ("inherited", read(NEW, all(false, 2), &[(2, 12), (3, 14)])),
        ("", wrote(NEW, put(5, 21, 150))),
        ("expired", read(NEW, all(false, 9), &[(3, 14), (4, 15), (5, 21)])),
        ("mid-transaction", outside(0, 6, &[(1, 11), (2, 12), (3, 14)])),
        ("last", Event::ProcessEnded(1)),
    ]
}

fn check(events: impl IntoIterator<Item = Event>) -> Verdict {
    let mut checker = Checker::new(&[RETENTION_MS]);
    for (at, mut event) in (1..).map(|step| step * STEP_US).zip(events) {
        match &mut event {
            Event::Partition { sent, .. } => *sent = at - 1,
            Event::Owner { op: OwnerOp::Opened { began, .. }, .. } => *began = at - 1,
            _ => {}
        }
        checker.observe(Entry { at, event });
    }
    checker.finish()
}

/// Replaces the line called `name` with `lines`.
fn planted(name: &str, lines: &[Event]) -> Verdict {
    let doctor = |(line, event)| if line == name { lines.to_vec() } else { vec![event] };
    check(sound().into_iter().flat_map(doctor))
}

/// Expects `promise` to be broken, and no other.
#[track_caller]
fn caught(promise: Promise, name: &str, lines: &[Event]) -> Verdict {
    let verdict = planted(name, lines);
    assert!(verdict.violations > 0, "{verdict:#?}");
    assert!(verdict.shown.iter().all(|shown| shown.promise == promise), "{verdict:#?}");
    verdict
}

/// Where one planted error breaks later lines too, `words` identify the intended check.
#[track_caller]
fn caught_among_others(promise: Promise, words: &str, name: &str, lines: &[Event]) {
    let verdict = planted(name, lines);
    let mut of_promise = verdict.shown.iter().filter(|shown| shown.promise == promise);
    assert!(of_promise.any(|shown| shown.summary.contains(words)), "{verdict:#?}");
}

#[test]
fn a_sound_history_passes() {
    let verdict = check(sound().into_iter().map(|line| line.1));
    assert_eq!(verdict.violations, 0, "{verdict:#?}");
    assert_eq!((verdict.operations, verdict.too_old_to_check), (14, 0), "{verdict:#?}");
    assert_eq!(verdict.reached["stale_segment_at_the_right_offset"], 1);
}

#[test]
fn a_log_that_is_told_before_the_owners_record_changes_nothing() {
    let last = [op(NEW, OwnerOp::Submitted), op(NEW, OwnerOp::Confirmed(vec![11]))];
    let events = sound().into_iter().map(|line| line.1).chain(last);
    let events = events.chain([log(&[(9, put(5, 21, 150))], 11)]);
    let (logs, rest): (Vec<_>, Vec<_>) =
        events.partition(|event| matches!(event, Event::Log { .. }));
    let verdict = check(logs.into_iter().chain(rest));
    assert_eq!((verdict.operations, verdict.violations), (16, 0), "{verdict:#?}");
}

#[test]
fn a_confirmed_commit_that_the_log_lacks_is_caught() {
    let half = [log(&[(0, put(1, 11, 10))], 3)];
    caught_among_others(Promise::Saved, "2 writes to store 0 were saved", "first log", &half);
    let lost = [op(NEW, OwnerOp::Submitted), op(NEW, OwnerOp::Confirmed(vec![11]))];
    caught(Promise::Saved, "last", &lost);
}

#[test]
fn an_open_that_misses_a_commit_is_caught() {
    let empty = [opened(NEW, 2, 0, None)];
    caught_among_others(Promise::Saved, "an open found store 0 at offset 0", "reopened", &empty);
    caught(Promise::Saved, "reopened", &[opened(NEW, 2, 9, Some(11))]);
}

#[test]
fn a_durable_offset_that_falls_is_caught() {
    caught(Promise::Saved, "takeover", &[granted(2, 9, state(1, 2, 2))]);
}

#[test]
fn corruption_is_caught() {
    caught(Promise::Recovers, "last", &[called(NodeCall::Corrupt(String::new()))]);
}

#[test]
fn an_aborted_record_is_caught_wherever_it_shows() {
    caught(Promise::Fresh, "after abort", &[read(OLD, Query::Get(2), &[(2, 13)])]);
    caught(Promise::ExactPrefix, "last", &[outside(0, 5, &[(1, 11), (2, 13)])]);
    caught(Promise::ExactPrefix, "last", &[segment(2, 3, 5, &[put(2, 13, 500)], Reply::Accepted)]);
    caught(Promise::ExactPrefix, "last", &[log(&[(9, put(5, 21, 150))], 11)]);
}

#[test]
fn half_of_an_unconfirmed_commit_in_the_log_is_caught() {
    let half = [log(&[(5, put(3, 14, 60))], 9)];
    caught_among_others(Promise::ExactPrefix, "no whole submitted", "second log", &half);
}

#[test]
fn a_state_that_is_no_prefix_is_caught() {
    caught(Promise::ExactPrefix, "outside", &[outside(3, 3, &[(2, 12)])]);
    caught(Promise::ExactPrefix, "mid-transaction", &[outside(0, 6, &[(2, 12), (3, 14)])]);
    caught(Promise::ExactPrefix, "last", &[outside(0, 12, &[])]);
    caught(Promise::ExactPrefix, "segment", &[segment(1, 0, 3, &[], Reply::Accepted)]);
    let wrong_time = Observation { stream_time_ms: Some(500), ..state(1, 9, 3) };
    caught(Promise::ExactPrefix, "last", &[called(NodeCall::Offsets(wrong_time))]);
}

#[test]
fn a_segment_may_leave_out_overwritten_records_and_nothing_else() {
    let sent = |writes: &[Write]| [segment(2, 0, 9, writes, Reply::Accepted)];
    let lasts = [put(2, 12, 50), put(3, 14, 60), delete(1, 60), put(4, 15, 60)];
    assert_eq!(planted("last", &sent(&lasts)).violations, 0);
    let [second, third, deleted, fourth] = lasts;
    for wrong in [
        &[second, third, fourth][..],
        &[put(1, 11, 10), second, third, fourth],
        &[second, third, deleted, put(4, 15, 1)],
        &[put(2, 12, 60), third, deleted, fourth],
        &[third, second, deleted, fourth],
    ] {
        caught(Promise::ExactPrefix, "last", &sent(wrong));
    }
}

#[test]
fn an_owner_that_misses_a_write_is_caught() {
    caught(Promise::Fresh, "own write", &[read(OLD, Query::Get(1), &[])]);
    let deleted = [read(NEW, all(false, 2), &[(1, 11), (2, 12)])];
    let verdict = caught(Promise::Fresh, "inherited", &deleted);
    let shown = verdict.shown[0].to_string();
    assert!(shown.contains("key 1 at offset 6") && shown.contains("owner 2.0 opened"), "{shown}");
}

#[test]
fn a_range_in_the_wrong_order_or_of_the_wrong_length_is_caught() {
    caught(Promise::Fresh, "after abort", &[read(OLD, all(true, 9), &[(1, 11), (2, 12)])]);
    caught(Promise::Fresh, "after abort", &[read(OLD, all(true, 1), &[(2, 12), (1, 11)])]);
}

#[test]
fn a_row_that_expires_early_or_late_is_caught() {
    caught(Promise::Fresh, "expired", &[read(NEW, Query::Get(2), &[(2, 12)])]);
    caught(Promise::Fresh, "expired", &[read(NEW, Query::Get(4), &[])]);
}

#[test]
fn an_answer_below_the_named_offset_is_caught() {
    caught(Promise::Fresh, "outside", &[outside(3, 1, &[(1, 11)])]);
}

#[test]
fn an_answer_during_a_replay_from_empty_is_caught() {
    let again = [called(NodeCall::Dropped), granted(3, 9, state(2, 0, 0)), outside(0, 0, &[])];
    caught(Promise::Fresh, "last", &again);
}

#[test]
fn a_stale_segment_that_is_accepted_is_caught() {
    caught(Promise::Fenced, "stale", &[segment(1, 3, 5, &[], Reply::Accepted)]);
    let dropped = [called(NodeCall::Dropped), segment(2, 3, 5, &[], Reply::Accepted)];
    caught(Promise::Fenced, "last", &dropped);
}

#[test]
fn an_epoch_out_of_order_is_caught() {
    let zombie = OwnerId { process: 0, open: 0 };
    caught(Promise::Fenced, "last", &[opened(zombie, 3, 9, Some(14))]);
    caught(Promise::Fenced, "last", &[called(NodeCall::Dropped), granted(1, 9, state(2, 0, 0))]);
}

#[test]
fn a_forgery_that_is_accepted_is_caught() {
    let accepted = |forgery| [called(NodeCall::Forged(forgery, Reply::Accepted))];
    caught(Promise::Fenced, "last", &accepted(Forgery::OldEpoch));
    caught(Promise::ExactPrefix, "last", &accepted(Forgery::Gap));
}

#[test]
fn old_state_is_forgotten_unless_an_owner_still_needs_it() {
    let verdict = |last: &[Event]| {
        let sound = sound().into_iter().map(|line| line.1);
        let minutes = std::iter::repeat_n(Event::Note(String::new()), 100_000);
        let old = [op(NEW, OwnerOp::Closed(String::new()))].into_iter().chain(minutes);
        let sound = sound.filter(|event| last.is_empty() || *event != Event::ProcessEnded(1));
        let reads =
            [outside(0, 3, &[(1, 11), (2, 12)]), outside(9, 9, &[(2, 12), (3, 14), (4, 15)])];
        let verdict = check(sound.chain(old).chain(reads).chain(last.to_vec()));
        (verdict.too_old_to_check, verdict.violations)
    };
    assert_eq!(verdict(&[]), (1, 0));
    assert_eq!(verdict(&[read(OLD, Query::Get(2), &[])]), (0, 1));
}
