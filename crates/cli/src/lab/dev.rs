//! `tidemark dev`.

use std::fs::{self, File};
use std::io;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use serde_json::{Value, json};
use tidemark_harness::{Cluster, ClusterSpec, Process, variables};
use tidemark_s3::Latency;

use crate::console_io::Output;
use crate::signals::Signals;

/// How long the nodes have to stop by themselves. Killing them loses nothing.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// The folder for the cluster's state, its logs and cluster.json. A later start in it has the same
    /// state, and the same addresses unless they are in use
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// How many store nodes to run
    #[arg(long, default_value = "3", value_name = "N")]
    nodes: NonZeroUsize,
    /// How long each request to object storage takes, as in 20ms..200ms [default: no delay]
    #[arg(long, value_name = "MIN..MAX")]
    latency: Option<Latency>,
    // Lets a job's credentials be tried locally; there is no gain to measure. Off since every
    // command then needs them. Turn it on before a job first meets a real cluster. See
    // journal/access.md.
    /// Use TLS and tokens, which are made in DIR/secrets
    #[arg(long)]
    secure: bool,
    #[command(flatten)]
    output: Output,
    /// More arguments for each node. In them, {dir} stands for a folder of the node's own, and
    /// {number} for its number. The nodes
    /// have no disk cache unless these include `--cache-dir {dir}`
    #[arg(last = true)]
    node_args: Vec<String>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<ExitCode> {
    let mut signals = Signals::new()?;
    let folder = Folder::lock(&args.dir)?;
    let mut node_args = args.node_args;
    if !node_args.iter().any(|arg| arg.starts_with("--cache-dir")) {
        node_args.push("--cache-dir=none".into());
    }
    let spec = ClusterSpec {
        node_count: args.nodes.get(),
        node_args,
        keeps_ports: true,
        s3_args: args.latency.iter().map(|latency| format!("--latency={latency}")).collect(),
        ..ClusterSpec::new(std::env::current_exe()?, std::path::absolute(&args.dir)?)
    };
    let spec = if args.secure { spec.secured()? } else { spec };
    let cluster = tokio::select! {
        biased;
        () = signals.next() => return Ok(ExitCode::SUCCESS),
        cluster = Cluster::start(spec) => cluster?,
    };
    let pages = cluster.pages().await?;
    let description = describe(&cluster, &pages);
    folder.publish(&description).context("cannot write cluster.json")?;
    args.output.print(&description, || text(&cluster, &pages, &folder.description))?;
    tokio::select! {
        biased;
        () = signals.next() => {}
        _ = join_all(cluster.processes().map(report_death)) => anyhow::bail!("nothing is left running"),
    }
    // A second signal does not wait for the nodes.
    tokio::select! {
        biased;
        () = signals.next() => {}
        () = cluster.stop(STOP_TIMEOUT) => {}
    }
    Ok(ExitCode::SUCCESS)
}

fn describe(cluster: &Cluster, pages: &[String]) -> Value {
    let entry = |process: &Process| json!({"address": process.address(), "pid": process.pid()});
    json!({
        "s3": entry(&cluster.s3[0]),
        "log": entry(&cluster.logs[0]),
        "nodes": Value::from_iter(cluster.nodes.iter().map(entry)),
        "pages": pages,
        "storage": cluster.storage_url(),
    })
}

fn text(cluster: &Cluster, pages: &[String], description: &Path) -> String {
    let line = |process: &Process| {
        let (spec, address, pid) = (process.spec(), process.address(), process.pid());
        format!("{:<8} {address:<16} pid {pid:<8} {}", spec.name, spec.log.display())
    };
    let mut lines: Vec<_> = cluster.processes().map(line).collect();
    lines.push(format!("page     {}", pages.join(" or ")));
    let nodes: Vec<_> = cluster.node_addresses().iter().map(ToString::to_string).collect();
    let reach = [("TIDEMARK_NODES", nodes.join(",")), ("TIDEMARK_STORAGE", cluster.storage_url())];
    let reach = reach.map(|(name, value)| (name.to_owned(), value)).into_iter();
    let all = reach.chain(variables(&cluster.spec.credentials()));
    lines.extend(all.map(|(name, value)| format!("export {name}={value}")));
    let description = description.display();
    lines.push(format!("ready: the addresses are in {description}. Ctrl-C stops the cluster."));
    lines.join("\n")
}

/// The rest keep running, so that a user can kill a process and watch what follows.
async fn report_death(process: &Process) {
    let status = process.wait().await;
    let (spec, address) = (process.spec(), process.address());
    eprintln!("{} has ended ({status}); its log is {}", spec.name, spec.log.display());
    eprintln!("  to start it again: tidemark {} --listen {address}", spec.args.join(" "));
}

/// The cluster's folder, which one `dev` uses at a time.
struct Folder {
    description: PathBuf,
    _lock: File,
}

impl Folder {
    fn lock(dir: &Path) -> Result<Self> {
        let lock = fs::create_dir_all(dir).and_then(|()| File::create(dir.join("lock")));
        let lock = lock.with_context(|| format!("cannot use {}", dir.display()))?;
        lock.try_lock()
            .with_context(|| format!("another `tidemark dev` is using {}", dir.display()))?;
        let folder = Self { description: dir.join("cluster.json"), _lock: lock };
        // One that was killed has left its addresses behind.
        folder.withdraw()?;
        Ok(folder)
    }

    fn publish(&self, description: &Value) -> io::Result<()> {
        let draft = self.description.with_extension("json.new");
        fs::write(&draft, format!("{description:#}\n"))?;
        fs::rename(draft, &self.description)
    }

    fn withdraw(&self) -> io::Result<()> {
        match fs::remove_file(&self.description) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other,
        }
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        if let Err(error) = self.withdraw() {
            tracing::warn!("cannot remove {}: {error}", self.description.display());
        }
    }
}
