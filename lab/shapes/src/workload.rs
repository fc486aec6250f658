//! A workload's TOML file. lab/bench/README.md explains it with an example.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::key::MAX_WORDS;
use crate::values::MAX_VALUE_BYTES;

macro_rules! built_in {
    ($($name:literal),*) => {
        [$(($name, include_str!(concat!("../workloads/", $name, ".toml")))),*]
    };
}

/// The name and the file of each workload that has found a cliff.
pub const BUILT_IN: &[(&str, &str)] = &built_in!(
    "latest-rows",
    "queue-head",
    "delete-sweep",
    "large-values",
    "across-entities",
    "long-queue",
    "large-overwrites",
    "hot-blocks"
);

/// A record's sequence numbers have this many values, one for each time that a step repeats.
pub(crate) const MAX_TIMES: u32 = 1 << 16;

/// A stream job and its input. Times are stream time, but for `commit_every`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// What the report calls it.
    pub name: String,
    /// Fixes the input.
    #[serde(default)]
    pub seed: u32,
    /// Of all tasks together. At any other rate, stream time runs faster or slower.
    pub records_per_s: f64,
    /// How long the job has run before the load starts. What that leaves is preloaded.
    #[serde(with = "humantime_serde")]
    pub history: Duration,
    /// They share the input evenly.
    pub tasks: u32,
    /// More tasks, which are open and get no input.
    #[serde(default, skip_serializing_if = "is_default")]
    pub idle_tasks: u32,
    /// Processes of one thread each.
    pub workers: u32,
    /// By the clock.
    #[serde(with = "humantime_serde")]
    pub commit_every: Duration,
    /// The share of transactions that abort and run again.
    #[serde(default, skip_serializing_if = "is_default")]
    pub abort_share: f64,
    /// A record visits them in this order.
    #[serde(rename = "store")]
    pub stores: Vec<StoreShape>,
    /// Another job on the same nodes. It always runs at its own `records_per_s`.
    pub neighbour: Option<Box<Workload>>,
}

/// A store, and what a record does in it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreShape {
    /// Its name.
    pub name: String,
    /// If it is only the entity, each entity has a row before the history begins.
    pub key: Vec<KeyPart>,
    /// Tells the store that ranges stay within one value of the key's first 8 bytes.
    #[serde(skip_serializing_if = "is_default")]
    pub declare_prefix: bool,
    /// The least and the most.
    pub value_bytes: [u32; 2],
    /// Rows expire at this age.
    #[serde(with = "humantime_serde", skip_serializing_if = "is_default")]
    pub retention: Option<Duration>,
    /// Times in keys are rounded down to a multiple of this.
    #[serde(with = "humantime_serde", skip_serializing_if = "is_default")]
    pub window: Option<Duration>,
    /// Of all tasks together.
    #[serde(skip_serializing_if = "is_default")]
    pub entities: u64,
    /// Records use only this many of them, but for `stray_share`.
    pub active_entities: Option<u64>,
    /// Entities of like rank lie side by side in key order, so many at a time. Otherwise each lies alone.
    pub adjacent_entities: Option<u64>,
    /// The share of records that use any entity at all.
    #[serde(skip_serializing_if = "is_default")]
    pub stray_share: f64,
    /// Zipf's exponent. 0 is even.
    #[serde(skip_serializing_if = "is_default")]
    pub skew: f64,
    /// This often, all entities move down the ranking by 1% of its length, and others top it.
    #[serde(with = "humantime_serde", skip_serializing_if = "is_default")]
    pub drift_every: Option<Duration>,
    /// In order.
    #[serde(rename = "step")]
    pub steps: Vec<Step>,
}

/// 8 bytes of a key, or 16 if random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyPart {
    /// A card, a user or a device.
    Entity,
    /// The record's stream time.
    Time,
    /// A number that rises with each record.
    Sequence,
    /// An id of the record's own.
    Random,
}

