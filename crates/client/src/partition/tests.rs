//! The tail, the overlay and the cache together, against a map.

mod filter;

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use proptest::prelude::*;
use tidemark_protocol::{Direction, Family, KeyRange, Member, Page, Prefix, Tag};

use super::tail::Action;
use super::*;
use crate::cache::Swept;
use crate::{Answer, Query, Range, Row, Store};

/// A store's rows at one point of its log.
#[derive(Clone, Default)]
struct Model {
    rows: BTreeMap<Vec<u8>, (Bytes, Timestamp)>,
    time: Timestamp,
}

impl Model {
    fn apply(&mut self, record: Record<'_>) {
        self.time = self.time.max(record.timestamp);
        match record.value {
            Some(value) => self.rows.insert(record.key.into(), (value.to_vec().into(), self.time)),
            None => self.rows.remove(record.key),
        };
    }

    fn page(&self, settings: Settings, range: RangeRef<'_>, max_rows: usize) -> Page {
        let mut rows = range
            .direction
            .arrange(self.rows.iter())
            .filter(|(key, (_, at))| {
                range.keys.contains(key) && !settings.expired(key, *at, self.time)
            })
            .map(|(key, (value, at))| wire::Row {
                key: key.clone().into(),
                value: value.clone(),
                written_ms: at.0,
            });
        let first = rows.by_ref().take(range.limit.min(max_rows)).collect();
        let more = rows.next().is_some();
        Page::from_wire(wire::Page { rows: first, more, ..Default::default() }).unwrap()
    }

    /// As tight as they can be.
    fn bounds(&self, offset: Offset, settings: Settings) -> wire::FileBounds {
        let rows = self.rows.iter().filter(|(key, (_, at))| !settings.expired(key, *at, self.time));
        let prefix =
            if settings.prefix == Prefix::NONE { Prefix::Bytes(2) } else { settings.prefix };
        let suffixes = rows.clone().filter_map(|(key, _)| {
            let padded = [&key[prefix.of(key)?.len()..], &[0; 8]].concat();
            padded.first_chunk().copied().map(u64::from_be_bytes)
        });
        let end = rows.clone().next_back().map(|(last, _)| [&last[..], &[0]].concat());
        let (prefix_bytes, escaped_prefix) = prefix.to_fields();
        wire::FileBounds {
            offset: offset.0,
            newest_ms: rows.map(|(_, (_, at))| at.0).max().unwrap_or(0),
            end: Some(end.unwrap_or_default().into()),
            prefix_bytes,
            escaped_prefix,
            highest_suffix: suffixes.max().unwrap_or(0),
        }
    }

    fn lookup(&self, settings: Settings, key: &[u8]) -> wire::Lookup {
        let row = self.rows.get(key).filter(|(_, at)| !settings.expired(key, *at, self.time));
        row.map(|(value, at)| wire::Lookup { value: Some(value.clone()), written_ms: at.0 })
            .unwrap_or_default()
    }
}

fn result(page: &Page) -> ResultRef<'_> {
    ResultRef { query: 0, rows: page.rows.bytes(), more: page.more }
}

impl Swept for Mutex<Partition> {
    fn sweep(&self, _: usize, wanted_bytes: usize) -> Option<bool> {
        self.try_lock()?.cache.sweep(wanted_bytes)
    }
}

/// A partition, with the log and the primary that it would have.
struct Rig {
    partition: Arc<Mutex<Partition>>,
    budget: Arc<Budget>,
    /// The last answer as it shares the cache's rows, and a copy.
    held: (Rows, Rows),
    settings: Settings,
    now: Model,
    /// The state at each boundary between segments, from the floor on.
    committed: Vec<(Offset, Model)>,
    unconfirmed: Vec<Records>,
    writes: u64,
    value_words: [usize; 3],
    node_reads: u64,
    /// Whether the next report of progress has bounds.
    sends_bounds: bool,
}

impl Rig {
    fn new(settings: Settings, cache_bytes: u64) -> Self {
        Self::opened_at(Offset(1), settings, &Arc::new(Budget::new(cache_bytes)))
    }

