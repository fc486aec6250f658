//! Members on machines that pause and whose clocks drift, with a check that no task has two writers.

pub mod bucket;
mod network;
mod pause;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidemark_cluster::{Config, Host, Member, ProbeOutcome, Role, TaskReport, Term};
use tidemark_env::{Env, Instant, Platform, Pool};
use tidemark_protocol::TaskId;
use tidemark_protocol::wire::Probe;
use tidemark_storage::{Bucket, Storage, Uploads};

pub use self::bucket::{Faults, Link, Store};
pub use self::network::{Ailments, Network};
use self::pause::{Gate, Pause};

pub const TICK: Duration = Duration::from_millis(10);
pub const WARMING: Duration = Duration::from_secs(3);

struct Machine {
    env: Env,
    clock_rate: f64,
    wall_clock_lead_ms: Arc<Mutex<u64>>,
    gate: Gate,
}

impl Platform for Machine {
    fn now(&self) -> Instant {
        Instant::at((self.env.now() - Instant::default()).mul_f64(self.clock_rate))
    }

    fn wall_clock_ms(&self) -> u64 {
        self.env.wall_clock_ms() + *self.wall_clock_lead_ms.lock()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.env.sleep(duration.div_f64(self.clock_rate))
    }

    fn spawn(&self, _: Pool, mut task: BoxFuture<'static, ()>) {
        let gate = self.gate.clone();
        self.env.detach(poll_fn(move |context| match ready!(gate.poll(context)) {
            true => task.as_mut().poll(context),
            false => Poll::Ready(()),
        }));
    }

    fn random(&self) -> u64 {
        self.env.random()
    }
}

#[derive(Default)]
struct Reports(Mutex<Vec<TaskReport>>, Mutex<u64>);

struct TestHost {
    env: Env,
    address: String,
    network: Arc<Network>,
    link: Arc<Link>,
    reports: Arc<Reports>,
}

impl Host for TestHost {
    fn report(&self, _: &dyn Fn(&TaskId) -> bool) -> Vec<TaskReport> {
        self.reports.0.lock().clone()
    }

    fn pending_loads(&self) -> u64 {
        *self.reports.1.lock()
    }

    fn refused_segments(&self) -> u64 {
        self.network.ailments(&self.address).refused_segments
    }

    fn is_filling_for_reads(&self) -> bool {
        self.network.ailments(&self.address).is_filling_for_reads
    }

    fn uploads(&self) -> Uploads {
        self.network.ailments(&self.address).uploads
    }

    fn take_failed_reads(&self) -> std::collections::BTreeMap<String, std::ops::Range<u64>> {
        let Ailments { reads_files, reads_bad_file, .. } = self.network.ailments(&self.address);
        let good = (reads_files && self.link.faults.lock().file_reads_fail).then_some("files/1");
        let paths = good.into_iter().chain(reads_bad_file.then_some(bucket::BAD_FILE));
        let listing =
            self.link.faults.lock().file_listings_fail.then(|| ("files/job".into(), 0..0));
        paths.map(|path| (path.into(), 0..100)).chain(listing).collect()
    }

    fn probe<'a>(
        &'a self,
        _: u64,
        address: &'a str,
        probe: Probe,
        timeout: Duration,
    ) -> BoxFuture<'a, ProbeOutcome> {
        Box::pin(async move {
            let carried = self.network.carry(&self.env, address, probe);
            self.env.timeout(timeout, carried).await.unwrap_or(ProbeOutcome::Unanswered)
        })
    }
}

pub struct Node {
    pub address: String,
    pub member: Arc<Member>,
    pub link: Arc<Link>,
    pub paused: Pause,
    pub wall_clock_lead_ms: Arc<Mutex<u64>>,
    pub storage_gets_queued: bool,
    /// As a follower it never catches up.
    pub stays_cold: bool,
    reports: Arc<Reports>,
}

impl Node {
    pub fn set_pending_loads(&self, count: u64) {
        *self.reports.1.lock() = count;
    }
}

pub struct Task {
    pub id: TaskId,
    /// Every writer so far, in order.
    pub writers: Vec<(String, Term)>,
    pub stalled: Duration,
    pub longest_stall: Duration,
    /// Since when each address has been a follower or the writer.
    warming: BTreeMap<String, Instant>,
    pub cold_starts: usize,
    pub stored_bytes: u64,
    work: u64,
}

