//! Draws random workloads from what stream jobs do.
//!
//! A job is a pipeline of one to three operators, each with a store. The first has most of the
//! state. Nothing here knows how the store caches or reads.

use std::time::Duration;

use fastrand::Rng;

use crate::constants::{
    ACTIVE_BYTES, ACTIVE_ENTITIES, BYTES_PER_S, MAX_RECORDS_PER_S, RANGE_BYTES, STATE_BYTES,
};
use crate::input::random;
use crate::{Action, Bound, Entity, KeyPart, Step, StoreShape, Workload};

type Operator = fn(&mut Generator) -> StoreShape;

/// Those whose size is known beforehand, so that they can come first.
const SIZED: [Operator; 7] = [table, ordered_table, duplicates, events, events, queue, journal];
const OTHERS: [Operator; 4] = [windows, windows, buffer, documents];

struct Generator {
    rng: Rng,
    small_working_set: bool,
    records_per_s: f64,
    /// Of the store that is being drawn: the mean value, and how many rows it should have.
    value_bytes: f64,
    rows: f64,
}

/// Workload number `index` of `seed`. With `small_working_set`, most reads go to few entities and
/// to recent rows.
pub fn draw(seed: u64, index: u32, small_working_set: bool) -> Workload {
    let mut rng = Rng::with_seed(random(seed, index.into()));
    let is_large = rng.u32(..8) == 0;
    let value_bytes = match is_large {
        true => log_uniform(&mut rng, 32e3, 2e6),
        false => log_uniform(&mut rng, 200.0, 4000.0),
    };
    let records_per_s = (BYTES_PER_S / value_bytes).clamp(40.0, MAX_RECORDS_PER_S).round();
    let rows = STATE_BYTES / (value_bytes + 16.0);
    let mut it = Generator { rng, small_working_set, records_per_s, value_bytes, rows };
    let history = it.time_of(rows);
    let first = if is_large { it.pick(&[table, table, journal]) } else { it.pick(&SIZED) };
    let mut stores = vec![first(&mut it)];
    for _ in 0..it.rng.u32(..3) {
        it.value_bytes = it.between(4.0, 400.0);
        it.rows = (rows * it.between(0.01, 0.3)).max(100.0);
        let operator = it.pick(&[&SIZED[..], &OTHERS].concat());
        let mut store = operator(&mut it);
        store.name += &format!("-{}", stores.len() + 1);
        if store.entities > 0 && it.chance(0.4) {
            let own = store.steps.iter_mut().filter(|step| step.entity == Entity::Record);
            own.for_each(|step| step.entity = Entity::Found);
        }
        stores.push(store);
    }
    let commit_ms = it.pick(&[10, 30, 100, 100, 100, 300, 1000, 5000, 30_000]);
    Workload {
        name: format!("draw-{seed}-{index}"),
        seed: it.rng.u32(..),
        records_per_s,
        history,
        tasks: it.pick(&[4, 8]),
        idle_tasks: it.pick(&[0, 0, 0, 40]),
        workers: 4,
        commit_every: Duration::from_millis(commit_ms),
        // Running a long transaction again would hold up the input on any store.
        abort_share: if commit_ms <= 100 { it.pick(&[0.0, 0.002, 0.01]) } else { 0.0 },
        stores,
        neighbour: it.chance(0.15).then(|| neighbour(&mut it).into()),
    }
}

fn log_uniform(rng: &mut Rng, least: f64, most: f64) -> f64 {
    (least * (most / least).powf(rng.f64()) * 1000.0).round() / 1000.0
}

fn step(action: Action) -> Step {
    Step { action, ..Step::default() }
}

