//! Each way to learn how far a log may be trimmed, after a restore behind an idle owner.

use serde_json::Value;
use tidemark_client::{Client, Error, Offset, Task};
use tokio::process::Command;

use crate::restore::{STORE, client, save, write};
use crate::{BINARY, World, partition};

impl World {
    /// Gives the idle owner, whose last commit is then only in the log. Until that is replayed, none may be trimmed.
    async fn take_last_flush_back(&self, client: &Client) -> Task {
        let mut task = self.open_rows(client).await;
        write(&mut task, "first").await.unwrap();
        let saved = save(&mut task).await;
        write(&mut task, "second").await.unwrap();
        let durable = client.describe(&partition("rows")).await.unwrap().durable;
        assert_eq!(durable, task.offsets(STORE).committed.0);
        self.restore(saved).await;
        task
    }

    async fn expect_no_loss_by_trim(&self, client: &Client, below: u64) {
        self.log.trim(&partition("rows"), Offset(below)).await.unwrap();
        let value = self.open_rows(client).await.get(STORE, b"key").await;
        assert_eq!(value, Ok(Some("second".into())));
    }

    async fn json(&self, args: &str) -> Value {
        let mut command = Command::new(BINARY);
        command.args(args.split(' ')).args(["--json", "--nodes", &self.config().seeds[0]]);
        serde_json::from_slice(&command.output().await.unwrap().stdout).unwrap()
    }
}

/// Every number in `printed` that is called durable.
fn durable_offsets(printed: &Value) -> Vec<u64> {
    match printed {
        Value::Array(items) => items.iter().flat_map(durable_offsets).collect(),
        Value::Object(fields) => {
            fields.values().flat_map(durable_offsets).chain(printed["durable"].as_u64()).collect()
        }
        _ => Vec::new(),
    }
}

#[tokio::test]
async fn a_description_has_the_durable_offset_of_the_manifest_in_the_bucket() {
    let world = World::start(1, "").await;
    let client = client(&world);
    let _idle = world.take_last_flush_back(&client).await;
    let durable = client.describe(&partition("rows")).await.unwrap().durable;
    world.expect_no_loss_by_trim(&client, durable).await;
    assert_eq!(durable, 0);
}

#[tokio::test]
async fn no_command_calls_more_durable_than_the_bucket_has() {
    let world = World::start(1, "").await;
    let client = client(&world);
    let _idle = world.take_last_flush_back(&client).await;
    let mut told = Vec::new();
    for command in ["status", "status job", "stores", "stores job"] {
        told.extend(durable_offsets(&world.json(command).await));
    }
    assert_eq!(world.json("stores job").await[0]["durable_offsets"]["0"], 0);
    world.expect("stores job", true, "job/rows/0").await;
    let highest = told.into_iter().max().unwrap();
    world.expect_no_loss_by_trim(&client, highest).await;
    assert_eq!(highest, 0);
}

#[tokio::test]
async fn a_flush_does_not_confirm_commits_that_the_bucket_no_longer_has() {
    let world = World::start(1, "").await;
    let mut idle = world.take_last_flush_back(&client(&world)).await;
    let outcome = idle.flush().await;
    assert!(matches!(outcome, Err(Error::Fenced(_))), "{outcome:?}");
}

#[tokio::test]
async fn a_corrupt_manifest_confirms_no_offset() {
    let world = World::start(1, "").await;
    let client = client(&world);
    write(&mut world.open_rows(&client).await, "first").await.unwrap();
    world.cluster.lose_manifest("job/rows/0").await.unwrap();
    let outcome = client.describe(&partition("rows")).await;
    assert!(matches!(outcome, Err(Error::Corrupt(_))), "{outcome:?}");
    assert_eq!(durable_offsets(&world.json("stores job").await), [0]);
}