    /// It has no rows at `offset`, but knows that only at 0.
    fn opened_at(offset: Offset, settings: Settings, budget: &Arc<Budget>) -> Self {
        let partition =
            Partition::new(settings.clone(), (offset, Timestamp::ZERO, None), budget.clone(), 1);
        let partition = Arc::new(Mutex::new(partition));
        budget.register(&(Arc::downgrade(&partition) as _), 1);
        Self {
            partition,
            budget: budget.clone(),
            held: Default::default(),
            settings,
            now: Model::default(),
            committed: vec![(offset, Model::default())],
            unconfirmed: Vec::new(),
            writes: 0,
            value_words: [1; 3],
            node_reads: 0,
            sends_bounds: false,
        }
    }

    /// Evicts first, as its owner would have done when it was unlocked.
    fn partition(&self) -> MutexGuard<'_, Partition> {
        self.budget.evict();
        self.partition.lock()
    }

    /// Writes a value that was never written before, or a delete.
    fn write(&mut self, key: &[u8], is_put: bool, timestamp: u64) {
        self.writes += 1;
        // Of three sizes, so that some are overwritten in place, and a few fill a span.
        let value = self.writes.to_be_bytes().repeat(self.value_words[self.writes as usize % 3]);
        let record =
            Record { key, value: is_put.then_some(&value[..]), timestamp: Timestamp(timestamp) };
        self.partition().write(record).unwrap();
        self.now.apply(record);
    }

    fn seal(&mut self) {
        self.unconfirmed.extend(self.partition.lock().overlay.seal());
    }

    fn commit(&mut self) {
        self.seal();
        self.partition().settle();
        let records: usize = self.unconfirmed.iter().map(Records::len).sum();
        let end = Offset(self.partition().tail.offsets().committed.0 + records as u64 + 1);
        self.partition.lock().tail.confirm(end, std::mem::take(&mut self.unconfirmed)).unwrap();
        self.committed.push((end, self.now.clone()));
        self.partition().trim(1);
    }

    fn abort(&mut self) {
        self.partition().abort();
        self.unconfirmed.clear();
        self.now = self.committed.last().unwrap().1.clone();
    }

    /// Has all that is committed applied, and all but the last `spared` segments made durable.
    fn flush(&mut self, spared: usize) {
        self.flush_untrimmed(spared);
        while self.partition().trim(usize::MAX) {}
    }

    fn flush_untrimmed(&mut self, spared: usize) {
        let next = || self.partition().tail.next();
        while let Action::Append(segment) = next() {
            self.partition().tail.resume_from(segment.end).unwrap();
        }
        self.committed.drain(..self.committed.len().saturating_sub(spared + 1));
        let (applied, floor) = (self.partition().tail.offsets().applied.0, self.committed[0].0.0);
        let (durable, rows) = &self.committed.clone()[self.writes as usize % self.committed.len()];
        let file_bounds = self.sends_bounds.then(|| rows.bounds(*durable, self.settings.clone()));
        let progress = wire::Progress {
            wanted_snapshot: 0,
            last_snapshot: 0,
            applied,
            durable: durable.0,
            floor,
            placement_version: 0,
            file_bounds,
        };
        self.partition().progress(&progress).unwrap();
    }

    /// Reads as a task does, from a replica that `pick` chooses among those at or above the floor.
    fn read(&mut self, query: &Query, pick: usize) -> Answer {
        self.budget.evict();
        assert_eq!(self.held.0, self.held.1, "a write has changed an answer");
        if pick % 2 == 1 {
            self.held = Default::default();
        }
        let Self { partition, committed, settings, node_reads, .. } = self;
        let partition = &mut *partition.lock();
        let mut replica = || {
            *node_reads += 1;
            &committed[(pick + *node_reads as usize) % committed.len()].1
        };
        let max_rows = if pick.is_multiple_of(4) { 2 } else { usize::MAX };
        let page = |replica: &Model, range: &InlineRange| {
            replica.page(settings.clone(), range.as_ref(), max_rows)
        };
        let (mut ahead, mut rows) = (Vec::new(), Rows::default());
        let mut lookup = partition.lookup(query.as_ref());
        if pick.is_multiple_of(3) {
            let (twice, mut staged) = ([(&[][..], query.as_ref()); 2], Staged::new());
            stage(std::slice::from_mut(partition), &mut twice.into_iter(), &mut staged);
            lookup = staged[0].1;
        }
        let mut miss = partition.read(&lookup, &mut rows);
        let answer = match query {
            Query::Get(_, key) => {
                if miss.is_some() {
                    let (replica, range) = (replica(), partition.sequence.note(key));
                    ahead.extend(range.map(|it| (page(replica, &it), it, Cause::Sequence)));
                    let (wire::Lookup { value, written_ms }, mut found) =
                        (replica.lookup(settings.clone(), key), Vec::new());
                    if let Some(value) = value.as_deref() {
                        let timestamp = Timestamp(written_ms);
                        Record { key: &[], value: Some(value), timestamp }.pack(&mut found);
                    }
                    let found = ResultRef { query: 0, rows: &found, more: false };
                    partition.take_row(key, found, true, Some(&mut rows));
                }
                Answer::Get(rows.iter().next().map(|(_, value)| Bytes::copy_from_slice(value)))
            }
            Query::Range(_, range) => {
                let mut left = InlineRange::from(range.as_ref());
                while let Some(mut it) = miss {
                    let (replica, gap) = (replica(), it.gap(left.as_ref()).into());
                    ahead.extend(
                        it.beyond.take().map(|it| (page(replica, &it), *it, Cause::Beyond)),
                    );
                    let (page, read) =
                        (page(replica, &gap), Some((it.rest(left.as_ref()), &mut rows)));
                    let rest =
                        partition.take_page(gap.as_ref(), result(&page), Some(Cause::Read), read);
                    let Some(rest) = rest else { break };
                    left = rest;
                    miss = partition
                        .read(&partition.lookup(QueryRef::Range(0, left.as_ref())), &mut rows);
                }
                Answer::Range(rows.clone().take(0))
            }
        };
        for (page, range, cause) in ahead {
            partition.take_page(range.as_ref(), result(&page), Some(cause), None);
        }
        self.held = (rows.clone(), rows.take(0));
        answer
    }

    fn check(&mut self, query: &Query, pick: usize) {
        let expected = match query {
            Query::Get(_, key) => Answer::Get(self.now.lookup(self.settings.clone(), key).value),
            Query::Range(_, range) => {
                let page = self.now.page(self.settings.clone(), range.as_ref(), usize::MAX);
                let rows = page.unpacked().map(|row| Row { key: row.key, value: row.value });
                Answer::Range(rows.collect::<Vec<_>>().into())
            }
        };
        assert_eq!(self.read(query, pick), expected, "for {query:?}");
    }

    fn get(&mut self, key: &[u8]) {
        self.check(&Query::Get(Store(0), Bytes::copy_from_slice(key)), 1);
    }
}

