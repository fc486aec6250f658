//! Members on a copy of a live cluster's objects, in virtual time.

#[expect(dead_code, reason = "the faults are for other tests")]
mod world;

use world::{Faults, World};

/// Two nodes on the copy, which is still empty.
fn copy_of(original: &World) -> World {
    let mut copy = World::new(0);
    copy.env = original.env.clone();
    (0..2).for_each(|node| copy.start_at(format!("copy-{node}")));
    copy
}

fn sync(original: &World, copy: &World, wanted: impl Fn(&str) -> bool) {
    let objects = original.store.lock().objects.clone();
    copy.store.lock().objects.extend(objects.into_iter().filter(|(path, _)| wanted(path)));
}

/// Runs both, and checks at every tick that the copy's members name none of the original's.
async fn run(original: &mut World, copy: &World, ticks: u32) {
    for _ in 0..ticks {
        original.tick().await;
        for member in copy.nodes.iter().map(|node| &node.member) {
            let mut named = member.status().members;
            for task in original.tasks.iter().map(|task| &task.id) {
                let route = member.route(task);
                named.extend([route.primary, route.standby].into_iter().chain(route.members));
                named.extend(member.followers(task).into_iter().chain(member.move_target(task)));
            }
            assert_eq!(named.iter().find(|address| address.starts_with("node")), None);
        }
    }
}

fn assert_both_serve(original: &World, copy: &World) {
    original.assert_settled();
    assert!(copy.nodes.iter().all(|node| node.member.status().members.len() == 2));
}

#[tokio::test(start_paused = true)]
async fn members_on_a_copy_name_none_of_the_original_whenever_it_is_synced_again() {
    for seed in 0..16 {
        let mut original = World::running(seed, 3, 6).await;
        let copy = copy_of(&original);
        sync(&original, &copy, |_| true);
        // Its versions pass the copy's, and it gains a member that the copy has never seen.
        original.start(1);
        run(&mut original, &copy, 50 * seed as u32 + 300).await;
        sync(&original, &copy, |_| true);
        run(&mut original, &copy, 1500).await;
        assert_both_serve(&original, &copy);
    }
}

#[tokio::test(start_paused = true)]
async fn members_on_a_copy_wait_for_as_long_as_any_lease_keeps_being_synced() {
    let mut original = World::running(1, 3, 6).await;
    let (copy, member) = (copy_of(&original), original.members().remove(0));
    sync(&original, &copy, |_| true);
    for _ in 0..30 {
        run(&mut original, &copy, 100).await;
        sync(&original, &copy, |path| path.ends_with(&member));
    }
    assert!(!copy.nodes.iter().any(|node| node.member.is_admitted()));
    run(&mut original, &copy, 1500).await;
    assert_both_serve(&original, &copy);
}

/// Its lease keeps arriving, from before the copy's first placement or from after it.
#[tokio::test(start_paused = true)]
async fn a_node_that_waits_to_join_the_original_is_not_admitted_to_the_copy() {
    for wait_ticks in [250, 350, 400, 1000] {
        let mut original = World::running(1, 3, 6).await;
        let copy = copy_of(&original);
        sync(&original, &copy, |_| true);
        let known = original.members();
        original.nodes.iter().for_each(|node| node.paused.set(true));
        original.start(1);
        run(&mut original, &copy, 100).await;
        let joiner = original.members().remove(3);
        assert!(!joiner.is_empty() && !known.contains(&joiner));
        let mut leases = Vec::new();
        for _ in 0..2 {
            let path = format!("cluster/leases/{joiner}");
            leases.push((path.clone(), original.store.lock().objects[&path].clone()));
            run(&mut original, &copy, 120).await;
        }
        run(&mut original, &copy, wait_ticks - 250).await;
        for lease in leases.iter().cycle().take(10) {
            copy.store.lock().objects.extend([lease.clone()]);
            run(&mut original, &copy, 50).await;
        }
        run(&mut original, &copy, 1500).await;
        assert!(copy.nodes.iter().all(|node| node.member.status().members.len() == 2));
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the original's members have given up")]
async fn a_node_on_a_synced_copy_stops_no_original_in_an_outage_of_reads() {
    let mut original = World::running(1, 2, 6).await;
    let mut copy = World::new(0);
    (copy.env, copy.network) = (original.env.clone(), original.network.clone());
    copy.start_at("copy".into());
    for second in 0..40 {
        sync(&original, &copy, |_| true);
        original.set_faults(Faults { reads_fail: second >= 20, ..Faults::default() });
        original.run(1).await;
        let are_members = original.nodes.iter().all(|node| node.member.is_admitted());
        assert!(are_members || second >= 20, "they left before the outage");
        assert!(are_members, "the original's members have given up");
    }
}
