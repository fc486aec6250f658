//! A worker's handle on the cluster.

use std::sync::Arc;
use std::time::Duration;

use tidemark_env::Env;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{Ceiling, ChangelogId, Offset, PartitionId, Reason, SnapshotId, TaskId};
use tidemark_rpc::{CallError, Frames, Network};

use crate::owner::{open, open_without_log};
use crate::route::IfBusy;
use crate::shared::Shared;
use crate::{Changelog, Config, Error, Reader, StoreSpec, Task};

/// A worker's connections, routes and cache. Clones share them.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Shared>);

impl Client {
    /// Over gRPC, on the current Tokio runtime. Connects on first use.
    pub fn new(config: Config) -> Self {
        Self::on(Env::system(), Arc::new(Frames::new(config.credentials.clone())), config)
    }

    /// On any platform and network.
    pub fn on(env: Env, network: Arc<dyn Network>, config: Config) -> Self {
        Self(Arc::new(Shared::new(env, network, config)))
    }

    /// Makes the caller the task's owner: fences the log, opens the stores and replays what they lack.
    /// The last owner may be fenced even if this fails.
    pub async fn open(
        &self,
        task: TaskId,
        log: Arc<dyn Changelog>,
        stores: &[StoreSpec],
    ) -> Result<Task, Error> {
        Ok(Task::new(open(&self.0, task, log, stores).await?, StoreSpec::homes(stores.iter())))
    }

    /// Makes the caller the owner of stores that have no log, each with the rows of one of its snapshots, or
    /// with none. Whatever else they held is gone, but all their snapshots stay. The retention may differ from
    /// a snapshot's, though rows that have expired in it stay so.
    ///
    /// A commit then saves nothing: only a [snapshot](Task::snapshot) does. The last to open is the owner. The
    /// cluster must have format 2.
    pub async fn open_without_log(
        &self,
        task: TaskId,
        stores: &[(StoreSpec, Option<SnapshotId>)],
    ) -> Result<Task, Error> {
        let homes = StoreSpec::homes(stores.iter().map(|(spec, _)| spec));
        Ok(Task::new(open_without_log(&self.0, task, stores).await?, homes))
    }

    /// Reads a partition from outside, at offset `at_least` or later, waiting up to `wait` for it.
    pub fn reader(&self, partition: PartitionId, at_least: Offset, wait: Duration) -> Reader {
        Reader::new(&self.0, partition, at_least, wait)
    }

    /// The partition's offsets and epoch, from its primary. That reads the manifest first, so the log
    /// may be trimmed up to `durable`.
    pub async fn describe(&self, partition: &PartitionId) -> Result<wire::Description, Error> {
        self.0.describe(partition).await
    }

    /// As [`Client::describe`] without its GET, for callers that trim nothing. An idle primary does
    /// not know that an operator has restored another manifest.
    pub async fn describe_from_memory(&self, id: &PartitionId) -> Result<wire::Description, Error> {
        self.0.describe_from_memory(id).await
    }

    /// As [`Client::describe`], for repairs: if the manifest has become corrupt, the primary tells
    /// what it remembers.
    pub async fn refresh(&self, partition: &PartitionId) -> Result<wire::Description, Error> {
        self.0.refresh(partition).await
    }

    /// As [`Client::refresh`], but also of a partition that its node has no memory to load.
    pub async fn describe_for_drop(&self, id: &PartitionId) -> Result<wire::Description, Error> {
        self.0.describe_for_drop(id).await
    }

    /// Deletes the partition's rows and fences its owner. After [`Error::Reopen`] that may happen all the same.
    /// Its snapshots stay, unless its manifest is lost.
    pub async fn drop_store(&self, partition: &PartitionId) -> Result<(), Error> {
        self.drop_with(partition, None, None).await?;
        self.finish_drop(partition).await.map_err(|error| error.after_drop(partition))
    }

    /// As [`Client::drop_store`], and releases all its snapshots.
    pub async fn drop_store_and_snapshots(&self, partition: &PartitionId) -> Result<(), Error> {
        self.drop_store(partition).await?;
        let release_all = async {
            let mut refused = None;
            // A drop names one incarnation, and does nothing to a later one.
            while let found = self.describe_for_drop(partition).await?
                && found.snapshot_count > 0
            {
                let drop = request::Body::DropStore(wire::DropStore {
                    partition: Some(partition.to_wire()),
                    incarnation: found.incarnation,
                    generation: Some(found.generation),
                    releases_snapshots: true,
                    ..Default::default()
                });
                let router = self.0.router(&partition.task);
                match router.request(drop, self.0.config.timeout, IfBusy::TimeOut).await {
                    // It has moved, so it must be named anew.
                    Err(CallError::Refused(refusal))
                        if refusal.reason() == Reason::Fenced
                            && refused != Some(found.generation) =>
                    {
                        refused = Some(found.generation);
                    }
                    ended => _ = ended?,
                }
            }
            Ok(())
        };
        release_all.await.map_err(|error: Error| error.after_drop(partition))
    }

