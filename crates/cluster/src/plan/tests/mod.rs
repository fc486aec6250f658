//! The plan alone, against members that do at once whatever it asks.

mod headroom;
mod restarts;
mod slow_nodes;
mod terabyte;
mod timed_cluster;
mod zones;

use std::time::Duration;

use super::*;
use crate::NODE_CAPACITY;
use crate::constants::{HISTORY_INTERVAL, LONGEST_PAYBACK, TASK_LOAD};
use crate::format::encode;

struct Model {
    placement: Placement,
    leases: BTreeMap<MemberId, Lease>,
    late: BTreeSet<MemberId>,
    loads: Vec<u64>,
    sizes: Vec<u64>,
    random: fastrand::Rng,
    /// Changes of primary among the slots in use.
    moves: usize,
    /// Each slot in use, with each address that has ever had to load it.
    loaded: BTreeSet<(usize, String)>,
}

fn new_lease() -> Lease {
    Lease { newest_format_number: Format::NEWEST.number(), ..Lease::default() }
}

impl Model {
    fn new(nodes: usize, slots: usize) -> Self {
        let (leases, late, loaded) = Default::default();
        let placement =
            Placement { format_number: Format::NEWEST.number(), ..Placement::default() };
        let random = fastrand::Rng::with_seed(1);
        let (loads, sizes) = (vec![0; slots], vec![0; slots]);
        let mut model = Self { placement, leases, late, loads, sizes, random, moves: 0, loaded };
        model.add(nodes);
        model.settle();
        model
    }

    fn add(&mut self, nodes: usize) {
        for _ in 0..nodes {
            let id = MemberId { born: self.placement.version, random: self.random.u64(..) };
            self.leases.insert(id, Lease { address: id.to_string(), ..new_lease() });
        }
    }

    /// 600 tasks, whose replicas need this much of the nodes' capacity. Each node is waited for 10 minutes.
    fn with_disks(nodes: usize, zones: &[&str], percent_full: u64) -> Self {
        let mut model = Self::new(nodes, 5040);
        for (lease, zone) in model.leases.values_mut().zip(zones.iter().cycle()) {
            (lease.zone, lease.restart_timeout_ms) = (zone.to_string(), 600_000);
        }
        model.settle();
        model.load(600);
        model.sizes = model.loads.clone();
        model.fill(percent_full);
        model.settle();
        model.loaded.clear();
        model
    }

    /// Starts a node as `old` was started.
    fn start_like(&mut self, old: &MemberEntry) {
        let id = MemberId { born: self.placement.version, random: self.random.u64(..) };
        let (address, zone) = (old.address.clone(), old.zone.clone());
        let restart_timeout_ms = self.leases[&old.id].restart_timeout_ms;
        self.leases.insert(id, Lease { address, zone, restart_timeout_ms, ..new_lease() });
    }

    /// The addresses of the primary and the standby of each slot in use.
    fn routes(&self) -> Vec<Vec<String>> {
        let address = |member| self.placement.address(member).to_owned();
        self.placement.slots[..600].iter().map(|it| it.replicas().map(address).collect()).collect()
    }

    /// How many replicas have been loaded by nodes that had none in these `routes`.
    fn copies_since(&self, routes: &[Vec<String>]) -> usize {
        self.loaded.iter().filter(|(number, address)| !routes[*number].contains(address)).count()
    }

    fn without_standby(&self) -> usize {
        self.routes().iter().filter(|route| route.len() == 1).count()
    }

    /// Plans every 10 s. The planner changes every minute and a half.
    fn pass_minutes(&mut self, minutes: u32) {
        let mut history = History::default();
        for step in 0..6 * minutes {
            if step % 10 == 0 {
                history = History::default();
            }
            self.report();
            self.plan_at(&mut history, Instant::at(HISTORY_INTERVAL * step));
        }
    }

    /// One task in a hundred is ten times as busy as the rest.
    fn load(&mut self, tasks: usize) {
        let slots = self.loads.len();
        for task in 0..tasks {
            let weight = if self.random.u8(..100) == 0 { 10 } else { 1 };
            self.loads[task % slots] += weight * self.random.u64(1000..4000);
        }
    }

