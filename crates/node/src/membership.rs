//! The node's view of the placement, and its calls to other members.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use tidemark_cluster::Member;
use tidemark_protocol::wire::{reply, request};
use tidemark_protocol::{Reason, Refusal, TaskId};
use tidemark_rpc::{CallError, Lane, Peers};

/// A [`Member`] with connections to the others. Its lease is renewed for as long as this lives.
pub(crate) struct Membership {
    member: Member,
    peers: Arc<Peers>,
}

impl Membership {
    pub fn new(member: Member, peers: Arc<Peers>) -> Self {
        Self { member, peers }
    }

    /// Calls another member. A node of another cluster at that address refuses the request.
    pub async fn call(
        &self,
        address: &str,
        lane: Lane,
        body: request::Body,
        timeout: Duration,
    ) -> Result<reply::Body, CallError> {
        self.peers.call_member(self.member.cluster().get(), address, lane, body, timeout).await
    }

    pub fn current_placement_version(&self) -> u64 {
        *self.member.placement_version().borrow()
    }

    /// The refusal that redirects a caller to the task's primary.
    pub fn not_primary(&self, task: &TaskId) -> Refusal {
        let message =
            format!("this node is not the primary of task {task}, or its lease has lapsed");
        Refusal {
            route: Some(self.member.route(task).into()),
            ..Refusal::new(Reason::NotPrimary, message)
        }
    }
}

impl Deref for Membership {
    type Target = Member;

    fn deref(&self) -> &Member {
        &self.member
    }
}
