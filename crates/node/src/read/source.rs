//! Rule 7: which state of a partition a read may be answered from.

use std::sync::Arc;
use std::time::Duration;

use tidemark_protocol::{Epoch, Incarnation, Offset, Reason, Refusal, wire};
use tidemark_tree::View;

use super::Views;
use crate::context::{Context, refusal};
use crate::partition::{IfCorrupt, Partition};
use crate::primary::{PrimaryPartition, State, unknown_store};

/// A partition's state at one offset.
#[derive(Clone)]
pub(crate) struct Source {
    pub view: View,
    pub offset: Offset,
    pub epoch: Epoch,
    /// Whether keeping it keeps segments in memory.
    pub holds_batches: bool,
}

/// A pinned view if the read names one. Otherwise only the owner names an incarnation.
pub(super) async fn source(
    context: &Arc<Context>,
    views: &Views,
    read: &wire::Read,
    store: &wire::StoreRead,
    wait: Duration,
) -> Result<Source, Refusal> {
    let partition = context.partitions.find(&context.forest, &read.job, &store.store, read.task)?;
    partition.work.add(store.keys.len() + store.ranges.len());
    let at_least = Offset(store.at_least);
    if store.view != 0 {
        let source = views.get(store.view, &partition.id, context.env.now())?;
        if source.offset < at_least { Err(behind(source.offset, at_least)) } else { Ok(source) }
    } else if store.incarnation != 0 {
        partition.admit_owner_read(context).await?;
        partition.durable_state(context, Incarnation(store.incarnation), at_least).await
    } else {
        Box::pin(async {
            partition.hold(context, IfCorrupt::Refuse).await?.applied_state(at_least, wait).await
        })
        .await
    }
}

impl PrimaryPartition {
    /// For an external reader: the applied state, once it is at `at_least` or later.
    async fn applied_state(&self, at_least: Offset, wait: Duration) -> Result<Source, Refusal> {
        let fresh = |state: &mut State, late| {
            let (durable, applied) = (state.ledger.durable(), state.ledger.applied());
            let created = applied.exists() && applied.incarnation == durable.incarnation;
            let Some(view) = self.writer.view().filter(|_| created) else {
                return Err(unknown_store());
            };
            let needed = at_least.max(applied.ready_at);
            if applied.offset < needed {
                return if late { Err(behind(applied.offset, needed)) } else { Ok(None) };
            }
            // The view may hold the oldest of these batches already, which changes no row.
            let batches = state.ledger.unflushed().to_vec();
            Ok(Some(Source {
                holds_batches: !batches.is_empty(),
                view: view.with_unflushed(batches, applied.stream_time),
                offset: applied.offset,
                epoch: durable.epoch,
            }))
        };
        self.wait_for(wait, fresh).await
    }
}

impl Partition {
    /// For the owner: any durable state at or above its floor. This needs no lease.
    async fn durable_state(
        &self,
        context: &Arc<Context>,
        incarnation: Incarnation,
        floor: Offset,
    ) -> Result<Source, Refusal> {
        if let Ok(source) = judge(self.tree.view(), incarnation, floor) {
            return Ok(source);
        }
        // Only the manifest in storage is a reason to refuse.
        Box::pin(self.defer_to_primary(context)).await?;
        context.counters.reads_behind.add(1);
        judge(Box::pin(self.tree.refresh()).await.map_err(refusal)?, incarnation, floor)
    }
}

fn judge(view: Option<View>, incarnation: Incarnation, floor: Offset) -> Result<Source, Refusal> {
    let Some(view) = view.filter(|view| view.meta().incarnation >= incarnation) else {
        return Err(Refusal::new(
            Reason::UnknownStore,
            format!("the partition has no incarnation {incarnation}"),
        ));
    };
    let head = view.meta();
    if head.incarnation > incarnation || head.dropped {
        return Err(Refusal::new(Reason::Fenced, "the partition was dropped"));
    }
    if head.offset < floor {
        let message = format!(
            "the partition was restored to offset {}, below the owner's floor of {floor}; open the task again",
            head.offset
        );
        return Err(Refusal::new(Reason::Fenced, message));
    }
    Ok(Source { offset: head.offset, epoch: head.epoch, holds_batches: false, view })
}

fn behind(offset: Offset, needed: Offset) -> Refusal {
    let message = format!("the partition is at offset {offset}, and the read needs {needed}");
    Refusal { applied: offset.0, ..Refusal::new(Reason::Behind, message) }
}