#[derive(Clone, Debug)]
enum Step {
    Write { key: Vec<u8>, is_put: bool, later_ms: u64 },
    Seal,
    Commit,
    Abort,
    Flush { spared: usize },
    FlushUntrimmed { spared: usize },
    Trim { records: usize },
    ToggleBounds,
    Read { query: Query, pick: usize },
}

fn key() -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(prop::sample::select(vec![0, 1, 255]), 0..4)
}

fn query() -> impl Strategy<Value = Query> {
    let keys = prop_oneof![
        4 => prop::sample::select(vec![0, 1, 255]).prop_map(|byte| KeyRange::prefix(&[byte])),
        2 => key().prop_map(|prefix| KeyRange::prefix(&prefix)),
        2 => (key(), key()).prop_map(|(start, end)| KeyRange::between(&start, &end)),
    ];
    let direction = prop::sample::select(vec![Direction::Forward, Direction::Reverse]);
    let limit = prop::sample::select(vec![0, 1, 2, 3, 3, usize::MAX]);
    prop_oneof![
        key().prop_map(|key| Query::Get(Store(0), key.into())),
        (keys, direction, limit).prop_map(|(keys, direction, limit)| Query::Range(
            Store(0),
            Range { keys, direction, limit }
        )),
    ]
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        10 => (key(), prop::bool::weighted(0.8), 0..6u64)
            .prop_map(|(key, is_put, later_ms)| Step::Write { key, is_put, later_ms }),
        1 => Just(Step::Seal),
        3 => Just(Step::Commit),
        1 => Just(Step::Abort),
        2 => (0..3usize).prop_map(|spared| Step::Flush { spared }),
        2 => (0..3usize).prop_map(|spared| Step::FlushUntrimmed { spared }),
        4 => (1..4usize).prop_map(|records| Step::Trim { records }),
        1 => Just(Step::ToggleBounds),
        12 => (query(), 0..100usize).prop_map(|(query, pick)| Step::Read { query, pick }),
    ]
}

