//! A real Kafka Streams job for the `splits`: the example's `TallyTopology`, its input, and the output that is due.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rdkafka::admin::{AdminOptions, NewPartitions};
use rdkafka::consumer::{BaseConsumer, Consumer, StreamConsumer};
use rdkafka::error::KafkaError;
use rdkafka::producer::{FutureProducer, FutureRecord};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use tidemark_harness::{Process, ProcessSpec};
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::site::Site;
use crate::fixture::{TIMEOUT, World, eventually, example_script};

pub const STORES: [&str; 2] = ["keys", "values"];
const KEYS: u32 = 30;
/// The first deletes its key's count.
const VALUES: [&str; 8] = ["reset", "a", "b", "c", "d", "e", "f", "g"];

/// The counts that were emitted for each key and each value, in their order.
pub type Counts = BTreeMap<String, Vec<u64>>;

/// The input of a job and of all that are split from it.
pub struct Input {
    pub topic: String,
    pub partitions: u32,
    /// What a job would have emitted that never stopped.
    pub due: Counts,
}

fn client(world: &World) -> ClientConfig {
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", world.broker.address().to_string());
    config
}

pub fn admin_options() -> AdminOptions {
    AdminOptions::new().request_timeout(Some(TIMEOUT)).operation_timeout(Some(TIMEOUT))
}

impl Input {
    pub async fn create(world: &World, topic: String, partitions: u32) -> Self {
        world.create_with(&topic, partitions, &[]).await;
        Self { topic, partitions, due: Counts::new() }
    }

    /// With a new producer, which knows all partitions, and chooses among them as Java's does.
    pub async fn send(&mut self, world: &World, random: &mut Rng, records: u32) -> Result<()> {
        let mut config = client(world);
        config.set("partitioner", "murmur2").set("linger.ms", "0");
        let producer: FutureProducer = config.create()?;
        for _ in 0..records {
            let (key, value) =
                (format!("k{}", random.u32(..KEYS)), VALUES[random.usize(..VALUES.len())]);
            let record = FutureRecord::to(&self.topic).key(&key).payload(value);
            producer.send(record, TIMEOUT).await.map_err(|(error, _)| error)?;
            for (name, is_reset) in [(key, value == VALUES[0]), (value.into(), false)] {
                let counts = self.due.entry(name).or_default();
                counts.push(if is_reset { 0 } else { counts.last().unwrap_or(&0) + 1 });
            }
        }
        Ok(())
    }

    pub async fn double(&mut self, world: &World) -> Result<()> {
        self.partitions *= 2;
        let more = NewPartitions::new(&self.topic, self.partitions as usize);
        let grown = world.admin.create_partitions([&more], &admin_options()).await?;
        ensure!(grown[0].is_ok(), "{grown:?}");
        eventually(|| async { starts(world, &self.topic).len() == self.partitions as usize }).await;
        Ok(())
    }
}

/// The first offset of each partition that has a leader.
pub fn starts(world: &World, topic: &str) -> Vec<i64> {
    let admin = world.admin.inner();
    block_in_place(|| {
        let found = admin.fetch_metadata(Some(topic), TIMEOUT).unwrap();
        let bounds = |index| admin.fetch_watermarks(topic, index, Duration::from_secs(10)).ok();
        found.topics()[0].partitions().iter().filter_map(|it| Some(bounds(it.id())?.0)).collect()
    })
}

/// Those that `job` has committed in the `input`, with their metadata.
pub fn offsets(world: &World, job: &str, input: &Input) -> Result<Vec<(i64, String)>> {
    let group: BaseConsumer = client(world).set("group.id", job).create()?;
    let mut list = TopicPartitionList::new();
    list.add_partition_range(&input.topic, 0, input.partitions.cast_signed() - 1);
    let found = block_in_place(|| group.committed_offsets(list, TIMEOUT))?;
    let committed = found.elements().into_iter().filter_map(|it| match it.offset() {
        Offset::Offset(offset) => Some((offset, it.metadata().into())),
        _ => None,
    });
    Ok(committed.collect())
}

/// Starts an instance with an empty disk.
pub async fn start(site: &mut Site<'_>, job: &str, input: &Input) -> Result<Process> {
    let (kafka, node) = (site.world.broker.address(), site.cluster.nodes[0].address());
    let args = format!(
        "instance --topology tally --job {job} --input {} --kafka {kafka} --nodes {node} state.dir={{dir}}",
        input.topic
    );
    let name = site.note(format!("{job} starts"));
    let mut spec = site.cluster.spec.process(&name, args.split(' '));
    spec.env.push(("JAVA_TOOL_OPTIONS".into(), "-XX:+UseSerialGC -XX:TieredStopAtLevel=1".into()));
    Process::start(ProcessSpec { binary: example_script().await, ..spec }).await
}

/// All that these `jobs` have committed, one after the other.
pub async fn output(world: &World, jobs: &[String]) -> Result<Counts> {
    let mut counts = Counts::new();
    for job in jobs {
        let mut config = client(world);
        config.set("group.id", "output").set("enable.auto.commit", "false");
        config.set("enable.partition.eof", "true").set("fetch.wait.max.ms", "10");
        let (consumer, mut list) = (config.create::<StreamConsumer>()?, TopicPartitionList::new());
        list.add_partition_offset(&format!("{job}-scores"), 0, Offset::Offset(0))?;
        consumer.assign(&list)?;
        loop {
            let record = match timeout(TIMEOUT, consumer.recv()).await.context("a read hangs")? {
                Err(KafkaError::PartitionEOF(_)) => break,
                record => record?,
            };
            let [key, count] = [record.key(), record.payload()]
                .map(|it| String::from_utf8_lossy(it.unwrap_or_default()));
            counts.entry(key.into()).or_default().push(count.parse()?);
        }
    }
    Ok(counts)
}

/// Waits until the `jobs` have emitted all that is due. Fails at the first count that is not.
pub async fn await_output(world: &World, jobs: &[String], input: &Input) -> Result<()> {
    let since = Instant::now();
    loop {
        let got = output(world, jobs).await?;
        for (name, counts) in &got {
            let due = input.due.get(name).map_or(&[][..], Vec::as_slice);
            ensure!(due.starts_with(counts), "{name} has the counts {counts:?}, and not {due:?}");
        }
        if got == input.due {
            return Ok(());
        }
        ensure!(since.elapsed() < TIMEOUT, "{jobs:?} have emitted {got:?} of {:?}", input.due);
        sleep(Duration::from_millis(300)).await;
    }
}
