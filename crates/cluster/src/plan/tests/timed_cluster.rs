//! A model of `lab/bench/scenarios/terabyte.toml`, second by second, in which downloads take time.
//!
//! 600 unequal tasks fill 80% of the disks of 84 nodes in three zones. A task runs only while its primary
//! has all its files, and then catches up. Leases come from the real [`LoadTracker`], and the most senior
//! member plans, with a history that is lost with it.

use tidemark_protocol::TaskId;
use tidemark_protocol::wire::Trouble;

use super::*;
use crate::load::LoadTracker;
use crate::{Role, TaskReport};

pub const NODES: usize = 84;
pub const TASKS: usize = 600;
pub const LINK_MB_PER_S: f64 = 25.0;
pub const STORED_MB: f64 = 700_000.0;
const DISK_MB: f64 = 2.0 * STORED_MB / NODES as f64 / 0.8;
/// Flushes and compactions replace this share of a task's files each second.
const WRITTEN_SHARE: f64 = 8e-5;
/// A task that is behind does this much work a second, if that is more than its usual. The mean is 1,000.
const CATCH_UP_RATE: f64 = 200_000.0;
const LEASE_S: u32 = 4;
/// From a node's exit to its start.
const RESTART_S: u32 = 10;

#[derive(Default)]
struct Node {
    /// While it runs.
    id: Option<MemberId>,
    tracker: LoadTracker,
    /// What it lacks of each task that it has begun to keep.
    replicas: BTreeMap<usize, Lacking>,
    /// It starts in this second, if it is not running.
    starts_at: u32,
    slow_until: u32,
}

#[derive(Clone, Copy, Default)]
struct Lacking {
    /// It has never had these bytes, though they were there when it was given the task.
    to_copy_mb: f64,
    /// These were written while it was away.
    missed_mb: f64,
}

impl Lacking {
    fn mb(&self) -> f64 {
        self.to_copy_mb + self.missed_mb
    }
}

pub struct Task {
    id: TaskId,
    pub rate: f64,
    pub size_mb: f64,
    backlog: f64,
    /// In its primary's term.
    work: u64,
    /// The logarithms of the factors by which its load and its size are off.
    noise: [f64; 2],
}

pub struct TimedCluster {
    pub model: Model,
    nodes: Vec<Node>,
    /// By the number of their slots.
    pub tasks: Vec<Task>,
    second: u32,
    /// Downloaded so far, but for what was written while a node was away.
    copied_mb: f64,
    /// Every minute, one node turns slow for 20 s.
    pub has_slow_nodes: bool,
    planner: (Option<MemberId>, History),
    revocations: Vec<(u32, MemberId)>,
}

impl TimedCluster {
    /// With the tasks as round robin has placed them.
    pub fn new(seed: u64) -> Self {
        let mut model = Model::new(0, TASKS);
        model.random.seed(seed);
        let (tasks, planner, revocations) = Default::default();
        let mut cluster = Self {
            model,
            nodes: (0..NODES).map(|_| Node::default()).collect(),
            tasks,
            second: 0,
            copied_mb: 0.0,
            has_slow_nodes: false,
            planner,
            revocations,
        };
        cluster.run(5);
        // The busiest task has ten times the mean, and the largest about seven.
        let weight = |index: u32| f64::from(index + 1).powf(-0.45);
        let mean = (0..TASKS as u32).map(weight).sum::<f64>() / TASKS as f64;
        let task = |index| Task {
            id: TaskId::new("job", index).unwrap(),
            rate: 1000.0 * weight(index) / mean,
            size_mb: STORED_MB / TASKS as f64 * (weight(index) / mean).min(7.0),
            backlog: 0.0,
            work: 0,
            noise: [0.0; 2],
        };
        cluster.tasks = (0..TASKS as u32).map(task).collect();
        cluster.tasks.sort_by_key(|task| cluster.model.placement.slot_number(&task.id));
        cluster.fill_disks();
        cluster
    }

    /// Skips the time that it takes to even out the tasks.
    pub fn balanced(mut self) -> Self {
        (0..TASKS).for_each(|number| self.run_task(number));
        self.model.settle();
        self.fill_disks();
        self.planner.1 = History::default();
        self.run(60);
        self
    }

    fn fill_disks(&mut self) {
        for (number, slot) in self.model.placement.slots.iter().enumerate() {
            for member in slot.replicas() {
                let node = self.node_of(member);
                self.nodes[node].replicas.insert(number, Lacking::default());
            }
        }
    }

