//! `tidemark dev`, as a user sees it.

use std::fs;
use std::path::Path;
use std::process::Output;

use rustix::process::{Pid, Signal, kill_process, kill_process_group, test_kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tidemark_harness::{ClusterSpec, Port, Process};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;

use crate::{BINARY, eventually, job};

struct Dev {
    process: Process,
    description: Value,
}

impl Dev {
    async fn start(dir: &Path) -> Self {
        let file = dir.join("dev/cluster.json");
        let stale = fs::read_to_string(&file).ok();
        let spec =
            ClusterSpec::new(BINARY, dir).process("dev", ["dev", "--dir={dir}", "--nodes=2"]);
        let process = Process::start(spec).await.unwrap();
        let mut fresh = None;
        eventually("cluster.json is written", async || {
            assert_eq!(process.exit_status(), None, "{}", process.log_end());
            fresh = fs::read_to_string(&file).ok().filter(|text| Some(text) != stale.as_ref());
            fresh.is_some()
        })
        .await;
        Self { process, description: serde_json::from_str(&fresh.unwrap()).unwrap() }
    }

    fn address(&self, child: &str) -> &str {
        self.description.pointer(child).unwrap()["address"].as_str().unwrap()
    }

    fn pid(&self, child: &str) -> Pid {
        pid(self.description.pointer(child).unwrap()["pid"].as_u64().unwrap())
    }

    async fn listens(&self, child: &str) -> bool {
        TcpStream::connect(self.address(child)).await.is_ok()
    }

    /// Signals its process group, as a terminal does.
    async fn stop(self, signal: Signal) {
        kill_process_group(pid(self.process.pid().into()), signal).unwrap();
        assert!(self.process.wait().await.success(), "{}", self.process.log_end());
        for child in CHILDREN {
            assert!(test_kill_process(self.pid(child)).is_err(), "{child} lives on");
        }
    }
}

const CHILDREN: [&str; 4] = ["/s3", "/log", "/nodes/0", "/nodes/1"];

fn pid(raw: u64) -> Pid {
    Pid::from_raw(raw.try_into().unwrap()).unwrap()
}

async fn fail(dir: &Path, more: &[&str]) -> String {
    let mut command = Command::new(BINARY);
    command.args(["dev", "--dir"]).arg(dir).args(more).kill_on_drop(true);
    let Output { status, stderr, .. } = command.output().await.unwrap();
    assert!(!status.success());
    String::from_utf8(stderr).unwrap()
}

#[tokio::test]
async fn state_survives_ctrl_c_and_sigterm_and_both_stop_every_child() {
    let dir = TempDir::new().unwrap();
    let dev = Dev::start(dir.path()).await;
    let end = job::write(dev.address("/nodes/0"), dev.address("/log"), 0..100).await;
    dev.stop(Signal::INT).await;
    assert!(!dir.path().join("dev/cluster.json").exists());

    let dev = Dev::start(dir.path()).await;
    job::check(dev.address("/nodes/1"), end, 100).await;
    job::write(dev.address("/nodes/1"), dev.address("/log"), 100..200).await;
    dev.stop(Signal::TERM).await;
}

#[tokio::test]
async fn a_later_start_takes_the_noted_ports_but_for_one_that_is_in_use() {
    let dir = TempDir::new().unwrap();
    let note = |name| dir.path().join(format!("dev/{name}.port"));
    // Reserved, so that no other test can get it meanwhile.
    let free = Port::reserve().unwrap();
    let taken = TcpListener::bind("127.0.0.1:0").await.unwrap();
    fs::create_dir(dir.path().join("dev")).unwrap();
    fs::write(note("node-0"), free.address.port().to_string()).unwrap();
    fs::write(note("node-1"), taken.local_addr().unwrap().port().to_string()).unwrap();

    let dev = Dev::start(dir.path()).await;
    assert_eq!(dev.address("/nodes/0"), free.address.to_string());
    for (child, name) in CHILDREN.into_iter().zip(["s3-0", "log-0", "node-0", "node-1"]) {
        let noted = fs::read_to_string(note(name)).unwrap();
        assert_eq!(dev.address(child), format!("127.0.0.1:{}", noted.trim()));
    }
    assert_ne!(dev.address("/nodes/1"), taken.local_addr().unwrap().to_string());
}

#[tokio::test]
async fn kill_9_takes_every_child_along_even_a_paused_one_and_frees_the_folder() {
    let dir = TempDir::new().unwrap();
    let dev = Dev::start(dir.path()).await;
    kill_process(dev.pid("/nodes/0"), Signal::STOP).unwrap();
    dev.process.kill().await;
    for child in CHILDREN {
        eventually("the child is gone", async || !dev.listens(child).await).await;
    }
    Dev::start(dir.path()).await.stop(Signal::TERM).await;
}

#[tokio::test]
async fn a_dead_node_is_reported_and_the_rest_carry_on() {
    let dir = TempDir::new().unwrap();
    let dev = Dev::start(dir.path()).await;
    kill_process(dev.pid("/nodes/0"), Signal::KILL).unwrap();
    eventually("it is reported", async || dev.process.log_end().contains("node-0 has ended")).await;
    let end = job::write(dev.address("/nodes/1"), dev.address("/log"), 0..100).await;
    job::check(dev.address("/nodes/1"), end, 100).await;
}

#[tokio::test]
async fn a_second_dev_is_refused_and_leaves_the_first_alone() {
    let dir = TempDir::new().unwrap();
    let dev = Dev::start(dir.path()).await;
    let folder = dir.path().join("dev");
    assert!(fail(&folder, &[]).await.contains("another `tidemark dev` is using"));
    assert!(folder.join("cluster.json").exists());
    for child in CHILDREN {
        assert!(dev.listens(child).await);
    }
}

#[tokio::test]
async fn a_node_that_cannot_start_fails_dev_with_its_own_words() {
    let dir = TempDir::new().unwrap();
    assert!(fail(dir.path(), &["--", "--no-such-flag"]).await.contains("--no-such-flag"));
    assert!(!dir.path().join("cluster.json").exists());
}
