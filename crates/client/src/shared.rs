//! What all tasks and readers of a client share, and the requests that several of them send.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_env::{Env, Spawned};
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{Ceiling, ChangelogId, Epoch, Format, Offset, PartitionId, TaskId};
use tidemark_rpc::{CallError, Lane, Network};

use crate::cache::Budget;
use crate::constants::{MAX_ROUTES, UNLOADED_PAUSE};
use crate::metrics::Metrics;
use crate::route::{IfBusy, Nodes, Router, failure_detector_loop};
use crate::zone_traffic::ZoneTraffic;
use crate::{Config, Error};

pub(crate) struct Shared {
    pub(crate) env: Env,
    pub(crate) config: Config,
    pub(crate) cache: Arc<Budget>,
    pub(crate) metrics: Metrics,
    pub(crate) zone_traffic: Option<Arc<ZoneTraffic>>,
    pub(crate) nodes: Arc<Nodes>,
    routers: Mutex<BTreeMap<TaskId, Arc<Router>>>,
    _failure_detector: Spawned<()>,
}

impl Shared {
    pub(crate) fn new(env: Env, network: Arc<dyn Network>, config: Config) -> Self {
        let zone_traffic = ZoneTraffic::new(&network, &config.zone);
        let network = zone_traffic.clone().map_or(network, |counting| counting);
        let nodes = Arc::new(Nodes::new(env.clone(), network, config.seeds.clone()));
        Self {
            cache: Arc::new(Budget::new(config.cache_bytes)),
            metrics: Metrics::default(),
            _failure_detector: env.spawn(failure_detector_loop(nodes.clone(), config.hedge_after)),
            zone_traffic,
            nodes,
            routers: Mutex::default(),
            env,
            config,
        }
    }

    pub(crate) fn router(&self, task: &TaskId) -> Arc<Router> {
        let mut routers = self.routers.lock();
        if let Some(router) = routers.get(task) {
            return router.clone();
        }
        if routers.len() >= MAX_ROUTES && routers.len().is_multiple_of(MAX_ROUTES / 16) {
            routers.retain(|_, router| Arc::strong_count(router) > 1);
        }
        let next = routers.range(TaskId { index: 0, ..task.clone() }..).next();
        let of_job = next.map(|(_, router)| router).filter(|router| router.task.job == task.job);
        let read_reporter = of_job.map(|router| router.read_reporter.clone()).unwrap_or_default();
        let router = Arc::new(Router::new(self.nodes.clone(), task.clone(), read_reporter));
        routers.insert(task.clone(), router.clone());
        router
    }

    /// Sends an `Open` or a `Describe` to the primary of `task`.
    pub(crate) async fn description(
        &self,
        task: &TaskId,
        body: request::Body,
    ) -> Result<wire::Description, Error> {
        match self.router(task).request(body, self.config.timeout, IfBusy::Wait).await? {
            reply::Body::Description(description) => Ok(*description),
            _ => Err(Error::malformed("it is not a description")),
        }
    }

    pub(crate) async fn describe(
        &self,
        partition: &PartitionId,
    ) -> Result<wire::Description, Error> {
        let describe =
            wire::Describe { partition: Some(partition.to_wire()), ..Default::default() };
        self.description(&partition.task, request::Body::Describe(describe)).await
    }

    pub(crate) async fn describe_from_memory(
        &self,
        partition: &PartitionId,
    ) -> Result<wire::Description, Error> {
        let describe = wire::Describe {
            partition: Some(partition.to_wire()),
            refresh: false,
            from_memory: true,
        };
        self.description(&partition.task, request::Body::Describe(describe)).await
    }

    /// Fails, and names the command to run, if the cluster's format is too low for `feature`.
    pub(crate) async fn require_format(
        &self,
        partition: &PartitionId,
        needed: Format,
        feature: &str,
    ) -> Result<(), Error> {
        let format = Format::new(self.describe_from_memory(partition).await?.format);
        format.require(needed, feature).map_err(|refusal| Error::Invalid(refusal.message))
    }