    fn lease(&mut self, member: usize) -> &mut Lease {
        self.leases.get_mut(&self.placement.members[member].id).unwrap()
    }

    fn report(&mut self) {
        for lease in self.leases.values_mut() {
            (lease.acted_on, lease.loads, lease.warm) = (self.placement.version, [].into(), vec![]);
            (lease.sizes, lease.idle) = Default::default();
        }
        for number in 0..self.placement.slots.len() {
            let (slot, load) = (self.placement.slots[number], self.loads[number]);
            let size = self.sizes[number];
            let lease = self.lease(slot.primary as usize);
            lease.sizes.insert(number as u32, size);
            lease.loads.insert(number as u32, load);
            lease.idle.extend((load == TASK_LOAD).then_some(number as u32));
            lease.warm.extend(slot.moving.map(|_| number as u32));
        }
    }

    /// As a planner that has seen these very loads for long, so that it acts on every imbalance.
    fn plan(&mut self) -> bool {
        let (mut history, now) = (History::default(), Instant::at(LONGEST_PAYBACK));
        if self.sizes.iter().any(|&size| size > 0) {
            self.next_placement(&mut history, now);
            history.backdate();
        }
        self.plan_at(&mut history, now)
    }

    fn next_placement(&self, history: &mut History, now: Instant) -> Option<Placement> {
        let report = |id, lease| Report { lease, late: self.late.contains(id), verified: true };
        let reports = self.leases.iter().map(|(id, lease)| (*id, report(id, lease)));
        plan(&self.placement, &reports.collect(), self.loads.len() as u32, history, now)
    }

    fn plan_at(&mut self, history: &mut History, now: Instant) -> bool {
        let Some(next) = self.next_placement(history, now) else { return false };
        assert_eq!(next.check(), Ok(()));
        let moved = |&(slot, &load): &(&Slot, &u64)| slot.since == next.version && load > 0;
        self.moves += next.slots.iter().zip(&self.loads).filter(moved).count();
        for (number, slot) in next.slots.iter().enumerate().filter(|it| self.loads[it.0] > 0) {
            let members = slot.replicas().chain(slot.target());
            self.loaded.extend(members.map(|member| (number, next.address(member).to_owned())));
        }
        self.placement = next;
        true
    }

    /// Returns how many placements it took.
    fn settle(&mut self) -> usize {
        self.moves = 0;
        let settled = (0..200).find(|_| {
            self.report();
            !self.plan()
        });
        settled.expect("the plan never settles")
    }

    fn heaviest_percent(&self, side: fn(&Slot) -> u32) -> u64 {
        let mut totals = vec![0; self.placement.members.len()];
        for (slot, load) in self.placement.slots.iter().zip(&self.loads) {
            totals[side(slot) as usize] += load;
        }
        totals.iter().max().unwrap() * 100 * totals.len() as u64 / totals.iter().sum::<u64>()
    }

    /// Scales the sizes so that the replicas need this much of all nodes' capacity.
    fn fill(&mut self, percent: u64) {
        let capacity = NODE_CAPACITY * self.placement.members.len() as u64 * percent / 100;
        let replicas = 2 * self.sizes.iter().sum::<u64>();
        self.sizes.iter_mut().for_each(|size| *size = *size * capacity / replicas);
    }

    fn fullest_percent(&self) -> u64 {
        let mut totals = vec![0; self.placement.members.len()];
        for (slot, size) in self.placement.slots.iter().zip(&self.sizes) {
            slot.replicas().for_each(|member| totals[member as usize] += size);
        }
        totals.iter().max().unwrap() * 100 / NODE_CAPACITY
    }

    fn assert_even(&self, percent: u64) {
        let primaries = self.heaviest_percent(|slot| slot.primary);
        let standbys = self.heaviest_percent(|slot| slot.standby.unwrap());
        assert!(
            primaries <= percent && standbys <= percent,
            "{primaries}% and {standbys}% of the mean"
        );
    }
}

