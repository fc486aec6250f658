//! Runs the job on plain maps, first honest ones and then ones with a fault, and checks it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::{Ready, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::executor::block_on;
use tidemark_payments::{
    Answers, Findings, HISTORY_ROWS, Input, Job, LogChecker, Model, Payment, Preload, ReadDigest,
    State, Table, Verdict, Workload,
};

const RETENTION_MS: u64 = 2000;

type Row = (Vec<u8>, Vec<u8>);
type Tables = [BTreeMap<Vec<u8>, (Vec<u8>, u64)>; 3];

#[derive(Default)]
struct Maps {
    tables: Tables,
    times_ms: [u64; 3],
    committed: (Tables, [u64; 3]),
    open: Vec<(Table, Row)>,
    log: Vec<(Table, Row)>,
    /// A fault: rows stay this much too long.
    linger_ms: u64,
    /// A fault: a commit at this position or later is saved, and is never answered.
    hangs_from: Option<u64>,
    position: u64,
}

impl Maps {
    fn rows(&self, table: Table, prefix: &[u8]) -> Vec<Row> {
        let age_ms = |written_ms| self.times_ms[table as usize] - written_ms;
        self.tables[table as usize]
            .range(prefix.to_vec()..)
            .take_while(|(key, _)| key.starts_with(prefix))
            .filter(|(_, row)| {
                table == Table::Profile || age_ms(row.1) < RETENTION_MS + self.linger_ms
            })
            .map(|(key, row)| (key.clone(), row.0.clone()))
            .collect()
    }
}

/// For each payment, the rows of each table.
struct Found(Vec<[Vec<Row>; 3]>);

impl Answers for Found {
    fn seen(&self, index: usize) -> Option<&[u8]> {
        self.0[index][0].first().map(|row| &row.1[..])
    }

    fn profile(&self, index: usize) -> Option<&[u8]> {
        self.0[index][1].first().map(|row| &row.1[..])
    }

    fn history(&self, index: usize) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.0[index][2].iter().map(|(key, value)| (&key[..], &value[..]))
    }
}

impl State for Maps {
    type Error = Infallible;
    type Answers = Found;
    type Commit = Ready<Result<(), Infallible>>;

    async fn read(&mut self, payments: &[Payment]) -> Result<Found, Infallible> {
        let find = |Payment { id, card, .. }: &Payment| {
            let newest = self.rows(Table::History, card).into_iter().rev().take(HISTORY_ROWS);
            [self.rows(Table::Seen, id), self.rows(Table::Profile, card), newest.collect()]
        };
        Ok(Found(payments.iter().map(find).collect()))
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8], ms: u64) -> Result<(), Infallible> {
        self.tables[table as usize].insert(key.to_vec(), (value.to_vec(), ms));
        self.times_ms[table as usize] = ms;
        self.open.push((table, (key.to_vec(), value.to_vec())));
        Ok(())
    }

    async fn commit(&mut self, position: u64) -> Result<Self::Commit, Infallible> {
        self.log.append(&mut self.open);
        self.committed = (self.tables.clone(), self.times_ms);
        self.position = position;
        if self.hangs_from.is_some_and(|from| position >= from) {
            std::future::pending::<()>().await;
        }
        Ok(ready(Ok(())))
    }

    async fn abort(&mut self) -> Result<(), Infallible> {
        self.open.clear();
        (self.tables, self.times_ms) = self.committed.clone();
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), Infallible> {
        Ok(())
    }
}

struct Rig {
    input: Input,
    maps: Maps,
    model: Model,
    position: u64,
}

