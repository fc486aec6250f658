//! The last step of a planned move: the move target loads the primary's last manifest before it takes over.
//!
//! The floor never waits for a move target, so one may be below it all through its warm-up. But a release
//! ends the flushes, and then a single request brings the move target level. Until it has answered, the
//! placement still names this node, which goes on serving the owner's reads.

use std::time::Duration;

use tidemark_cluster::Role;
use tidemark_protocol::wire::{Follow, request};
use tidemark_rpc::Lane;

use super::PrimaryPartition;

/// A move target answers within 2 s, warm or not. So only one that is dead or cut off takes this long.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);

impl PrimaryPartition {
    /// The followers that a move need not wait for. `None` once it has no say in any move.
    pub fn ready_followers(&self) -> Option<Vec<String>> {
        // Asked of the placement, since this holding's own task may not have seen the release yet.
        let is_released = self.context.member.role(&self.id.task) != Role::Primary(self.tenure);
        let state = self.state();
        let durable = state.ledger.durable();
        let least = is_released.then_some((durable.incarnation, durable.offset));
        let ready = state.followers.iter().filter(|(_, it)| it.caught_up && it.loaded >= least);
        (!state.ended || state.hands_over).then(|| ready.map(|(at, _)| at.clone()).collect())
    }

    pub(super) async fn hand_over(&self, move_target: &String) {
        self.writer.stop();
        let (context, manifest_update) =
            (&self.context, self.writer.manifest_update().borrow().bytes.clone());
        if manifest_update.is_empty()
            || self.ready_followers().is_some_and(|ready| ready.contains(move_target))
        {
            self.state().hands_over = false;
            return;
        }
        let follow = Follow {
            partition: Some(self.id.to_wire()),
            manifest_update,
            is_move_target: true,
            last: true,
        };
        let follow = request::Body::Follow(follow);
        if let Err(error) =
            context.call_member(move_target, Lane::Bulk, follow, HANDOVER_TIMEOUT).await
        {
            tracing::info!(partition = %self.id, move_target, "handing over to a node that may be behind: {error}");
        }
        self.state().hands_over = false;
        context.member.renew_now();
    }
}