/// One read or write of a record.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Step {
    /// What it does.
    #[serde(rename = "do")]
    pub action: Action,
    /// Only this share of the records take the step.
    pub share: Option<f64>,
    /// Only the first record of each such period does.
    #[serde(with = "humantime_serde", skip_serializing_if = "is_default")]
    pub every: Option<Duration>,
    /// For this many keys: a multi-get, or a burst of writes.
    pub times: Option<u32>,
    /// Whose key.
    #[serde(skip_serializing_if = "is_default")]
    pub entity: Entity,
    /// Uses the key of a random earlier record, up to this old.
    #[serde(with = "humantime_serde", skip_serializing_if = "is_default")]
    pub earlier: Option<Duration>,
    /// Adds a random delay of up to this to the key's time, as a timer does.
    #[serde(with = "humantime_serde", skip_serializing_if = "is_default")]
    pub ahead: Option<Duration>,
    /// A range's lower bound.
    #[serde(skip_serializing_if = "is_default")]
    pub from: Bound,
    /// Its upper bound.
    #[serde(skip_serializing_if = "is_default")]
    pub to: Bound,
    /// Lets a range leave its entity, in a store whose keys begin with one.
    #[serde(skip_serializing_if = "is_default")]
    pub across: bool,
    /// Highest key first.
    #[serde(skip_serializing_if = "is_default")]
    pub reverse: bool,
    /// The most rows.
    pub limit: Option<u32>,
    /// Deletes the rows that the read found.
    #[serde(skip_serializing_if = "is_default")]
    pub delete_found: bool,
}

/// What a step does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Reads the key.
    #[default]
    Get,
    /// Reads a range.
    Range,
    /// Writes the key.
    Put,
    /// Deletes the key.
    Delete,
}

/// How a step chooses its entity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entity {
    /// The record's own.
    #[default]
    Record,
    /// One that is computed from what the record last read in an earlier store.
    Found,
    /// Any at all, active or not.
    Any,
    /// The next in key order with each record, starting at this share of all entities.
    Sweep(f64),
}

/// One end of a range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bound {
    /// The end of the entity's rows, or of the store.
    #[default]
    Open,
    /// Just after the record's time.
    Now,
    /// This long before that.
    Ago(#[serde(with = "humantime_serde")] Duration),
    /// Fixed, this long after the history began.
    At(#[serde(with = "humantime_serde")] Duration),
    /// The step's key.
    Key,
    /// This many entities after the step's.
    Entities(u64),
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Workload {
    /// A built-in workload by its name, or else the file at that path.
    pub fn find(name: &str) -> Result<Self> {
        let text = match BUILT_IN.iter().find(|(built_in, _)| *built_in == name) {
            Some((_, text)) => (*text).into(),
            None => std::fs::read_to_string(name).with_context(|| {
                let names: Vec<_> = BUILT_IN.iter().map(|(name, _)| *name).collect();
                format!("{name} is no file, and none of {}", names.join(", "))
            })?,
        };
        Self::parse(&text).with_context(|| format!("in {name}"))
    }

    /// Reads and checks a file's text.
    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        workload.check()?;
        Ok(workload)
    }

    /// The text of its file.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("TOML can hold every field")
    }

    /// Multiplies the entities, the rate and the size of bursts, and so the state.
    #[must_use]
    pub fn scaled(mut self, scale: f64) -> Self {
        let times = |count: u64| ((count as f64 * scale).ceil() as u64).max(count.min(1));
        self.records_per_s *= scale;
        for store in &mut self.stores {
            store.entities = times(store.entities);
            store.active_entities = store.active_entities.map(times);
            for burst in store.steps.iter_mut().filter(|step| step.every.is_some()) {
                burst.times = burst.times.map(|it| times(it.into()).min(MAX_TIMES.into()) as u32);
            }
        }
        self.neighbour = self.neighbour.map(|neighbour| neighbour.scaled(scale).into());
        self
    }

    /// It, and then its neighbour if it has one.
    pub fn jobs(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.neighbour.as_deref())
    }

    fn check(&self) -> Result<()> {
        ensure!((0.001..1e9).contains(&self.records_per_s), "records_per_s must be above 0");
        ensure!((1..=self.tasks).contains(&self.workers), "workers must be from 1 to tasks");
        ensure!(!self.commit_every.is_zero(), "commit_every must be above 0");
        ensure!((0.0..1.0).contains(&self.abort_share), "abort_share must be from 0 to below 1");
        ensure!(!self.stores.is_empty(), "there must be a store");
        for (index, store) in self.stores.iter().enumerate() {
            store.check(&self.stores[..index]).with_context(|| format!("store {}", store.name))?;
        }
        let Some(neighbour) = &self.neighbour else { return Ok(()) };
        ensure!(neighbour.neighbour.is_none(), "a neighbour cannot have a neighbour");
        neighbour.check().context("in the neighbour")
    }
}

