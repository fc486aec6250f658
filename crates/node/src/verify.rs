//! Checks a partition's SSTs against their checksums, and its cached rows against its SSTs. Has primaries check
//! the objects that requests have found corrupt.

use std::sync::Arc;

use tidemark_cluster::Role;
use tidemark_env::Env;
use tidemark_protocol::wire::{self, request};
use tidemark_protocol::{PartitionId, Reason, Refusal};
use tidemark_rpc::{CallError, Lane};
use tidemark_tree::{manifest_path, partition_of};
use tokio::sync::Semaphore;

use crate::constants::{
    CLAIM_TIMEOUT, CORRUPTION_REPORT_INTERVAL, MAX_CONCURRENT_VERIFIES, VERIFY_TIMEOUT,
};
use crate::corruption_log::CorruptionLog;
use crate::refusals::{refusal, unknown_store, with_storage_timeout};
use crate::registry::{Claimer, IfCorrupt, Registry, Replica};

pub(crate) struct Verifier {
    env: Env,
    registry: Arc<Registry>,
    claimer: Arc<Claimer>,
    corruption: Arc<CorruptionLog>,
    running: Semaphore,
}

impl Verifier {
    pub fn new(
        env: Env,
        registry: Arc<Registry>,
        claimer: Arc<Claimer>,
        corruption: Arc<CorruptionLog>,
    ) -> Self {
        Self {
            env,
            registry,
            claimer,
            corruption,
            running: Semaphore::new(MAX_CONCURRENT_VERIFIES),
        }
    }

    pub async fn verify(&self, request: wire::Verify) -> Result<wire::Verified, Refusal> {
        PartitionId::from_wire(request.partition.as_ref())?;
        // The check's future is larger than the quota of a waiting request allows for, so it is
        // allocated only once it has a permit.
        let queued = async {
            let _permit = self.running.acquire().await;
            // Only now, since it could not be evicted while it had a reference.
            let replica = self.registry.named(request.partition.as_ref())?;
            Box::pin(self.check(&replica, request.cache_only)).await
        };
        with_storage_timeout(&self.env, VERIFY_TIMEOUT, queued).await
    }

    pub async fn check_object(&self, request: wire::CheckObject) -> Result<(), Refusal> {
        let partition = PartitionId::from_wire(request.partition.as_ref())?;
        // Any reader may ask.
        let find = async || {
            let PartitionId { task, store } = &partition;
            let found =
                self.registry.find_for_reader(task.job.as_str(), store.as_str(), task.index);
            with_storage_timeout(&self.env, CLAIM_TIMEOUT, found).await?.ok_or_else(unknown_store)
        };
        if request.path == manifest_path(&partition) {
            return Box::pin(self.claimer.confirmed_primary(&find().await?)).await.map(drop);
        }
        let queued = async {
            let _permit = self.running.acquire().await;
            let replica = find().await?;
            let primary = self.claimer.primary(&replica, IfCorrupt::Refuse).await?;
            Box::pin(primary.writer.check_file(&request.path)).await.map_err(refusal)
        };
        with_storage_timeout(&self.env, VERIFY_TIMEOUT, queued).await
    }

    /// Sends a [`wire::CheckObject`] to the primary, which may be this node.
    async fn report(&self, partition: &PartitionId, path: &str) -> Result<(), Refusal> {
        let (member, task) = (&self.claimer.member, &partition.task);
        let check = wire::CheckObject { partition: Some(partition.to_wire()), path: path.into() };
        if let Role::Primary(_) = member.role(task) {
            self.check_object(check).await?;
        } else {
            let (primary, check) = (member.route(task).primary, request::Body::CheckObject(check));
            match member.call(&primary, Lane::Bulk, check, CLAIM_TIMEOUT).await {
                Ok(_) => {}
                Err(CallError::Refused(refusal)) => return Err(*refusal),
                Err(error) => return Err(Refusal::new(Reason::Unavailable, error.to_string())),
            }
        }
        self.corruption.forget_object(path);
        Ok(())
    }

    /// Reports each object that a request has found corrupt, until its primary has looked at it.
    pub async fn report_loop(&self) {
        loop {
            for path in self.corruption.take_unchecked().await {
                let partition = partition_of(&path).expect("only a partition's objects are noted");
                if self.report(&partition, &path).await.is_err_and(|it| is_transient(&it)) {
                    self.corruption.queue_check(path);
                }
            }
            self.env.sleep(CORRUPTION_REPORT_INTERVAL).await;
        }
    }

    async fn check(
        &self,
        replica: &Arc<Replica>,
        cache_only: bool,
    ) -> Result<wire::Verified, Refusal> {
        if cache_only {
            // A standby is asked once its primary has found every object sound.
            self.corruption.forget(&replica.id);
            return replica.tree.verify_cache().await.map(|()| Default::default()).map_err(refusal);
        }
        let primary = self.claimer.primary(replica, IfCorrupt::Refuse).await?;
        let view = replica.tree.refresh().await.map_err(|error| self.corruption.refuse(error))?;
        let view = view
            .ok_or_else(|| Refusal::new(Reason::UnknownStore, "the partition was never opened"))?;
        let checked = match view.verify().await {
            Ok(checked) => checked,
            Err(error) => {
                self.corruption.note_durably(&primary.writer, &error).await;
                return Err(refusal(error));
            }
        };
        for path in primary.writer.corrupt_files() {
            primary.writer.check_file(&path).await.map_err(refusal)?;
        }
        primary.writer.scrub().await.map_err(refusal)?;
        self.corruption.forget(&replica.id);
        replica.tree.verify_cache().await.map_err(refusal)?;
        Ok(wire::Verified { files: checked.files, bytes: checked.bytes })
    }
}

/// Whether a report that was so refused is to be made again.
fn is_transient(refusal: &Refusal) -> bool {
    matches!(refusal.reason(), Reason::Unavailable | Reason::NotPrimary | Reason::Busy)
}