impl Rig {
    fn preloaded() -> Self {
        let workload = Workload {
            tasks: 1,
            cards: 200,
            payments_per_s: 700,
            retention: Duration::from_millis(RETENTION_MS),
            repeat_share: 0.1,
            zipf: 0.99,
            drift_every: Duration::from_millis(50),
            busiest: 1.0,
            idle_share: 0.0,
            working_set: None,
            no_family: false,
        };
        let input = workload.inputs(11).remove(0);
        let mut maps = Maps::default();
        let Ok(()) = block_on(Preload::run(&input, &mut maps, Duration::from_millis(300)));
        Self { maps, model: Model::new(input.clone()), position: input.window(), input }
    }

    fn read(&mut self, count: u64) -> (Vec<Payment>, Found) {
        let positions = self.position..self.position + count;
        let payments: Vec<_> = positions.map(|position| self.input.payment(position)).collect();
        let Ok(found) = block_on(self.maps.read(&payments));
        (payments, found)
    }

    fn batch(&mut self, count: u64) -> Verdict {
        let (payments, found) = self.read(count);
        let Ok(_) = Job::new(self.input.clone()).process(&mut self.maps, &payments, &found);
        self.position += count;
        self.model.check(&ReadDigest::new(&payments, &found))
    }

    fn commit(&mut self) {
        let Ok(_) = block_on(self.maps.commit(self.position));
    }

    /// What is wrong and what is lost: in the log, and in the state.
    fn close(&self) -> [(u64, u64); 2] {
        self.close_with(LogChecker::new(self.input.clone()))
    }

    fn close_with(&self, mut log_checker: LogChecker) -> [(u64, u64); 2] {
        for (table, (key, value)) in &self.maps.log {
            log_checker.record(*table, key, value);
        }
        let mut state = Findings::default();
        for table in Table::ALL {
            let mut audit = log_checker.audit(table);
            self.maps.rows(table, &[]).iter().for_each(|(key, value)| audit.row(key, value));
            state += audit.finish();
        }
        [log_checker.findings(self.position), state].map(|findings| (findings.wrong, findings.lost))
    }
}

#[test]
fn honest_state_passes_with_batches_of_any_size_and_aborts() {
    let mut rig = Rig::preloaded();
    for size in (1..60).chain([500]) {
        if size % 5 == 0 {
            assert_eq!(rig.batch(2 * size), Verdict::Right);
            let Ok(()) = block_on(rig.maps.abort());
            rig.position -= 2 * size;
        }
        assert_eq!(rig.batch(size), Verdict::Right);
        rig.commit();
    }
    assert_eq!(rig.close(), [(0, 0), (0, 0)]);
}

#[test]
fn a_preload_that_was_cut_short_goes_on_and_the_rows_from_before_are_still_checked() {
    let (mut rig, flush_age) = (Rig::preloaded(), Duration::from_millis(300));
    let cut_short = Maps { hangs_from: Some(500), ..Maps::default() };
    let whole = std::mem::replace(&mut rig.maps, cut_short).tables;
    assert!(Preload::run(&rig.input, &mut rig.maps, flush_age).now_or_never().is_none());
    rig.maps.hangs_from = None;
    let (position, earlier) = (rig.maps.position, std::mem::take(&mut rig.maps.log));
    let Ok(()) =
        block_on(Preload::resume(&rig.input, &mut rig.maps, flush_age, position, async |_| ()));
    assert!(rig.maps.tables == whole);
    let resumed = || LogChecker::resumed(rig.input.clone(), position);
    assert_eq!(rig.close_with(resumed()), [(0, 0), (0, 0)]);

    let (_, (id, _)) = earlier.iter().rfind(|(table, _)| *table == Table::Seen).unwrap();
    rig.maps.tables[Table::Seen as usize].remove(id);
    assert_eq!(rig.close_with(resumed()), [(0, 0), (0, 1)]);
}

#[test]
fn rows_have_the_promised_sizes() {
    for (table, (key, value)) in Rig::preloaded().maps.log {
        assert_eq!(key.len() + value.len(), [50, 350, 200][table as usize]);
    }
}

