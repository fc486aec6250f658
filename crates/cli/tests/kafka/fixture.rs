//! A broker, a store, and a stand-in for a Kafka Streams job that writes its changelogs.

use std::collections::BTreeMap;
use std::future::Future;
use std::panic::AssertUnwindSafe;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use futures::{FutureExt, TryStreamExt};
use rdkafka::ClientConfig;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::client::DefaultClientContext;
use rdkafka::producer::{BaseRecord, DefaultProducerContext, Producer, ThreadedProducer};
use serde_json::Value;
use tempfile::TempDir;
use tidemark_client::{Changelog, Client, Config, Offset, PartitionId, Range};
use tidemark_harness::{Cluster, ClusterSpec, Port, Process, ProcessSpec};
use tidemark_kafka::{KafkaConfig, KafkaLog};
use tokio::process::Command;
use tokio::task::block_in_place;

pub const BINARY: &str = env!("CARGO_BIN_EXE_tidemark");
/// Long enough for a busy machine.
pub const TIMEOUT: Duration = Duration::from_secs(120);
/// The cleaner gets to a record once another has been written a moment later.
pub const CLEANED_SOON: [(&str, &str); 3] =
    [("cleanup.policy", "compact"), ("segment.ms", "100"), ("min.cleanable.dirty.ratio", "0")];
const LOGIN: &str = "org.apache.kafka.common.security.plain.PlainLoginModule";

/// The keys and values of a key-value store, as the job sees them.
pub type Rows = BTreeMap<String, String>;

pub struct World {
    pub cluster: Cluster,
    pub broker: Process,
    /// Asks for TLS, and for the user `ann` with the password `secret`.
    pub guarded_address: String,
    pub admin: AdminClient<DefaultClientContext>,
    pub client: Client,
    pub log: KafkaLog,
    pub dir: TempDir,
}

/// Each file is an object, so that a case can damage it while the others go on.
fn cluster_spec(dir: &TempDir) -> ClusterSpec {
    ClusterSpec { node_args: vec!["--piece-size=0".into()], ..ClusterSpec::new(BINARY, dir.path()) }
}

impl World {
    pub async fn start() -> Self {
        let dir = TempDir::new().unwrap();
        let spec = cluster_spec(&dir);
        let script = example_script().await;
        let guarded = Port::reserve().unwrap();
        let guarded_address = guarded.address.to_string();
        let args = [
            "broker --dir {dir} log.cleaner.backoff.ms=100 sasl.enabled.mechanisms=PLAIN",
            &format!("--also-listen SASL_SSL://{guarded_address} ssl.keystore.password=secret"),
            &format!(
                "ssl.keystore.type=PKCS12 ssl.keystore.location={}",
                keys(&dir).await.display()
            ),
        ];
        let login = format!(
            "listener.name.sasl_ssl.plain.sasl.jaas.config={LOGIN} required user_ann=secret;"
        );
        let args = args.iter().flat_map(|args| args.split(' ')).chain([&login[..]]);
        let broker = ProcessSpec { binary: script, server: true, ..spec.process("broker", args) };
        let (broker, cluster) =
            tokio::try_join!(Process::start(broker), Cluster::start(spec)).unwrap();
        Self::of(cluster, broker, guarded_address, dir)
    }

    /// The same broker, and a node that a case may stop.
    pub async fn with_own_cluster(&self) -> Self {
        let dir = TempDir::new().unwrap();
        let cluster = Cluster::start(cluster_spec(&dir)).await.unwrap();
        Self::of(cluster, self.broker.clone(), self.guarded_address.clone(), dir)
    }

    fn of(cluster: Cluster, broker: Process, guarded_address: String, dir: TempDir) -> Self {
        let servers = broker.address().to_string();
        let seeds = [cluster.nodes[0].address().to_string()];
        Self {
            admin: ClientConfig::new().set("bootstrap.servers", &servers).create().unwrap(),
            client: Client::new(Config { timeout: TIMEOUT, ..Config::new(seeds) }),
            log: KafkaLog::new(KafkaConfig { timeout: TIMEOUT, ..KafkaConfig::new(&servers) })
                .unwrap(),
            cluster,
            broker,
            guarded_address,
            dir,
        }
    }

