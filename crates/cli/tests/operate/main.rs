//! What an operator sees and does, on clusters of real processes.

mod audit;
mod background_job;
mod backup_deletion;
mod backups;
mod browser;
mod commands;
mod copied_bucket;
mod dashboard;
mod deletion;
mod http_client;
mod metrics;
mod restart;
mod snapshots;
mod state;
mod status;
mod status_page;
mod timestamps;

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;
use tidemark_client::{Client, Config, StoreSpec, Task, TaskId};
use tidemark_harness::{Cluster, ClusterSpec};
use tidemark_log::LogClient;
use tidemark_s3::{Faults, Outage};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

const BINARY: &str = env!("CARGO_BIN_EXE_tidemark");
/// Long enough for a busy machine.
const TIMEOUT: Duration = Duration::from_secs(120);
/// In every key and value that the tests write, and so in no log, metric or error.
const CARD: &str = "4111111111111111";

/// For a test that lists or damages files while the node runs.
const NO_PIECES: &str = "--piece-size 0";

struct World {
    cluster: Cluster,
    _dir: TempDir,
}

/// How a command ended.
#[derive(Debug)]
struct Ran {
    code: i32,
    out: String,
    err: String,
}

impl World {
    async fn start(node_count: usize, node_args: &str) -> Self {
        Self::start_with(node_count, node_args, |spec| spec).await
    }

    async fn start_with(
        node_count: usize,
        node_args: &str,
        change: impl FnOnce(ClusterSpec) -> ClusterSpec,
    ) -> Self {
        let dir = TempDir::new().unwrap();
        let node_args = node_args.split_whitespace().map(String::from).collect();
        let spec = ClusterSpec { node_count, node_args, ..ClusterSpec::new(BINARY, dir.path()) };
        Self { cluster: Cluster::start(change(spec)).await.unwrap(), _dir: dir }
    }

    fn address(&self, node: usize) -> String {
        self.cluster.nodes[node].address().to_string()
    }

    fn config(&self) -> Config {
        let seeds = (0..self.cluster.nodes.len()).map(|node| self.address(node));
        let credentials = self.cluster.spec.credentials();
        Config { timeout: TIMEOUT, credentials, ..Config::new(seeds) }
    }

    async fn open(&self, client: &Client, job: &str, task: u32, stores: &[&str]) -> Task {
        let log = LogClient::new([self.cluster.logs[0].address().to_string()]);
        let (id, log) = (TaskId::new(job, task).unwrap(), Arc::new(log.with_timeout(TIMEOUT)));
        let stores: Vec<_> = stores.iter().map(|store| StoreSpec::new(store)).collect();
        client.open(id, log, &stores).await.unwrap()
    }

    async fn set_outage(&self, outage: Option<Outage>) {
        self.cluster.control().set_faults(&Faults { outage, ..Faults::default() }).await.unwrap();
    }

    /// Runs a command with the variables that `dev` prints, and types `input`.
    async fn answer(&self, args: &str, input: &str) -> Ran {
        let mut command = Command::new(BINARY);
        command.args(args.split(' ')).envs(self.cluster.spec.env.iter().cloned());
        command.env("TIDEMARK_NODES", self.config().seeds.join(","));
        command.env("TIDEMARK_STORAGE", self.cluster.storage_url());
        run(&mut command, input).await
    }

    async fn run(&self, args: &str) -> Ran {
        self.answer(args, "").await
    }

    async fn json(&self, args: &str) -> Value {
        let ran = self.run(&format!("{args} --json")).await;
        serde_json::from_str(&ran.out).unwrap_or_else(|_| panic!("{args}: {ran:?}"))
    }

    /// Waits until `status` prints a line that fits `pattern`.
    async fn until_status(&self, pattern: &str) -> Ran {
        eventually(pattern, async || {
            let ran = self.run("status").await;
            if ran.out.lines().any(|line| fits(line, pattern)) { Ok(ran) } else { Err(ran) }
        })
        .await
    }

    fn node_logs(&self) -> String {
        let logs = self.cluster.nodes.iter().map(|node| std::fs::read_to_string(&node.spec().log));
        logs.map(Result::unwrap).collect()
    }
}

impl Ran {
    #[track_caller]
    fn expect(&self, code: i32, text: &str) {
        assert!(
            self.code == code && (self.out.contains(text) || self.err.contains(text)),
            "{self:#?}"
        );
    }
}

async fn run(command: &mut Command, input: &str) -> Ran {
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.kill_on_drop(true).spawn().unwrap();
    // It may end without reading.
    let _ = child.stdin.take().unwrap().write_all(input.as_bytes()).await;
    let output = child.wait_with_output().await.unwrap();
    let [out, err] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    Ran { code: output.status.code().unwrap(), out, err }
}

/// Word for word, with `*` for any one.
fn fits(line: &str, pattern: &str) -> bool {
    let (words, wanted) = (line.split_whitespace(), pattern.split(' '));
    words.clone().count() == wanted.clone().count()
        && words.zip(wanted).all(|(word, wanted)| wanted == "*" || word == wanted)
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// The path of a program, which is installed if need be.
async fn tool(name: &str) -> String {
    let ran = run(Command::new(root().join("scripts/tool")).arg(name), "").await;
    ran.expect(0, name);
    ran.out.trim().into()
}

/// Waits until `attempt` succeeds. The limit only turns a hang into a failure.
async fn eventually<T, E: std::fmt::Debug>(
    what: &str,
    mut attempt: impl AsyncFnMut() -> Result<T, E>,
) -> T {
    let began = Instant::now();
    loop {
        match attempt().await {
            Ok(result) => return result,
            Err(last) => assert!(began.elapsed() < TIMEOUT, "never: {what}. At last: {last:#?}"),
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