/// Makes the first byte a prefix of varying length.
fn escaped(key: &[u8]) -> Vec<u8> {
    match key {
        [] => Vec::new(),
        [0, rest @ ..] => [&[0, 255, 0, 1], rest].concat(),
        [first, rest @ ..] => [&[*first, 0, 1], rest].concat(),
    }
}

/// Makes the second byte a tag.
fn tagged(key: &[u8]) -> Vec<u8> {
    match key {
        [prefix, tag, rest @ ..] => [&[*prefix][..], &[*tag; Tag::BYTES], rest].concat(),
        short => short.into(),
    }
}

fn rewrite_keys(step: &mut Step, rewrite: fn(&[u8]) -> Vec<u8>) {
    match step {
        Step::Write { key, .. } => *key = rewrite(key),
        Step::Read { query: Query::Get(_, key), .. } => *key = rewrite(key).into(),
        Step::Read { query: Query::Range(_, Range { keys, .. }), .. } => {
            *keys = match keys.end.as_deref() {
                Some(end) if *keys != KeyRange::prefix(&keys.start) => {
                    KeyRange::between(&rewrite(&keys.start), &rewrite(end))
                }
                _ => KeyRange::prefix(&rewrite(&keys.start)),
            };
        }
        _ => {}
    }
}

impl Rig {
    fn take(&mut self, step: Step) {
        match step {
            // Half of the records are late.
            Step::Write { key, is_put, later_ms } => {
                self.write(&key, is_put, (self.now.time.0 + later_ms).saturating_sub(2));
            }
            Step::Seal => self.seal(),
            Step::Commit => self.commit(),
            Step::Abort => self.abort(),
            Step::Flush { spared } => self.flush(spared),
            Step::FlushUntrimmed { spared } => self.flush_untrimmed(spared),
            Step::Trim { records } => _ = self.partition().trim(records),
            Step::ToggleBounds => self.sends_bounds ^= true,
            Step::Read { query, pick } => self.check(&query, pick),
        }
    }
}

fn play(mut rig: Rig, steps: Vec<Step>) {
    steps.into_iter().for_each(|step| rig.take(step));
    rig.commit();
    rig.flush(0);
    assert_eq!(rig.partition().tail.size_bytes(), 0);
}

proptest! {
    #[test]
    fn every_read_agrees_with_a_map(
        steps in prop::collection::vec(step(), 0..600),
        retention_ms in prop::sample::select(vec![0, 10, 60]),
        prefix in prop::sample::select(vec![0, 1, 1, 2]).prop_map(Prefix::Bytes),
        cache_bytes in prop::sample::select(vec![0, 700, 3000, 1 << 20]),
        opened_at in 0..2u64,
    ) {
        let budget = Arc::new(Budget::new(cache_bytes));
        play(Rig::opened_at(Offset(opened_at), Settings::new(retention_ms, prefix), &budget), steps);
        assert_eq!(budget.used_bytes(), 0);
    }

    #[test]
    fn every_read_agrees_with_a_map_when_rows_expire_by_their_tags(
        mut steps in prop::collection::vec(step(), 0..600),
        retentions_ms in prop::collection::vec(prop::sample::select(vec![0, 10, 60]), 2..=4),
        cache_bytes in prop::sample::select(vec![0, 700, 3000, 1 << 20]),
        opened_at in 0..2u64,
    ) {
        steps.iter_mut().for_each(|step| rewrite_keys(step, tagged));
        let tags = [0, 1, 255, 2].map(|byte| Tag(u32::from_be_bytes([byte; _])));
        let family = Family::new(tags.into_iter().zip(retentions_ms).map(|(tag, ms)| Member::new(tag, ms)), false);
        let settings = Settings::of_family(Prefix::Bytes(1), family.unwrap()).unwrap();
        play(Rig::opened_at(Offset(opened_at), settings, &Arc::new(Budget::new(cache_bytes))), steps);
    }

    #[test]
    fn every_read_agrees_with_a_map_when_spans_are_split_and_joined(
        steps in prop::collection::vec(step(), 0..600),
        retention_ms in prop::sample::select(vec![0, 60]),
        prefix in prop::sample::select(vec![0, 1]).prop_map(Prefix::Bytes),
        cache_bytes in prop::sample::select(vec![60_000, 150_000, 1 << 20]),
        opened_at in 0..2u64,
    ) {
        let budget = Arc::new(Budget::new(cache_bytes));
        let rig = Rig::opened_at(Offset(opened_at), Settings::new(retention_ms, prefix), &budget);
        play(Rig { value_words: [100, 400, 1000], ..rig }, steps);
        assert_eq!(budget.used_bytes(), 0);
    }

    #[test]
    fn every_read_agrees_with_a_map_when_prefixes_are_escaped(
        mut steps in prop::collection::vec(step(), 0..600),
        retention_ms in prop::sample::select(vec![0, 10, 60]),
        cache_bytes in prop::sample::select(vec![0, 700, 3000, 1 << 20]),
    ) {
        steps.iter_mut().for_each(|step| rewrite_keys(step, escaped));
        play(Rig::new(Settings::new(retention_ms, Prefix::Escaped), cache_bytes), steps);
    }
}

