use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{Either, select};

use crate::actors::ensure_running;
use crate::faults;
use crate::machine::{Host, Stuck};
use crate::oracle::{convergence, teardown};
use crate::trace::{Trace, Violation};
use crate::world::World;

/// How one seed went.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The seed.
    pub seed: u64,
    /// The first violation, which ended the run.
    pub violation: Option<Violation>,
    /// Covers which task ran when, every message, and every object written.
    pub hash: u64,
    /// How much virtual time passed.
    pub simulated: Duration,
    /// How often each situation was reached.
    pub counts: BTreeMap<&'static str, u64>,
}

/// Runs one seed.
pub fn run(seed: u64) -> Outcome {
    simulate(seed, false)
}

/// As [`run`], and prints the plan and every event.
pub fn run_verbosely(seed: u64) -> Outcome {
    simulate(seed, true)
}

fn simulate(seed: u64, run_verbosely: bool) -> Outcome {
    let (alarm, violated) = oneshot::channel();
    let world = World::new(seed, Trace::new(alarm), run_verbosely);
    world.note(format_args!("{:?}", world.plan));
    let until_violated = async {
        match select(violated, pin!(story(&world))).await {
            Either::Left((violation, _)) => violation.ok(),
            Either::Right(((), mut violated)) => violated.try_recv().ok().flatten(),
        }
    };
    let ending = catch_unwind(AssertUnwindSafe(|| world.executor.run(until_violated)));
    let simulated = world.executor.now();
    let failure =
        |kind, detail: &str| Some(Violation { kind, detail: detail.into(), at: simulated });
    let violation = match ending {
        Ok(Ok(violation)) => violation,
        Ok(Err(Stuck::Livelock)) => {
            failure("livelock", "tasks keep running while time stands still")
        }
        Ok(Err(Stuck::Deadlock)) => failure("deadlock", "nothing is left to happen"),
        Err(panic) => {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            failure("panic", text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default())
        }
    };
    let hash = world.trace.hash() ^ world.executor.schedule_hash();
    world.operator.close();
    world.executor.shut_down();
    Outcome { seed, violation, hash, simulated, counts: world.trace.counts() }
}

async fn story(world: &Arc<World>) {
    let nodes = (0..world.plan.nodes).map(Host::Node);
    let workers = (0..world.plan.workers).map(Host::Worker);
    nodes.chain(workers).chain([Host::Operator]).for_each(|host| ensure_running(world, host));
    if world.plan.has_half_working_nodes {
        world.simulator.detach(crate::half_working::run(world.clone(), world.active.add_one()));
    }
    if world.plan.node.cluster.may_upgrade {
        crate::upgrade::go_back_to_an_earlier_format(world).await;
    }
    faults::run_nemesis(world).await;
    convergence::check(world).await;
    teardown::drop_before_a_restart(world).await;
}
