//! The disk cache of a node that is given no folder for it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use tidemark_harness::{Cluster, ClusterSpec, Process, ProcessSpec};

use crate::{BINARY, eventually, job};

/// The stand-ins, in a folder that is on a disk even where /tmp is not.
async fn stand_ins() -> (TempDir, Cluster) {
    let dir = TempDir::new_in("/var/tmp").unwrap();
    let spec = ClusterSpec { node_count: 0, ..ClusterSpec::new(BINARY, dir.path()) };
    (dir, Cluster::start(spec).await.unwrap())
}

/// With `home` as its home folder, and none of the harness's variables.
async fn start(cluster: &Cluster, index: usize, home: &Path, flags: &[&str]) -> Process {
    let variables = [("HOME", home.to_str().unwrap()), ("XDG_CACHE_HOME", "")];
    let env = variables.map(|(name, value)| (name.into(), value.into())).into();
    let mut spec = ProcessSpec { env, ..cluster.spec.node(index, &cluster.storage_url()) };
    spec.args.extend(flags.iter().map(|&flag| flag.into()));
    Process::start(spec).await.unwrap()
}

async fn write_and_check(cluster: &Cluster, node: &Process) {
    let (node, log) = (node.address().to_string(), cluster.logs[0].address().to_string());
    job::check(&node, job::write(&node, &log, 0..10).await, 10).await;
}

fn list(folder: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).collect();
    paths.sort();
    paths
}

fn log_of(node: &Process) -> String {
    fs::read_to_string(&node.spec().log).unwrap()
}

#[tokio::test]
async fn each_node_of_a_machine_has_its_own_folder_and_finds_it_again_after_a_kill() {
    let (home, cluster) = stand_ins().await;
    let nodes =
        tokio::join!(start(&cluster, 0, home.path(), &[]), start(&cluster, 1, home.path(), &[]));
    write_and_check(&cluster, &nodes.0).await;
    let folders = list(&home.path().join(".cache/tidemark"));
    assert_eq!(folders.len(), 2);
    // A restart finds a file once the catalog has its record.
    let is_written = |file: &PathBuf| {
        file.to_str().unwrap().ends_with("ffffffff-0.tidemark")
            && file.metadata().unwrap().len() > 0
    };
    let has_files = async || folders.iter().all(|folder| list(folder).iter().any(is_written));
    eventually("the primary and the standby both cache the file", has_files).await;

    // The other's folder is free too, whichever comes first.
    tokio::join!(nodes.0.kill(), nodes.1.kill());
    let files = folders.iter().flat_map(|folder| list(folder));
    for left in files.chain([home.path().join(".cache/tidemark")]) {
        assert_eq!(left.metadata().unwrap().mode() & 0o077, 0, "others may use {left:?}");
    }
    for node in [&nodes.1, &nodes.0] {
        node.restart().await.unwrap();
        let (log, folder) = (log_of(node), format!("port-{}", node.address().port()));
        let opened = log.lines().rfind(|line| line.contains("opened the disk cache")).unwrap();
        assert!(opened.contains(&folder) && !opened.contains("found_bytes=0"), "{opened}");
    }
    assert_eq!(list(&home.path().join(".cache/tidemark")), folders);
}

#[tokio::test]
async fn a_node_that_stops_empties_the_default_folder_and_keeps_one_that_was_named() {
    let (home, cluster) = stand_ins().await;
    let named = home.path().join("named");
    let flags = [&format!("--cache-dir={}", named.display())[..]];
    let nodes =
        tokio::join!(start(&cluster, 0, home.path(), &[]), start(&cluster, 1, home.path(), &flags));
    write_and_check(&cluster, &nodes.0).await;
    let default = list(&home.path().join(".cache/tidemark")).remove(0);
    let has_files = async || !list(&default).is_empty() && !list(&named).is_empty();
    eventually("both nodes cache the file", has_files).await;
    let not_ours = default.join("notes.txt");
    fs::write(&not_ours, "").unwrap();

    nodes.0.terminate(job::TIMEOUT).await;
    nodes.1.terminate(job::TIMEOUT).await;
    assert_eq!(list(&default), [not_ours]);
    assert!(!list(&named).is_empty());
}

#[tokio::test]
async fn it_can_be_turned_off() {
    let (home, cluster) = stand_ins().await;
    for (index, flag) in ["--cache-dir=none", "--cache-size=0"].into_iter().enumerate() {
        let node = start(&cluster, index, home.path(), &[flag]).await;
        assert!(!log_of(&node).contains("disk cache") && !home.path().join(".cache").exists());
        node.terminate(job::TIMEOUT).await;
    }
}

#[tokio::test]
async fn a_folder_that_cannot_be_used_costs_only_a_warning() {
    let (dir, cluster) = stand_ins().await;
    fs::write(dir.path().join(".cache"), "a file").unwrap();
    let node = start(&cluster, 0, dir.path(), &[]).await;
    assert!(log_of(&node).contains("running without a disk cache"));
    write_and_check(&cluster, &node).await;
}