#[test]
fn doubling_the_nodes_moves_about_half_the_load_and_evens_it_out() {
    let mut model = Model::new(4, 4096);
    model.load(600);
    model.settle();
    model.add(4);
    let placements = model.settle();
    println!("{placements} placements, {} moves", model.moves);
    model.assert_even(115);
    assert!(model.moves <= 300, "{} moves", model.moves);
}

#[test]
fn noise_in_the_load_does_not_keep_slots_moving() {
    let mut model = Model::new(8, 4096);
    model.load(600);
    model.settle();
    let (steady, mut moves) = (model.loads.clone(), 0);
    for _ in 0..200 {
        model.loads = steady.iter().map(|load| load * model.random.u64(80..=120) / 100).collect();
        model.settle();
        moves += model.moves;
    }
    assert!(moves <= 8, "{moves} moves");
}

#[test]
fn noise_moves_little_even_among_many_nodes_with_few_tasks_each() {
    let mut model = Model::new(32, 5040);
    model.load(600);
    model.settle();
    let (steady, mut moves) = (model.loads.clone(), 0);
    for _ in 0..100 {
        model.loads = steady.iter().map(|load| load * model.random.u64(80..=120) / 100).collect();
        model.settle();
        moves += model.moves;
    }
    model.assert_even(120);
    assert!(moves <= 50, "{moves} moves");
}

#[test]
fn a_node_with_the_busy_tasks_ends_up_with_fewer() {
    let mut model = Model::new(4, 4096);
    (0..600).for_each(|task| model.loads[task] = if task % 4 == 0 { 8000 } else { 1000 });
    assert!(model.heaviest_percent(|slot| slot.primary) > 250);
    model.settle();
    model.assert_even(115);
    let kept = model.placement.primary_slots(0).filter(|&(number, _)| number < 600).count();
    assert!(kept < 100, "{kept} tasks");
}

#[test]
fn a_backfill_drives_no_idle_task_off_its_node() {
    let mut model = Model::new(4, 4096);
    model.loads[..4000].fill(TASK_LOAD);
    model.loads[..40].fill(5000);
    model.loads[0] = 1_000_000;
    model.settle();
    assert_eq!(model.moves, 9);
}

#[test]
fn tasks_that_fall_idle_stay_where_they_are_until_a_node_joins() {
    let (mut model, mut history, mut now) =
        (Model::new(2, 64), History::default(), Instant::default());
    let mut moves_in = |model: &mut Model, samples| {
        model.moves = 0;
        for _ in 0..samples {
            model.report();
            now = now + HISTORY_INTERVAL;
            model.plan_at(&mut history, now);
        }
        model.moves
    };
    // One node has a single task, which is as busy as the other's twenty together.
    let slots_of =
        |member| Vec::from_iter(model.placement.primary_slots(member).map(|it| it.0 as usize));
    let (many, one) = (slots_of(0), slots_of(1)[0]);
    many[..20].iter().for_each(|&number| model.loads[number] = 1000);
    model.loads[one] = 20_000;
    assert_eq!(moves_in(&mut model, 3), 0);
    model.loads.iter_mut().for_each(|load| *load = TASK_LOAD.min(*load));
    assert_eq!(moves_in(&mut model, 60), 0);
    model.add(1);
    assert!(moves_in(&mut model, 10) >= 10);
}

/// Each hindrance keeps the second member from taking the first one's idle slots, and ends within minutes.
#[test]
fn idle_slots_that_have_come_to_rest_stay_whatever_wait_ends_later() {
    let hindrances: [fn(&mut Model, u64); 4] = [
        |model, second| model.lease(1).holds_tasks_back = second < 60,
        |model, second| model.lease(1).throttled = second < 60,
        |model, second| model.lease(1).full = second < 60,
        |model, second| {
            let restart = Absence { left_ms: 600_000, is_planned: true, ..Absence::default() };
            model.placement.absences = Vec::from_iter((second == 0).then_some(restart));
        },
    ];
    let moves = hindrances.map(|hinder| {
        let (mut model, mut history) = (Model::new(2, 64), History::default());
        let slots = model.placement.primary_slots(0);
        slots.for_each(|(number, _)| model.loads[number as usize] = TASK_LOAD);
        for second in 0..600 {
            hinder(&mut model, second);
            model.report();
            model.plan_at(&mut history, Instant::at(Duration::from_secs(second)));
        }
        model.moves
    });
    assert_eq!(moves, [0; 4]);
}