/// Keys in order would be read ahead.
fn scattered(number: u32) -> [u8; 4] {
    number.reverse_bits().to_be_bytes()
}

const PREFIXED: Settings = Settings::new(0, Prefix::Bytes(1));

#[test]
fn two_prefixes_with_one_hash_keep_their_own_rows_and_both_stay_known() {
    let mut rig = Rig::new(Settings::new(0, Prefix::Bytes(4)), 1 << 20);
    let (hasher, mut by_hash) = (rig.partition().cache.hasher(), BTreeMap::new());
    let collide = |it: [u8; 4]| Some([by_hash.insert(hasher.of_key(&it).prefix, it)?, it]);
    let prefixes = (0..).map(scattered).find_map(collide).unwrap();
    for number in 0..20 {
        for prefix in prefixes {
            rig.check(&Query::Range(Store(0), Range::prefix(&prefix)), 1);
            rig.write(&[&prefix[..], &[number]].concat(), true, 0);
        }
        rig.commit();
        rig.flush(usize::from(number % 2));
    }
    assert_eq!(rig.node_reads, 2);
}

#[test]
fn a_crowded_prefix_stays_in_order() {
    let mut rig = Rig::new(PREFIXED, 0);
    for number in (0..3000u32).rev() {
        rig.write(&number.to_be_bytes(), true, 0);
    }
    let everything = Query::Range(Store(0), Range::prefix(&[0]));
    for _ in 0..3 {
        rig.check(&everything, 1);
        rig.commit();
        rig.flush(1);
    }
}

#[test]
fn a_long_chain_that_stays_sorted_follows_each_write_abort_and_trim() {
    let mut rig = Rig::new(PREFIXED, 0);
    let check = |rig: &mut Rig| {
        for range in
            [Range::prefix(&[0]), Range::between(&[0, 20], &[0, 60, 1]), Range::prefix(&[1])]
        {
            rig.check(&Query::Range(Store(0), range.clone().reverse().limit(30)), 1);
            rig.check(&Query::Range(Store(0), range), 1);
        }
    };
    for round in 0..9u8 {
        for number in 0..200 {
            rig.write(&[number % 2, number / 2, round % 4], number % 7 != round, 0);
        }
        check(&mut rig);
        if round % 3 == 2 {
            rig.abort()
        } else {
            rig.commit()
        }
        check(&mut rig);
        rig.flush(1);
        check(&mut rig);
    }
}

#[test]
fn a_long_chain_gives_the_same_answers_once_it_is_ordered_in_the_middle_of_a_transaction() {
    let mut rig = Rig::new(PREFIXED, 0);
    let newest = Query::Range(Store(0), Range::prefix(&[0]).reverse().limit(50));
    for round in 0..12u8 {
        (0..100).for_each(|number| rig.write(&[0, number, round % 3], number % 7 != round, 0));
        for number in 0..4 * round {
            rig.check(&newest, 1);
            rig.get(&[0, number, 0]);
        }
        if round % 3 == 2 {
            rig.abort()
        } else {
            rig.commit()
        }
        rig.check(&newest, 1);
        if round % 4 == 3 {
            rig.flush(1);
        }
    }
}

