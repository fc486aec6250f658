//! Metrics, alert rules, and who may see what on the HTTP port.

use std::collections::BTreeSet;
use std::fs::read_to_string;

use futures::{StreamExt, stream};
use tidemark_access::Credentials;
use tidemark_client::Client;
use tokio::process::Command;

use crate::background_job::Load;
use crate::{CARD, World, eventually, http_client, root, run, tool};

const RULES: &str = "deploy/prometheus/alerts.yml";

impl World {
    /// Once the first node's metrics have a line that starts with `wanted`.
    pub async fn metrics(&self, wanted: &str) -> String {
        let url = format!("{}metrics", self.cluster.pages().await.unwrap()[0]);
        eventually(wanted, async || {
            let (_, text) = http_client::get(&url, &self.cluster.spec.credentials()).await;
            if text.lines().any(|line| line.starts_with(wanted)) { Ok(text) } else { Err(text) }
        })
        .await
    }
}

fn series(metrics: &str) -> impl Iterator<Item = &str> {
    metrics.lines().filter(|line| !line.starts_with('#'))
}

fn words<'a>(text: &'a str, start: &str) -> BTreeSet<&'a str> {
    let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    words.filter(|word| word.starts_with(start) && word.len() > start.len()).collect()
}

#[tokio::test]
async fn the_alert_rules_pass_their_tests_and_each_has_a_runbook() {
    let promtool = tool("promtool").await;
    let tests = "deploy/prometheus/alerts.test.yml";
    for args in [["check", "rules", RULES], ["test", "rules", tests]] {
        run(Command::new(&promtool).current_dir(root()).args(args), "").await.expect(0, "SUCCESS");
    }
    let [rules, tests, book] =
        [RULES, tests, "docs/runbooks.md"].map(|path| read_to_string(root().join(path)).unwrap());
    let headings: Vec<_> = book.lines().filter(|line| line.starts_with("## ")).collect();
    let alerts = words(&rules, "Tidemark");
    assert!(alerts.contains("TidemarkLag"));
    assert_eq!(words(&tests, "Tidemark"), alerts);
    assert_eq!(words(&headings.join(" "), "Tidemark"), alerts);
}

#[tokio::test]
async fn a_real_node_has_every_metric_that_a_rule_or_a_runbook_names() {
    let world = World::start(1, "").await;
    let load = Load::start(&world, 1, world.config()).await;
    load.stop().await;
    let metrics = world.metrics("tidemark_job_records_total{stream_job=\"fraud\"}").await;
    let names: BTreeSet<_> =
        series(&metrics).filter_map(|it| it.split(['{', ' ']).next()).collect();
    for path in [RULES, "docs/operations.md", "docs/runbooks.md"] {
        let text = read_to_string(root().join(path)).unwrap();
        let named = words(&text, "tidemark_");
        assert!(!named.is_empty());
        assert_eq!(Vec::from_iter(named.difference(&names)), [&""; 0], "in {path}");
    }
    for reason in ["miss_limit", "request_memory", "write_stall"] {
        let wanted = format!("tidemark_rejected_requests_total{{reason=\"{reason}\"}} 0");
        assert!(series(&metrics).any(|line| line.starts_with(&wanted)), "{wanted} in {metrics}");
    }
    assert!(!metrics.contains(CARD));
    let unexplained: Vec<_> = metrics.lines().filter(|line| line.ends_with(" unknown")).collect();
    assert_eq!(unexplained, [""; 0], "each metric needs a line in metric_defs.rs");

    // This is the one command of promtool that reads OpenMetrics, which wants a time on each line.
    let stamp = |line: &str| format!("{line}{}\n", if line.starts_with('#') { "" } else { " 1" });
    let file = world.cluster.spec.dir.join("metrics.txt");
    std::fs::write(&file, metrics.lines().map(stamp).collect::<String>()).unwrap();
    let mut parse = Command::new(tool("promtool").await);
    parse
        .args(["tsdb", "create-blocks-from", "openmetrics"])
        .arg(&file)
        .arg(file.with_extension("db"));
    run(&mut parse, "").await.expect(0, &format!(" {} ", series(&metrics).count()));
}

#[tokio::test]
async fn an_idle_node_has_headroom() {
    World::start(1, "").await.metrics("tidemark_has_headroom 1").await;
}

