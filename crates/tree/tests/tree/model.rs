//! Random histories must agree with a map, under every configuration.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use tidemark_protocol::{
    Direction, Family, KeyRange, Member, Offset, Prefix, Settings, Tag, Timestamp, wire,
};
use tidemark_tree::{Config, Error, PartitionMeta, Row, UnflushedBatch, View, Warmth, Writer};

use crate::world::{Disk, Node, Update, World, head, records};

#[derive(Clone, Default)]
struct Model {
    rows: BTreeMap<Bytes, Row>,
    head: PartitionMeta,
}

impl Model {
    fn apply(&mut self, (key, value, timestamp): &Update) {
        self.head.stream_time = self.head.stream_time.max(Timestamp(*timestamp));
        self.head.offset = self.head.offset.next();
        let (key, written) = (Bytes::from(key.clone()), self.head.stream_time);
        match value.clone().map(Bytes::from) {
            Some(value) => self.rows.insert(key.clone(), Row { key, value, written }),
            None => self.rows.remove(&key),
        };
    }

    fn is_live(&self, row: &Row) -> bool {
        let retention_ms = self.head.settings.retention_ms_of(&row.key);
        !Settings::outlived(retention_ms, row.written, self.head.stream_time)
    }

    fn check_bounds(&self, bounds: &wire::FileBounds) {
        let prefix = Prefix::from_fields(bounds.prefix_bytes, bounds.escaped_prefix);
        for Row { key, written, .. } in self.rows.values().filter(|row| self.is_live(row)) {
            assert!(written.0 <= bounds.newest_ms);
            assert!(bounds.end.as_ref().is_none_or(|end| key < end));
            let suffix = prefix.of(key).map_or(&[][..], |prefix| &key[prefix.len()..]);
            assert!(suffix[..suffix.len().min(8)] <= bounds.highest_suffix.to_be_bytes()[..]);
        }
    }

    fn range(&self, range: &KeyRange, direction: Direction) -> Vec<Row> {
        let rows = self.rows.values().filter(|row| range.contains(&row.key) && self.is_live(row));
        match direction {
            Direction::Forward => rows.cloned().collect(),
            Direction::Reverse => rows.rev().cloned().collect(),
        }
    }
}

/// Only a partition without a log may be an open family.
fn head_of(settings: Settings) -> PartitionMeta {
    let without_log = settings.family.as_ref().is_some_and(Family::is_open);
    PartitionMeta { without_log, ..head(settings) }
}

/// Draws keys that collide often, and that share prefixes and long stems.
struct Dice {
    rng: Rng,
    stem: Vec<u8>,
    /// Keys end in the time, as in a windowed store.
    windowed: bool,
    /// Prefixes vary in length, and most end in a terminator.
    escaped: bool,
    /// A tag follows the prefix, as in a family. Some are no member's.
    tagged: bool,
}

impl Dice {
    fn key(&mut self, now: u64) -> Vec<u8> {
        let mut key = if self.rng.u8(..8) == 0 { Vec::new() } else { self.stem.clone() };
        if self.escaped {
            (0..self.rng.usize(..3))
                .for_each(|_| key.extend(self.pick(&[&[0, 255][..], &[1], &[7]])));
            key.extend(self.pick(&[&[0, 1][..], &[0, 1], &[0, 1], &[0], &[]]));
        }
        let length =
            if self.windowed { 2 * usize::from(!self.escaped) } else { self.rng.usize(..6) };
        key.extend((0..length).map(|_| [0, 1, 7, 255][self.rng.usize(..4)]));
        if let Some(prefix) =
            self.prefix().of(&key).filter(|_| self.tagged && self.rng.u8(..20) > 0)
        {
            let (end, tags) = (prefix.len(), self.pick(&[4, 4, 4, 40]));
            key.splice(end..end, Tag(self.rng.u32(..tags)).bytes());
        }
        if self.windowed {
            let back = if self.rng.bool() { 5 } else { 500 };
            key.extend(now.saturating_sub(self.rng.u64(..back)).to_be_bytes());
        }
        key
    }