#[test]
fn the_newest_rows_of_a_prefix_need_a_node_only_once_and_do_not_pile_up() {
    let mut rig = Rig::new(PREFIXED, 2000);
    let newest = Query::Range(Store(0), Range::prefix(&[0]).reverse().limit(10));
    for number in 0..1000u32 {
        rig.check(&newest, 1);
        rig.write(&number.to_be_bytes(), true, 0);
        rig.commit();
        if number % 7 == 0 {
            rig.flush(2);
        }
    }
    assert_eq!(rig.node_reads, 1);
}

#[test]
fn an_abort_takes_back_new_rows_without_a_node_and_changed_ones_with_one() {
    let mut rig = Rig::new(PREFIXED, 1 << 20);
    let all = Query::Range(Store(0), Range::prefix(&[0]));
    rig.write(&[0, 1], true, 0);
    rig.commit();
    rig.flush(0);
    rig.check(&all, 1);
    for (key, node_reads) in [(2, 1), (1, 2)] {
        rig.write(&[0, key], true, 0);
        rig.abort();
        rig.check(&all, 1);
        assert_eq!(rig.node_reads, node_reads);
    }
}

#[test]
fn what_was_known_and_written_before_a_prefix_is_guessed_stays_right() {
    let mut rig = Rig::new(Settings::default(), 1 << 20);
    let entity = |number: u32| scattered(number % 21)[0];
    for number in 0..300u32 {
        let latest = Range::prefix(&[entity(number)]).reverse().limit(3);
        rig.check(&Query::Range(Store(0), latest), 1);
        rig.write(&[&[entity(number)][..], &number.to_be_bytes()].concat(), true, 0);
        rig.get(&[&[entity(number / 2)][..], &(number / 2).to_be_bytes()].concat());
        match number % 50 {
            49 => rig.commit(),
            7 => rig.abort(),
            20 => rig.flush(1),
            _ => {}
        }
    }
    assert_eq!(rig.partition().cache.hasher().prefix, Prefix::Bytes(1).into());
    assert!(!rig.partition().needs_prefix);
    rig.check(&Query::Range(Store(0), Range::all()), 1);
}

#[test]
fn a_short_range_in_reverse_asks_for_nothing_above_just_because_something_below_is_known() {
    let mut rig = Rig::new(Settings::default(), 1 << 20);
    (0..200).for_each(|key| rig.write(&[key], true, 0));
    rig.commit();
    rig.flush(0);
    let below = |start: &[u8], end| Range::between(start, &[end]).reverse().limit(2);
    rig.check(&Query::Range(Store(0), Range::between(&[10], &[100]).limit(5)), 1);
    let rows_above = |start| {
        let (partition, range) = (&mut *rig.partition(), below(start, 150));
        let miss = partition.miss(&partition.lookup(QueryRef::Range(0, range.as_ref()))).unwrap();
        miss.beyond.map(|beyond| beyond.limit)
    };
    assert_eq!([rows_above(&[]), rows_above(&[1])], [None, Some(1)]);
}

#[test]
fn a_gap_within_one_prefix_is_learned_for_the_range_across_prefixes_that_it_cuts() {
    let mut rig = Rig::new(PREFIXED, 1 << 20);
    (0..3).for_each(|entity| rig.write(&[entity, 5], true, 0));
    rig.commit();
    rig.flush(0);
    let all = Query::Range(Store(0), Range::all());
    rig.check(&all, 1);
    rig.write(&[1, 5], false, 0);
    rig.abort();
    (0..3).for_each(|_| rig.check(&all, 1));
    assert_eq!(rig.node_reads, 2);
}

