//! What one seed runs. Sizes are tiny, so that seconds of work reach what takes days in production.

use std::time::Duration;

use tidemark_client::StoreSpec;
use tidemark_protocol::{Family, Member, PartitionId, Prefix, Settings, Tag, TaskId};
use tidemark_tree::Warmth;

use crate::actors::StreamKeys;
use crate::constants::{BEFORE_AN_UPGRADE, MAX_NODES, RETENTIONS_MS};
use crate::faults::Fault;
use crate::rng::SeededRng;

pub(crate) const JOB: &str = "job";
/// It has the same tasks and stores, in the plans that take snapshots.
pub(crate) const JOB_WITHOUT_LOG: &str = "logless";
const STORE_NAMES: [&str; 3] = ["cards", "seen", "windows"];
const MEMBER_NAMES: [&str; 3] = ["history", "profile", "limits"];

/// One store of one task, by their indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Partition {
    pub(crate) task: usize,
    pub(crate) store: usize,
}

impl Partition {
    pub(crate) fn id(self) -> PartitionId {
        self.id_in(JOB)
    }

    pub(crate) fn id_without_log(self) -> PartitionId {
        self.id_in(JOB_WITHOUT_LOG)
    }

    fn id_in(self, job: &str) -> PartitionId {
        PartitionId::new(job, STORE_NAMES[self.store], self.task as u32).expect("these are names")
    }
}

pub(crate) fn task_id(task: usize) -> TaskId {
    Partition { task, store: 0 }.id().task
}

pub(crate) fn address(node: usize) -> String {
    format!("node{node}:7070")
}

#[derive(Debug)]
pub(crate) struct Plan {
    pub(crate) nodes: usize,
    pub(crate) workers: usize,
    pub(crate) tasks: usize,
    /// Every task has these stores.
    pub(crate) stores: Vec<Settings>,
    pub(crate) node: tidemark_node::Config,
    pub(crate) client: tidemark_client::Config,
    pub(crate) disk_bytes: Option<u64>,
    /// While faults last, something else in a node's process takes its memory now and then.
    pub(crate) squeezes_memory: bool,
    /// In place of what a client's reads say. Theirs is more than any tree here has.
    pub(crate) max_dead_rows: Option<u32>,

    /// How many different bytes may occur at each position of a key.
    pub(crate) key_letters: usize,
    /// How often a key's first byte is repeated, so that keys differ only far from their start.
    pub(crate) key_filler_bytes: usize,
    /// In place of those letters. Owners then also make a stream job's sequences of calls.
    pub(crate) stream_keys: Option<StreamKeys>,
    /// Owners also get many keys that are never written.
    pub(crate) reads_new_ids: bool,
    pub(crate) value_bytes: u64,
    /// Now and then a transaction is too large for one request.
    pub(crate) huge_values: bool,
    /// The usual time between two of an owner's calls.
    pub(crate) pace: Duration,

    pub(crate) log_epochs: bool,
    pub(crate) log_read_bytes: usize,
    pub(crate) log_latency: Duration,
    pub(crate) bucket_latency: Duration,
    pub(crate) network_latency: Duration,
    pub(crate) stall: Duration,
    pub(crate) drift_ppm: u64,

    pub(crate) faults: Vec<Fault>,
    /// See [`crate::trimmed_replay`].
    pub(crate) trims_replays: bool,
    /// See [`crate::oracle::snapshots`].
    pub(crate) takes_snapshots: bool,
    /// Runs `actors::backup_operator`.
    pub(crate) makes_backups: bool,
    /// See [`crate::half_working`].
    pub(crate) has_half_working_nodes: bool,
    pub(crate) slows_only_storage: bool,
    pub(crate) fault_gap: Duration,
    pub(crate) active: Duration,
}

