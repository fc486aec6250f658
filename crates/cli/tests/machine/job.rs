//! A small job, to show that a cluster works.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use tidemark_client::{
    Client, Config, Offset, PartitionId, Row, Store, StoreSpec, TaskId, Timestamp,
};
use tidemark_log::LogClient;

pub const TIMEOUT: Duration = Duration::from_secs(120);

pub fn client(node: &str) -> Client {
    Client::new(Config { timeout: TIMEOUT, ..Config::new([node]) })
}

pub fn row(number: u64) -> Row {
    Row { key: format!("key {number:06}").into(), value: format!("value {number}").into() }
}

/// Goes on from where the last owner stopped, and makes these rows durable. Returns their end.
pub async fn write(node: &str, log: &str, numbers: Range<u64>) -> Offset {
    let (id, log) = (TaskId::new("job", 0).unwrap(), Arc::new(LogClient::new([log])));
    let mut task = client(node).open(id, log, &[StoreSpec::new("rows")]).await.unwrap();
    assert_eq!(task.position().unwrap_or(0), numbers.start);
    for Row { key, value } in numbers.clone().map(row) {
        task.put(Store(0), &key, &value, Timestamp(0)).unwrap();
    }
    task.commit(numbers.end).await.unwrap();
    task.flush().await.unwrap();
    task.offsets(Store(0)).committed
}

/// Checks the rows as an external reader, which has only the store and never the log.
pub async fn check(node: &str, at: Offset, count: u64) {
    let reader = client(node).reader(PartitionId::new("job", "rows", 0).unwrap(), at, TIMEOUT);
    let rows = reader.scan(tidemark_client::Range::all()).await.unwrap().value;
    let rows: Vec<_> = rows.try_collect().await.unwrap();
    assert_eq!(rows, (0..count).map(row).collect::<Vec<_>>());
}
