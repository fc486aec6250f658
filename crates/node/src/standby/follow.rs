//! Loads a manifest update from the primary, as its standby or its move target.

use futures::TryFutureExt;
use tidemark_env::Env;
use tidemark_protocol::{Refusal, wire};
use tidemark_tree::Forest;

use crate::constants::FOLLOW_TIMEOUT;
use crate::refusals::{refusal, with_storage_timeout};
use crate::registry::Registry;

pub(crate) async fn follow(
    env: &Env,
    forest: &Forest,
    registry: &Registry,
    follow: wire::Follow,
) -> Result<wire::Followed, Refusal> {
    let replica = registry.named(follow.partition.as_ref())?;
    let (tree, update) = (&replica.tree, follow.manifest_update);
    replica.has_warmed_up.lock().get_or_insert(false);
    tree.set_heat_report(follow.heat_report);
    let load = async {
        match (follow.is_move_target, follow.last) {
            (false, _) => tree.follow(update).await,
            (true, false) => tree.follow_as_move_target(update).await,
            (true, true) => tree.follow_handover(update).await,
        }
    };
    let load = load.inspect_err(|error| registry.note_failure(&replica.id.task, error));
    with_storage_timeout(env, FOLLOW_TIMEOUT, load.map_err(refusal)).await?;
    let warm = tree.is_warm();
    if warm {
        *replica.has_warmed_up.lock() = Some(true);
    }
    Ok(wire::Followed {
        warm,
        disk_percent: forest.disk_percent(),
        lacking_bytes: tree.lacking_bytes(),
        keeps_manifest: true,
    })
}