    pub fn copied_gb(&self) -> f64 {
        self.copied_mb / 1000.0
    }

    pub fn terminate(&mut self, node: usize) {
        let lease = self.model.leases.get_mut(&self.nodes[node].id.unwrap()).unwrap();
        (lease.draining, lease.is_restarting) = (true, true);
    }

    pub fn kill(&mut self, node: usize, down_s: u32) {
        let id = self.nodes[node].id.take().unwrap();
        self.nodes[node].starts_at = self.second.saturating_add(down_s);
        self.model.late.insert(id);
        self.revocations.push((self.second + LEASE_S, id));
    }

    pub fn wipe(&mut self, node: usize) {
        self.kill(node, 2);
        self.nodes[node].replicas.clear();
    }

    /// As `/ready`: it has its roles back, and all their files.
    pub fn is_ready(&self, node: usize) -> bool {
        let (Node { id, replicas, .. }, placement) = (&self.nodes[node], &self.model.placement);
        let member = id.filter(|id| !self.model.leases[id].draining);
        let member = member.and_then(|id| placement.index_of(id));
        member.is_some()
            && placement.slots.iter().all(|slot| slot.target() != member)
            && replicas.values().all(|it| it.mb() == 0.0)
    }

    pub fn has_caught_up(&self) -> bool {
        self.tasks.iter().all(|task| task.backlog == 0.0)
    }

    /// Returns how many seconds it took.
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> u32 {
        let took = (1..3600).find(|_| {
            self.run(1);
            is_done(self)
        });
        took.expect("it never ends")
    }

