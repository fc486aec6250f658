//! A node's flags, variables and file.

use std::net::TcpListener;
use std::path::Path;

use tempfile::TempDir;
use tidemark_harness::{Cluster, ClusterSpec, Process, ProcessSpec};
use tokio::process::Command;

use crate::{BINARY, eventually, job};

/// What a node that does not start says.
async fn complaint(file: &str, variables: &[(&str, &str)], flags: &[&str]) -> String {
    let dir = TempDir::new().unwrap();
    std::fs::write(dir.path().join("node.toml"), file).unwrap();
    let mut node = Command::new(BINARY);
    node.env_clear().envs(variables.iter().copied()).env("TIDEMARK_CONFIG", "node.toml");
    let output = node.arg("node").args(flags).current_dir(&dir).output().await.unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test]
async fn a_node_needs_only_the_storage_url_wherever_that_is_given() {
    let dir = TempDir::new().unwrap();
    let spec = ClusterSpec { node_count: 0, ..ClusterSpec::new(BINARY, dir.path()) };
    let cluster = Cluster::start(spec).await.unwrap();
    let (url, file) = (cluster.storage_url(), dir.path().join("node.toml"));
    std::fs::write(&file, format!("storage = [\"{url}\"]")).unwrap();
    let node =
        |name, args: &[&str]| ProcessSpec { server: true, ..cluster.spec.process(name, args) };
    let by_file = node("by-file", &["node", "--config", file.to_str().unwrap()]);
    let mut by_variable = node("by-variable", &["node"]);
    by_variable.env.push(("TIDEMARK_STORAGE".into(), url));
    let nodes = futures::try_join!(Process::start(by_file), Process::start(by_variable)).unwrap();
    let log = cluster.logs[0].address().to_string();
    let end = job::write(&nodes.0.address().to_string(), &log, 0..10).await;
    job::check(&nodes.1.address().to_string(), end, 10).await;
}

#[tokio::test]
async fn a_flag_comes_before_a_variable_and_that_before_the_file() {
    // All three are taken, so the node names the one that it tried.
    let taken = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [first, second, third] = taken.each_ref().map(|it| it.local_addr().unwrap().to_string());
    let file =
        format!("storage = 'http://127.0.0.1:1/bucket'\ninsecure = false\nlisten = '{first}'");
    let (variable, flag) = ([("TIDEMARK_LISTEN", &second[..])], ["--listen", &third]);
    assert!(complaint(&file, &[], &[]).await.contains(&first));
    assert!(complaint(&file, &variable, &[]).await.contains(&second));
    assert!(complaint(&file, &variable, &flag).await.contains(&third));
}

#[tokio::test]
async fn a_mistake_is_named_with_what_was_probably_meant() {
    for (file, expected) in [
        ("memroy = '1GiB'", "node.toml: unknown key `memroy`: did you mean `memory`?"),
        ("storage_url = 's3://a'", "did you mean `storage`?"),
        ("[tls]\ncert = 'a'", "unknown key `tls.cert`: did you mean `tls_cert`?"),
        ("xyzzy = 1", "unknown key `xyzzy`: `tidemark node --help` lists them"),
        ("storage = 's3://a'\nflush_age = 5", "it is set in node.toml"),
        ("storage = 's3://a'\nadvertise = 'node-1'", "an address is written host:port"),
        ("insecure = 'yes'", "`insecure` is true or false"),
        ("\ns3cret", "node.toml: line 2"),
        ("", "--storage"),
    ] {
        let complaint = complaint(file, &[], &[]).await;
        assert!(complaint.contains(expected) && !complaint.contains("s3cret"), "{complaint}");
    }
    let complaint = complaint("", &[("TIDEMARK_KEYRNG", "a"), ("TIDEMARK_PORT", "1")], &[]).await;
    assert!(complaint.contains("TIDEMARK_KEYRNG is ignored: did you mean TIDEMARK_KEYRING?"));
    assert!(!complaint.contains("PORT"), "{complaint}");
}

#[tokio::test]
async fn a_node_serves_with_every_setting_at_either_extreme() {
    let (forever, most) = ("584000000000years", u64::MAX);
    let sizes = |size| format!("--flush-size {size}B --cache-dir {{dir}} --cache-size {size}B");
    let times = |time| format!("--flush-age {time} --drain-timeout {time} --delete-grace {time}");
    for settings in [
        format!("{} --file-size {most} --storage-get-rate {}", sizes(most), u32::MAX),
        format!("{} --file-size 4KiB --slots 1 --threads 1", sizes(1)),
        format!("--threads {most} --max-connections {most} --slots 32768"),
        "--memory 64TiB".into(),
        times(forever),
        times("18446744073709551615s999999999ns1ns"),
        times("0s"),
        "--lease 5m".into(),
    ] {
        let dir = TempDir::new().unwrap();
        let node_args = settings.split(' ').map(String::from).collect();
        let spec = ClusterSpec { node_count: 1, node_args, ..ClusterSpec::new(BINARY, dir.path()) };
        let cluster = Cluster::start(spec).await.unwrap_or_else(|why| panic!("{settings}: {why}"));
        let (node, log) = (&cluster.nodes[0], cluster.logs[0].address().to_string());
        let serve = async {
            for first in (0..50).step_by(10) {
                let end = job::write(&node.address().to_string(), &log, first..first + 10).await;
                job::check(&node.address().to_string(), end, first + 10).await;
            }
        };
        let log = || std::fs::read_to_string(&node.spec().log).unwrap();
        // A test's build goes on after a panic, without the task that had it.
        tokio::select! {
            () = serve => {}
            () = eventually("a panic", async || log().contains("panicked")) => {}
        }
        assert!(!log().contains("panicked"), "{settings}: {}", log());
    }
}

#[tokio::test]
async fn every_setting_is_documented() {
    let page = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/configuration.md");
    let page = std::fs::read_to_string(page).unwrap();
    let help = Command::new(BINARY).args(["node", "--help"]).output().await.unwrap().stdout;
    let help = String::from_utf8(help).unwrap();
    let names =
        help.split("[env: TIDEMARK_").skip(1).filter_map(|rest| rest.split(['=', ']']).next());
    let keys: Vec<_> = names.map(str::to_lowercase).filter(|key| key != "config").collect();
    let missing: Vec<_> =
        keys.iter().filter(|key| !page.contains(&format!("| `{key}` |"))).collect();
    assert!(keys.len() > 10 && missing.is_empty(), "docs/configuration.md lacks {missing:?}");
}