    /// That of a family.
    fn prefix(&self) -> Prefix {
        Prefix::from_fields(self.stem.len() as u32 + 2, self.escaped)
    }

    fn family(&mut self, is_open: bool) -> Family {
        let tags = 0..self.rng.u32(2..5);
        let members = tags.map(|tag| Member::new(Tag(tag), self.pick(&[0, 60, 400, 1500])));
        Family::new(members, is_open).unwrap()
    }

    fn update(&mut self, now: u64) -> Update {
        let length = if self.rng.u8(..50) == 0 { 3000 } else { 40 };
        let value = (0..self.rng.usize(..length)).map(|_| self.rng.u8(..3)).collect();
        let timestamp = (now + 3).saturating_sub(self.rng.u64(..6));
        (self.key(now), (self.rng.u8(..10) > 0).then_some(value), timestamp)
    }

    fn range(&mut self, now: u64) -> KeyRange {
        let (a, b) = (self.key(now), self.key(now));
        let prefix = Prefix::Escaped.of(&a).filter(|_| self.escaped);
        let prefix = prefix.unwrap_or(&a[..a.len().min(self.stem.len() + 2)]);
        let has_tag = self.tagged && self.rng.bool();
        let prefix = &a[..a.len().min(prefix.len() + usize::from(has_tag) * Tag::BYTES)];
        match self.rng.u8(..8) {
            0 => KeyRange::all(),
            1 => KeyRange { start: a.into(), end: None },
            2 => KeyRange::between(&a, &b),
            3 => KeyRange::between(&a, &[prefix, b.get(prefix.len()..).unwrap_or(&[])].concat()),
            4 => KeyRange::prefix(&a[..self.rng.usize(..=a.len())]),
            _ => KeyRange::prefix(prefix),
        }
    }

    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.rng.usize(..options.len())]
    }

    async fn check(&mut self, view: &View, model: &Model) -> Result<(), Error> {
        let now = model.head.stream_time.0;
        if *view.meta() == model.head {
            model.check_bounds(&view.file_bounds());
        }
        for _ in 0..6 {
            let key = Bytes::from(self.key(now));
            let expected = model.rows.get(&key).filter(|row| model.is_live(row));
            assert_eq!(view.get(&key).await?.as_ref(), expected);
        }
        for _ in 0..3 {
            let direction = self.pick(&[Direction::Forward, Direction::Reverse]);
            let (max_rows, max_bytes) = (self.pick(&[1, 3, 10, 5000]), self.pick(&[100, 1 << 30]));
            let range = self.range(now);
            let page = view.page(&range, direction, max_rows, max_bytes).await?;
            let (mut expected, mut size_bytes) = (model.range(&range, direction), 0);
            let limit = expected.iter().enumerate().position(|(index, row)| {
                size_bytes += row.key.len() + row.value.len();
                index + 1 == max_rows || size_bytes >= max_bytes
            });
            expected.truncate(limit.map_or(usize::MAX, |last| last + 1));
            assert_eq!((Row::all_of(&page), page.more), (expected, limit.is_some()), "{range:?}");
        }
        Ok(())
    }
}

struct History {
    world: World,
    dice: Dice,
    config: Config,
    disk: Option<Arc<Disk>>,
    node: Node,
    writer: Writer,
    standby: Node,
    batches: Vec<UnflushedBatch>,
    applied: Model,
    durable: Model,
    /// A view from some time ago, and what it held.
    old: Option<(View, Model)>,
    /// Earlier primaries, whose compactions and orphan scans go on.
    zombies: Vec<(Node, Writer)>,
}

impl History {
    async fn new(seed: u64, escaped: bool) -> Self {
        Self::start(seed, escaped, false).await
    }

