//! Standbys in other zones, and the loss of a zone.

use super::*;

const ZONES: &[&str] = &["a", "b", "c"];

impl Model {
    fn slots_within_one_zone(&self) -> usize {
        let zone = |member: u32| &self.placement.members[member as usize].zone;
        let slots = self.placement.slots.iter();
        slots.filter(|slot| slot.standby.map(zone) == Some(zone(slot.primary))).count()
    }

    /// Its members fall silent together, and are revoked one by one.
    fn lose(&mut self, zone: &str) -> Vec<MemberEntry> {
        let mut lost = self.placement.members.clone();
        lost.retain(|member| member.zone == zone);
        self.late.extend(lost.iter().map(|member| member.id));
        for member in &lost {
            self.leases.get_mut(&member.id).unwrap().revoked = true;
            self.settle();
        }
        lost
    }
}

#[test]
fn no_standby_is_in_its_primarys_zone_as_nodes_join_drain_and_die() {
    for zones in [ZONES, &ZONES[..2]] {
        let mut model = Model::with_disks(6, zones, 30);
        for (number, like) in model.placement.members.clone().into_iter().enumerate() {
            model.start_like(&MemberEntry { address: format!("new-{number}"), ..like });
        }
        for change in 0..3 {
            model.lease(0).draining = change > 0;
            (model.lease(1).revoked, model.lease(1).restart_timeout_ms) = (change > 1, 0);
            for _ in 0..60 {
                model.report();
                model.plan();
                assert_eq!(model.slots_within_one_zone(), 0, "{zones:?}, change {change}");
            }
            if change == 0 {
                model.assert_even(120);
            }
        }
        assert_eq!((model.settle(), model.without_standby()), (0, 0));
        assert!(model.placement.slots.iter().all(|slot| slot.replicas().all(|it| it != 0)));
    }
}

#[test]
fn nodes_that_are_given_zones_move_only_the_standbys_that_share_one() {
    let mut model = Model::with_disks(15, &[""], 60);
    let before = model.routes();
    (0..15).for_each(|member| model.lease(member).zone = ZONES[member % 3].into());
    model.plan();
    let shared = model.placement.slots[..600].iter();
    let shared = shared.filter(|slot| slot.primary % 3 == slot.standby.unwrap() % 3).count();
    model.settle();
    assert_eq!((model.slots_within_one_zone(), model.moves), (0, 0));
    assert!((shared..shared * 12 / 10).contains(&model.copies_since(&before)));
}

#[test]
fn nodes_that_are_all_in_one_zone_have_standbys() {
    assert_eq!(Model::with_disks(3, &["a"], 30).without_standby(), 0);
}

#[test]
fn a_lost_zones_replicas_are_not_rebuilt_without_room_and_it_gets_its_roles_back() {
    for restart_timeout_ms in [0, 600_000] {
        let mut model = Model::with_disks(15, ZONES, 80);
        model.leases.values_mut().for_each(|it| it.restart_timeout_ms = restart_timeout_ms);
        let before = model.routes();
        let lost = model.lose("b");
        model.pass_minutes(90);
        for member in &lost {
            model.start_like(member);
            model.pass_minutes(1);
        }
        assert_eq!(model.copies_since(&before), 0);
        assert!(model.routes() == before);
    }
}

#[test]
fn a_lost_zones_replicas_are_rebuilt_as_far_as_there_is_room() {
    let mut model = Model::with_disks(15, ZONES, 64);
    model.lose("b");
    model.pass_minutes(30);
    assert!((1..400 * 2 / 3).contains(&model.without_standby()));
    assert!(model.fullest_percent() <= 90, "{}%", model.fullest_percent());
    for zone in ["a", "c", "a", "c"] {
        let address = format!("new-{}", model.leases.len());
        let like = model.placement.members[0].clone();
        model.start_like(&MemberEntry { address, zone: zone.into(), ..like });
    }
    model.pass_minutes(10);
    assert_eq!((model.without_standby(), model.slots_within_one_zone()), (0, 0));
    assert!(model.fullest_percent() <= 90, "{}%", model.fullest_percent());
}