impl StoreShape {
    /// Whether any step reads a range.
    pub fn has_ranges(&self) -> bool {
        self.steps.iter().any(|step| step.action == Action::Range)
    }

    /// Whether a step needs the answer from an earlier store.
    pub(crate) fn is_dependent(&self) -> bool {
        self.steps.iter().any(|step| step.entity == Entity::Found)
    }

    /// Whether the step's range stays within one entity.
    pub(crate) fn confines(&self, step: &Step) -> bool {
        self.key[0] == KeyPart::Entity && !step.across
    }

    fn check(&self, earlier: &[Self]) -> Result<()> {
        let words = self.key.len() + self.key.iter().filter(|it| **it == KeyPart::Random).count();
        ensure!((1..=MAX_WORDS).contains(&words), "a key must have 8 to 32 bytes");
        ensure!(earlier.iter().all(|store| store.name != self.name), "its name is used twice");
        let [least, most] = self.value_bytes;
        ensure!(0 < least && least <= most, "value_bytes must be the least and the most, above 0");
        ensure!(most <= MAX_VALUE_BYTES, "a value can have at most 8 MiB");
        ensure!(self.entities > 0 || !self.key.contains(&KeyPart::Entity), "it needs entities");
        ensure!(self.active_entities <= Some(self.entities), "active_entities exceeds entities");
        ensure!(self.adjacent_entities != Some(0), "adjacent_entities must be above 0");
        ensure!((0.0..=3.0).contains(&self.skew), "skew must be from 0 to 3");
        let periods = [self.retention, self.window, self.drift_every];
        let mut periods = periods.into_iter().chain(self.steps.iter().map(|step| step.every));
        ensure!(
            periods.all(|period| period.is_none_or(|it| it.as_millis() > 0)),
            "a period must be 1ms or more"
        );
        let reads = |step: &Step| matches!(step.action, Action::Get | Action::Range);
        ensure!(
            !self.is_dependent() || earlier.iter().flat_map(|store| &store.steps).any(reads),
            "entity = \"found\" needs a read in an earlier store"
        );
        for (number, step) in (1..).zip(&self.steps) {
            self.check_step(step).with_context(|| format!("step {number}"))?;
        }
        Ok(())
    }

    fn check_step(&self, step: &Step) -> Result<()> {
        ensure!(step.times.is_none_or(|it| (1..=MAX_TIMES).contains(&it)), "times is out of range");
        ensure!(step.share.is_none_or(|it| (0.0..=1.0).contains(&it)), "share must be from 0 to 1");
        ensure!(step.limit != Some(0), "limit must be above 0");
        let bounded = self.key.get(usize::from(self.confines(step)));
        for bound in [step.from, step.to] {
            match bound {
                Bound::Now | Bound::Ago(_) | Bound::At(_) => ensure!(
                    matches!(bounded, Some(KeyPart::Time | KeyPart::Sequence)),
                    "a bound by time needs a time or a sequence, first in the key or after its entity"
                ),
                Bound::Entities(_) => ensure!(
                    step.across && self.key[0] == KeyPart::Entity,
                    "a bound by entities needs across = true, and a key that begins with one"
                ),
                Bound::Open | Bound::Key => {}
            }
        }
        Ok(())
    }
}
