//! A node's copy of one partition, and how the node comes to hold it.

mod blanks;
mod dormancy;
mod partitions;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_cluster::{Role, Term};
use tidemark_env::Instant;
use tidemark_protocol::{PartitionId, Refusal};
use tidemark_tree::{Error, Tree};

pub(crate) use self::blanks::Blanks;
pub(crate) use self::dormancy::review_dormancy;
pub(crate) use self::partitions::Partitions;
use crate::context::Context;
use crate::primary::PrimaryPartition;
use crate::read::ColdReads;
use crate::report::{Counter, Vitals};

const CLAIM_LIMIT: Duration = Duration::from_secs(20);

pub(crate) struct Partition {
    pub id: PartitionId,
    pub tree: Tree,
    /// Rows read and written, for the planner.
    pub work: Counter,
    pub vitals: Arc<Vitals>,
    /// Set by each request, and cleared by upkeep.
    pub used: AtomicBool,
    /// When upkeep last found `used` set.
    pub last_used: Mutex<Instant>,
    /// As of the last [`review_dormancy`].
    pub dormant: AtomicBool,
    pub cold_reads: Mutex<ColdReads>,
    /// A holding is kept alive by its own task.
    holding: Mutex<Weak<PrimaryPartition>>,
    claiming: tokio::sync::Mutex<()>,
}

/// What to do about a manifest that is corrupt or missing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IfCorrupt {
    Refuse,
    /// Replace it with a tombstone.
    Drop,
}

impl Partition {
    pub fn new(id: PartitionId, tree: Tree) -> Self {
        let (work, vitals, used, last_used, dormant, cold_reads, holding, claiming) =
            Default::default();
        Self { id, tree, work, vitals, used, last_used, dormant, cold_reads, holding, claiming }
    }

    pub fn note_use(&self) {
        self.used.store(true, Relaxed);
    }

    pub fn is_dormant(&self) -> bool {
        self.dormant.load(Relaxed) && !self.used.load(Relaxed)
    }

    pub fn holding(&self) -> Option<Arc<PrimaryPartition>> {
        self.last_holding().filter(|holding| !holding.state().ended)
    }

    /// Even one that has ended, and may still be handing over.
    pub fn last_holding(&self) -> Option<Arc<PrimaryPartition>> {
        self.holding.lock().upgrade()
    }

    /// The holding, after claiming the tree if the placement gives it to this node.
    pub async fn hold(
        &self,
        context: &Arc<Context>,
        if_corrupt: IfCorrupt,
    ) -> Result<Arc<PrimaryPartition>, Refusal> {
        let (_, holding) = self.tenure(context)?;
        match holding {
            Some(holding) => Ok(holding),
            // Boxed, to keep this rare path out of the future of every segment.
            None => Box::pin(context.within(CLAIM_LIMIT, self.claim(context, if_corrupt))).await,
        }
    }

    fn tenure(&self, context: &Context) -> Result<(Term, Option<Arc<PrimaryPartition>>), Refusal> {
        let Role::Primary(tenure) = context.member.role(&self.id.task) else {
            return Err(context.not_primary(&self.id.task));
        };
        Ok((tenure, self.holding().filter(|holding| holding.tenure() == tenure)))
    }

    async fn claim(
        &self,
        context: &Arc<Context>,
        if_corrupt: IfCorrupt,
    ) -> Result<Arc<PrimaryPartition>, Refusal> {
        let _alone = self.claiming.lock().await;
        let tenure = match self.tenure(context)? {
            (_, Some(holding)) => return Ok(holding),
            (tenure, None) => tenure,
        };
        let permit = || context.member.may_write(&self.id.task, tenure);
        let claimed =
            if permit() { self.tree.claim(&permit).await } else { Err(Error::Superseded) };
        let claimed = match claimed {
            Err(Error::Corrupt { .. }) if if_corrupt == IfCorrupt::Drop => {
                self.tree.drop_corrupt(leap(context), &permit).await
            }
            other => other,
        };
        let writer = claimed.map_err(|error| match error {
            Error::Superseded => context.not_primary(&self.id.task),
            other => context.refuse(other),
        })?;
        let holding = PrimaryPartition::start(
            context.clone(),
            self.id.clone(),
            tenure,
            writer,
            self.work.get(),
        );
        *self.holding.lock() = Arc::downgrade(&holding);
        context.counters.claims.add(1);
        Ok(holding)
    }
}

/// Where the epoch, the generation and the other counters start again after a manifest is lost. It
/// must be above all that they can have been. They rise by ones, for which the low bits leave room, or
/// by a leap: another primary's, under an older placement, or an earlier one of this node's.
fn leap(context: &Context) -> u64 {
    (context.placement_version() << 38)
        + ((context.counters.corrupt_manifests_dropped.add(1) + 1) << 24)
}
