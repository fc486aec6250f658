//! Passes on the requests of an owner that cannot reach its primary.

use tidemark_cluster::Role;
use tidemark_protocol::wire::{Relay, relay, reply, request};
use tidemark_protocol::{Reason, Refusal};
use tidemark_rpc::{CallError, Lane};

use crate::constants::RELAY_TIMEOUT;
use crate::membership::Membership;

pub(crate) async fn pass_on(member: &Membership, relay: Relay) -> Result<reply::Body, Refusal> {
    let task = relay.task()?;
    if member.role(&task) != Role::Standby {
        return Err(member.not_primary(&task));
    }
    let is_locate = matches!(relay.body, Some(relay::Body::Locate(_)));
    let lane = if is_locate { Lane::Quick } else { Lane::Bulk };
    let request = request::Body::Relay(Relay { is_passed_on: true, ..relay }.into());
    let primary = member.route(&task).primary;
    member.call(&primary, lane, request, RELAY_TIMEOUT).await.map_err(|error| match error {
        // These two are about this node's token and cluster, and not the owner's.
        CallError::Refused(refusal)
            if !matches!(refusal.reason(), Reason::Denied | Reason::WrongCluster) =>
        {
            *refusal
        }
        other => Refusal::new(Reason::Unavailable, format!("the relay failed: {other}")).in_doubt(),
    })
}
