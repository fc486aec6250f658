//! One request to the bucket or the log, with its latency and its faults.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;

use crate::constants::REMOTE_CALL_TIMEOUT;
use crate::machine::{Host, Outage, Process};
use crate::world::World;

/// Has `service` carry out `request`. After `None` it may have been carried out, or may yet be.
/// Once sent, a request survives its caller.
pub(super) async fn call<T: Send + 'static>(
    world: &Arc<World>,
    caller: &Process,
    service: Host,
    request: impl FnOnce(&World) -> T + Send + 'static,
) -> Option<T> {
    let (sender, answer) = oneshot::channel();
    let (shared, from) = (world.clone(), caller.host);
    world
        .simulator
        .detach(async move { drop(sender.send(travel(&shared, from, service, request).await)) });
    caller.env().timeout(REMOTE_CALL_TIMEOUT, answer).await.ok()?.ok()?
}

async fn travel<T>(
    world: &World,
    from: Host,
    service: Host,
    request: impl FnOnce(&World) -> T,
) -> Option<T> {
    let strikes = |outage, times| world.outages.has(outage) && world.rng.one_in(times);
    world.sleep(latency(world, service)).await;
    if world.outages.has(Outage::Cut(from, service)) {
        world.sleep(REMOTE_CALL_TIMEOUT).await;
        return None;
    }
    let throttled = world.outages.has(Outage::Throttling(service)) && !world.rng.one_in(4);
    if throttled || world.outages.has(Outage::Down(service)) || strikes(Outage::Flaky(service), 4) {
        return None;
    }
    if strikes(Outage::Late(service), 6) {
        let _active = world.active.add_one();
        world.sleep(world.rng.millis(2_000..40_000)).await;
        world.trace.count("request carried out late");
    }
    let answer = request(world);
    world.sleep(latency(world, service)).await;
    if world.outages.has(Outage::Cut(service, from)) {
        world.sleep(REMOTE_CALL_TIMEOUT).await;
        return None;
    }
    if strikes(Outage::LosingAnswers(service), 3) {
        world.trace.count("answer lost");
        return None;
    }
    Some(answer)
}

fn latency(world: &World, service: Host) -> Duration {
    if world.outages.has(Outage::Slow(service)) {
        return world.rng.millis(50..1_800);
    }
    let plan = &world.plan;
    world.rng.latency(if service == Host::Log { plan.log_latency } else { plan.bucket_latency })
}