/// Without it `histogram_quantile` gives NaN.
#[tokio::test]
async fn the_last_bucket_of_the_read_times_is_infinite() {
    let metrics = World::start(1, "").await.metrics("tidemark_read_seconds_bucket").await;
    let last = series(&metrics).filter(|it| it.starts_with("tidemark_read_seconds_bucket")).last();
    assert!(last.unwrap().contains("le=\"+Inf\""), "{last:?}");
}

#[tokio::test]
async fn the_series_stop_growing_with_jobs_and_never_grow_with_stores() {
    let world = World::start(1, "").await;
    let client = Client::new(world.config());
    let open = async |jobs: std::ops::Range<u32>, stores| {
        let open = async |job| drop(world.open(&client, &format!("job-{job}"), job, stores).await);
        stream::iter(jobs).for_each_concurrent(16, open).await;
    };
    open(0..51, &["a"]).await;
    world.metrics("tidemark_job_partitions{stream_job=\"(others)\"} 1.0").await;
    let count = |metrics: &str| series(metrics).count();
    let before = eventually("all have been sampled", async || {
        let metrics = world.metrics("tidemark_job_reads_total").await;
        let counted =
            series(&metrics).filter(|it| it.starts_with("tidemark_job_reads_total")).count();
        if counted == 50 { Ok(count(&metrics)) } else { Err(metrics) }
    })
    .await;
    open(51..200, &["a", "b", "c", "d"]).await;
    let after = world.metrics("tidemark_job_partitions{stream_job=\"(others)\"} 597.0").await;
    assert!(count(&after) == before && before < 2000, "{before} series, and then {after}");
}

#[tokio::test]
async fn probes_need_no_token_and_a_jobs_token_sees_only_that_job() {
    let world = World::start_with(2, "", |spec| spec.secured().unwrap()).await;
    let client = Client::new(world.config());
    for job in ["mine", "theirs"] {
        world.open(&client, job, 0, &["cards"]).await;
    }
    let secrets = world.cluster.spec.secrets.as_ref().unwrap();
    let (keyring, file) = (secrets.path("keyring.toml"), secrets.path("mine.token"));
    let files = format!("--keyring {} --out {}", keyring.display(), file.display());
    world.run(&format!("token add mine --right monitor --job mine {files}")).await.expect(0, "");
    let (admin, page) =
        (world.cluster.spec.credentials(), &world.cluster.pages().await.unwrap()[0]);
    let nobody = Credentials { token_file: None, ..admin.clone() };
    let mine = Credentials { token_file: Some(file.clone()), ..admin.clone() };
    let get =
        async |path, credentials| http_client::get(&format!("{page}{path}"), credentials).await;

    let as_mine = async |args| world.run(&format!("{args} --token-file {}", file.display())).await;
    for node in 0..2 {
        let args = format!("status mine --nodes {}", world.address(node));
        let known = async || Some(as_mine(args.clone()).await).filter(|it| it.code == 0).ok_or(());
        eventually("the node knows the token", known).await;
    }
    let is_ready = async || Some(get("ready", &admin).await).filter(|it| it.0 == 200).ok_or(());
    eventually("the node has warmed up", is_ready).await;
    for (path, statuses) in [
        ("live", [200, 200, 200]),
        ("ready", [200, 200, 200]),
        ("", [401, 200, 200]),
        ("metrics", [401, 403, 200]),
        ("status.json", [401, 200, 200]),
        ("status.json?job=theirs", [401, 403, 200]),
        ("status.json?job=../x", [401, 400, 400]),
        ("nothing", [401, 404, 404]),
    ] {
        let found =
            [get(path, &nobody).await.0, get(path, &mine).await.0, get(path, &admin).await.0];
        assert_eq!(found, statuses, "/{path}");
    }
    assert_eq!(http_client::send("POST", page, &admin, String::new()).await.unwrap().0, 405);
    assert!(get("status.json", &admin).await.1.contains("theirs"));
    let seen = get("status.json", &mine).await.1;
    assert!(seen.contains("\"store\":\"cards\"") && !seen.contains("theirs"), "{seen}");
    for args in ["status mine --json", "stores mine --json"] {
        let ran = as_mine(args.into()).await;
        assert!(ran.out.contains("cards") && !ran.out.contains("theirs"), "{ran:?}");
    }
    let drain = format!("drain {}", world.address(0));
    for args in
        ["status", "status theirs", "stores", "get mine/cards/0 a", "drop mine --yes", &drain]
    {
        as_mine(args.into()).await.expect(6, "this needs");
    }
}