#[test]
fn what_lies_above_the_files_needs_neither_a_node_nor_a_cache() {
    let key = |entity: u8, time: u64| [&[entity][..], &time.to_be_bytes()].concat();
    let mut rig = Rig { sends_bounds: true, ..Rig::new(PREFIXED, 0) };
    for time in 0..20 {
        (0..3).for_each(|entity| rig.write(&key(entity, time), true, 0));
        rig.commit();
        if time == 9 {
            rig.flush(0);
        }
    }
    let mut node_reads = |query: Query| {
        let before = rig.node_reads;
        rig.check(&query, 1);
        rig.node_reads - before
    };
    let range = |range| Query::Range(Store(0), range);
    let since = |time| range(Range::between(&key(1, time), &key(1, 99)));
    let newest = |rows| range(Range::prefix(&[1]).reverse().limit(rows));
    let get = |key: Vec<u8>| Query::Get(Store(0), key.into());
    let above =
        [since(10), newest(10), get(key(1, 50)), get(key(3, 0)), range(Range::prefix(&[3]))];
    assert_eq!(above.map(&mut node_reads), [0; 5]);
    assert_eq!([since(9), newest(11), get(key(1, 9))].map(&mut node_reads), [1; 3]);
}

#[test]
fn a_store_whose_files_have_expired_needs_no_node_unless_an_abort_could_bring_them_back() {
    let settings = Settings { retention_ms: 10, ..Settings::default() };
    let mut rig = Rig { sends_bounds: true, ..Rig::new(settings, 0) };
    rig.write(b"old", true, 0);
    rig.commit();
    rig.flush(0);
    for (is_committed, node_reads) in [(false, 1), (true, 1)] {
        rig.write(b"new", true, 100);
        if is_committed {
            rig.commit();
        }
        rig.get(b"old");
        assert_eq!(rig.node_reads, node_reads);
    }
}

#[test]
fn a_row_that_was_read_from_the_tail_is_cached_when_it_leaves() {
    let mut rig = Rig::new(Settings::default(), 1 << 20);
    rig.write(b"hot", true, 0);
    rig.get(b"hot");
    rig.write(b"hot", true, 0);
    rig.write(b"cold", true, 0);
    rig.commit();
    rig.flush(0);
    rig.get(b"hot");
    assert_eq!(rig.node_reads, 0);
    rig.get(b"cold");
    assert_eq!(rig.node_reads, 1);
}

#[test]
fn keys_that_are_read_once_do_not_displace_rows_that_are_read_often() {
    let mut rig = Rig::new(Settings::default(), 64 << 10);
    let key = scattered;
    (0..5000).for_each(|number| rig.write(&key(number), true, 0));
    rig.commit();
    rig.flush(0);
    (0..200).for_each(|number| rig.get(&key(number % 100)));
    // Half of these are there, and half are absent.
    (100..10_000).for_each(|number| rig.get(&key(number)));
    let before = rig.node_reads;
    (0..100).for_each(|number| rig.get(&key(number)));
    assert_eq!(rig.node_reads, before);
}

#[test]
fn a_cached_row_that_grows_too_large_for_the_cache_leaves_it() {
    let mut rig = Rig::new(Settings::default(), 1000);
    rig.get(b"key");
    let record = Record { key: b"key", value: Some(&[0; 2000]), timestamp: Timestamp::ZERO };
    rig.partition().write(record).unwrap();
    rig.now.apply(record);
    rig.commit();
    rig.flush(0);
    rig.get(b"key");
}

#[test]
fn absent_keys_are_cached_only_while_they_come_back() {
    let mut rig = Rig::new(Settings::default(), 64 << 20);
    let mut node_reads = |keys: std::ops::Range<u32>| {
        let before = rig.node_reads;
        keys.for_each(|number| rig.get(&scattered(number)));
        rig.node_reads - before
    };
    assert_eq!((node_reads(0..100), node_reads(0..100)), (100, 0));
    node_reads(100..10_000);
    assert!(node_reads(9900..10_000) > 90, "keys that were read once were still being cached");
    let rounds: Vec<_> = (0..10).map(|_| node_reads(9900..10_000)).collect();
    assert_eq!(rounds.last(), Some(&0));
}

#[test]
fn a_full_cache_takes_in_a_row_on_its_second_visit() {
    let mut rig = Rig::new(Settings::default(), 64 << 10);
    (0..2000u32).for_each(|number| rig.write(&scattered(number), true, 0));
    rig.commit();
    rig.flush(0);
    (1..2000u32).for_each(|number| rig.get(&scattered(number)));
    let before = rig.node_reads;
    (0..5).for_each(|_| rig.get(&scattered(0)));
    assert_eq!(rig.node_reads - before, 2);
}