#[test]
fn a_full_member_is_relieved_only_once_some_task_is_busy() {
    let (mut model, mut history) = (Model::new(3, 60), History::default());
    model.loads.fill(TASK_LOAD);
    let slots = model.placement.primary_slots(0);
    slots.for_each(|(number, _)| model.sizes[number as usize] = NODE_CAPACITY / 10);
    let mut changes_in = |model: &mut Model, seconds: std::ops::Range<u64>| {
        let before = model.placement.version;
        for second in seconds {
            model.report();
            model.plan_at(&mut history, Instant::at(Duration::from_secs(second)));
        }
        model.placement.version - before
    };
    assert_eq!(changes_in(&mut model, 0..600), 0);
    model.loads[0] = 100 * TASK_LOAD;
    assert!(changes_in(&mut model, 600..610) > 0);
}

/// Sizes have nothing to do with loads, and a tenth of the tasks are idle and thirty times as large.
fn with_large_idle_tasks(nodes: usize, percent_full: u64) -> Model {
    let mut model = Model::new(nodes, 4096);
    model.load(600);
    for task in 0..600 {
        model.sizes[task] = model.random.u64(500..1500);
        if model.random.u8(..10) == 0 {
            (model.loads[task], model.sizes[task]) = (TASK_LOAD, 30 * model.sizes[task]);
        }
    }
    model.fill(percent_full);
    model
}

#[test]
fn large_idle_tasks_are_spread_so_that_every_node_has_room_and_then_stay() {
    for nodes in [8, 16, 32] {
        let mut model = with_large_idle_tasks(nodes, 85);
        let before = model.fullest_percent();
        let placements = model.settle();
        let (after, moves) = (model.fullest_percent(), model.moves);
        println!("{nodes}: from {before}% to {after}%, in {placements} placements, {moves} moves");
        assert!(before > 100 && after < 100);
        model.assert_even(120);
        let (steady, mut moves) = (model.loads.clone(), 0);
        for _ in 0..100 {
            let noisy = steady.iter().map(|load| load * model.random.u64(90..=110) / 100);
            model.loads = noisy.collect();
            model.settle();
            moves += model.moves;
        }
        assert!(moves <= 2 * nodes, "{moves} moves");
    }
}

#[test]
fn a_node_that_joins_two_overfull_ones_is_never_given_more_than_its_share_of_the_load() {
    let mut model = Model::new(2, 4096);
    model.load(600);
    model.sizes = model.loads.clone();
    model.fill(160);
    model.settle();
    model.add(1);
    let share = model.loads.iter().sum::<u64>() / 3;
    for _ in 0..100 {
        model.report();
        // Nothing gets warm on a node that is full.
        let slots = &model.placement.slots;
        let has_capacity = |&number: &u32| slots[number as usize].target() == Some(2);
        model.leases.values_mut().for_each(|lease| lease.warm.retain(has_capacity));
        model.plan();
        let kept = model.placement.primary_slots(2).map(|(number, _)| model.loads[number as usize]);
        assert!(kept.sum::<u64>() <= share * 115 / 100);
    }
    assert!(model.fullest_percent() <= 120);
}

#[test]
fn as_trees_swell_and_shrink_room_is_not_made_by_moving_many_small_idle_tasks() {
    let mut model = Model::new(32, 5040);
    model.load(600);
    model.sizes = model.loads.iter().map(|load| (*load).max(80)).collect();
    model.loads[600..].fill(TASK_LOAD);
    model.fill(90);
    let primaries =
        |model: &Model| Vec::from_iter(model.placement.slots.iter().map(|it| it.primary));
    let (usual, before) = (model.sizes.clone(), primaries(&model));
    for _ in 0..20 {
        model.sizes = usual.iter().map(|size| size * model.random.u64(80..=120) / 100).collect();
        model.settle();
    }
    model.assert_even(125);
    let moved =
        before.iter().zip(primaries(&model)).skip(600).filter(|(was, is)| *was != is).count();
    assert_eq!(moved, 0);
}

