//! `tidemark log` under load and kill -9.

use std::time::Duration;

use tidemark_client::{Changelog, LogError};
use tidemark_harness::{Process, ProcessSpec};
use tidemark_log::{LogClient, Span};
use tidemark_protocol::{Name, Offset, Record, Records, RecordsBuilder, TaskId, Timestamp};
use tokio::sync::watch;

const TASKS: u32 = 8;
const KILLS: u64 = 12;
const COMMITS_BETWEEN_KILLS: u64 = 150;

fn stores() -> [Name; 2] {
    ["a", "b"].map(|name| Name::new(name).unwrap())
}

fn record(value: &[u8], position: u64) -> Records {
    let mut builder = RecordsBuilder::default();
    builder.push(Record { key: b"k", value: Some(value), timestamp: Timestamp(position) }).unwrap();
    builder.finish()
}

/// Commits positions 0, 1, 2 and so on, each with one record in each store and after an aborted
/// try now and then, until `commits` has no receiver. Gives the ends that each commit was told.
async fn write(log: LogClient, task: TaskId, commits: watch::Sender<u64>) -> Vec<Vec<Offset>> {
    let mut told: Vec<Vec<Offset>> = Vec::new();
    while !commits.is_closed() {
        let owner = async {
            let mut owned = log.fence(&task, &stores()).await?;
            let next = owned.position.map_or(0, |position| position + 1);
            assert!([0, 1].map(|unconfirmed| told.len() as u64 + unconfirmed).contains(&next));
            told.resize(next as usize, Vec::new());
            for position in (next..).take_while(|_| !commits.is_closed()) {
                if position % 5 == 0 {
                    owned.producer.send(0, record(b"aborted", position)).await?;
                    owned.producer.abort().await?;
                }
                for store in 0..2 {
                    owned.producer.send(store, record(&[1; 3000], position)).await?;
                }
                told.push(owned.producer.commit(position).await?);
                commits.send_modify(|count| *count += 1);
            }
            Ok(())
        };
        assert!(matches!(owner.await, Ok(()) | Err(LogError::Unavailable(_))));
    }
    told
}

/// Adds some of what is decided from `from` on to `seen`, and gives its end.
async fn read(
    log: &LogClient,
    task: &TaskId,
    store: usize,
    from: Offset,
    seen: &mut Vec<Span>,
) -> Offset {
    let partition = task.partition(stores()[store].clone());
    let history = log.history(&partition, from, Offset(u64::MAX), 1 << 20).await.unwrap();
    seen.extend(history.spans);
    history.end
}

async fn read_all(log: &LogClient, task: &TaskId, store: usize) -> Vec<Span> {
    let (mut seen, mut from) = (Vec::new(), None);
    loop {
        let end = read(log, task, store, from.unwrap_or_default(), &mut seen).await;
        if from.replace(end) == Some(end) {
            return seen;
        }
    }
}

/// Gives everything that a reader was shown while the log was being killed.
async fn follow(log: LogClient, task: TaskId, commits: watch::Sender<u64>) -> Vec<Span> {
    let (mut seen, mut from) = (Vec::new(), Offset::ZERO);
    while !commits.is_closed() {
        from = read(&log, &task, 0, from, &mut seen).await;
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    seen
}

fn check(spans: &[Span], store: usize, told: &[Vec<Offset>], commits: u64) {
    let (mut open, mut next) = (Vec::new(), 0);
    for span in spans {
        match span {
            Span::Committed { records, .. } => open.push(records.clone()),
            Span::Marker { offset, position: Some(position), .. } => {
                assert_eq!(*position, next);
                assert_eq!(std::mem::take(&mut open), [record(&[1; 3000], next)]);
                let end = told.get(next as usize).and_then(|ends| ends.get(store));
                assert!(end.is_none_or(|end| *end == offset.next()));
                next += 1;
            }
            Span::Aborted { .. } | Span::Marker { .. } => assert_eq!(open, []),
        }
    }
    assert!(open.is_empty() && next == commits && next >= told.len() as u64);
}

#[tokio::test]
async fn kill_9_under_load_changes_nothing_that_was_confirmed_or_shown() {
    let dir = tempfile::tempdir().unwrap();
    let data = dir.path().join("data");
    let args = ["log", "--dir", data.to_str().unwrap(), "--file-size", "256KiB"];
    let spec = ProcessSpec {
        name: "log".into(),
        binary: env!("CARGO_BIN_EXE_tidemark").into(),
        args: args.map(String::from).into(),
        log: dir.path().join("stderr"),
        server: true,
        ..ProcessSpec::default()
    };
    let process = Process::start(spec).await.unwrap();
    let patient =
        LogClient::new([process.address().to_string()]).with_timeout(Duration::from_secs(120));
    let hasty =
        LogClient::new([process.address().to_string()]).with_timeout(Duration::from_millis(200));
    let (commits, mut counted) = watch::channel(0);
    let start = |index| {
        let log = if index % 2 == 0 { &patient } else { &hasty };
        let log = log.clone().with_buffer_bytes(if index % 4 < 2 { 0 } else { usize::MAX });
        let task = TaskId::new("job", index).unwrap();
        let reader = tokio::spawn(follow(patient.clone(), task.clone(), commits.clone()));
        (task.clone(), tokio::spawn(write(log, task, commits.clone())), reader)
    };
    let tasks: Vec<_> = (0..TASKS).map(start).collect();
    for kill in 1..=KILLS {
        let enough = counted.wait_for(|count| *count >= kill * COMMITS_BETWEEN_KILLS);
        tokio::time::timeout(Duration::from_secs(120), enough).await.unwrap().unwrap();
        process.kill().await;
        // Every other outage outlasts the hasty owners' timeout.
        tokio::time::sleep(Duration::from_millis(kill % 2 * 250)).await;
        process.restart().await.unwrap();
    }
    drop(counted);
    for (task, writer, reader) in tasks {
        let (told, shown) = (writer.await.unwrap(), reader.await.unwrap());
        let last = patient.fence(&task, &stores()).await.unwrap().position;
        for store in 0..2 {
            let spans = read_all(&patient, &task, store).await;
            check(&spans, store, &told, last.map_or(0, |position| position + 1));
            assert!(store != 0 || spans.starts_with(&shown));
        }
    }
}
