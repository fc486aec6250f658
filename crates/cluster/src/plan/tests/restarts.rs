//! Nodes that stop or die, and come back with their disks.

use super::*;

impl Model {
    fn stop(&mut self, member: usize, is_killed: bool) -> MemberEntry {
        let entry = self.placement.members[member].clone();
        if !is_killed {
            let lease = self.lease(member);
            (lease.draining, lease.is_restarting) = (true, true);
            self.settle();
            assert_eq!(self.placement.primary_slots(member as u32).count(), 0);
        }
        self.lease(member).revoked = true;
        self.settle();
        entry
    }
}

#[test]
fn a_rolling_restart_copies_nothing_and_leaves_every_role_as_it_was() {
    for percent_full in [30, 72] {
        for zones in [&[""][..], &["a", "b", "c"]] {
            let mut model = Model::with_disks(14, zones, percent_full);
            let before = model.routes();
            for _ in 0..14 {
                let stopped = model.stop(0, false);
                model.pass_minutes(1);
                model.start_like(&stopped);
                model.settle();
                assert!(model.routes() == before);
            }
            model.assert_even(125);
            assert_eq!(model.copies_since(&before), 0);
        }
    }
}

#[test]
fn the_stored_placement_grows_with_the_tasks_and_the_nodes_and_hardly_with_unused_slots() {
    let mut model = Model::with_disks(84, &["a", "b", "c"], 70);
    for is_killed in [false, true, false] {
        let stopped = model.stop(0, is_killed);
        model.start_like(&stopped);
        while model.plan() {
            let stored = model.placement.encode();
            assert!(Placement::read(&stored).unwrap() == model.placement);
            assert!(stored.len() < 600 * 10 + 84 * 50 + 5040, "{} bytes", stored.len());
            model.report();
        }
    }
}

#[test]
fn a_dead_node_is_replaced_at_once_and_still_gets_back_the_slots_that_are_on_its_disk() {
    for percent_full in [30, 72] {
        let (mut model, mut kept, mut all) = (Model::with_disks(14, &[""], percent_full), 0, 0);
        for _ in 0..14 {
            let before = model.routes();
            let killed = model.stop(0, true);
            assert_eq!(model.without_standby(), 0);
            model.start_like(&killed);
            model.settle();
            model.assert_even(125);
            for (old, new) in before.iter().zip(model.routes()) {
                all += usize::from(new.contains(&killed.address));
                kept += usize::from(new.contains(&killed.address) && old.contains(&killed.address));
            }
        }
        println!("{kept} of {all}");
        assert!(kept * 100 >= all * 95);
    }
}

#[test]
fn a_killed_node_that_is_back_before_its_lease_has_run_out_is_given_no_other_slots() {
    let mut model = Model::with_disks(6, &[""], 50);
    let before = model.routes();
    model.start_like(&model.placement.members[2].clone());
    model.settle();
    model.stop(2, true);
    assert!(model.routes() == before);
    assert_eq!(model.copies_since(&before), 0);
}

#[test]
fn the_slots_of_a_node_that_stays_away_get_new_standbys_although_planners_change() {
    let mut model = Model::with_disks(6, &[""], 50);
    model.stop(2, false);
    model.pass_minutes(9);
    assert!(model.without_standby() > 150);
    model.pass_minutes(4);
    assert_eq!((model.without_standby(), model.placement.absences.len()), (0, 0));
    model.assert_even(125);
}

#[test]
fn a_node_with_a_new_address_takes_the_place_of_one_that_is_away() {
    let mut model = Model::with_disks(6, &[""], 50);
    let mut expected = model.routes();
    let old = model.stop(2, false);
    model.start_like(&MemberEntry { address: "new".into(), ..old.clone() });
    model.settle();
    expected
        .iter_mut()
        .flatten()
        .filter(|it| **it == old.address)
        .for_each(|it| *it = "new".into());
    assert!(model.routes() == expected);
}

#[test]
fn a_second_node_can_stop_while_the_first_is_away() {
    let mut model = Model::with_disks(6, &[""], 50);
    let (before, first) = (model.routes(), model.stop(0, false));
    let lease = model.lease(0);
    (lease.draining, lease.is_restarting) = (true, true);
    let mut history = History::default();
    for second in 0..70 {
        assert!(second > 60 || model.copies_since(&before) == 0, "it did not wait for the first");
        model.report();
        model.plan_at(&mut history, Instant::at(Duration::from_secs(second)));
    }
    let stopped = [first, model.stop(0, false)];
    stopped.iter().for_each(|old| model.start_like(old));
    model.settle();
    assert_eq!((model.without_standby(), model.placement.absences.len()), (0, 0));
    model.assert_even(125);
}

#[test]
fn a_node_that_is_drained_for_good_is_not_waited_for() {
    let mut model = Model::with_disks(6, &[""], 50);
    model.lease(0).draining = true;
    model.settle();
    assert!(model.placement.slots.iter().all(|slot| slot.replicas().all(|member| member != 0)));
    model.stop(0, true);
    assert_eq!(model.without_standby(), 0);
}

#[test]
fn nodes_that_all_restart_at_once_keep_their_replicas() {
    for revoked_at_once in [14, 5, 1] {
        let mut model = Model::new(14, 5040);
        model.load(600);
        model.settle();
        let nodes = |model: &Model| -> Vec<BTreeSet<String>> {
            let address = |member| model.placement.address(member).to_owned();
            let of = |slot: &Slot| [slot.primary, slot.standby.unwrap()].map(address).into();
            model.placement.slots[..600].iter().map(of).collect()
        };
        let (before, dead) = (nodes(&model), model.placement.members.clone());
        for member in dead.iter().rev() {
            model.late.insert(member.id);
            let id = MemberId { born: model.placement.version, random: model.random.u64(..) };
            model.leases.insert(id, Lease { address: member.address.clone(), ..new_lease() });
        }
        for some in dead.chunks(revoked_at_once) {
            some.iter().for_each(|it| model.leases.get_mut(&it.id).unwrap().revoked = true);
            model.plan();
        }
        model.settle();
        let kept =
            before.iter().zip(nodes(&model)).map(|(old, new)| old.intersection(&new).count());
        let percent = kept.sum::<usize>() * 100 / 1200;
        assert!(percent >= 90, "{percent}% if {revoked_at_once} are revoked at once");
    }
}

#[test]
fn tasks_that_fall_idle_soon_after_a_node_has_joined_stay_where_they_are() {
    let (mut model, mut history) = (Model::new(2, 64), History::default());
    let slots_of =
        |member| Vec::from_iter(model.placement.primary_slots(member).map(|it| it.0 as usize));
    let (many, one) = (slots_of(0), slots_of(1)[0]);
    for sample in 0..30 {
        let load = if sample < 6 { 3 * TASK_LOAD } else { TASK_LOAD };
        // The other node cannot take any while they are busy.
        model.lease(1).holds_tasks_back = sample < 6;
        many[..6].iter().chain([&one]).for_each(|&number| model.loads[number] = load);
        model.report();
        assert!(!model.plan_at(&mut history, Instant::at(HISTORY_INTERVAL * sample)));
    }
}