#[test]
fn while_all_nodes_have_room_to_spare_size_moves_nothing() {
    let [mut sized, mut weightless] = [20, 0].map(|percent| with_large_idle_tasks(8, percent));
    assert_eq!(sized.settle(), weightless.settle());
    let members = |slot: &Slot| (slot.primary, slot.standby);
    assert!(
        sized.placement.slots.iter().map(members).eq(weightless
            .placement
            .slots
            .iter()
            .map(members))
    );
}

#[test]
fn a_dead_nodes_slots_go_to_their_standbys_which_are_all_the_others() {
    let mut model = Model::new(5, 4096);
    model.loads[..600].fill(1000);
    model.settle();
    let before = model.placement.clone();
    model.lease(4).revoked = true;
    assert!(model.plan());
    let mut inherited = [0; 4];
    for (number, slot) in before.primary_slots(4).filter(|&(number, _)| number < 600) {
        let next = model.placement.slots[number as usize];
        assert_eq!(Some(next.primary), slot.standby);
        assert!(next.standby.is_some() && next.since > slot.since);
        inherited[next.primary as usize] += 1;
    }
    assert_eq!(inherited, [30; 4]);
}

/// The survivors are throttled by their downloads, so no later move makes up for a poor choice.
#[test]
fn new_standbys_go_where_there_is_room_when_the_survivors_have_just_enough() {
    let fullest = Vec::from_iter((0..40).map(|seed| {
        let mut model = Model::new(4, 60);
        model.random.seed(seed);
        for task in 0..60 {
            model.loads[task] = (10_000.0 * (task as f64 + 1.0).powf(-0.7)) as u64;
            model.sizes[task] = model.loads[task] * model.random.u64(70..130);
        }
        model.fill(70);
        model.settle();
        (0..4).for_each(|member| model.lease(member).throttled = true);
        model.lease(seed as usize % 4).revoked = true;
        model.settle();
        model.fullest_percent()
    }));
    assert!(fullest.iter().all(|&percent| percent < 100), "{fullest:?}");
}

#[test]
fn a_slot_waits_for_its_target_to_be_warm_and_then_for_its_release() {
    let mut model = Model::new(2, 1);
    model.loads[0] = 1000;
    model.lease(0).draining = true;
    for phase in [Phase::WarmingPrimary, Phase::Releasing] {
        model.report();
        assert!(model.plan());
        assert!(!model.plan(), "it went on without the primary's word");
        let slot = model.placement.slots[0];
        assert_eq!((slot.primary, slot.moving.unwrap().phase()), (0, phase));
        model.report();
        model.lease(0).warm.clear();
        assert!(!model.plan(), "it went on to a target that is behind");
    }
    model.settle();
    assert_eq!(model.placement.slots[0].primary, 1);
}

#[test]
fn no_placement_follows_the_highest_version() {
    let mut model = Model::new(2, 8);
    model.lease(0).draining = true;
    model.placement.version = u64::MAX - 1;
    assert_eq!((model.settle(), model.placement.version), (1, u64::MAX));
}

#[test]
fn a_member_that_has_left_is_never_admitted_again() {
    let mut model = Model::new(2, 8);
    let id = model.placement.members[1].id;
    model.lease(1).revoked = true;
    model.settle();
    model.leases.get_mut(&id).unwrap().revoked = false;
    assert_eq!(model.settle(), 0);
    assert_eq!(model.placement.index_of(id), None);
}

#[test]
fn a_thousand_nodes_with_a_hundred_thousand_partitions_settle_in_few_placements() {
    let mut model = Model::new(1000, 16384);
    model.load(33_334);
    model.sizes = model.loads.iter().map(|_| model.random.u64(100..2000)).collect();
    model.fill(85);
    let placements = model.settle();
    let size_bytes = encode(&model.placement).len();
    println!("{placements} placements, {} moves, {size_bytes} bytes", model.moves);
    model.assert_even(120);
    assert!(model.fullest_percent() <= 100);
    assert!(placements <= 20 && model.moves <= 3000 && size_bytes < 300_000);

    (0..10).for_each(|member| model.lease(member * 100).revoked = true);
    model.add(10);
    let placements = model.settle();
    println!("{placements} placements, {} moves", model.moves);
    model.assert_even(120);
    assert!(placements <= 20 && model.moves <= 1000);
}

