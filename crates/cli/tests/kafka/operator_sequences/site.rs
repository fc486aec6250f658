//! One seed's cluster, and the commands that run on it. All seeds share the broker.

use std::collections::BTreeMap;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use tidemark_client::{Client, Config};
use tidemark_harness::{Cluster, ClusterSpec};
use tokio::process::Command;
use tokio::time::timeout;

use crate::fixture::{BINARY, Rows, TIMEOUT, World};

const WITH_KAFKA: [&str; 5] = ["split", "snapshot create", "clone", "rebuild", "verify"];
/// Names another binary, for the nodes and the commands.
const UNDER_TEST: &str = "TIDEMARK_UNDER_TEST";
// Exit codes.
const USAGE: i32 = 2;
const UNAVAILABLE: i32 = 4;

pub struct Site<'a> {
    pub world: &'a World,
    pub cluster: Cluster,
    pub client: Client,
    pub events: Vec<String>,
    pub outcomes: BTreeMap<String, u32>,
    /// How long each command took when it last succeeded.
    durations: BTreeMap<String, Duration>,
    _dir: TempDir,
}

/// How a command has ended.
pub struct Ran {
    /// `None` if it was killed.
    pub code: Option<i32>,
    pub out: String,
    pub err: String,
}

impl Ran {
    pub fn is_ok(&self) -> bool {
        self.code == Some(0)
    }

    /// Not if it was killed, or is of an earlier release that lacks its flags.
    pub fn has_tried(&self) -> bool {
        self.code.is_some_and(|code| code != USAGE || std::env::var(UNDER_TEST).is_err())
    }

    /// Of a `scan`.
    pub fn rows(&self) -> Rows {
        let pairs = self.out.lines().filter_map(|line| line.split_once('\t'));
        pairs.map(|(key, value)| (key.into(), value.into())).collect()
    }
}

impl<'a> Site<'a> {
    pub async fn start(world: &'a World, has_pieces: bool) -> Self {
        let (dir, binary) = (TempDir::new().unwrap(), std::env::var(UNDER_TEST));
        let words = |text: &str| text.split(' ').map(String::from).collect();
        let mut spec = ClusterSpec {
            log_count: 0,
            // So that a kill finds a command between its requests.
            s3_args: words("--latency 1ms..10ms"),
            // So that a file which is deleted by mistake is soon missed.
            node_args: words("--lease 1s --delete-grace 100ms --slots 8 --threads 1"),
            ..ClusterSpec::new(binary.as_deref().unwrap_or(BINARY), dir.path())
        };
        spec.node_args.extend((!has_pieces).then(|| "--piece-size=0".into()));
        let cluster = Cluster::start(spec).await.unwrap();
        let config = Config::new([cluster.nodes[0].address().to_string()]);
        let client = Client::new(Config { timeout: TIMEOUT, ..config });
        let (events, outcomes, durations) = Default::default();
        Self { world, cluster, client, events, outcomes, durations, _dir: dir }
    }

    pub fn url(&self, folder: &str) -> String {
        format!("{}/{folder}", self.cluster.storage_url())
    }

    /// Adds an event, and returns a name that nothing else has.
    pub fn note(&mut self, event: String) -> String {
        let name = format!("event-{}", self.events.len());
        self.events.push(format!("{name}: {event}"));
        name
    }

    pub async fn restart_node(&mut self) -> Result<()> {
        self.events.push("the node is killed, and starts again".into());
        self.cluster.nodes[0].restart().await
    }

    /// Fails only if it hangs.
    pub async fn run(&mut self, args: &str) -> Result<Ran> {
        self.run_for(args, None).await
    }

    /// For a command that has no reason to fail. On a busy machine it may have to be run again.
    pub async fn insist(&mut self, args: &str, mut ran: Ran) -> Result<Ran> {
        let since = Instant::now();
        while ran.code.is_none_or(|code| code == UNAVAILABLE) && since.elapsed() < TIMEOUT {
            ran = self.run(args).await?;
        }
        ensure!(ran.is_ok(), "`{args}` must succeed: {}", ran.err);
        Ok(ran)
    }

    pub async fn succeed(&mut self, args: &str) -> Result<Ran> {
        let ran = self.run(args).await?;
        self.insist(args, ran).await
    }

    /// Kills it after that `share` of the time that it usually takes.
    pub async fn run_for(&mut self, args: &str, share: Option<f64>) -> Result<Ran> {
        let words = if args.starts_with("snapshot") { 2 } else { 1 };
        let kind = Vec::from_iter(args.split(' ').take(words)).join(" ");
        let mut command = Command::new(&self.cluster.spec.binary);
        command.args(args.split(' ')).arg(format!("--nodes={}", self.cluster.nodes[0].address()));
        if WITH_KAFKA.contains(&kind.as_str()) {
            command.arg(format!("--kafka={}", self.world.broker.address()));
        }
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let (mut child, since) = (command.kill_on_drop(true).spawn()?, Instant::now());
        if let Some(share) = share {
            let usual = self.durations.get(&kind).copied().unwrap_or(Duration::from_millis(500));
            if timeout(usual.mul_f64(share), child.wait()).await.is_err() {
                child.start_kill()?;
            }
        }
        let output = timeout(TIMEOUT, child.wait_with_output()).await;
        let output = output.with_context(|| format!("`{args}` hangs"))??;
        let [out, err] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        let ran = Ran { code: output.status.code(), out, err };
        let outcome = ran.code.map_or("killed".into(), |code| format!("exit {code}"));
        self.events.push(format!(
            "{args}: {outcome} in {:.1?} {}",
            since.elapsed(),
            ran.err.trim()
        ));
        *self.outcomes.entry(format!("{kind}: {outcome}")).or_default() += 1;
        if ran.is_ok() {
            self.durations.insert(kind, since.elapsed());
        }
        Ok(ran)
    }
}