pub struct World {
    pub env: Env,
    pub store: Arc<Mutex<Store>>,
    pub network: Arc<Network>,
    pub nodes: Vec<Node>,
    pub tasks: Vec<Task>,
    pub slots: u32,
    /// Of the nodes that start from now on, in place of the default.
    pub lease: Option<Duration>,
    pub restart_timeout: Duration,
    /// Nodes are spread over this many zones, by the last character of their addresses.
    pub zones: u8,
    /// Clocks run up to this much fast or slow.
    pub drift_percent: u64,
    started: usize,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let (store, network, nodes, tasks, restart_timeout) = Default::default();
        let (env, slots) = (Env::seeded(seed), Config::new(String::new()).slots);
        Self {
            env,
            store,
            network,
            nodes,
            tasks,
            slots,
            lease: None,
            restart_timeout,
            zones: 0,
            drift_percent: 0,
            started: 0,
        }
    }

    /// A cluster that has settled, and then opened its tasks.
    pub async fn running(seed: u64, nodes: usize, tasks: u32) -> Self {
        let mut world = Self::new(seed);
        world.start(nodes);
        world.run(5).await;
        world.open(tasks);
        world.run(5).await;
        world
    }

    pub fn start(&mut self, nodes: usize) {
        for _ in 0..nodes {
            self.started += 1;
            self.start_at(format!("node-{}", self.started));
        }
    }

    pub fn start_at(&mut self, address: String) {
        let (env, store) = (self.env.clone(), self.store.clone());
        let link = Arc::new(Link { env, store, faults: Mutex::default() });
        self.start_on(address, link.clone(), link);
    }

    /// `link` is `bucket`, or one of its stripes.
    pub fn start_on(&mut self, address: String, link: Arc<Link>, bucket: Arc<dyn Bucket>) {
        let draw = self.env.random();
        let paused = Pause::new(draw);
        let percent = 100 - self.drift_percent + draw % 2 * 2 * self.drift_percent;
        let (env, clock_rate) = (self.env.clone(), percent as f64 / 100.0);
        let reports = Arc::new(Reports::default());
        let wall_clock_lead_ms = Arc::<Mutex<u64>>::default();
        let env = Env::new(Arc::new(Machine {
            env,
            clock_rate,
            wall_clock_lead_ms: wall_clock_lead_ms.clone(),
            gate: paused.gate(),
        }));
        let storage = Storage::new(env.clone(), bucket);
        let config = Config { slots: self.slots, ..Config::new(address.clone()) };
        let zone = address.bytes().last().and_then(|last| last.checked_rem(self.zones));
        let config = Config {
            lease: self.lease.unwrap_or(config.lease),
            restart_timeout: self.restart_timeout,
            zone: zone.map(|zone| format!("zone-{zone}")).unwrap_or_default(),
            ..config
        };
        let network = self.network.clone();
        let host = TestHost {
            env: env.clone(),
            address: address.clone(),
            network,
            link: link.clone(),
            reports: reports.clone(),
        };
        let bundles = tidemark_bundle::Bundles::new(env.clone(), &storage);
        let member = Arc::new(Member::join(env, storage, config, Arc::new(host), bundles));
        self.network.listen(&address, &member, paused.gate());
        self.nodes.push(Node {
            address,
            member,
            link,
            paused,
            wall_clock_lead_ms,
            storage_gets_queued: false,
            stays_cold: false,
            reports,
        });
    }

    pub fn open(&mut self, tasks: u32) {
        self.tasks.extend((0..tasks).map(|index| Task {
            id: TaskId::new("job", index).unwrap(),
            writers: Vec::new(),
            stalled: Duration::ZERO,
            longest_stall: Duration::ZERO,
            warming: BTreeMap::new(),
            cold_starts: 0,
            stored_bytes: 0,
            work: 0,
        }));
    }

    pub fn set_faults(&self, faults: Faults) {
        self.nodes.iter().for_each(|node| *node.link.faults.lock() = faults);
    }

    pub fn ail(&self, node: usize, ailments: Ailments) {
        self.network.ailments.lock().insert(self.nodes[node].address.clone(), ailments);
    }

    pub async fn run(&mut self, seconds: u32) {
        for _ in 0..seconds * 100 {
            self.tick().await;
        }
    }

    pub async fn tick(&mut self) {
        self.env.sleep(TICK).await;
        self.nodes.iter().for_each(|node| node.reports.0.lock().clear());
        for task in &mut self.tasks {
            task.tick(self.env.now(), &self.nodes);
        }
    }

    /// For clusters too large to check each task against each node: one second in which task `i`
    /// does `rates[i]` of work and warms at once. Gives each node's load.
    pub async fn run_unchecked(&mut self, rates: &[u64]) -> Vec<u64> {
        let reported = self.nodes.iter().map(|node| (&node.address, node.reports.0.lock().clone()));
        let done: BTreeMap<_, _> = reported
            .flat_map(|(at, all)| {
                all.into_iter().map(move |it| ((at.clone(), it.task.index), it.work))
            })
            .collect();
        let witness = &self.nodes.last().unwrap().member;
        let mut by_primary = BTreeMap::<_, (Vec<_>, u64)>::new();
        for (index, rate) in (0..).zip(rates) {
            let task = TaskId::new("job", index).unwrap();
            let (primary, warm_on) = (witness.route(&task).primary, witness.followers(&task));
            let work = done.get(&(primary.clone(), index)).unwrap_or(&0) + rate;
            let (reports, load) = by_primary.entry(primary).or_default();
            reports.push(TaskReport {
                task,
                work,
                size: 0,
                stored_bytes: 0,
                unfilled_bytes: 0,
                storage_gets_queued: false,
                warm_on,
            });
            *load += rate;
        }
        let hand_out = |node: &Node| {
            let (reports, load) = by_primary.remove(&node.address).unwrap_or_default();
            *node.reports.0.lock() = reports;
            load
        };
        let loads = self.nodes.iter().map(hand_out).collect();
        self.env.sleep(Duration::from_secs(1)).await;
        loads
    }

    pub fn primaries(&self) -> Vec<usize> {
        let count =
            |node: &Node| self.tasks.iter().filter(|task| task.term(node).is_some()).count();
        self.nodes.iter().map(count).collect()
    }

    pub fn members(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.member.status().member).collect()
    }

    pub fn longest_stall(&self) -> Duration {
        self.tasks.iter().map(|task| task.longest_stall).max().unwrap()
    }

    pub fn cold_starts(&self) -> usize {
        self.tasks.iter().map(|task| task.cold_starts).sum()
    }

    /// Every node is admitted, every task has a writer and a standby, and no old lease is left.
    pub fn assert_settled(&self) {
        let statuses: Vec<_> = self.nodes.iter().map(|node| node.member.status()).collect();
        assert!(statuses.iter().all(|status| status.members.len() == self.nodes.len()));
        assert_eq!(statuses.iter().filter(|status| status.planner).count(), 1);
        assert_eq!(self.primaries().iter().sum::<usize>(), self.tasks.len());
        let objects =
            self.store.lock().objects.keys().filter(|it| it.starts_with("cluster/")).count();
        assert_eq!(objects, self.nodes.len() + 1);
        let followers = self.nodes.len().min(2) - 1;
        for task in &self.tasks {
            assert_eq!(self.nodes[0].member.followers(&task.id).len(), followers);
        }
    }
}

