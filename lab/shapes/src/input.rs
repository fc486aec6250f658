//! The reads and writes of each record, as a function of the seed, the task and the position.

use std::ops::Range;
use std::time::Duration;

use crate::constants::DRIFT_PARTS;
use crate::workload::MAX_TIMES;
use crate::{Action, Bound, Entity, Key, KeyPart, Step, StoreShape, Value, Workload};

/// A prime. Multiplying by it scatters the ranks of entities in key order.
const SCATTER: u128 = (1 << 61) - 1;

/// One task's input.
#[derive(Clone, Debug)]
pub struct Input {
    /// The job.
    pub workload: Workload,
    seed: u64,
    records_per_ms: f64,
}

/// One read, which is timed as a whole.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Read {
    /// One key or several.
    Get(Vec<Key>),
    /// A range.
    Range(Scan),
}

/// A range of keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scan {
    /// The lowest key.
    pub start: Key,
    /// The first key beyond it.
    pub end: Option<Key>,
    /// Highest key first.
    pub reverse: bool,
    /// The most rows.
    pub limit: Option<u32>,
    /// All its keys share their first 8 bytes.
    pub within_entity: bool,
}

pub(crate) enum Operation {
    Read { read: Read, delete_found: bool, prefetch: bool },
    Put(Key, Value),
    Delete(Key),
}

/// What the parts of a key are made from.
#[derive(Clone, Copy)]
struct Subject {
    entity: u64,
    time_ms: u64,
    sequence: u64,
}