#[test]
fn throttled_members_are_relieved_though_their_tasks_get_little_done() {
    let mut model = Model::new(2, 120);
    model.loads.fill(100);
    model.settle();
    (0..2).for_each(|member| model.lease(member).throttled = true);
    model.add(1);
    for _ in 0..100 {
        let slots = model.placement.slots.iter();
        model.loads = slots.map(|slot| if slot.primary == 2 { 2000 } else { 100 }).collect();
        model.report();
        model.plan();
    }
    let relieved = model.placement.slots.iter().filter(|slot| slot.primary == 2).count();
    assert!((33..=47).contains(&relieved), "{relieved}");
}

/// After a death, the downloads for new standbys throttle a member although its tasks miss nothing.
#[test]
fn one_very_busy_task_does_not_make_all_others_of_a_throttled_member_look_heavy() {
    let mut model = Model::new(3, 60);
    model.loads.fill(1000);
    let (busiest, _) = model.placement.primary_slots(0).next().unwrap();
    model.loads[busiest as usize] = 20_000;
    model.settle();
    model.lease(0).throttled = true;
    model.settle();
    assert_eq!(model.moves, 0);
}

/// Three members have 288 tasks, of which a few are far busier than the rest. One leaves and comes back.
/// A member with over 100 primaries or 205 replicas is throttled, and so is the one that came back whenever
/// `target_is_throttled` says so of the second. Gives each one's primaries and standbys two minutes later.
fn after_a_freeze(target_is_throttled: fn(u64) -> bool) -> [Vec<usize>; 2] {
    let (mut model, mut history) = (Model::new(3, 288), History::default());
    let count = |model: &Model, side: fn(&Slot) -> Option<u32>| {
        let of =
            |member| model.placement.slots.iter().filter(|it| side(it) == Some(member)).count();
        Vec::from_iter((0..3).map(of))
    };
    let counts =
        |model: &Model| [count(model, |it| Some(it.primary)), count(model, |it| it.standby)];
    model.loads = (0..288).map(|number| if number / 3 % 12 == 0 { 10_000 } else { 1000 }).collect();
    model.settle();
    let address = model.lease(2).address.clone();
    model.lease(2).revoked = true;
    model.settle();
    let id = MemberId { born: model.placement.version, random: 1 };
    model.leases.insert(id, Lease { address, ..new_lease() });
    for second in 0..120 {
        let [primaries, standbys] = counts(&model);
        for member in 0..model.placement.members.len() {
            let is_overfull = primaries[member] > 100 || primaries[member] + standbys[member] > 205;
            model.lease(member).throttled =
                is_overfull || member == 2 && target_is_throttled(second);
        }
        model.report();
        model.plan_at(&mut history, Instant::at(Duration::from_secs(second)));
    }
    counts(&model)
}

#[test]
fn a_member_that_comes_back_relieves_the_throttled_of_more_than_their_few_busiest_tasks() {
    let [primaries, standbys] = after_a_freeze(|_| false);
    assert!(primaries.iter().all(|&count| count <= 100), "{primaries:?}");
    assert!(standbys.iter().all(|&count| count <= 120), "{standbys:?}");
}

#[test]
fn it_does_so_although_the_backlogs_of_those_tasks_throttle_it_too() {
    let [primaries, _] = after_a_freeze(|second| second > 1);
    assert!(primaries.iter().all(|&count| count <= 102), "{primaries:?}");
}

#[test]
fn among_throttled_members_tasks_that_are_idle_for_a_minute_move_nothing() {
    let (mut model, mut history) = (Model::new(3, 288), History::default());
    model.loads.fill(1000);
    model.settle();
    (0..3).for_each(|member| model.lease(member).throttled = true);
    for sample in 0..30 {
        let is_idle = |slot: &Slot| slot.primary == 0 && (20..26).contains(&sample);
        let slots = model.placement.slots.iter();
        model.loads = slots.map(|slot| if is_idle(slot) { TASK_LOAD } else { 1000 }).collect();
        model.report();
        assert!(!model.plan_at(&mut history, Instant::at(HISTORY_INTERVAL * sample)));
    }
}

