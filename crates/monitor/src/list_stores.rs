//! Lists the stores in the bucket, from their manifests.

use std::collections::BTreeMap;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{Invalid, Name, PartitionId, Reason, Refusal};
use tidemark_rpc::CallError;

use crate::AdminClient;
use crate::admin_client::{MemberAddress, not_a_node};
use crate::collect_reports::members;
use crate::constants::{CONCURRENT_PEEKS, MEMORY_PER_PEEK, REPORT_TIMEOUT, STORAGE_CALL_TIMEOUT};

/// One store, as its manifests have it.
#[derive(Clone, Debug, Default, Serialize)]
pub struct StoreSummary {
    /// Its job.
    pub job: String,
    /// Its name.
    pub store: String,
    /// The numbers of its partitions, the corrupt ones too.
    pub tasks: Vec<u32>,
    /// Those whose manifest is corrupt. They are in none of the sums.
    pub corrupt: Vec<u32>,
    /// A missing or corrupt file of each partition that has one. Those have no durable offset.
    pub damaged_files: BTreeMap<u32, String>,
    /// The sum of the durable offsets.
    pub durable: u64,
    /// Each partition's durable offset, by its number. Its log may be trimmed up to there.
    pub durable_offsets: BTreeMap<u32, u64>,
    /// The size of its files.
    pub stored_bytes: u64,
    /// The most sorted runs of any of its partitions.
    pub max_runs: u32,
    /// 0 if rows never expire.
    pub retention_ms: u64,
    /// Only its snapshots save its rows.
    pub without_log: bool,
    /// Kafka Streams or its import has opened it, since the cluster has had format 2.
    pub has_streams_rows: bool,
}

impl StoreSummary {
    /// Its partitions.
    pub fn partitions(&self) -> Result<Vec<PartitionId>, Invalid> {
        self.tasks.iter().map(|&task| PartitionId::new(&self.job, &self.store, task)).collect()
    }

    fn count(&mut self, task: u32, description: Option<&wire::Description>) {
        match description {
            Some(it) if !it.exists && !it.has_predecessor => return,
            Some(description) => {
                self.durable = self.durable.saturating_add(description.durable);
                match description.damaged_file.as_str() {
                    "" => _ = self.durable_offsets.insert(task, description.durable),
                    path => _ = self.damaged_files.insert(task, path.into()),
                }
                self.stored_bytes = self.stored_bytes.saturating_add(description.stored_bytes);
                self.max_runs = self.max_runs.max(description.runs);
                self.has_streams_rows |= description.has_streams_rows;
                let settings = description.settings.clone().unwrap_or_default();
                (self.retention_ms, self.without_log) =
                    (settings.retention_ms, settings.without_log);
            }
            None => self.corrupt.push(task),
        }
        self.tasks.push(task);
    }
}

/// A partition, and what its manifest says. `None` if that is corrupt.
pub(crate) type Peeked = (PartitionId, Option<wire::Description>);

impl AdminClient {
    /// The stores of one job or of all, or just one store, in order. That takes a listing for each partition
    /// with files of its own, and `progress` is told how many are done of how many.
    pub async fn stores(
        &self,
        job: Option<&Name>,
        store: Option<&Name>,
        progress: impl Fn(usize, usize),
    ) -> Result<Vec<StoreSummary>, CallError> {
        self.stores_where(job, |it| store.is_none_or(|store| store.as_str() == it), progress).await
    }

    /// As [`AdminClient::stores`], for the stores whose names are `wanted`.
    pub async fn stores_where(
        &self,
        job: Option<&Name>,
        wanted: impl Fn(&str) -> bool,
        progress: impl Fn(usize, usize),
    ) -> Result<Vec<StoreSummary>, CallError> {
        let peeked = self.peek_all((job, wanted), false, progress).await?;
        let summarize = |partitions: &[Peeked]| {
            let PartitionId { task, store } = &partitions[0].0;
            let (job, store) = (task.job.to_string(), store.to_string());
            let mut summary = StoreSummary { job, store, ..StoreSummary::default() };
            partitions.iter().for_each(|(id, found)| summary.count(id.task.index, found.as_ref()));
            summary
        };
        let stores =
            peeked.chunk_by(|(a, _), (b, _)| a.task.job == b.task.job && a.store == b.store);
        Ok(stores.map(summarize).filter(|summary| !summary.tasks.is_empty()).collect())
    }