    pub fn run(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.second += 1;
            if self.has_slow_nodes && self.second.is_multiple_of(60) {
                self.nodes[self.model.random.usize(..NODES)].slow_until = self.second + 20;
            }
            (0..self.tasks.len()).for_each(|number| self.run_task(number));
            for node in 0..NODES {
                self.start_or_exit(node);
                let member = self.nodes[node].id.and_then(|id| self.model.placement.index_of(id));
                match member {
                    Some(member) => {
                        self.download(node, member);
                        self.renew(node, member);
                    }
                    None => self.nodes[node].replicas.iter_mut().for_each(|(&number, it)| {
                        it.missed_mb += WRITTEN_SHARE * self.tasks[number].size_mb;
                    }),
                }
            }
            self.plan();
        }
    }

    fn node_of(&self, member: u32) -> usize {
        self.model.placement.address(member).parse().unwrap()
    }

    fn now(&self) -> Instant {
        Instant::at(Duration::from_secs(self.second.into()))
    }

    fn is_warm(&self, member: u32, number: usize) -> bool {
        let node = &self.nodes[self.node_of(member)];
        node.id == Some(self.model.placement.members[member as usize].id)
            && node.replicas.get(&number).is_some_and(|it| it.mb() == 0.0)
    }

    /// Loads wander by 30% within a minute or two, and sizes by 8% within ten.
    fn run_task(&mut self, number: usize) {
        let runs = self.is_warm(self.model.placement.slots[number].primary, number);
        let task = &mut self.tasks[number];
        for (noise, (deviation, seconds)) in task.noise.iter_mut().zip([(0.3, 90.0), (0.08, 600.0)])
        {
            let step = (self.model.random.f64() - 0.5) * deviation * f64::sqrt(24.0 / seconds);
            *noise += step - *noise / seconds;
        }
        task.backlog += task.rate;
        let done = if runs { task.backlog.min(CATCH_UP_RATE.max(task.rate)) } else { 0.0 };
        task.backlog -= done;
        self.model.loads[number] = task.rate as u64 + TASK_LOAD;
        self.model.sizes[number] =
            (task.size_mb * task.noise[1].exp() / DISK_MB * NODE_CAPACITY as f64) as u64;
        task.work += (done * task.noise[0].exp()) as u64;
    }

    fn start_or_exit(&mut self, at: usize) {
        let (node, Model { placement, leases, random, .. }) =
            (&mut self.nodes[at], &mut self.model);
        if let Some(id) = node.id {
            let lease = leases.get_mut(&id).unwrap();
            let is_needed = || placement.index_of(id).is_some_and(|it| placement.needs(it, false));
            if lease.draining && !is_needed() {
                (lease.revoked, node.id) = (true, None);
                node.starts_at = self.second + RESTART_S;
            }
            node.id.take_if(|id| placement.is_barred(*id));
        }
        if node.id.is_none() && self.second >= node.starts_at {
            let id = MemberId { born: placement.version, random: random.u64(..) };
            let (address, zone) = (at.to_string(), (at % 3).to_string());
            leases.insert(id, Lease { address, zone, restart_timeout_ms: 600_000, ..new_lease() });
            (node.id, node.tracker) = (Some(id), LoadTracker::default());
        }
    }

    /// Primaries come first, then those that are to be, and then standbys, each in an arbitrary order.
    fn download(&mut self, node: usize, member: u32) {
        let (slots, replicas) = (&self.model.placement.slots, &mut self.nodes[node].replicas);
        let is_kept = |&number: &usize| slots[number].role(member) != Role::None;
        let mut kept = Vec::from_iter((0..self.tasks.len()).filter(is_kept));
        replicas.retain(|number, _| kept.contains(number));
        kept.sort_by_key(|&number| {
            let slot = &slots[number];
            (
                slot.primary != member,
                Side::Primary.member(slot) != Some(member),
                (number * 7919 + node) % 101,
            )
        });
        let mut left_mb = LINK_MB_PER_S;
        let mut fetch = |lacking_mb: &mut f64| {
            let mb = lacking_mb.min(left_mb);
            (*lacking_mb, left_mb) = (*lacking_mb - mb, left_mb - mb);
            mb
        };
        for number in kept {
            let all = Lacking { to_copy_mb: self.tasks[number].size_mb, missed_mb: 0.0 };
            let lacking = replicas.entry(number).or_insert(all);
            fetch(&mut lacking.missed_mb);
            self.copied_mb += fetch(&mut lacking.to_copy_mb);
        }
    }

    fn renew(&mut self, at: usize, member: u32) {
        let (placement, now) = (&self.model.placement, self.now());
        let primaries =
            self.nodes[at].replicas.iter().filter(|it| placement.slots[*it.0].primary == member);
        let is_filling = primaries.clone().any(|(_, it)| it.mb() > 0.0);
        let report = |(&number, lacking): (&usize, &Lacking)| {
            let slot = &placement.slots[number];
            let followers = slot.standby.into_iter().chain(slot.target());
            let warm = followers.filter(|&it| self.is_warm(it, number));
            TaskReport {
                task: self.tasks[number].id.clone(),
                work: self.tasks[number].work,
                size: self.model.sizes[number],
                stored_bytes: (self.tasks[number].size_mb * 1e6) as u64,
                unfilled_bytes: (lacking.mb() * 1e6) as u64,
                storage_gets_queued: is_filling,
                warm_on: warm.map(|it| placement.address(it).to_owned()).collect(),
            }
        };
        let reports = primaries.map(report).collect();
        let Node { id, tracker, slow_until, .. } = &mut self.nodes[at];
        let is_slow = self.second < *slow_until;
        tracker.measure(now, placement, member, reports, is_slow);
        let lease = self.model.leases.get_mut(&id.unwrap()).unwrap();
        lease.set_trouble(if is_slow { Trouble::SlowAnswers } else { Trouble::None });
        (lease.acted_on, lease.throttled) = (placement.version, tracker.is_throttled());
        (lease.loads, lease.sizes, lease.idle) = (tracker.loads(), tracker.sizes(), tracker.idle());
        (lease.warm, lease.overdue) = (tracker.warm(), tracker.overdue());
        (lease.holds_tasks_back, lease.unfilled) = (is_filling, tracker.unfilled());
    }

    fn plan(&mut self) {
        let now = self.now();
        let Self { model, planner: (planner, history), .. } = self;
        for (_, id) in self.revocations.extract_if(.., |(due, _)| *due <= self.second) {
            model.leases.get_mut(&id).unwrap().revoked = true;
        }
        model.leases.retain(|&id, _| !model.placement.is_barred(id));
        let mut ids =
            model.placement.members.iter().map(|it| it.id).chain(model.leases.keys().copied());
        let senior = ids.find(|id| !model.leases[id].revoked && !model.late.contains(id));
        if std::mem::replace(planner, senior) != senior {
            *history = History::default();
        }
        if senior.is_some() && model.plan_at(history, now) {
            let is_new = |slot: &Slot| slot.since == model.placement.version;
            let moved = self.tasks.iter_mut().zip(&model.placement.slots).filter(|it| is_new(it.1));
            moved.for_each(|(task, _)| task.work = 0);
        }
    }
}