#[test]
fn slots_come_to_rest_beside_one_giant_although_more_of_them_would_throttle_a_member() {
    let (mut model, mut history) = (Model::new(3, 288), History::default());
    model.loads = (0..288).map(|number| if number == 0 { 200_000 } else { 1000 }).collect();
    model.settle();
    for second in 0..2400 {
        if second == 1800 {
            model.moves = 0;
        }
        for member in 0..3 {
            let slots = model.placement.slots.iter();
            let primaries = slots.filter(|slot| slot.primary == member as u32).count();
            model.lease(member).throttled = primaries > 110;
        }
        model.report();
        model.plan_at(&mut history, Instant::at(Duration::from_secs(second)));
    }
    assert_eq!(model.moves, 0, "slots still move after half an hour");
}

/// A member with over 110 primaries is throttled, but only in the first hour.
#[test]
fn a_day_after_its_relief_a_member_is_given_slots_for_the_sake_of_load_again() {
    let (mut model, mut history) = (Model::new(3, 288), History::default());
    model.loads = (0..288).map(|number| if number == 0 { 200_000 } else { 1000 }).collect();
    model.settle();
    let mut heaviest_percent = Vec::new();
    for hour in [0, 1, 26] {
        for sample in 360 * hour..360 * (hour + 1) {
            for member in 0..3 {
                let primaries = model.placement.primary_slots(member as u32).count();
                model.lease(member).throttled = hour == 0 && primaries > 110;
            }
            model.report();
            model.plan_at(&mut history, Instant::at(HISTORY_INTERVAL * sample));
        }
        heaviest_percent.push(model.heaviest_percent(|slot| slot.primary));
    }
    assert!(heaviest_percent[1] > 150 && heaviest_percent[2] < 130, "{heaviest_percent:?}");
}

#[test]
fn slots_come_to_rest_whatever_the_giants_and_the_count_that_throttles() {
    for (nodes, giants, most) in [(3, 1, 100), (3, 2, 130), (4, 1, 80), (6, 2, 55), (6, 3, 60)] {
        let (mut model, mut history) = (Model::new(nodes, 288), History::default());
        let load = |number| if number < giants { 200_000 } else { model.random.u64(500..1500) };
        model.loads = (0..288).map(load).collect();
        model.settle();
        let mut last_change = 0;
        for step in 0..720 {
            for member in 0..nodes {
                let primaries = model.placement.primary_slots(member as u32).count();
                model.lease(member).throttled = primaries > most;
            }
            model.report();
            if model.plan_at(&mut history, Instant::at(HISTORY_INTERVAL / 2 * step)) {
                last_change = step;
            }
        }
        assert!(last_change < 360, "{nodes} nodes, {giants} giants: step {last_change}");
    }
}

#[test]
fn a_move_for_balance_whose_target_stays_cold_is_called_off() {
    let mut model = Model::new(2, 12);
    model.loads.fill(1000);
    model.add(1);
    model.report();
    model.plan();
    let number = model.placement.slots.iter().position(|slot| slot.moving.is_some()).unwrap();
    let before = model.placement.slots[number];
    model.report();
    let lease = model.lease(before.primary as usize);
    (lease.warm, lease.overdue) = (vec![], vec![number as u32]);
    model.plan();
    assert_eq!(model.placement.slots[number], Slot { moving: None, ..before });
}

#[test]
fn a_slot_that_lacks_memory_goes_to_a_full_member_only_if_its_standbys_can_give_way() {
    let mut model = Model::new(3, 60);
    model.loads.fill(TASK_LOAD);
    model.settle();
    let number = model.placement.primary_slots(0).next().unwrap().0;
    (0..3).for_each(|member| model.lease(member).full = true);
    model.lease(0).refused = vec![number];
    for (has_standbys_to_evict, primary) in [(false, 0), (true, 2)] {
        model.lease(2).has_standbys_to_evict = has_standbys_to_evict;
        model.settle();
        assert_eq!(model.placement.slots[number as usize].primary, primary);
    }
}