    async fn start(seed: u64, escaped: bool, tagged: bool) -> Self {
        let (rng, windowed) = (Rng::with_seed(seed), seed % 2 == 1);
        let mut dice = Dice { rng, stem: Vec::new(), windowed, escaped, tagged };
        dice.stem = vec![9; dice.pick(&[0, 0, 0, 15, 70])];
        let config = Config {
            fill_bytes_per_s: None,
            file_list_bytes: u64::MAX,
            piece_bytes: 0,
            stage_files: 8,
            hot_set_age: Duration::from_millis(200),
            memory_bytes: dice.pick(&[20 << 10, 1 << 20, 1 << 30]),
            ledger: Default::default(),
            file_bytes: dice.pick(&[700, 8 << 10, 1 << 20]),
            block_bytes: dice.pick(&[1, 200, 4096]),
            delete_grace: Duration::from_millis(dice.pick(&[0, 2000])),
            gets_per_s: 100_000,
            warmth: dice.pick(&[Warmth::None, Warmth::HotSet, Warmth::Everything]),
        };
        let retention_ms = dice.pick(&[0, 0, 60, 1500]);
        let prefix_bytes = dice.pick(&[0, 1, 1]) * (dice.stem.len() as u32 + 2);
        let prefix = Prefix::from_fields(prefix_bytes, escaped);
        let disk = dice.pick(&[None, Some(20 << 10), Some(1 << 30)]).map(Disk::new);
        let world = World::new(seed);
        let node = world.node(&config, disk.clone());
        let writer = node.tree.claim(&|| true).await.unwrap();
        let standby = world.node(&config, Some(Disk::new(1 << 30)));
        let mut settings = Settings::new(retention_ms, prefix);
        if tagged {
            settings =
                Settings::of_family(dice.prefix(), dice.family(seed.is_multiple_of(2))).unwrap();
        }
        let model = Model { head: head_of(settings), ..Model::default() };
        writer.publish(Vec::new(), model.head.clone()).await.unwrap();
        let (applied, durable, batches, zombies) = (model.clone(), model, Vec::new(), Vec::new());
        Self {
            world,
            dice,
            config,
            disk,
            node,
            writer,
            standby,
            batches,
            applied,
            durable,
            old: None,
            zombies,
        }
    }

    async fn step(&mut self) {
        match self.dice.rng.u8(..100) {
            0..40 => self.write(),
            40..70 => self.publish().await,
            70..74 => {
                let tail = self.batches.split_off(self.dice.rng.usize(..=self.batches.len()));
                self.batches.push(self.writer.spill(tail).await.unwrap());
            }
            74..76 => self.take_over().await,
            76..79 => {
                self.node.forest.limit_compactions(self.dice.pick(&[None, Some(1), Some(9000)]))
            }
            79..82 => self.node.link.state.lock().lost_answers_percent = self.dice.pick(&[0, 40]),
            82..85 => self.old = Some((self.writer.view().unwrap(), self.durable.clone())),
            85..92 => self.follow().await,
            92 if self.dice.rng.u8(..4) == 0 => self.make_anew().await,
            93..96 if self.dice.tagged => self.change_retentions().await,
            _ => self.world.env.sleep(Duration::from_millis(self.dice.rng.u64(..3000))).await,
        }
        if self.dice.rng.bool() {
            self.read().await;
        }
    }

    fn write(&mut self) {
        let (before, mut updates) = (self.applied.head.stream_time, Vec::new());
        for _ in 0..self.dice.pick(&[0, 1, 10, 10, 80]) {
            updates.push(self.dice.update(self.applied.head.stream_time.0));
            self.applied.apply(&updates[updates.len() - 1]);
        }
        self.batches.push(self.writer.batch(records(updates), before));
    }

    async fn publish(&mut self) {
        let batches = std::mem::take(&mut self.batches);
        self.writer.publish(batches, self.applied.head.clone()).await.unwrap();
        self.durable = self.applied.clone();
    }

    /// As the open of an open family at a snapshot does.
    async fn change_retentions(&mut self) {
        let PartitionMeta { settings, stream_time, .. } = self.applied.head.clone();
        let Some(former) = settings.family.filter(Family::is_open) else { return };
        let family = self.dice.family(true).after(&former, stream_time).unwrap();
        let before = self.applied.clone();
        self.applied.rows.retain(|_, row| before.is_live(row));
        self.applied.head.settings.family = Some(family);
        self.publish().await;
    }