impl Generator {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }

    fn chance(&mut self, probability: f64) -> bool {
        self.rng.f64() < probability
    }

    fn between(&mut self, least: f64, most: f64) -> f64 {
        log_uniform(&mut self.rng, least, most)
    }

    /// The stream time in which this many records arrive.
    fn time_of(&self, records: f64) -> Duration {
        Duration::from_millis((records / self.records_per_s * 1000.0).ceil() as u64)
    }

    /// Up to `most` rows, and fewer if they are large.
    fn row_count(&mut self, most: f64) -> u32 {
        self.between(1.0, most).min(RANGE_BYTES / self.value_bytes).ceil() as u32
    }

    fn store(&mut self, name: &str, key: &[KeyPart], steps: Vec<Step>) -> StoreShape {
        let spread = self.pick(&[0.0, 0.5, 0.9]);
        let size = |factor: f64| (self.value_bytes * factor).ceil() as u32;
        let value_bytes = [size(1.0 - spread), size(1.0 + spread)];
        let mut store = StoreShape {
            name: name.into(),
            key: key.into(),
            value_bytes,
            steps,
            ..Default::default()
        };
        if self.chance(0.3) {
            // A burst: 5 to 10% more writes, all at once.
            let times = self.between(100.0, 2000.0).min(2e6 / self.value_bytes).ceil();
            let every = Some(self.time_of(times * 80.0));
            let put = store.steps.iter().find(|step| step.action == Action::Put);
            let ahead = put.and_then(|put| put.ahead);
            store.steps.push(Step { every, times: Some(times as u32), ahead, ..step(Action::Put) });
        }
        store
    }

    /// A store with `entities`, of each of which a record reads about `rows_read`.
    fn keyed(&mut self, store: StoreShape, entities: f64, rows_read: f64) -> StoreShape {
        let mut store = StoreShape { entities: entities.max(8.0) as u64, ..store };
        store.skew = self.pick(&[0.0, 0.6, 0.99, 0.99, 1.2]);
        if store.skew > 0.0 && self.chance(0.5) {
            store.drift_every = Some(Duration::from_secs(self.pick(&[2, 10, 30])));
        }
        store.declare_prefix =
            store.key[0] == KeyPart::Entity && store.key.len() > 1 && self.chance(0.6);
        if self.small_working_set {
            let active = (ACTIVE_BYTES / self.value_bytes / rows_read).min(ACTIVE_ENTITIES);
            store.active_entities = Some((active as u64).clamp(1, store.entities));
            store.stray_share = self.pick(&[0.0, 0.0002, 0.002]);
        }
        store
    }

    /// How far back a lookup of an earlier record goes.
    fn lookback(&mut self) -> Duration {
        let most = if self.small_working_set { 2e6 / self.value_bytes } else { self.rows };
        let records = most.min(self.rows) * self.pick(&[0.05, 1.0]);
        self.time_of(records)
    }
}

/// An aggregate or a lookup table: gets and overwrites by entity.
fn table(it: &mut Generator) -> StoreShape {
    let times = it.chance(0.3).then(|| it.row_count(16.0) + 1);
    let mut steps = vec![
        Step { times, ..step(Action::Get) },
        Step { share: it.pick(&[None, None, Some(0.3), Some(0.02)]), ..step(Action::Put) },
    ];
    if it.chance(0.25) {
        steps.push(Step { share: Some(0.02), delete_found: true, ..step(Action::Get) });
    }
    let store = it.store("table", &[KeyPart::Entity], steps);
    it.keyed(store, it.rows, 1.0)
}

/// A table that is read in key order, across entities, and perhaps cleaned up in that order.
fn ordered_table(it: &mut Generator) -> StoreShape {
    let rows = it.row_count(50.0);
    let range = Step { across: true, share: it.pick(&[None, Some(0.1)]), ..step(Action::Range) };
    let mut range = match it.rng.u32(..3) {
        0 => Step { from: Bound::Key, limit: Some(rows), ..range },
        1 => Step { to: Bound::Key, reverse: true, limit: Some(rows), ..range },
        _ => Step { from: Bound::Key, to: Bound::Entities(rows.into()), ..range },
    };
    let mut steps = vec![Step { share: Some(0.3), ..step(Action::Put) }];
    if it.chance(0.5) {
        // Rows are deleted in order, and written again a twentieth of the way round later.
        range.entity = it.pick(&[Entity::Record, Entity::Sweep(0.0495)]);
        steps = vec![
            Step { entity: Entity::Sweep(0.05), ..step(Action::Delete) },
            Step { entity: Entity::Sweep(0.0), ..step(Action::Put) },
        ];
    }
    steps.insert(0, range);
    let store = it.store("ordered", &[KeyPart::Entity], steps);
    it.keyed(store, it.rows, rows.into())
}

