//! The plan alone, against members that do at once whatever it asks.

use super::*;
use crate::format::seal;

struct Model {
    placement: Placement,
    leases: BTreeMap<MemberId, Lease>,
    loads: Vec<u64>,
    random: fastrand::Rng,
    /// Changes of holder among the slots in use.
    moves: usize,
}

impl Model {
    fn new(nodes: usize, slots: usize) -> Self {
        let (placement, leases) = Default::default();
        let random = fastrand::Rng::with_seed(1);
        let mut model = Self { placement, leases, loads: vec![0; slots], random, moves: 0 };
        model.add(nodes);
        model.settle();
        model
    }

    fn add(&mut self, nodes: usize) {
        for _ in 0..nodes {
            let id = MemberId { born: self.placement.version, random: self.random.u64(..) };
            self.leases.insert(id, Lease { address: id.to_string(), ..Lease::default() });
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

    fn lease(&mut self, seat: usize) -> &mut Lease {
        self.leases.get_mut(&self.placement.seats[seat].id).unwrap()
    }

    fn report(&mut self) {
        for lease in self.leases.values_mut() {
            (lease.acted_on, lease.loads, lease.warm) = (self.placement.version, [].into(), vec![]);
        }
        for number in 0..self.placement.slots.len() {
            let (slot, load) = (self.placement.slots[number], self.loads[number]);
            let lease = self.lease(slot.holder as usize);
            lease.loads.insert(number as u32, load);
            lease.warm.extend(slot.moving.map(|_| number as u32));
        }
    }

    fn plan(&mut self) -> bool {
        let reports = self.leases.iter().map(|(&id, lease)| (id, Report { lease, late: false }));
        let next = plan(&self.placement, &reports.collect(), self.loads.len() as u32);
        let Some(next) = next else { return false };
        assert_eq!(next.check(), Ok(()));
        let moved = |&(slot, &load): &(&Slot, &u64)| slot.since == next.version && load > 0;
        self.moves += next.slots.iter().zip(&self.loads).filter(moved).count();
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
        let mut totals = vec![0; self.placement.seats.len()];
        for (slot, load) in self.placement.slots.iter().zip(&self.loads) {
            totals[side(slot) as usize] += load;
        }
        totals.iter().max().unwrap() * 100 * totals.len() as u64 / totals.iter().sum::<u64>()
    }

    fn assert_even(&self, percent: u64) {
        let holders = self.heaviest_percent(|slot| slot.holder);
        let standbys = self.heaviest_percent(|slot| slot.standby.unwrap());
        assert!(
            holders <= percent && standbys <= percent,
            "{holders}% and {standbys}% of the mean"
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
fn a_dead_nodes_slots_go_to_their_standbys_which_are_all_the_others() {
    let mut model = Model::new(5, 4096);
    model.loads[..600].fill(1000);
    model.settle();
    let before = model.placement.clone();
    model.lease(4).revoked = true;
    assert!(model.plan());
    let mut inherited = [0; 4];
    for (number, slot) in before.held_by(4).filter(|&(number, _)| number < 600) {
        let next = model.placement.slots[number as usize];
        assert_eq!(Some(next.holder), slot.standby);
        assert!(next.standby.is_some() && next.since > slot.since);
        inherited[next.holder as usize] += 1;
    }
    assert_eq!(inherited, [30; 4]);
}

#[test]
fn a_slot_waits_for_its_target_to_be_warm_and_then_for_its_release() {
    let mut model = Model::new(2, 1);
    model.loads[0] = 1000;
    model.lease(0).draining = true;
    for phase in [Phase::WarmingHolder, Phase::Releasing] {
        model.report();
        assert!(model.plan());
        assert!(!model.plan(), "it went on without the holder's word");
        let slot = model.placement.slots[0];
        assert_eq!((slot.holder, slot.moving.unwrap().phase()), (0, phase));
    }
    model.settle();
    assert_eq!(model.placement.slots[0].holder, 1);
}

#[test]
fn a_member_that_has_left_is_never_admitted_again() {
    let mut model = Model::new(2, 8);
    let id = model.placement.seats[1].id;
    model.lease(1).revoked = true;
    model.settle();
    model.leases.get_mut(&id).unwrap().revoked = false;
    assert_eq!(model.settle(), 0);
    assert_eq!(model.placement.seat_of(id), None);
}

#[test]
fn a_thousand_nodes_with_a_hundred_thousand_partitions_settle_in_few_placements() {
    let mut model = Model::new(1000, 16384);
    model.load(33_334);
    let placements = model.settle();
    let size_bytes = seal(&model.placement).len();
    println!("{placements} placements, {} moves, {size_bytes} bytes", model.moves);
    model.assert_even(120);
    assert!(placements <= 20 && model.moves <= 3000 && size_bytes < 300_000);

    (0..10).for_each(|seat| model.lease(seat * 100).revoked = true);
    model.add(10);
    let placements = model.settle();
    println!("{placements} placements, {} moves", model.moves);
    model.assert_even(120);
    assert!(placements <= 20 && model.moves <= 1000);
}
