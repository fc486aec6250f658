//! Runs the scripts of `crates/protocol/vectors/known-ranges.txt`, which say what a task must answer
//! without a node.

#[expect(dead_code, reason = "other tests use the rest")]
mod fixture;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use tidemark_client::{
    Client, Config, Direction, KeyRange, Range, Store, StoreSpec, Task, Timestamp,
};
use tidemark_env::Env;
use tidemark_protocol::{LogEpoch, Offset};
use tidemark_storage::{Cloud, Storage};

use crate::fixture::{PerfectNetwork, open_at};

const SCRIPTS: &str = include_str!("../../../crates/protocol/vectors/known-ranges.txt");
const STORE: Store = Store(0);

/// A value, and when it was written.
type Stored = (Vec<u8>, u64);

/// The rows, and stream time.
#[derive(Clone, Default)]
struct Model {
    rows: BTreeMap<Vec<u8>, Stored>,
    time_ms: u64,
}

struct Case<'a> {
    name: &'a str,
    client: Client,
    spec: StoreSpec,
    task: Task,
    value_bytes: usize,
    retention_ms: u64,
    model: Model,
    /// Each key that the open transaction has written, with its earlier row.
    undo: Vec<(Vec<u8>, Option<Stored>)>,
    committed_time_ms: u64,
    timestamp_ms: u64,
    /// Counts writes and opens, so that no two values or epochs are alike.
    serial: u64,
    counted_reads: u64,
}

impl<'a> Case<'a> {
    async fn start(header: &'a str) -> Self {
        let option = |name: &str, default| {
            let value = header.split(' ').find_map(|word| word.strip_prefix(name));
            value.map_or(default, |value| value.parse::<u64>().unwrap())
        };
        let env = Env::seeded(1);
        let mut network = PerfectNetwork::new(&env, 1);
        Arc::get_mut(&mut network).unwrap().config.tree.memory_bytes = 1 << 30;
        network
            .start("node", &Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone()))))
            .await;
        let config = Config { cache_bytes: option("cache=", 64 << 20), ..Config::new(["node"]) };
        let (client, retention_ms) = (Client::on(env, network, config), option("retention=", 0));
        let mut spec = StoreSpec::new("store").prefix_bytes(option("prefix=", 0) as u32);
        if retention_ms > 0 {
            spec = spec.retention(Duration::from_millis(retention_ms));
        }
        let task = open_at(&client, "job", 0, &spec, Offset::ZERO, LogEpoch(0)).await;
        let (name, value_bytes) =
            (header.split(' ').next().unwrap(), option("value=", 100) as usize);
        let (model, undo, committed_time_ms, timestamp_ms, serial, counted_reads) =
            Default::default();
        Self {
            name,
            client,
            spec,
            task,
            value_bytes,
            retention_ms,
            model,
            undo,
            committed_time_ms,
            timestamp_ms,
            serial,
            counted_reads,
        }
    }

    async fn run(&mut self, command: &str) {
        let words: Vec<_> = command.split_whitespace().collect();
        match words[..] {
            ["put", key] => self.write(key.as_bytes(), true),
            ["delete", key] => self.write(key.as_bytes(), false),
            ["time", ms] => self.timestamp_ms = ms.parse().unwrap(),
            ["get", key] => {
                let found = self.task.get(STORE, key.as_bytes()).await.unwrap();
                let row = self.model.rows.get(key.as_bytes()).filter(|row| self.is_live(row.1));
                assert!(found.as_deref() == row.map(|row| &row.0[..]), "{}: {command}", self.name);
            }
            ["range", start, end, ref options @ ..] => self.range(start, end, options).await,
            ["abort"] => self.abort().await,
            ["commit" | "flush" | "reopen"] => self.commit(words[0]).await,
            ["waits", most] => {
                let before = std::mem::replace(&mut self.counted_reads, self.task.node_reads());
                let waits = self.counted_reads - before;
                println!("{}: {waits} of {most} waits", self.name);
                assert!(waits <= most.parse().unwrap(), "{}: {waits} waits", self.name);
            }
            _ => panic!("unknown command: {command}"),
        }
    }

    fn is_live(&self, written_ms: u64) -> bool {
        self.retention_ms == 0 || written_ms + self.retention_ms > self.model.time_ms
    }

    fn write(&mut self, key: &[u8], is_put: bool) {
        let (model, timestamp) = (&mut self.model, Timestamp(self.timestamp_ms));
        (model.time_ms, self.serial) = (model.time_ms.max(timestamp.0), self.serial + 1);
        let old = if is_put {
            let value = self.serial.to_le_bytes().repeat(self.value_bytes / 8);
            self.task.put(STORE, key, &value, timestamp).unwrap();
            model.rows.insert(key.into(), (value, model.time_ms))
        } else {
            self.task.delete(STORE, key, timestamp).unwrap();
            model.rows.remove(key)
        };
        self.undo.push((key.into(), old));
    }

    async fn range(&mut self, start: &str, end: &str, options: &[&str]) {
        let bound = |word: &str| (word != "-").then(|| word.as_bytes().to_vec().into());
        let limit = options.windows(2).find(|pair| pair[0] == "limit");
        let range = Range {
            keys: KeyRange { start: bound(start).unwrap_or_default(), end: bound(end) },
            direction: if options.contains(&"reverse") {
                Direction::Reverse
            } else {
                Direction::Forward
            },
            limit: limit.map_or(usize::MAX, |pair| pair[1].parse().unwrap()),
        };
        let rows: Vec<_> = match options.contains(&"scan") {
            true => self.task.scan(STORE, range.clone()).try_collect().await.unwrap(),
            false => self.task.range(STORE, range.clone()).await.unwrap(),
        };
        let (low, high) = (
            range.keys.start.to_vec(),
            range.keys.end.as_ref().map_or(vec![255], |it| it.to_vec()),
        );
        let live = range
            .direction
            .arrange(self.model.rows.range(low..high))
            .filter(|(_, row)| self.is_live(row.1));
        let expected = live.take(range.limit).map(|(key, row)| (&key[..], &row.0[..]));
        let is_right = rows.iter().map(|row| (&row.key[..], &row.value[..])).eq(expected);
        assert!(is_right, "{}: {range:?}", self.name);
        if options.contains(&"delete") {
            rows.iter().for_each(|row| self.write(&row.key, false));
        }
    }

    async fn abort(&mut self) {
        self.task.abort().await.unwrap();
        self.model.time_ms = self.committed_time_ms;
        for (key, old) in self.undo.drain(..).rev() {
            self.model.rows.remove(&key);
            self.model.rows.extend(old.map(|old| (key, old)));
        }
    }

    async fn commit(&mut self, command: &str) {
        self.task.commit(0).await.unwrap();
        self.undo.clear();
        (self.committed_time_ms, self.serial) = (self.model.time_ms, self.serial + 1);
        if command != "commit" {
            self.task.flush().await.unwrap();
        }
        if command == "reopen" {
            let (end, epoch) = (self.task.offsets(STORE).committed, LogEpoch(self.serial));
            self.task = open_at(&self.client, "job", 0, &self.spec, end, epoch).await;
            self.counted_reads = 0;
        }
    }
}