impl Task {
    fn term(&self, node: &Node) -> Option<Term> {
        let Role::Primary(term) = node.member.role(&self.id) else { return None };
        node.member.may_write(&self.id, term).then_some(term)
    }

    fn tick(&mut self, now: Instant, nodes: &[Node]) {
        let writers: Vec<_> =
            nodes.iter().filter_map(|node| Some((node, self.term(node)?))).collect();
        assert!(writers.len() <= 1, "{} has two writers at {now:?}", self.id);
        let Some(&(node, term)) = writers.first() else {
            self.stalled += TICK;
            self.longest_stall = self.longest_stall.max(self.stalled);
            return;
        };
        self.stalled = Duration::ZERO;
        let writer = (node.address.clone(), term);
        let is_warm = |since: &Instant| now - *since >= WARMING;
        if self.writers.last() != Some(&writer) {
            assert!(!self.writers.contains(&writer), "a former writer of {} is back", self.id);
            let cold = !self.warming.get(&node.address).is_some_and(is_warm);
            self.cold_starts += usize::from(cold && !self.writers.is_empty());
            self.writers.push(writer);
            self.work = 0;
        }
        let followers = node.member.followers(&self.id);
        assert!(!followers.contains(&node.address), "{} follows itself", node.address);
        let since = |address: &String| self.warming.get(address).copied().unwrap_or(now);
        let warms =
            |address: &String| nodes.iter().all(|it| it.address != *address || !it.stays_cold);
        let warm_on = followers.iter().filter(|&it| warms(it) && is_warm(&since(it)));
        let warm_on = warm_on.cloned().collect();
        let replicas = followers.iter().chain([&node.address]);
        self.warming = replicas.map(|address| (address.clone(), since(address))).collect();
        self.work += 10;
        node.reports.0.lock().push(TaskReport {
            task: self.id.clone(),
            work: self.work,
            size: 0,
            stored_bytes: self.stored_bytes,
            unfilled_bytes: 0,
            storage_gets_queued: node.storage_gets_queued,
            warm_on,
        });
    }
}
