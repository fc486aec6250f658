//! Finds the partitions that `get` or `scan` names, and reads them.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_backup::Target;
use tidemark_client::{
    At, Client, Error, KeyRange, Offset, PartitionId, Range, Reader, Row, SnapshotId,
};
use tidemark_monitor::StoreSummary;
use tidemark_protocol::{Name, StreamsStore};

use super::layout::Layout;
use crate::connect::NodeArgs;
use crate::constants::PARTITIONS_READ_AT_ONCE;
use crate::exit_code::Exit;
use crate::flag_values::parse_duration;
use crate::operate::snapshot_copy::{TakenIn, find_in};

#[derive(clap::Args)]
pub struct StoreArgs {
    /// A store, as its job names it; or one partition, as `stores` names it
    #[arg(value_name = "JOB/STORE[/NUMBER]")]
    target: Target,
    /// Read one partition at this offset or a later one
    #[arg(long, default_value = "0", value_name = "OFFSET")]
    at_least: u64,
    /// How long to wait for that offset
    #[arg(long, default_value = "10s", value_parser = parse_duration, value_name = "TIME")]
    wait: Duration,
    /// Read this snapshot, in place of the present state
    #[arg(long, value_name = "NAME")]
    snapshot: Option<Name>,
    #[command(flatten)]
    taken_in: TakenIn,
    /// What kind of store it is [default: by its name and its rows; plain for one partition]
    #[arg(long)]
    layout: Option<Layout>,
    #[command(flatten)]
    nodes: NodeArgs,
}

pub struct Store {
    args: StoreArgs,
    client: Client,
    /// In order. At least one.
    pub partitions: Vec<PartitionId>,
    /// `None` if only its values can tell whether it is plain or key-value.
    pub layout: Option<Layout>,
}

impl StoreArgs {
    pub async fn find(self) -> Result<Store> {
        let client = self.nodes.client()?;
        let (partitions, layout) = match &self.target {
            Target::Partition(only) => (vec![only.clone()], Some(Layout::Plain)),
            Target::Stores(job, None) => {
                return Err(Exit::Usage
                    .because(format!("name a store too: `tidemark stores {job}` lists them")));
            }
            Target::Stores(..) if self.at_least > 0 => {
                let why =
                    "each partition has its own offsets, so --at-least needs JOB/STORE/NUMBER";
                return Err(Exit::Usage.because(why));
            }
            Target::Stores(job, Some(name)) => {
                let store = match &self.snapshot {
                    None => self.present_store(job, name.as_str()).await?,
                    Some(it) => self.store_in_snapshot(&client, job, name.as_str(), it).await?,
                };
                let expires = (store.retention_ms > 0).then_some(Layout::Plain);
                let unlogged = store.without_log.then_some(Layout::Plain);
                let streams = store.has_streams_rows.then_some(Layout::KeyValue);
                let layout = unlogged.or(Layout::of_store(&store.store)).or(streams).or(expires);
                (store.partitions()?, layout)
            }
        };
        Ok(Store { client, partitions, layout: self.layout.or(layout), args: self })
    }

    async fn present_store(&self, job: &Name, name: &str) -> Result<StoreSummary> {
        let admin = self.nodes.admin(self.nodes.config()?.timeout)?;
        let may_be_meant = |store: &str| store == name || self.is_jobs_name(name, store);
        let found = admin.stores_where(Some(job), may_be_meant, |_, _| {}).await?;
        let found = found.into_iter().map(|it| (it.store.clone(), it)).collect();
        let absent =
            format!("job {job} has no store {name}: `tidemark stores {job}` lists its stores");
        self.choose(name, found)?.ok_or_else(|| Exit::Absent.because(absent))
    }

    /// With the partitions that the snapshot has, whichever the job has dropped or added since.
    async fn store_in_snapshot(
        &self,
        client: &Client,
        job: &Name,
        name: &str,
        snapshot: &Name,
    ) -> Result<StoreSummary> {
        let census = self.taken_in.census(client, job).await?;
        let found = census.having(snapshot).map(|it| (it.0.store.to_string(), it)).collect();
        let (partition, found) = self.choose(name, found)?.unzip();
        let store = partition.map_or_else(|| Name::new(name), |it| Ok(it.store.clone()))?;
        let target = Target::Stores(job.clone(), Some(store.clone()));
        let parts = find_in(&census, &target, snapshot)?.parts;
        Ok(StoreSummary {
            job: job.to_string(),
            store: store.to_string(),
            tasks: parts.keys().map(|it| it.task.index).collect(),
            without_log: parts.values().any(|it| it.without_log),
            retention_ms: found.and_then(|it| it.settings.as_ref()).map_or(0, |it| it.retention_ms),
            has_streams_rows: found.is_some_and(|it| it.has_streams_rows),
            ..StoreSummary::default()
        })
    }

