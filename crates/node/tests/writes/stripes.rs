//! A node on several buckets, of which one is cut off for a while.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tidemark_env::Env;
use tidemark_node::Config;
use tidemark_protocol::Reason;
use tidemark_protocol::wire::{self, request};
use tidemark_storage::{Bucket, Storage, Striped};

use super::early_flushes::open;
use super::shared_link::{SharedLink, random_row};
use crate::{Rig, keys, segment};

const CUT: Duration = Duration::from_secs(120);

/// Sends a row each second until `time` is over, as an owner would, and gives the durable offset.
async fn write(rig: &Rig, next: &mut u64, time: Duration) -> Option<u64> {
    let (until, mut durable) = (rig.env.now() + time, None);
    while rig.env.now() < until {
        let append = segment(1, *next, *next + 1, &[&format!("{next:04}")], 10);
        let append = rig.append(wire::Append { flush: true, ..append });
        match rig.env.timeout(Duration::from_secs(10), append).await {
            Ok(None) => *next += 1,
            Ok(Some(Reason::WrongOffset)) => {
                *next = rig.describe().await.map_or(*next, |it| it.applied)
            }
            Ok(Some(reason)) => assert!(!matches!(reason, Reason::Corrupt | Reason::UnknownStore)),
            Err(_) => {}
        }
        rig.env.sleep(Duration::from_secs(1)).await;
        if let Ok(Ok(description)) = rig.env.timeout(Duration::from_secs(1), rig.describe()).await {
            assert!(durable <= Some(description.durable));
            durable = Some(description.durable);
        }
    }
    durable
}

/// The bucket may have the lease, the placement, a seal, or only bundles and files. Its requests fail, or
/// hang for good.
#[tokio::test(start_paused = true)]
async fn nothing_is_lost_while_one_bucket_is_cut_off_and_writes_go_on_afterwards() {
    for (cut, hangs) in (0..6).flat_map(|cut| [(cut, false), (cut, true)]) {
        let env = Env::seeded(1);
        let links = [(); 6].map(|()| SharedLink::new(&env, 1 << 30));
        let stripes = links.iter().map(|link| link.clone() as Arc<dyn Bucket>).collect();
        let storage =
            Storage::new(env.clone(), Arc::new(Striped::join(&env, stripes).await.unwrap()));
        let (rig, mut next) = (Rig::start(env.clone(), storage).await, 0);
        rig.open(1, 0).await;
        write(&rig, &mut next, Duration::from_secs(10)).await;
        let set_cut = |is_cut: bool| match hangs {
            true => links[cut].latency_ms.store(u64::from(is_cut) << 30, Relaxed),
            false => links[cut].is_down.store(is_cut, Relaxed),
        };
        set_cut(true);
        write(&rig, &mut next, CUT).await;
        set_cut(false);
        let sent = next;
        let durable = write(&rig, &mut next, 2 * CUT).await.unwrap();
        assert!(durable > sent + 60, "bucket {cut}: {durable} is durable, and {sent} was sent");

        let rig = rig.crash().await;
        let answer = rig.read_at(durable).await.unwrap();
        let written = Vec::from_iter((0..answer.offset).map(|offset| format!("{offset:04}")));
        assert_eq!(keys(&answer), written);
    }
}

/// That bucket still takes heartbeats, which are empty. It has neither the node's bundles nor its lease.
#[tokio::test(start_paused = true)]
async fn a_bucket_that_is_slow_to_take_files_holds_up_only_the_partitions_that_met_it_first() {
    const TASKS: u32 = 100;
    const COMMITS: u64 = 20;
    let env = &Env::seeded(1);
    let links = [(); 16].map(|()| SharedLink::new(env, 1 << 30));
    let stripes = links.iter().map(|link| link.clone() as Arc<dyn Bucket>).collect();
    let storage = Storage::new(env.clone(), Arc::new(Striped::join(env, stripes).await.unwrap()));
    let mut config = Config::new("node".into());
    config.tree.piece_bytes = 0;
    let rig = Rig::start_as(config, env.clone(), storage.clone(), None).await;
    let partitions = join_all((0..TASKS).map(|task| open(&rig, task))).await;
    let mut needed = vec![storage.stripe_of("cluster/placement")];
    for folder in ["bundles", "twins", "cluster/leases"] {
        needed.extend(
            storage.list(folder).await.unwrap().iter().map(|it| storage.stripe_of(&it.path)),
        );
    }
    links[(0..).find(|it| !needed.contains(it)).unwrap()].bytes_per_s.store(0, Relaxed);
    let is_held_up = async |partition: Option<wire::Partition>| {
        for offset in 0..COMMITS {
            let append = random_row(env, 0, offset..offset + 1, 1000);
            let append = wire::Append { partition: partition.clone(), flush: true, ..append };
            assert_eq!(rig.append(append).await, None);
            env.sleep(Duration::from_secs(5)).await;
        }
        let describe = wire::Describe { partition, from_memory: true, ..Default::default() };
        rig.description(request::Body::Describe(describe)).await.unwrap().durable < COMMITS - 1
    };
    let held_up =
        join_all(partitions.into_iter().map(is_held_up)).await.into_iter().filter(|&it| it).count();
    assert!((1..TASKS as usize / 5).contains(&held_up), "{held_up}");
}