    /// With one partition.
    pub async fn create(&self, topic: &str, settings: &[(&str, &str)]) {
        self.create_with(topic, 1, settings).await;
    }

    pub async fn create_with(&self, topic: &str, partitions: u32, settings: &[(&str, &str)]) {
        let new = NewTopic::new(topic, partitions.cast_signed(), TopicReplication::Fixed(1));
        let new = settings.iter().fold(new, |new, (name, value)| new.set(name, value));
        let options = AdminOptions::new().request_timeout(Some(TIMEOUT));
        self.admin.create_topics([&new], &options).await.unwrap().remove(0).unwrap();
        for index in 0..partitions.cast_signed() {
            let bounds = || {
                self.admin.inner().fetch_metadata(Some(topic), TIMEOUT)?;
                self.admin.inner().fetch_watermarks(topic, index, TIMEOUT)
            };
            eventually(|| async { block_in_place(bounds) == Ok((0, 0)) }).await;
        }
    }

    pub fn writer(&self, topic: &str) -> Writer {
        let mut config = ClientConfig::new();
        config.set("bootstrap.servers", self.broker.address().to_string());
        config.set("transactional.id", topic).set("transaction.timeout.ms", "600000");
        let producer: ThreadedProducer<_> = config.create().unwrap();
        block_in_place(|| producer.init_transactions(TIMEOUT)).unwrap();
        Writer { producer, topic: topic.into(), rows: Rows::new() }
    }

    /// A command of `tidemark`, without the addresses.
    pub fn spec(&self, name: &str, args: &str) -> ProcessSpec {
        let (nodes, kafka) = (self.cluster.nodes[0].address(), self.broker.address());
        let kafka = if args.contains("--kafka ")
            || ["backup ", "restore "].iter().any(|it| args.starts_with(it))
        {
            String::new()
        } else {
            format!("--kafka {kafka}")
        };
        let nodes =
            if args.starts_with("position ") { String::new() } else { format!("--nodes {nodes}") };
        self.cluster.spec.process(name, format!("{args} {nodes} {kafka}").split_whitespace())
    }

    /// Whether it succeeded, and all that it printed.
    pub async fn run(&self, args: &str) -> (bool, String) {
        let (code, said) = self.output(args).await;
        (code == Some(0), said)
    }

    async fn output(&self, args: &str) -> (Option<i32>, String) {
        let output = Command::new(BINARY).args(self.spec("", args).args).output().await.unwrap();
        (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }

    /// Each line that it prints with `--json`.
    pub async fn json(&self, args: &str) -> Vec<Value> {
        let args = self.spec("", &format!("{args} --json")).args;
        let printed = Command::new(BINARY).args(args).output().await.unwrap().stdout;
        String::from_utf8_lossy(&printed).lines().map(|line| line.parse().expect(line)).collect()
    }

    pub async fn succeed(&self, args: &str, saying: &str) {
        self.exit_with(0, args, saying).await;
    }

    pub async fn exit_with(&self, expected: i32, args: &str, saying: &str) {
        let (code, said) = self.output(args).await;
        assert!(code == Some(expected) && said.contains(saying), "{args}: {code:?}: {said}");
    }

    /// Once the log shows `writer`'s commits.
    pub async fn end(&self, partition: &PartitionId, writer: &Writer) -> Offset {
        eventually(|| async { self.logged(partition, 1 << 20).await == writer.rows }).await;
        self.log.extent(partition).await.unwrap().end
    }

    /// What a replay of the whole log gives.
    pub async fn logged(&self, partition: &PartitionId, max_bytes: usize) -> Rows {
        let mut rows = Rows::new();
        for (key, value) in self.records(partition, max_bytes).await {
            match value {
                Some(value) => rows.insert(key, value),
                None => rows.remove(&key),
            };
        }
        rows
    }

    pub async fn records(
        &self,
        partition: &PartitionId,
        max_bytes: usize,
    ) -> Vec<(String, Option<String>)> {
        let extent = self.log.extent(partition).await.unwrap();
        let (mut from, mut records, since) = (extent.intact_from, Vec::new(), Instant::now());
        while from < extent.end {
            assert!(since.elapsed() < TIMEOUT, "the log is stuck at {from} of {}", extent.end);
            let segment = self.log.read(partition, from, extent.end, max_bytes).await.unwrap();
            assert!(segment.start == from && segment.end <= extent.end);
            records.extend(
                segment
                    .records
                    .iter()
                    .map(|row| (text(row.key), row.value.map(|value| text(&value[8..])))),
            );
            from = segment.end;
        }
        records
    }

    pub async fn stored(&self, partition: &PartitionId) -> Rows {
        let reader = self.client.reader(partition.clone(), Offset::ZERO, TIMEOUT);
        let rows = reader.scan(Range::all()).await.unwrap().value;
        rows.map_ok(|row| (text(&row.key), text(&row.value[8..]))).try_collect().await.unwrap()
    }
}

/// The script that starts a broker, once it has built what it runs.
pub async fn example_script() -> PathBuf {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/kafka-example");
    assert!(Command::new(&script).arg("help").output().await.unwrap().status.success());
    script
}

/// Makes the broker's key, and `broker.pem` for those who trust it.
async fn keys(dir: &TempDir) -> PathBuf {
    let make = "-genkeypair -keyalg EC -dname CN=broker -ext SAN=ip:127.0.0.1";
    for args in [make, "-exportcert -rfc -file broker.pem"] {
        let args = args.split(' ').chain(["-keystore", "broker.p12", "-storepass", "secret"]);
        let made = Command::new("keytool").args(args).current_dir(dir).output().await.unwrap();
        assert!(made.status.success(), "{made:?}");
    }
    dir.path().join("broker.p12")
}

/// Different bytes give different text, so that binary keys stay distinct in [`Rows`].
fn text(bytes: &[u8]) -> String {
    bytes.escape_ascii().to_string()
}

pub fn now_ms() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64
}