    pub(crate) async fn refresh(
        &self,
        partition: &PartitionId,
    ) -> Result<wire::Description, Error> {
        let began = self.env.now();
        loop {
            let description = self.describe_for_drop(partition).await?;
            if !description.is_unloaded {
                return Ok(description);
            }
            if self.env.now() - began >= self.config.timeout {
                return Err(Error::Retry(format!("its node has no memory to load {partition}")));
            }
            self.env.sleep(UNLOADED_PAUSE).await;
        }
    }

    pub(crate) async fn describe_for_drop(
        &self,
        partition: &PartitionId,
    ) -> Result<wire::Description, Error> {
        let describe = wire::Describe {
            partition: Some(partition.to_wire()),
            refresh: true,
            from_memory: false,
        };
        self.description(&partition.task, request::Body::Describe(describe)).await
    }

    /// Naming the incarnation keeps a late copy of the request from dropping the next one, and naming
    /// the generation keeps it from dropping one that is restored.
    pub(crate) async fn drop_partition(
        &self,
        partition: &PartitionId,
        (incarnation, generation): (u64, Option<u64>),
        unless_owned: bool,
        ceiling: Option<Ceiling>,
        replay: Option<(&ChangelogId, Offset)>,
    ) -> Result<(), CallError> {
        let (id, ceiling) = (Some(partition.to_wire()), ceiling.map(Ceiling::into));
        let drop = wire::DropStore {
            partition: id,
            incarnation,
            generation,
            unless_owned,
            ceiling,
            owner_epoch: None,
            releases_snapshots: false,
            log_start: replay.map(|(_, start)| start.0),
            changelog_id: replay.map(|(id, _)| id.bytes().clone()).unwrap_or_default(),
        };
        let router = self.router(&partition.task);
        router
            .request(request::Body::DropStore(drop), self.config.timeout, IfBusy::TimeOut)
            .await?;
        Ok(())
    }

    /// Drops a partition unless another owner has opened it since `epoch`. Its rows are kept until a
    /// replay from `log_start` has given them back.
    pub(crate) async fn drop_as_owner(
        &self,
        id: &PartitionId,
        epoch: Epoch,
        log_start: Offset,
    ) -> Result<(), Error> {
        let (partition, owner_epoch) = (Some(id.to_wire()), Some(epoch.0));
        let log_start = Some(log_start.0);
        let drop = wire::DropStore { partition, owner_epoch, log_start, ..Default::default() };
        let router = self.router(&id.task);
        router
            .request(request::Body::DropStore(drop), self.config.timeout, IfBusy::TimeOut)
            .await?;
        Ok(())
    }

    /// Undoes an unfinished restore, if the rows from before it are sound, and describes the store then.
    ///
    /// The rows from before a restore have the deletes that the snapshot lacks, and its replay would give them up.
    pub(crate) async fn with_later_rows(
        &self,
        partition: &PartitionId,
        store: wire::Description,
    ) -> Result<wire::Description, Error> {
        if store.opened_at_snapshot == 0 || !store.can_be_put_back {
            return Ok(store);
        }
        let (id, after_epoch) = (store.opened_at_snapshot, store.epoch);
        let undo =
            wire::Restore { partition: Some(partition.to_wire()), id, after_epoch, undo: true };
        match self.description(&partition.task, request::Body::Restore(undo)).await {
            Err(Error::Corrupt(_)) => Ok(store),
            outcome => {
                outcome.map_err(|error| error.in_doubt(partition, "given its later rows back"))
            }
        }
    }

    /// Sends a request about the node itself, once.
    pub(crate) async fn ask_node(
        &self,
        address: &str,
        body: request::Body,
    ) -> Result<reply::Body, Error> {
        Ok(self.nodes.call_address(address, Lane::Bulk, body, self.config.timeout).await?)
    }
}
