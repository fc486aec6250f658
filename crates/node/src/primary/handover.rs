//! The last step of a planned move: the move target loads the last manifest before it takes over.
//!
//! The floor never waits for a move target, so the target may be below it all through its warm-up.
//! But a release ends the flushes, and then one manifest update is enough to catch up. Until the
//! target has answered, the placement still names this node, which goes on serving the owner's reads.
//! A target that is still downloading files is asked again for some seconds, since segments wait meanwhile.

use tidemark_env::Env;
use tidemark_protocol::wire::{Follow, reply, request};
use tidemark_rpc::Lane;

use super::PrimaryPartition;
use crate::constants::{HANDOVER_POLL_INTERVAL, HANDOVER_TIMEOUT, LONGEST_HANDOVER};
use crate::membership::Membership;

pub(super) async fn hand_over(
    env: &Env,
    member: &Membership,
    primary: &PrimaryPartition,
    move_target: &String,
) {
    primary.writer.stop();
    let manifest_update = primary.writer.manifest_update().borrow().bytes.clone();
    let is_ready = || primary.ready_followers().is_some_and(|ready| ready.contains(move_target));
    if manifest_update.is_empty() || is_ready() {
        primary.state().hands_over = false;
        return;
    }
    let follow = request::Body::Follow(Follow {
        partition: Some(primary.id.to_wire()),
        manifest_update,
        is_move_target: true,
        last: true,
        heat_report: Default::default(),
    });
    let began = env.now();
    while member.released_to(&primary.id.task).as_ref() == Some(move_target) {
        let lacking_bytes = match member
            .call(move_target, Lane::Bulk, follow.clone(), HANDOVER_TIMEOUT)
            .await
        {
            Ok(reply::Body::Followed(followed)) if !followed.warm => followed.lacking_bytes,
            Ok(_) => break,
            Err(error) => {
                tracing::info!(partition = %primary.id, move_target, "handing over to a node that may be behind: {error}");
                break;
            }
        };
        if env.now() - began >= LONGEST_HANDOVER {
            tracing::info!(partition = %primary.id, move_target, lacking_bytes, "handing over to a node that still lacks files");
            break;
        }
        env.sleep(HANDOVER_POLL_INTERVAL).await;
    }
    primary.state().hands_over = false;
    member.renew_now();
}