/// Deduplication: random ids that are nearly always new, and expire.
fn duplicates(it: &mut Generator) -> StoreShape {
    let (share, earlier) = (Some(it.pick(&[0.01, 0.2])), Some(it.lookback()));
    let steps =
        vec![step(Action::Get), Step { share, earlier, ..step(Action::Get) }, step(Action::Put)];
    let retention = Some(it.time_of(it.rows));
    StoreShape { retention, ..it.store("ids", &[KeyPart::Random], steps) }
}

/// One side of a join, or a history: each entity's events in order of time.
fn events(it: &mut Generator) -> StoreShape {
    let (rows, retention) = (it.row_count(50.0), it.time_of(it.rows));
    let key = [KeyPart::Entity, KeyPart::Time, KeyPart::Sequence];
    let store = it.store("events", &key, vec![step(Action::Put)]);
    let entities = it.rows / it.between(3.0, 100.0);
    let mut store = it.keyed(store, entities, rows.into());
    // Roughly the hottest entity's share of a task's records.
    let active = store.active_entities.unwrap_or(store.entities) as f64 / 8.0;
    let hottest = 1.0
        / (1..=active.max(1.0) as u32).map(|rank| f64::from(rank).powf(-store.skew)).sum::<f64>();
    let most_rows = it.between(10.0, 300.0).min(RANGE_BYTES / it.value_bytes);
    let span = it.time_of(4.0 * most_rows / hottest).min(retention);
    let (limit, reverse) = (Some(rows), it.rng.bool());
    let range = Step { share: it.pick(&[None, None, Some(0.2)]), ..step(Action::Range) };
    let range = match it.rng.u32(..7) {
        0 => Step { reverse: true, limit, ..range },
        1 => Step { to: Bound::Now, reverse: true, limit, ..range },
        2 => Step { from: Bound::Ago(span), to: Bound::Now, reverse, ..range },
        3 => Step { from: Bound::Ago(span), reverse, limit, ..range },
        4 => Step { from: Bound::Ago(span), to: Bound::Ago(span / 2), reverse, ..range },
        5 => Step {
            from: Bound::At(retention / 2),
            to: Bound::At(retention * 100),
            reverse,
            limit,
            ..range
        },
        _ => Step { limit, ..range },
    };
    let before_the_put = it.rng.bool();
    store.steps.insert(usize::from(!before_the_put), range);
    StoreShape { retention: Some(retention), ..store }
}

/// Timers, or a delay line: rows are taken from the head once they are due, and deleted.
fn queue(it: &mut Generator) -> StoreShape {
    let wait = it.time_of(it.rows);
    let (key, put, to): (&[_], _, _) = match it.rng.u32(..3) {
        0 => (&[KeyPart::Sequence], step(Action::Put), Bound::Ago(wait)),
        1 => (&[KeyPart::Time, KeyPart::Sequence], step(Action::Put), Bound::Ago(wait)),
        _ => {
            let put = Step { ahead: Some(wait * 3), ..step(Action::Put) };
            (&[KeyPart::Time, KeyPart::Sequence], put, Bound::Now)
        }
    };
    // A short queue is emptied by each poll, whatever the time.
    let to = if it.rows * it.value_bytes < STATE_BYTES / 2.0 && it.chance(0.4) {
        Bound::Open
    } else {
        to
    };
    let poll = Step { to, delete_found: true, ..step(Action::Range) };
    let poll = match it.rng.u32(..3) {
        0 => Step { limit: Some(it.rng.u32(2..10)), ..poll },
        1 => Step { share: Some(0.05), limit: Some(100), ..poll },
        _ => {
            let rows = 20 + it.row_count(1000.0);
            Step { every: Some(it.time_of(4.0 * f64::from(rows))), ..poll }
        }
    };
    it.store("queue", key, vec![put, poll])
}