/// Fills in what stands between braces.
fn expand(command: &str, index: u64) -> String {
    let mut parts = command.split(['{', '}']);
    let mut expanded = parts.next().unwrap().to_owned();
    while let Some((term, text)) = parts.next().zip(parts.next()) {
        let number = match (&term[..term.len().min(2)], term.get(2..).unwrap_or("").parse::<u64>())
        {
            ("i", _) => index,
            ("r", _) => {
                index
                    .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                    .rotate_left(31)
                    .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                    >> 24
            }
            ("i+", Ok(term)) => index + term,
            ("i*", Ok(factor)) => index * factor,
            _ => panic!("unknown term: {term}"),
        };
        expanded += &format!("{number:06}{text}");
    }
    expanded
}

#[tokio::test(start_paused = true)]
async fn a_task_answers_what_it_knows_by_itself() {
    run_scripts(SCRIPTS).await;
}

/// Not among the shared scripts, since Kafka Streams closes a task after any abort.
#[tokio::test(start_paused = true)]
async fn an_abort_leaves_the_deletes_before_a_queues_head_known() {
    let script = "
case abort
for 0 2000: put {i}
reopen
range - -
for 0 150: range - - limit 10 delete; commit
waits 1
range - - limit 10 delete
abort
range - 001500
range 001510 -
waits 0
range - - limit 30
waits 1";
    run_scripts(script).await;
}

async fn run_scripts(scripts: &str) {
    for script in scripts.split("\ncase ").skip(1) {
        let mut lines = script.lines().filter(|line| !line.is_empty());
        let mut case = Case::start(lines.next().unwrap()).await;
        for line in lines {
            let Some((bounds, commands)) =
                line.strip_prefix("for ").and_then(|it| it.split_once(": "))
            else {
                case.run(line).await;
                continue;
            };
            let (from, to) = bounds.split_once(' ').unwrap();
            for index in from.parse().unwrap()..to.parse().unwrap() {
                for command in commands.split("; ") {
                    case.run(&expand(command, index)).await;
                }
            }
        }
    }
}