impl Plan {
    pub(crate) fn draw(rng: &SeededRng) -> Self {
        let millis = |choices: &[u64]| Duration::from_millis(rng.pick(choices));
        let store = |_| {
            let retention_ms = rng.pick(&[0, 0, 300, 5_000]);
            Settings::new(retention_ms, Prefix::Bytes(rng.pick(&[0, 1, 1, 2, 2, 8, 70])))
        };
        let huge_values = rng.one_in(16);
        Self {
            nodes: rng.pick(&[1, 2, 2, 3, 3, MAX_NODES]),
            workers: rng.pick(&[2, 3]),
            tasks: rng.pick(&[1, 1, 2, 3]),
            stores: (0..rng.pick(&[1, 1, 2, 3])).map(store).collect(),
            node: node_config(rng, huge_values),
            client: client_config(rng),
            disk_bytes: rng.pick(&[None, Some(4 << 10), Some(64 << 10), Some(1 << 30)]),
            squeezes_memory: false,
            max_dead_rows: None,
            key_letters: rng.pick(&[2, 4, 7]),
            key_filler_bytes: rng.pick(&[0, 0, 0, 6, 14, 62, 100]),
            stream_keys: None,
            reads_new_ids: false,
            value_bytes: rng.pick(&[1, 40, 300]),
            huge_values,
            pace: millis(&[30, 80, 250]),
            log_epochs: rng.one_in(2),
            log_read_bytes: rng.pick(&[1 << 10, 8 << 10, usize::MAX]),
            log_latency: millis(&[1, 5, 20]),
            bucket_latency: millis(&[1, 10, 40]),
            network_latency: Duration::from_micros(rng.pick(&[100, 1_000, 10_000])),
            stall: millis(&[0, 2, 50, 1_000]),
            drift_ppm: rng.pick(&[0, 500, 70_000]),
            faults: Fault::draw(rng),
            trims_replays: false,
            takes_snapshots: false,
            makes_backups: false,
            has_half_working_nodes: false,
            slows_only_storage: false,
            fault_gap: millis(&[2_000, 6_000, 15_000]),
            active: rng.millis(20_000..90_000),
        }
    }

    /// The same with a stream job's keys. Most stores declare no prefix, and some flushes are large
    /// enough to guess one. Memory can run short, in nodes and in a task's open transaction.
    pub(crate) fn for_streams(mut self, rng: &SeededRng) -> Self {
        for store in &mut self.stores {
            store.retention_ms = rng.pick(&[0, 0, 300, 5_000, 60_000]);
            store.prefix = if rng.one_in(6) { store.prefix } else { Prefix::NONE };
        }
        self.node.flush_bytes = rng.pick(&[2 << 10, 8 << 10, 1 << 20]);
        self.squeezes_memory = rng.one_in(3);
        if rng.one_in(4) {
            self.client.max_transaction_bytes = rng.pick(&[1 << 10, 8 << 10]);
        }
        Self { stream_keys: Some(StreamKeys::draw(rng)), ..self }
    }

    /// The same with both drops and trims. Log compaction is left out, since a replay that it
    /// overtakes ends with an operator's drop.
    pub(crate) fn for_trimmed_replays(mut self) -> Self {
        self.faults.retain(|fault| *fault != Fault::CompactLog);
        self.faults.extend([Fault::DropStore, Fault::TrimLog]);
        Self { trims_replays: true, ..self }
    }

    /// A restore starts a replay, as a rebuild does.
    pub(crate) fn for_backups(self) -> Self {
        Self { makes_backups: true, ..self.for_trimmed_replays() }
    }

    /// The same with gets that mostly find nothing. The cache is mostly too small to answer the others, and
    /// sometimes for a whole filter.
    pub(crate) fn for_filters(mut self, rng: &SeededRng) -> Self {
        self.client.cache_bytes = rng.pick(&[6 << 10, 12 << 10, 24 << 10, 1 << 20]);
        Self { reads_new_ids: true, key_letters: 7, ..self }
    }

    /// The same, but one of its partitions is a family.
    pub(crate) fn with_family(mut self, rng: &SeededRng) -> Self {
        let names = MEMBER_NAMES.into_iter().take(rng.pick(&[1, 2, 2, 3, 3]));
        let family = Family::new(
            names.map(|name| Member::new(Tag::of_name(name), rng.pick(&RETENTIONS_MS))),
            false,
        );
        let prefix = Prefix::Bytes(rng.pick(&[1, 2, 2, 8, self.key_filler_bytes as u32 + 1]));
        let settings = Settings::of_family(prefix, family.expect("it has a few members"));
        let store = rng.below(self.stores.len());
        self.stores[store] = settings.expect("it has a prefix");
        self
    }

    /// For each [`Store`](tidemark_client::Store) of an owner: its partition, and its tag if that is a family.
    pub(crate) fn homes(&self) -> Vec<(usize, Option<Tag>)> {
        let homes = |(store, settings): (usize, &Settings)| match settings.members() {
            [] => vec![(store, None)],
            members => members.iter().map(|member| (store, Some(member.tag))).collect(),
        };
        self.stores.iter().enumerate().flat_map(homes).collect()
    }

    /// No key is shorter, so that each has the prefix of a family.
    pub(crate) fn least_key_bytes(&self) -> usize {
        let family = self.stores.iter().find(|settings| settings.family.is_some());
        family.map_or(0, |settings| settings.prefix.to_fields().0 as usize)
    }