pub async fn eventually<F: Future<Output = bool>>(holds: impl Fn() -> F) {
    let since = Instant::now();
    while !holds().await {
        assert!(since.elapsed() < TIMEOUT, "it never came about");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// As `#[should_panic]`, for a case that shows a known issue.
pub async fn should_panic(expected: &str, case: impl Future<Output = ()>) {
    let panic = AssertUnwindSafe(case).catch_unwind().await.expect_err("the known issue is gone");
    let message = panic.downcast_ref::<String>().expect("it has a message");
    assert!(message.contains(expected), "it failed for another reason: {message}");
}

/// Writes transactions to one topic.
pub struct Writer {
    pub producer: ThreadedProducer<DefaultProducerContext>,
    topic: String,
    /// What [`Writer::commit`] has written.
    pub rows: Rows,
}

impl Writer {
    /// Begins a transaction, and waits until its records are in the log.
    pub fn send<K: AsRef<[u8]>>(&self, records: &[(K, Option<&str>)]) {
        self.producer.begin_transaction().unwrap();
        for (key, value) in records {
            let mut record = BaseRecord::<_, str>::to(&self.topic).key(key.as_ref());
            record.payload = *value;
            self.producer.send(record).map_err(|(error, _)| error).unwrap();
        }
        block_in_place(|| self.producer.flush(TIMEOUT)).unwrap();
    }

    pub fn finish(&self) {
        block_in_place(|| self.producer.commit_transaction(TIMEOUT)).unwrap();
    }

    pub fn abort(&self, records: &[(&str, Option<&str>)]) {
        self.send(records);
        block_in_place(|| self.producer.abort_transaction(TIMEOUT)).unwrap();
    }

    pub fn commit<K: AsRef<[u8]>>(&mut self, records: &[(K, Option<&str>)]) {
        self.send(records);
        self.finish();
        for (key, value) in records {
            match value {
                Some(value) => self.rows.insert(text(key.as_ref()), (*value).into()),
                None => self.rows.remove(&text(key.as_ref())),
            };
        }
    }

    /// Keeps the topic's segments rolling until the cleaner has removed every record of `key`.
    pub async fn until_forgotten(&mut self, world: &World, partition: &PartitionId, key: &str) {
        let since = Instant::now();
        world.end(partition, self).await;
        while world.records(partition, 1 << 20).await.iter().any(|(logged, _)| logged == key) {
            assert!(since.elapsed() < TIMEOUT, "the cleaner never came");
            self.commit(&[("filler", Some(&format!("{since:?}{:?}", since.elapsed())[..]))]);
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
}
