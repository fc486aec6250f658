//! The audit log.

use serde_json::Value;
use tidemark_access::Credentials;
use tidemark_client::{Client, SnapshotId, SnapshotUpdate, StoreSpec};

use crate::background_job::{JOB, Load};
use crate::{CARD, World, eventually, http_client};

/// A node that logs only errors, which must not turn the audit log off.
async fn secured() -> World {
    World::start_with(1, "--log-format json", |spec| {
        let mut spec = spec.secured().unwrap();
        spec.env.push(("TIDEMARK_LOG".into(), "error".into()));
        spec
    })
    .await
}

/// Each line's message and these of its fields.
fn audit(world: &World, fields: &[&str]) -> Vec<String> {
    let logs = world.node_logs();
    let lines = logs.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let words = |line: Value| {
        Vec::from_iter(["message"].iter().chain(fields).filter_map(|it| line[it].as_str()))
            .join(" ")
    };
    lines.filter(|line| line["target"] == "tidemark::audit").map(words).collect()
}

#[tokio::test]
async fn an_operators_delete_of_a_snapshot_without_a_log_has_a_line_and_a_jobs_release_has_none() {
    let world = secured().await;
    let (client, stores) = (Client::new(world.config()), [(StoreSpec::new("cards"), None)]);
    let partition: tidemark_client::PartitionId = "bare/cards/0".parse().unwrap();
    let mut task = client.open_without_log(partition.task.clone(), &stores).await.unwrap();
    let ids = [1, 2, 3].map(|number| SnapshotId::new(number).unwrap());
    for id in ids {
        task.snapshot(0, id).await.unwrap();
    }
    let release = SnapshotUpdate { release: vec![ids[0]], ..Default::default() };
    client.update_snapshots(&partition, &release).await.unwrap();
    assert_eq!(audit(&world, &[]), [""; 0]);
    world.run("snapshot delete bare 2 --yes").await.expect(0, "");
    assert_eq!(audit(&world, &["act", "detail"]), ["act delete-snapshots 1: [2]"]);
    world.run("drop bare --yes --snapshots delete").await.expect(0, "");
    assert_eq!(audit(&world, &["act", "detail"]).last().unwrap(), "act drop with its snapshots");
}

#[tokio::test]
async fn each_act_of_an_operator_has_a_line_and_a_jobs_own_work_has_none() {
    let world = secured().await;
    Load::start(&world, 1, world.config()).await.stop().await;
    world.run(&format!("get fraud/cards/0 {CARD}-000")).await.expect(0, CARD);
    assert_eq!(audit(&world, &[]), [""; 0]);

    let secrets = world.cluster.spec.secrets.as_ref().unwrap();
    let [keyring, file] =
        ["keyring.toml", "ann.token"].map(|it| secrets.path(it).display().to_string());
    let add = format!("token add ann --right admin --job fraud --keyring {keyring} --out {file}");
    let until_logged = async |act: &str| {
        let is_logged = async || {
            audit(&world, &["act", "detail"]).into_iter().find(|it| it.contains(act)).ok_or(())
        };
        eventually(act, is_logged).await;
    };
    world.run(&add).await.expect(0, "");
    until_logged("add-token ann").await;
    let (logs, node) = (format!("--logs {}", world.cluster.logs[0].address()), world.address(0));
    for (args, code, line) in [
        (format!("snapshot create fraud first {logs}"), 0, "act complete-snapshot fraud/cards/0"),
        (format!("verify fraud {logs}"), 0, "act verify fraud/cards/0"),
        ("snapshot delete fraud first --yes".into(), 0, "act delete-snapshots fraud/cards/0"),
        ("drop fraud --yes".into(), 0, "act drop fraud/cards/0"),
        (format!("drain {node}"), 6, "a request is denied"),
    ] {
        world.run(&format!("{args} --token-file {file}")).await.expect(code, "");
        let all = audit(&world, &["act", "partition", "token", "from"]);
        let last = all.last().unwrap();
        assert!(last.starts_with(line) && last.contains(" ann 127."), "{args}: {all:#?}");
    }
    world.run(&format!("token revoke ann --keyring {keyring}")).await.expect(0, "");
    until_logged("revoke-token ann").await;
    world.run(&format!("drain {node} --yes")).await.expect(0, "");
    until_logged("act drain").await;
    let (logs, token) = (world.node_logs(), std::fs::read_to_string(file).unwrap());
    assert!(!logs.contains(CARD) && !logs.contains(token.trim()), "{logs}");
}

#[tokio::test]
async fn a_flood_of_failed_logins_gets_few_lines_and_hides_no_act() {
    let world = secured().await;
    world.open(&Client::new(world.config()), JOB, 0, &["cards"]).await;
    let file = world.cluster.spec.dir.join("guess.token");
    std::fs::write(&file, CARD.repeat(3)).unwrap();
    let guess = Credentials { token_file: Some(file), ..world.cluster.spec.credentials() };
    let (page, began) = (&world.cluster.pages().await.unwrap()[0], std::time::Instant::now());
    for _ in 0..300 {
        assert_eq!(http_client::get(page, &guess).await.0, 401);
    }
    world.run("drop fraud --yes").await.expect(0, "");
    let lines = audit(&world, &["act"]);
    let failed =
        lines.iter().filter(|it| *it == "a login has failed: this node does not know the token");
    let periods = 2 + began.elapsed().as_secs() as usize / 60;
    assert!((10..=10 * periods).contains(&failed.count()), "{lines:#?}");
    assert!(lines.contains(&"act drop".into()) && !world.node_logs().contains(CARD), "{lines:#?}");
}
