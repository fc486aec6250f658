//! One request to the bucket or the log, with its latency and its faults.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;

use crate::machine::{Host, Process, Trouble};
use crate::world::World;

/// How long a caller waits in silence.
const TIMEOUT: Duration = Duration::from_secs(8);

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
        .nature
        .detach(async move { drop(sender.send(travel(&shared, from, service, request).await)) });
    caller.env().timeout(TIMEOUT, answer).await.ok()?.ok()?
}

async fn travel<T>(
    world: &World,
    from: Host,
    service: Host,
    request: impl FnOnce(&World) -> T,
) -> Option<T> {
    let strikes = |trouble, times| world.troubles.has(trouble) && world.dice.one_in(times);
    world.sleep(latency(world, service)).await;
    if world.troubles.has(Trouble::Cut(from, service)) {
        world.sleep(TIMEOUT).await;
        return None;
    }
    let throttled = world.troubles.has(Trouble::Throttling(service)) && !world.dice.one_in(4);
    if throttled
        || world.troubles.has(Trouble::Down(service))
        || strikes(Trouble::Flaky(service), 4)
    {
        return None;
    }
    if strikes(Trouble::Late(service), 6) {
        let _storm = world.storm.prolong();
        world.sleep(world.dice.millis(2_000..40_000)).await;
        world.trace.count("request carried out late");
    }
    let answer = request(world);
    world.sleep(latency(world, service)).await;
    if world.troubles.has(Trouble::Cut(service, from)) {
        world.sleep(TIMEOUT).await;
        return None;
    }
    if strikes(Trouble::LosingAnswers(service), 3) {
        world.trace.count("answer lost");
        return None;
    }
    Some(answer)
}

fn latency(world: &World, service: Host) -> Duration {
    if world.troubles.has(Trouble::Slow(service)) {
        return world.dice.millis(50..1_800);
    }
    let plan = &world.plan;
    world.dice.latency(if service == Host::Log { plan.log_latency } else { plan.bucket_latency })
}