/// SplitMix64: the random bits at `index` of the sequence that `seed` names.
pub(crate) fn random(seed: u64, index: u64) -> u64 {
    let bits = seed.wrapping_add(index.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

fn unit(bits: u64) -> f64 {
    (bits >> 11) as f64 / (1u64 << 53) as f64
}

fn ms(time: Duration) -> u64 {
    time.as_millis() as u64
}

/// Inverts the continuous form of Zipf's distribution over `count` ranks, at a quantile.
fn zipf_rank(count: u64, skew: f64, quantile: f64) -> u64 {
    let (power, span) = (1.0 - skew, count as f64 + 1.0);
    let rank = match skew {
        0.0 => 1.0 + quantile * count as f64,
        1.0 => span.powf(quantile),
        _ => ((span.powf(power) - 1.0) * quantile + 1.0).powf(power.recip()),
    };
    (rank as u64).clamp(1, count) - 1
}

impl Input {
    /// The input of task number `task`.
    pub fn new(workload: &Workload, task: u32) -> Self {
        Self {
            workload: workload.clone(),
            seed: random(workload.seed.into(), task.into()),
            records_per_ms: workload.records_per_s / f64::from(workload.tasks) / 1000.0,
        }
    }

    /// The first position after the history.
    pub fn history_end(&self) -> u64 {
        self.position_at(ms(self.workload.history))
    }

    /// The reads of these records that are worth a prefetch and need no other's answer, by store.
    pub fn reads_ahead(&self, positions: Range<u64>) -> Vec<(usize, Read)> {
        let stores = self.workload.stores.iter().enumerate();
        let stores = stores.filter(|(_, store)| !store.is_dependent());
        let reads = stores.flat_map(|(store, _)| {
            let plan = self.plan(store, positions.clone(), |_| 0).into_iter();
            plan.filter_map(move |(_, operation)| match operation {
                Operation::Read { read, prefetch: true, .. } => Some((store, read)),
                _ => None,
            })
        });
        reads.collect()
    }

    pub(crate) fn time_ms(&self, position: u64) -> u64 {
        (position as f64 / self.records_per_ms) as u64
    }

    fn position_at(&self, time_ms: u64) -> u64 {
        (time_ms as f64 * self.records_per_ms).ceil() as u64
    }

    /// The rows that a store has before the history begins.
    pub(crate) fn first_rows(&self, store: usize) -> impl Iterator<Item = (Key, Value)> {
        let shape = &self.workload.stores[store];
        let count = if shape.key == [KeyPart::Entity] { self.share_of(shape.entities) } else { 0 };
        (0..count).map(move |entity| {
            let key = Key::default().with(self.entity_word(shape, entity));
            (key, value(shape, random(!self.seed, entity)))
        })
    }

    /// What the records do in one store, each with its position. `found` gives the hash of a
    /// record's last answer from the stores before.
    pub(crate) fn plan(
        &self,
        store: usize,
        positions: Range<u64>,
        found: impl Fn(u64) -> u64,
    ) -> Vec<(u64, Operation)> {
        let (shape, mut plan) = (&self.workload.stores[store], Vec::new());
        let (store_seed, mut polled) = (random(self.seed, store as u64), false);
        for position in positions {
            for (index, step) in (0..).zip(&shape.steps) {
                let bits = random(random(!store_seed, index), position);
                if !self.takes(step, position, bits) {
                    continue;
                }
                let subjects = (0..step.times.unwrap_or(1).into()).map(|repeat| {
                    let bits = random(bits, repeat);
                    (self.subject(shape, step, position, repeat, bits, found(position)), bits)
                });
                let mut add = |operation| plan.push((position, operation));
                let delete_found = step.delete_found;
                match step.action {
                    Action::Get => {
                        let read = Read::Get(subjects.map(|(it, _)| self.key(shape, it)).collect());
                        add(Operation::Read { read, delete_found, prefetch: true });
                    }
                    Action::Range => {
                        for scan in subjects.filter_map(|(it, _)| self.scan(shape, step, it)) {
                            // A batch's polls of one end of a store overlap: only the first helps.
                            let polls = matches!(shape.key[0], KeyPart::Time | KeyPart::Sequence);
                            let prefetch = !(polls && std::mem::replace(&mut polled, true));
                            add(Operation::Read {
                                read: Read::Range(scan),
                                delete_found,
                                prefetch,
                            });
                        }
                    }
                    Action::Put => subjects.for_each(|(it, bits)| {
                        add(Operation::Put(self.key(shape, it), value(shape, random(bits, 2))));
                    }),
                    Action::Delete => {
                        subjects.for_each(|(it, _)| add(Operation::Delete(self.key(shape, it))));
                    }
                }
            }
        }
        plan
    }

    fn takes(&self, step: &Step, position: u64, bits: u64) -> bool {
        // Each task's periods have a phase of their own.
        let period = |position, every| (self.time_ms(position) + self.seed % every) / every;
        let begins_period = |every| period(position, every) != period(position + 1, every);
        step.share.is_none_or(|share| unit(bits) < share)
            && step.every.map(ms).is_none_or(begins_period)
    }

    fn subject(
        &self,
        shape: &StoreShape,
        step: &Step,
        mut position: u64,
        mut repeat: u64,
        bits: u64,
        found: u64,
    ) -> Subject {
        if let Some(age) = step.earlier {
            let records = self.position_at(ms(age)).clamp(1, position.max(1));
            (position, repeat) = (position.saturating_sub(1 + random(bits, 0) % records), 0);
        }
        let (time_ms, sequence) =
            (self.time_ms(position), position * u64::from(MAX_TIMES) + repeat);
        let count = self.share_of(shape.entities);
        let entity = match step.entity {
            _ if shape.entities == 0 => 0,
            Entity::Record => self.entity(shape, time_ms, random(self.seed, sequence)),
            Entity::Found => self.entity(shape, time_ms, random(found, repeat)),
            Entity::Any => random(bits, 3) % count,
            Entity::Sweep(start) => ((start * count as f64) as u64 + position + repeat) % count,
        };
        let delay_ms = step.ahead.map_or(0, |ahead| random(bits, 1) % (ms(ahead) + 1));
        Subject { entity, time_ms: time_ms + delay_ms, sequence }
    }

    /// An entity's index in key order.
    fn entity(&self, shape: &StoreShape, time_ms: u64, bits: u64) -> u64 {
        let count = self.share_of(shape.entities);
        if unit(random(bits, 0)) < shape.stray_share {
            return bits % count;
        }
        let active = shape.active_entities.map_or(count, |active| self.share_of(active));
        let drifts = shape.drift_every.map_or(0, |every| time_ms / ms(every));
        let shift = drifts * active.div_ceil(DRIFT_PARTS) % count;
        let rank = zipf_rank(active, shape.skew, unit(bits)) + count - shift;
        let adjacent = shape.adjacent_entities.unwrap_or(1).min(count);
        let group = u128::from(rank / adjacent) * SCATTER % u128::from(count / adjacent);
        group as u64 * adjacent + rank % adjacent
    }

    /// Rises with the index, and looks random in its low bits. It is below `u64::MAX`.
    fn entity_word(&self, shape: &StoreShape, entity: u64) -> u64 {
        let gap = u64::MAX / self.share_of(shape.entities);
        entity * gap + random(self.seed, entity) % gap
    }

    fn share_of(&self, entities: u64) -> u64 {
        entities.div_ceil(self.workload.tasks.into()).max(1)
    }

    fn key(&self, shape: &StoreShape, subject: Subject) -> Key {
        let Subject { entity, time_ms, sequence } = subject;
        shape.key.iter().fold(Key::default(), |key, part| match part {
            KeyPart::Entity => key.with(self.entity_word(shape, entity)),
            KeyPart::Time => key.with(time_ms - shape.window.map_or(0, |it| time_ms % ms(it))),
            KeyPart::Sequence => key.with(sequence),
            KeyPart::Random => {
                key.with(random(!self.seed, sequence)).with(random(self.seed, !sequence))
            }
        })
    }

    /// Nothing if the range is empty by its bounds.
    fn scan(&self, shape: &StoreShape, step: &Step, subject: Subject) -> Option<Scan> {
        let (key, within_entity, empty) =
            (self.key(shape, subject), shape.confines(step), Key::default());
        let prefix = if within_entity { empty.with(key.first_word()) } else { empty };
        let at = |time_ms| match shape.key[usize::from(within_entity)] {
            KeyPart::Sequence => prefix.with(self.position_at(time_ms) * u64::from(MAX_TIMES)),
            _ => prefix.with(time_ms),
        };
        let bound = |bound| match bound {
            Bound::Open => None,
            Bound::Now => Some(at(subject.time_ms + 1)),
            Bound::Ago(age) => Some(at((subject.time_ms + 1).saturating_sub(ms(age)))),
            Bound::At(time) => Some(at(ms(time))),
            Bound::Key => Some(key),
            Bound::Entities(count) => {
                let last = self.share_of(shape.entities) - 1;
                let entity = subject.entity.saturating_add(count).min(last);
                Some(empty.with(self.entity_word(shape, entity)))
            }
        };
        let start = bound(step.from).unwrap_or(prefix);
        let end = bound(step.to).or(within_entity.then(|| empty.with(key.first_word() + 1)));
        let scan = Scan { start, end, reverse: step.reverse, limit: step.limit, within_entity };
        end.is_none_or(|end| start < end).then_some(scan)
    }
}

fn value(shape: &StoreShape, bits: u64) -> Value {
    let [least, most] = shape.value_bytes;
    Value { stamp: bits as u32, len: least + (bits >> 32) as u32 % (most - least + 1) }
}