    async fn make_anew(&mut self) {
        if self.dice.rng.bool() {
            let tombstone = PartitionMeta { dropped: true, ..self.durable.head.clone() };
            self.writer.publish(Vec::new(), tombstone).await.unwrap();
        }
        let incarnation = self.durable.head.incarnation.next();
        let mut head = PartitionMeta { incarnation, ..head_of(self.durable.head.settings.clone()) };
        head.settings.family = head.settings.family.map(|it| match it.is_open() {
            true => self.dice.family(true),
            false => it,
        });
        (self.applied, self.batches) = (Model { head, ..Model::default() }, Vec::new());
        self.write();
        self.publish().await;
    }

    /// Either the node restarts with its disk, or another takes over while it lives on.
    async fn take_over(&mut self) {
        let restarts = self.dice.rng.bool();
        if !restarts {
            self.disk = self.disk.as_ref().map(|_| Disk::new(1 << 30));
        }
        let node = self.world.node(&self.config, self.disk.clone());
        let writer = node.tree.claim(&|| true).await.unwrap();
        let node = std::mem::replace(&mut self.node, node);
        let zombie = std::mem::replace(&mut self.writer, writer);
        let late = zombie.publish(std::mem::take(&mut self.batches), self.applied.head.clone());
        assert_eq!(late.await, Err(Error::Superseded));
        self.zombies.extend((!restarts).then_some((node, zombie)));
        (self.applied, self.old) = (self.durable.clone(), None);
    }

    async fn follow(&mut self) {
        let manifest_update = self.writer.manifest_update().borrow().clone();
        assert_eq!(manifest_update.offset, self.durable.head.offset);
        self.standby.tree.follow(manifest_update.bytes).await.unwrap();
        while let Err(error) =
            self.dice.check(&self.standby.tree.view().unwrap(), &self.durable).await
        {
            assert_eq!(error, Error::Outdated);
        }
    }

    async fn read(&mut self) {
        let view = self.node.tree.view().unwrap();
        assert_eq!(view.meta(), &self.durable.head);
        assert!(view.runs() <= 12);
        self.dice.check(&view, &self.durable).await.unwrap();
        let applied = view.with_unflushed(self.batches.clone(), self.applied.head.stream_time);
        self.dice.check(&applied, &self.applied).await.unwrap();
        if let Some((view, model)) = &self.old {
            self.dice.check(view, model).await.unwrap();
        }
    }

    async fn converge(mut self) {
        self.take_over().await;
        self.zombies.clear();
        self.world.settle().await;
        // It may have a new hot set written.
        self.read().await;
        self.world.settle().await;
        let view = self.writer.view().unwrap();
        assert!(view.runs() <= 8);
        assert_eq!(
            view.verify().await.map(|it| it.files),
            Ok(self.world.files().await.len() as u64)
        );
        assert_eq!(view.stored_bytes(), self.world.stored_bytes().await);
        assert_eq!(self.node.metric("compaction_debt_bytes"), 0);
    }
}

async fn run_histories(escaped: bool) {
    let seeds = std::env::var("TIDEMARK_SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut history = History::new(seed, escaped).await;
        for _ in 0..300 {
            history.step().await;
        }
        history.converge().await;
    }
}

#[tokio::test(start_paused = true)]
async fn random_histories_agree_with_a_map() {
    run_histories(false).await;
}

#[tokio::test(start_paused = true)]
async fn random_histories_with_escaped_prefixes_agree_with_a_map() {
    run_histories(true).await;
}

#[tokio::test(start_paused = true)]
async fn random_histories_of_a_family_agree_with_a_map() {
    for seed in 200..240 {
        println!("seed {seed}");
        let mut history = History::start(seed, seed % 8 >= 6, true).await;
        for _ in 0..300 {
            history.step().await;
        }
        history.converge().await;
    }
}

/// While a tree is filled its compactions are split by key, and it is never compacted for space alone.
#[tokio::test(start_paused = true)]
async fn random_histories_of_a_tree_that_is_being_filled_agree_with_a_map() {
    for seed in 100..130 {
        println!("seed {seed}");
        let mut history = History::new(seed, false).await;
        for _ in 0..300 {
            history.applied.head.ready_at = Offset(u64::MAX);
            history.step().await;
        }
        history.converge().await;
    }
}