    /// Whether Kafka Streams calls that `store` by this `name`.
    fn is_jobs_name(&self, name: &str, store: &str) -> bool {
        let is_meant =
            |kind: &StreamsStore| self.layout.is_none_or(|it| it.streams() == Some(*kind));
        StreamsStore::ALL.into_iter().filter(is_meant).any(|kind| kind.store_name(name) == store)
    }

    /// The store that the job calls `name`, or else the one that Tidemark calls so.
    fn choose<T>(&self, name: &str, mut stores: BTreeMap<String, T>) -> Result<Option<T>> {
        let meant = Vec::from_iter(stores.keys().filter(|it| self.is_jobs_name(name, it)).cloned());
        if let [first, second, ..] = &meant[..] {
            let job = self.target.job();
            return Err(Exit::Usage
                .because(format!("job {job} has both {first} and {second}: choose by --layout")));
        }
        Ok(stores.remove(meant.first().map_or(name, String::as_str)))
    }
}

impl Store {
    /// Whether the arguments named no partition.
    pub fn is_whole(&self) -> bool {
        matches!(self.args.target, Target::Stores(..))
    }

    /// Fails if the store lacks a partition below its last. `what` cannot be told then.
    pub fn check_no_gap(&self, what: &str) -> Result<()> {
        let gap = (0..).zip(&self.partitions).find(|(at, it)| it.task.index != *at);
        gap.filter(|_| self.is_whole()).map_or(Ok(()), |(gap, _)| {
            Err(Exit::Failed.because(format!(
                "cannot tell {what}: partition {gap} was never opened or was dropped"
            )))
        })
    }

    /// The rows of the job's `keys`.
    pub fn range(&self, keys: &KeyRange) -> Range {
        self.layout.unwrap_or(Layout::Plain).row_keys(keys).into()
    }

    /// The rows of `range` in each partition, for a range that has few.
    pub async fn rows_of_each(&self, range: Range) -> Result<Vec<At<Vec<Row>>>> {
        self.read_each(async |reader| {
            let At { offset, value: rows } = reader.scan(range.clone()).await?;
            Ok(At { offset, value: rows.try_collect().await? })
        })
        .await
    }

    pub async fn read_each<T>(
        &self,
        read: impl AsyncFn(Reader) -> Result<T, Error>,
    ) -> Result<Vec<T>> {
        let reads = stream::iter(&self.partitions).map(|partition| self.read(partition, &read));
        reads.buffered(PARTITIONS_READ_AT_ONCE).try_collect().await
    }

    /// Tells a partition that does not exist from a mistake in the arguments.
    pub async fn read<T>(
        &self,
        partition: &PartitionId,
        read: impl AsyncFn(Reader) -> Result<T, Error>,
    ) -> Result<T> {
        let Self { client, args, .. } = self;
        let reader = || client.reader(partition.clone(), Offset(args.at_least), args.wait);
        // If one partition of a store cannot be read, that says nothing of a key.
        let missing = if self.is_whole() { Exit::Failed } else { Exit::Absent };
        if let Some(name) = &args.snapshot {
            let mut all = client.snapshots(partition).await?.into_iter();
            let found = all.find(|it| it.is_named(name.as_str()));
            let absent = || missing.because(format!("{partition} has no snapshot {name}"));
            let id = found.and_then(|it| SnapshotId::new(it.id)).ok_or_else(absent)?;
            return read(reader().at_snapshot(id)).await.map_err(|error| match error {
                Error::Invalid(why) if why.contains("has no snapshot") => missing.because(why),
                other => other.into(),
            });
        }
        match read(reader()).await {
            // The primary may not have seen that a dropped partition was restored.
            Err(Error::Invalid(_)) => match client.refresh(partition).await? {
                store if store.exists => Ok(read(reader()).await?),
                store => Err(missing.because(Error::absent(partition, &store).to_string())),
            },
            other => Ok(other?),
        }
    }
}