#[test]
fn any_change_to_an_answer_is_caught() {
    let changes: [fn(&mut Vec<Row>); 4] = [
        |rows| rows[0].1[3] ^= 1,
        |rows| drop(rows.pop()),
        |rows| rows[0].1.clear(),
        |rows| rows.insert(0, Row::default()),
    ];
    let mut rig = Rig::preloaded();
    for (table, change) in Table::ALL.into_iter().flat_map(|t| changes.map(|c| (t, c))) {
        let (payments, mut found) = rig.read(100);
        let mut rows = found.0.iter_mut().map(|tables| &mut tables[table as usize]);
        change(rows.find(|rows| !rows.is_empty()).unwrap());
        assert_eq!(
            rig.model.check(&ReadDigest::new(&payments, &found)),
            Verdict::Wrong(vec![table])
        );
    }
}

#[test]
fn events_in_the_wrong_order_are_caught() {
    let mut rig = Rig::preloaded();
    let (payments, mut found) = rig.read(20);
    found.0.iter_mut().find(|tables| tables[2].len() > 1).unwrap()[2].swap(0, 1);
    let verdict = rig.model.check(&ReadDigest::new(&payments, &found));
    assert_eq!(verdict, Verdict::Wrong(vec![Table::History]));
}

#[test]
fn rows_that_expire_a_millisecond_late_are_caught() {
    let mut rig = Rig::preloaded();
    rig.maps.linger_ms = 1;
    assert!((0..100).any(|_| rig.batch(100) == Verdict::Wrong(vec![Table::History])));
}

#[test]
fn aborted_writes_that_stay_are_caught() {
    let mut rig = Rig::preloaded();
    rig.batch(10);
    rig.position -= 10;
    assert_eq!(rig.batch(10), Verdict::Wrong(Table::ALL.to_vec()));
    let [_, (wrong_rows, _)] = rig.close();
    assert!(wrong_rows > 0);
}

#[test]
fn an_update_that_the_state_loses_is_caught() {
    for table in Table::ALL {
        let mut rig = Rig::preloaded();
        let (_, (key, _)) = rig.maps.log.iter().rfind(|record| record.0 == table).unwrap();
        rig.maps.tables[table as usize].remove(key);
        assert_eq!(rig.close(), [(0, 0), (0, 1)]);
    }
}

#[test]
fn a_profile_that_falls_back_to_an_older_value_is_caught() {
    let mut rig = Rig::preloaded();
    let (_, (key, _)) = rig.maps.log.last().unwrap();
    let (_, (_, opening)) = rig.maps.log.iter().find(|(_, row)| row.0 == *key).unwrap();
    rig.maps.tables[Table::Profile as usize].insert(key.clone(), (opening.clone(), 0));
    assert_eq!(rig.close(), [(0, 0), (1, 1)]);
}

#[test]
fn a_record_that_the_log_loses_or_repeats_is_caught() {
    let mut rig = Rig::preloaded();
    let id = rig.maps.log.iter().position(|record| record.0 == Table::Seen).unwrap();
    let record = rig.maps.log.remove(id);
    assert_eq!(rig.close()[0], (0, 1));
    rig.maps.log.splice(id..id, [record.clone(), record]);
    assert_eq!(rig.close()[0], (1, 0));
}

#[test]
fn a_confirmed_commit_that_is_in_neither_log_nor_state_is_caught() {
    let mut rig = Rig::preloaded();
    rig.position += 10;
    assert!(rig.close()[0].1 > 0);
}

#[test]
fn a_receipt_from_long_ago_is_not_passed_as_right() {
    let mut rig = Rig::preloaded();
    let (payments, found) = rig.read(1);
    let old = ReadDigest::new(&payments, &found);
    for (seconds, verdict) in [(60, Verdict::Right), (100, Verdict::TooLate)] {
        let mut newer = old;
        newer.start += seconds * rig.input.payments_per_s();
        rig.model.check(&newer);
        assert_eq!(rig.model.check(&old), verdict);
    }
}
