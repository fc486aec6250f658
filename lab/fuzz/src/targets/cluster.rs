//! Leases and the placement, overwritten under running members.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::future::BoxFuture;
use tidemark_cluster::{Config, Host, Member, ProbeOutcome, Role, TaskReport};
use tidemark_env::Env;
use tidemark_protocol::TaskId;
use tidemark_protocol::wire::Probe;
use xxhash_rust::xxh3::xxh3_64;

use crate::memory_bucket::MemoryBucket;
use crate::{Round, mutation, protobuf_mutation};

const LEASE: Duration = Duration::from_secs(4);
const ADDRESSES: [&str; 4] = ["a:1", "b:1", "c:1", "d:1"];
const TASKS: u32 = 6;

/// Reports uneven and growing work, so that leases carry loads and the planner moves slots.
struct Busy(Env);

impl Host for Busy {
    fn probe(&self, _: u64, _: &str, _: Probe, _: Duration) -> BoxFuture<'_, ProbeOutcome> {
        Box::pin(std::future::ready(ProbeOutcome::Refused))
    }

    fn report(&self, _: &dyn Fn(&TaskId) -> bool) -> Vec<TaskReport> {
        let elapsed_ms = (self.0.now() - Default::default()).as_millis() as u64;
        let report = |task: TaskId| TaskReport {
            work: elapsed_ms << task.index,
            size: elapsed_ms << task.index,
            stored_bytes: 0,
            unfilled_bytes: 0,
            storage_gets_queued: false,
            warm_on: ADDRESSES.map(String::from).into(),
            task,
        };
        tasks().map(report).collect()
    }

    fn pending_loads(&self) -> u64 {
        0
    }
}

fn tasks() -> impl Iterator<Item = TaskId> {
    (0..TASKS).map(|index| TaskId::new("job", index).unwrap())
}

/// No member ever believes a corrupt object.
pub async fn run(round: &mut Round) {
    let check = |members: &[Member]| {
        for task in tasks() {
            let writes = |member: &&Member| matches!(member.role(&task), Role::Primary(term) if member.may_write(&task, term));
            assert!(members.iter().filter(writes).count() <= 1, "a task has two primaries");
            for route in members.iter().map(|member| member.route(&task)) {
                assert!(route.members.iter().all(|address| ADDRESSES.contains(&&address[..])));
            }
        }
    };
    overwrite(round, mutation::mutate, check).await;
}

/// An object with a valid checksum may say anything, but must not crash a member.
pub async fn checksummed(round: &mut Round) {
    let mutate = |random: &mut Rng, object: &mut Vec<u8>| {
        let mut message = object[1..object.len() - 8].to_vec();
        protobuf_mutation::mutate(random, &mut message);
        object.splice(1.., message);
        object.extend(xxh3_64(object).to_le_bytes());
    };
    let ask = |members: &[Member]| {
        for (member, task) in members.iter().cycle().zip(tasks()) {
            drop((
                member.role(&task),
                member.route(&task),
                member.followers(&task),
                member.status(),
            ));
        }
    };
    overwrite(round, mutate, ask).await;
}

/// An input counts as accepted if the members are still acting on a new placement after it.
async fn overwrite(round: &mut Round, mutate: fn(&mut Rng, &mut Vec<u8>), check: fn(&[Member])) {
    let (env, bucket) = (Env::seeded(round.random.u64(..)), MemoryBucket::default());
    let join = |at: usize| {
        let config = Config { lease: LEASE, slots: 8, ..Config::new(ADDRESSES[at].into()) };
        let bundles = tidemark_bundle::Bundles::new(env.clone(), &bucket.storage(&env));
        Member::join(
            env.clone(),
            bucket.storage(&env),
            config,
            Arc::new(Busy(env.clone())),
            bundles,
        )
    };
    let mut members: Vec<_> = (0..ADDRESSES.len()).map(join).collect();
    env.sleep(LEASE).await;
    let mut replaced = None;
    while round.wants_input() {
        let (random, before) = (&mut round.random, members[0].status().placement_version);
        if random.u32(..4) == 0 {
            let at = random.usize(..members.len());
            members[at] = join(at);
        }
        {
            // What nobody has overwritten is put back, or one bad placement would end all planning.
            let mut objects = bucket.0.lock();
            if let Some((path, good, bad)) = replaced.take()
                && objects.get(&path) == Some(&bad)
            {
                objects.insert(path, good);
            }
            // The leases, and then the placement.
            let count = objects.keys().filter(|path| path.starts_with("cluster/")).count();
            let at = if random.bool() { count - 1 } else { random.usize(..count) };
            let (path, object) = objects.iter_mut().nth(at).unwrap();
            let mut bytes = object.to_vec();
            mutate(random, &mut bytes);
            let good = std::mem::replace(object, bytes.into());
            replaced = Some((path.clone(), good, object.clone()));
        }
        env.sleep(LEASE / random.u32(1..8)).await;
        check(&members);
        round.note(members[0].status().placement_version != before);
    }
}