/// Rising keys that expire: appends, lookups of earlier ones, and reads of the newest.
fn journal(it: &mut Generator) -> StoreShape {
    let (earlier, rows) = (Some(it.lookback()), it.row_count(100.0));
    let share = it.pick(&[None, Some(0.1)]);
    let read = match it.rng.u32(..3) {
        0 => Step { earlier, times: it.chance(0.3).then_some(4), ..step(Action::Get) },
        1 => Step { share, reverse: true, limit: Some(rows), ..step(Action::Range) },
        _ => Step { share, earlier, from: Bound::Key, limit: Some(rows), ..step(Action::Range) },
    };
    let key = it.pick(&[&[KeyPart::Sequence][..], &[KeyPart::Time, KeyPart::Sequence]]);
    let retention = Some(it.time_of(it.rows));
    StoreShape { retention, ..it.store("journal", key, vec![step(Action::Put), read]) }
}

/// An aggregate for each entity and window. Closed windows expire, or are emitted and deleted.
fn windows(it: &mut Generator) -> StoreShape {
    let window = it.time_of(it.rows / 10.0);
    let mut steps = vec![step(Action::Get), step(Action::Put)];
    let by_entity = it.rng.bool();
    let key =
        if by_entity { [KeyPart::Entity, KeyPart::Time] } else { [KeyPart::Time, KeyPart::Entity] };
    steps.push(match by_entity {
        true => Step {
            from: Bound::Ago(window * 5),
            to: Bound::Now,
            share: Some(0.3),
            ..step(Action::Range)
        },
        false => {
            let (share, limit) = (Some(0.01), Some(500));
            Step {
                to: Bound::Ago(window * 2),
                share,
                limit,
                delete_found: true,
                ..step(Action::Range)
            }
        }
    });
    let store = it.store("windows", &key, steps);
    let store = it.keyed(store, it.rows / 4.0, 5.0);
    StoreShape { window: Some(window), retention: by_entity.then_some(window * 10), ..store }
}

/// Sessions: an entity's rows pile up, and are then all read and deleted.
fn buffer(it: &mut Generator) -> StoreShape {
    let rows = it.between(3.0, 50.0).round();
    let (share, reverse) = (Some((1000.0 / rows).round() / 1000.0), it.chance(0.3));
    let drain = Step { share, reverse, delete_found: true, ..step(Action::Range) };
    let store =
        it.store("buffer", &[KeyPart::Entity, KeyPart::Sequence], vec![step(Action::Put), drain]);
    it.keyed(store, it.rows / rows, rows)
}

/// A few large values, such as models or rule sets, which are read often and replaced seldom.
fn documents(it: &mut Generator) -> StoreShape {
    it.value_bytes = it.between(20e3, 1e6);
    let share = (BYTES_PER_S / it.value_bytes / it.records_per_s).min(1.0);
    let share = (share * 1e4).ceil() / 1e4;
    let steps = vec![
        Step { share: Some(share), ..step(Action::Get) },
        Step { share: Some(share / 20.0), ..step(Action::Put) },
    ];
    let store = it.store("documents", &[KeyPart::Entity], steps);
    it.keyed(store, 32e6 / it.value_bytes, 1.0)
}

/// A job that writes much, in large commits.
fn neighbour(it: &mut Generator) -> Workload {
    let retention = Duration::from_secs(20);
    let store = StoreShape {
        name: "ids".into(),
        key: vec![KeyPart::Random],
        value_bytes: [1000, 3000],
        retention: Some(retention),
        steps: vec![step(Action::Get), step(Action::Put)],
        ..StoreShape::default()
    };
    Workload {
        name: "neighbour".into(),
        seed: it.rng.u32(..),
        records_per_s: 3000.0,
        history: retention,
        tasks: 2,
        idle_tasks: 0,
        workers: 1,
        commit_every: Duration::from_secs(it.pick(&[1, 5])),
        abort_share: 0.0,
        stores: vec![store],
        neighbour: None,
    }
}
