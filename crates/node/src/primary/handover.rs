//! The last step of a planned move: the move target loads the last manifest before it takes over.
//!
//! The floor never waits for a move target, so the target may be below it all through its warm-up.
//! But a release ends the flushes, and then one manifest update is enough to catch up. Until the
//! target has answered, the placement still names this node, which goes on serving the owner's reads.

use tidemark_protocol::wire::{Follow, request};
use tidemark_rpc::Lane;

use super::PrimaryPartition;
use crate::constants::HANDOVER_TIMEOUT;
use crate::membership::Membership;

pub(super) async fn hand_over(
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
    });
    if let Err(error) = member.call(move_target, Lane::Bulk, follow, HANDOVER_TIMEOUT).await {
        tracing::info!(partition = %primary.id, move_target, "handing over to a node that may be behind: {error}");
    }
    primary.state().hands_over = false;
    member.renew_now();
}