    async fn finish_drop(&self, partition: &PartitionId) -> Result<(), Error> {
        loop {
            // A drop names one incarnation, and a later one may have taken its rows along.
            let now = self.describe_for_drop(partition).await?;
            if !now.has_predecessor && !now.is_put_back {
                return Ok(());
            }
            self.drop_with(partition, None, None).await?;
        }
    }

    /// As [`Client::drop_store`]. A `ceiling` replaces the one that the next incarnation inherits.
    /// With a `replay`, the rows are kept until that log, from that offset on, has given them back.
    pub(crate) async fn drop_with(
        &self,
        partition: &PartitionId,
        ceiling: Option<Ceiling>,
        replay: Option<(&ChangelogId, Offset)>,
    ) -> Result<(), Error> {
        let (mut refused, mut fenced_generation) = (None, 0);
        loop {
            let named = match self.describe_for_drop(partition).await {
                Ok(it) if !it.exists && !it.has_predecessor => return Ok(()),
                Ok(description) => (description.incarnation, Some(description.generation)),
                Err(Error::Corrupt(_)) => (0, Some(fenced_generation)),
                Err(error) => return Err(error),
            };
            match self.0.drop_partition(partition, named, false, ceiling, replay).await {
                // It has moved, or its manifest is corrupt, so it must be named anew.
                Err(CallError::Refused(refusal))
                    if matches!(refusal.reason(), Reason::Fenced | Reason::Corrupt)
                        && refused != Some(named) =>
                {
                    (refused, fenced_generation) = (Some(named), refusal.generation);
                }
                ended => return ended.map_err(|error| Error::from(error).after_drop(partition)),
            }
        }
    }

    /// Where the task lives.
    pub async fn locate(&self, task: &TaskId) -> Result<wire::Route, Error> {
        let Shared { env, nodes, config, .. } = &*self.0;
        let router = self.0.router(task);
        let attempt = |left| async move {
            env.timeout(left, nodes.locate(task, None)).await.unwrap_or(Err(CallError::TimedOut))
        };
        let route = router.persist(config.timeout, IfBusy::TimeOut, attempt).await?;
        router.learn(&route);
        Ok(route)
    }

    /// The state of the node at `address`.
    pub async fn status(&self, address: &str) -> Result<wire::NodeStatus, Error> {
        match self.0.ask_node(address, request::Body::Status(wire::Status {})).await? {
            reply::Body::Status(status) => Ok(status),
            _ => Err(Error::malformed("it is not a status")),
        }
    }

    /// What the node at `address` knows of a job, or of all.
    pub async fn report(&self, address: &str, of: wire::Report) -> Result<wire::NodeReport, Error> {
        match self.0.ask_node(address, request::Body::Report(of)).await? {
            reply::Body::Report(report) => Ok(*report),
            _ => Err(Error::malformed("it is not a report")),
        }
    }

    /// Holds the merges of the node at `address` to a rate, until it restarts. `None` lifts the limit.
    pub async fn limit_compactions(
        &self,
        address: &str,
        bytes_per_s: Option<u64>,
    ) -> Result<(), Error> {
        let body = request::Body::LimitCompactions(wire::LimitCompactions { bytes_per_s });
        self.0.ask_node(address, body).await.map(drop)
    }

    /// Asks the node at `address` to hand over all its partitions, and then to exit for good.
    pub async fn drain(&self, address: &str) -> Result<(), Error> {
        self.0.ask_node(address, request::Body::Drain(wire::Drain {})).await.map(drop)
    }

    /// Counters and gauges over all tasks, each name ending in its unit.
    pub fn metrics(&self) -> Vec<(&'static str, u64)> {
        let mut metrics = self.0.metrics.list();
        metrics.extend(self.0.zone_traffic.iter().flat_map(|traffic| traffic.metrics()));
        metrics.push(("requests", self.0.nodes.requests.get()));
        metrics.push(("cache_bytes", self.0.cache.used_bytes() as u64));
        metrics.push(("filter_bytes", self.0.cache.reserved_bytes() as u64));
        metrics
    }
}
