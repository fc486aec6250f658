//! Warms a standby as soon as it has to stand in, which is seconds before any takeover.
//!
//! An owner's read alone proves little, since owners also turn to the standby when the holder is
//! merely slow. So the standby asks the holder itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use tidemark_cluster::Role;
use tidemark_protocol::wire::{Locate, request};
use tidemark_rpc::Lane;

use crate::context::Context;
use crate::partition::Partition;

/// A holder that takes this long over an answer from memory is taken to be gone.
const PROBE_LIMIT: Duration = Duration::from_millis(500);
const PAUSE: Duration = Duration::from_millis(100);

impl Partition {
    /// Notes an owner's read, in case this copy is cold.
    pub fn note_owner_read(&self, context: &Context) {
        if !self.tree.is_awake() && !self.read_while_cold.swap(true, Relaxed) {
            context.cold_read.notify_one();
        }
    }
}

pub(crate) async fn run(context: &Context) {
    loop {
        context.cold_read.notified().await;
        let mut by_holder: BTreeMap<String, Vec<Arc<Partition>>> = BTreeMap::new();
        for partition in context.partitions.all() {
            if !partition.tree.is_awake() {
                let holder = context.member.route(&partition.id.task).holder;
                by_holder.entry(holder).or_default().push(partition);
            }
        }
        join_all(by_holder.iter().map(|(holder, copies)| check(context, holder, copies))).await;
        drop(by_holder);
        context.env.sleep(PAUSE).await;
    }
}

/// Wakes this node's `copies` of what `holder` holds, if one was read and the holder is silent.
async fn check(context: &Context, holder: &str, copies: &[Arc<Partition>]) {
    let read = copies.iter().filter(|copy| copy.read_while_cold.swap(false, Relaxed));
    let Some(task) = read.fold(None, |_, copy| Some(&copy.id.task)) else { return };
    let probe = request::Body::Locate(Locate { job: task.job.as_str().into(), task: task.index });
    if holder.is_empty()
        || context.peers.call(holder, Lane::Quick, probe, PROBE_LIMIT).await.is_ok()
    {
        return;
    }
    tracing::info!(holder, partitions = copies.len(), "standing in for a silent holder");
    let is_wanted = |copy: &&Arc<Partition>| context.member.role(&copy.id.task) != Role::None;
    copies.iter().filter(is_wanted).for_each(|copy| copy.tree.wake());
}