    /// By job, store and task. Dropped partitions are among them.
    pub(crate) async fn peek_all(
        &self,
        (job, wanted): (Option<&Name>, impl Fn(&str) -> bool),
        with_snapshots: bool,
        progress: impl Fn(usize, usize),
    ) -> Result<Vec<Peeked>, CallError> {
        let job = job.map_or("", Name::as_str);
        let (node, list) = (self.any_member(job).await?, wire::List { job: job.into() });
        let reply = self
            .call(node.cluster, node.address, request::Body::List(list), STORAGE_CALL_TIMEOUT)
            .await?;
        let reply::Body::Listing(wire::Listing { stores: mut listed }) = reply else {
            return Err(not_a_node(node.address));
        };
        listed.retain(|listed| wanted(&listed.store));
        let partitions = listed.iter().flat_map(|listed| {
            listed.tasks.iter().map(|&task| PartitionId::new(&listed.job, &listed.store, task))
        });
        let partitions: Vec<_> = (partitions.collect::<Result<_, _>>())
            .map_err(|invalid| CallError::Refused(Refusal::from(invalid).into()))?;
        let count = partitions.len();
        // Only a node that has met a corrupt file knows of it, and holds its partition's durable offset back.
        let reports =
            if with_snapshots { Vec::new() } else { self.members_reports(node, job).await? };
        let peeks = stream::iter(partitions).map(|id| {
            let folder = format!("/{id}/");
            let witness =
                reports.iter().find(|it| it.corrupt.iter().any(|it| it.contains(&folder)));
            self.peek(
                witness.map_or(node, |it| MemberAddress { address: &it.address, ..node }),
                id,
                with_snapshots,
            )
        });
        let memory_bytes = reports.iter().map(|it| it.memory_bytes).min().unwrap_or(0);
        let at_once =
            (memory_bytes / MEMORY_PER_PEEK).clamp(CONCURRENT_PEEKS.0, CONCURRENT_PEEKS.1);
        let peeks = peeks.buffered(at_once as usize).enumerate();
        peeks
            .map(|(done, peeked)| peeked.inspect(|_| progress(done + 1, count)))
            .try_collect()
            .await
    }

    /// Of those members of the cluster of `node` that answer soon.
    async fn members_reports(
        &self,
        node: MemberAddress<'_>,
        job: &str,
    ) -> Result<Vec<wire::NodeReport>, CallError> {
        let request = wire::Report { job: job.into(), ..wire::Report::default() };
        let first = self.report(node.cluster, node.address, request.clone()).await?;
        let asked = members(&first).map(|member| {
            self.env.timeout(REPORT_TIMEOUT, self.report(node.cluster, member, request.clone()))
        });
        Ok(join_all(asked).await.into_iter().flatten().flatten().collect())
    }

    pub(crate) async fn peek(
        &self,
        node: MemberAddress<'_>,
        partition: PartitionId,
        snapshots: bool,
    ) -> Result<Peeked, CallError> {
        let peek =
            request::Body::Peek(wire::Peek { partition: Some(partition.to_wire()), snapshots });
        match self.call(node.cluster, node.address, peek, STORAGE_CALL_TIMEOUT).await {
            Ok(reply::Body::Description(description)) => Ok((partition, Some(*description))),
            Ok(_) => Err(not_a_node(node.address)),
            Err(CallError::Refused(it)) if it.reason() == Reason::Corrupt => Ok((partition, None)),
            Err(error) => Err(error),
        }
    }
}