    /// A node is judged only against others, and mostly while no other fault is under way.
    pub(crate) fn with_half_working_nodes(self) -> Self {
        let (nodes, fault_gap) = (self.nodes.max(2), self.fault_gap * 3);
        Self { has_half_working_nodes: true, nodes, fault_gap, ..self }
    }

    /// See [`crate::upgrade`].
    pub(crate) fn with_upgrade(mut self) -> Self {
        self.node.cluster.may_upgrade = true;
        Self { active: self.active + BEFORE_AN_UPGRADE, ..self }
    }

    pub(crate) fn partitions(&self) -> impl Iterator<Item = Partition> + use<> {
        let stores = self.stores.len();
        (0..self.tasks)
            .flat_map(move |task| (0..stores).map(move |store| Partition { task, store }))
    }

    /// Of both jobs, or none.
    pub(crate) fn partitions_with_snapshots(&self) -> Vec<PartitionId> {
        let partitions = self.partitions().filter(|_| self.takes_snapshots);
        partitions.flat_map(|partition| [partition.id(), partition.id_without_log()]).collect()
    }

    pub(crate) fn any_partition(&self, rng: &SeededRng) -> Partition {
        Partition { task: rng.below(self.tasks), store: rng.below(self.stores.len()) }
    }

    /// The partition that a request names.
    pub(crate) fn partition(&self, store: &str, task: u32) -> Partition {
        let store = STORE_NAMES[..self.stores.len()].iter().position(|name| *name == store);
        Partition { task: task as usize, store: store.expect("nobody uses another store") }
    }

    pub(crate) fn specs(&self) -> Vec<StoreSpec> {
        self.stores
            .iter()
            .zip(STORE_NAMES)
            .map(|(settings, name)| spec(name, settings.clone()))
            .collect()
    }
}

pub(crate) fn spec(name: &str, settings: Settings) -> StoreSpec {
    let spec = StoreSpec::new(name).prefix(settings.prefix);
    let member = |member: &Member| {
        let name = MEMBER_NAMES.into_iter().find(|name| Tag::of_name(name) == member.tag);
        self::spec(name.expect("it is of a plan"), Settings::new(member.retention_ms, Prefix::NONE))
    };
    match settings.retention_ms {
        _ if settings.family.is_some() => spec.members(settings.members().iter().map(member)),
        0 => spec,
        retention_ms => spec.retention(Duration::from_millis(retention_ms)),
    }
}

fn node_config(rng: &SeededRng, huge_values: bool) -> tidemark_node::Config {
    let millis = |choices: &[u64]| Duration::from_millis(rng.pick(choices));
    let mut config = tidemark_node::Config::new(String::new());
    config.cluster.lease = millis(&[2_000, 4_000]);
    config.cluster.slots = rng.pick(&[1, 3, 16, 64]);
    config.tree.memory_bytes =
        rng.pick(&[64 << 10, 1 << 20, 64 << 20]) + if huge_values { 2 << 20 } else { 0 };
    config.tree.file_bytes = rng.pick(&[600, 4 << 10, 1 << 20]);
    config.tree.stage_files = 1;
    config.tree.block_bytes = rng.pick(&[64, 400, 4 << 10]);
    config.tree.delete_grace = millis(&[0, 1_000, 10_000]);
    config.tree.gets_per_s = rng.pick(&[100, 1_000]);
    config.tree.hot_set_age = millis(&[200, 3_000, 20_000]);
    config.tree.warmth = rng.pick(&[Warmth::None, Warmth::HotSet, Warmth::Everything]);
    config.flush_bytes = rng.pick(&[200, 2 << 10, 1 << 20]);
    config.flush_age = millis(&[300, 3_000, 20_000]);
    config.standby_timeout = millis(&[20, 2_000]);
    config
}

fn client_config(rng: &SeededRng) -> tidemark_client::Config {
    let millis = |choices: &[u64]| Duration::from_millis(rng.pick(choices));
    let mut config = tidemark_client::Config::new((0..MAX_NODES).map(address));
    config.cache_bytes = rng.pick(&[0, 4 << 10, 32 << 10, 16 << 20]);
    config.tail_bytes = rng.pick(&[1 << 10, 16 << 10, 16 << 20]);
    config.send_bytes = rng.pick(&[1, 500, 1 << 20]);
    config.hedge_after = millis(&[1, 20, 200]);
    config.timeout = millis(&[3_000, 30_000]);
    config
}
