//! What the placement asks of this node for each slot that has a primary here.
//!
//! A new placement changes few slots. So each slot has a channel of its own, and the primaries of the others sleep on.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidemark_cluster::{Member, Role};
use tidemark_protocol::TaskId;
use tokio::sync::watch;

#[derive(PartialEq)]
pub(crate) struct Duty {
    pub role: Role,
    /// See [`Member::follower_members`].
    pub followers: Vec<(String, u64)>,
    pub move_target: Option<String>,
    /// The version of the placement in which the node first saw all that.
    pub since: u64,
}

/// One of a slot's tasks, by which the placement is asked, and its duty.
type Watched = (TaskId, watch::Sender<Duty>);

/// By slot.
#[derive(Default)]
pub(crate) struct SlotDuties(Mutex<BTreeMap<Option<u32>, Watched>>);

impl SlotDuties {
    /// That of the task's slot, as of this call and from then on.
    pub fn watch(&self, member: &Member, task: &TaskId) -> watch::Receiver<Duty> {
        let mut slots = self.0.lock();
        let new = || (task.clone(), watch::Sender::new(Duty::of(member, task)));
        let (task, duty) = slots.entry(member.slot(task)).or_insert_with(new);
        update(duty, Duty::of(member, task));
        duty.subscribe()
    }

    pub async fn update_loop(&self, member: &Member) {
        let mut placement = member.placement_version();
        loop {
            self.0.lock().retain(|_, (task, duty)| {
                update(duty, Duty::of(member, task));
                !duty.is_closed()
            });
            placement.changed().await.expect("the member outlives this loop");
        }
    }
}

impl Duty {
    fn of(member: &Member, task: &TaskId) -> Self {
        Self {
            role: member.role(task),
            followers: member.follower_members(task),
            move_target: member.move_target(task),
            // Last, so that it is no older than the rest.
            since: *member.placement_version().borrow(),
        }
    }
}

fn update(sender: &watch::Sender<Duty>, new: Duty) {
    sender.send_if_modified(|duty| {
        let (since, unchanged) = (new.since, Duty { since: duty.since, ..new });
        let has_changed = *duty != unchanged;
        if has_changed {
            *duty = Duty { since, ..unchanged };
        }
        has_changed
    });
}
