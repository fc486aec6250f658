//! The broker decides a Rust task's transaction differently in its partitions. The task counts its inputs, so
//! each store's count must equal its position.

use std::sync::Arc;

use tidemark_client::{
    Changelog, Error, PartitionId, Producer, Store, StoreSpec, Task, TaskId, Timestamp,
};
use tidemark_protocol::{Name, Record, RecordsBuilder};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::fixture::{CLEANED_SOON, World, eventually, should_panic};
use crate::proxy::{END_TXN, Proxy, read_frame};

const STORES: [&str; 2] = ["a", "b"];
const POSITIONS: &str = "tidemark-positions";
const WRITE_TXN_MARKERS: u16 = 27;
const DESCRIBE_TRANSACTIONS: u16 = 65;

struct Job<'a> {
    world: &'a World,
    name: &'a str,
    proxy: Arc<Proxy>,
}

/// A request of a version with compact fields. It has no client id and no tags.
fn request(key: u16, version: u16, body: &[&[u8]]) -> Vec<u8> {
    let header = [&key.to_be_bytes()[..], &version.to_be_bytes(), &[0, 0, 0, 1, 0, 0, 0]].concat();
    let rest = [header, body.concat(), vec![0]].concat();
    [&u32::try_from(rest.len()).unwrap().to_be_bytes()[..], &rest].concat()
}

fn compact(text: &str) -> Vec<u8> {
    [&[u8::try_from(text.len() + 1).unwrap()], text.as_bytes()].concat()
}

impl<'a> Job<'a> {
    async fn new(world: &'a World, name: &'a str, settings: &[(&str, &str)]) -> Self {
        for store in STORES {
            world.create(&format!("{name}-{store}-tidemark"), settings).await;
        }
        Self { world, name, proxy: Proxy::start(world).await.0 }
    }

    /// An owner whose commits reach no store.
    async fn producer(&self) -> Box<dyn Producer> {
        let (task, stores) = (self.task(), STORES.map(|it| Name::new(it).unwrap()));
        self.proxy.log().fence(&task, &stores).await.unwrap().producer
    }

    fn task(&self) -> TaskId {
        TaskId::new(self.name, 0).unwrap()
    }

    async fn open(&self) -> Result<Task, Error> {
        let (log, stores) = (Arc::new(self.proxy.log()), STORES.map(StoreSpec::new));
        self.world.client.open(self.task(), log, &stores).await
    }

    async fn ask_broker(&self, request: &[u8]) -> Vec<u8> {
        let mut broker = TcpStream::connect(self.world.broker.address()).await.unwrap();
        broker.write_all(request).await.unwrap();
        read_frame(&mut broker).await.unwrap()
    }

    /// The request for a marker of the task's producer in the `topics`, which are named without the job.
    async fn markers(&self, topics: &[&str], commits: bool) -> Vec<u8> {
        let id = compact(&format!("{}-tidemark-0", self.name));
        let reply = self.ask_broker(&request(DESCRIBE_TRANSACTIONS, 0, &[&[2], &id])).await;
        let state = reply.windows(id.len()).position(|it| it == id).unwrap() + id.len();
        // The producer's id and epoch follow its state, its timeout and its start.
        let producer = &reply[state + usize::from(reply[state]) + 12..][..10];
        let mut body = [&[2], producer, &[u8::from(commits), topics.len() as u8 + 1]].concat();
        for topic in topics {
            body.extend(compact(&format!("{}-{topic}", self.name)));
            body.extend([2, 0, 0, 0, 0, 0]);
        }
        // The coordinator has its first epoch.
        request(WRITE_TXN_MARKERS, 1, &[&body, &[0, 0, 0, 0, 0]])
    }

    async fn abort_at_next_commit(&self, topics: &[&str]) {
        self.proxy.send_before_next(END_TXN, self.markers(topics, false).await);
    }

    async fn assert_right(&self, inputs: u64) {
        let mut task = self.open().await.unwrap();
        assert_eq!(task.position(), Some(inputs), "the position is not that of the rows");
        for store in [Store(0), Store(1)] {
            let count = task.get(store, b"count").await.unwrap();
            assert_eq!(count.as_deref(), Some(&inputs.to_be_bytes()[..]));
        }
    }

    /// Each open stops until an operator has answered, and none after that.
    async fn assert_stops(&self, saying: &str) {
        let broker = self.proxy.address;
        let command = format!("position {} --kafka {broker} --task 0 --set", self.name);
        for _ in 0..2 {
            let opened = self.open().await.map(|task| task.position());
            let says = |why: &str| why.contains(saying) && why.contains(&command);
            assert!(matches!(&opened, Err(Error::Corrupt(why)) if says(why)), "{opened:?}");
        }
        self.world.succeed(&format!("{command} 7"), "7").await;
        let mut producer = self.producer().await;
        count(&mut *producer, 8).await;
        self.assert_right(8).await;
    }
}

/// To each store.
async fn send(producer: &mut dyn Producer, key: &[u8], value: u64) {
    let (mut row, value) = (RecordsBuilder::default(), value.to_be_bytes());
    row.push(Record { key, value: Some(&value), timestamp: Timestamp(1) }).unwrap();
    let row = row.finish();
    for store in 0..STORES.len() {
        producer.send(store, row.clone()).await.unwrap();
    }
    producer.flush().await.unwrap();
}

async fn count(producer: &mut dyn Producer, inputs: u64) {
    send(producer, b"count", inputs).await;
    producer.commit(inputs).await.unwrap();
}

async fn count_in_stores(task: &mut Task, inputs: u64) {
    for store in [Store(0), Store(1)] {
        task.put(store, b"count", &inputs.to_be_bytes(), Timestamp(1)).unwrap();
    }
    task.commit(inputs).await.unwrap();
    task.flush().await.unwrap();
}

pub async fn the_next_owner_takes_an_aborted_position_whose_rows_are_committed(world: &World) {
    let job = Job::new(world, "torn-position", &[]).await;
    // The task's first transaction, and a later one.
    for inputs in [1, 2] {
        let mut producer = job.producer().await;
        job.abort_at_next_commit(&[POSITIONS]).await;
        count(&mut *producer, inputs).await;
        job.assert_right(inputs).await;
        job.assert_right(inputs).await;
    }
}

pub async fn it_stops_if_only_some_of_those_rows_are(world: &World) {
    let job = Job::new(world, "torn-twice", &[]).await;
    let mut producer = job.producer().await;
    count(&mut *producer, 1).await;
    job.abort_at_next_commit(&[POSITIONS, "a-tidemark"]).await;
    count(&mut *producer, 2).await;
    job.assert_stops("has rows of input beyond its position 1").await;
}

pub async fn it_stops_if_the_last_commits_rows_are_aborted(world: &World) {
    let job = Job::new(world, "torn-rows", &[]).await;
    let mut producer = job.producer().await;
    count(&mut *producer, 1).await;
    job.abort_at_next_commit(&["b-tidemark"]).await;
    count(&mut *producer, 2).await;
    job.assert_stops("aborted the committed record at offset 2 of torn-rows-b").await;
}

pub async fn or_some_of_an_earlier_commits(world: &World) {
    for (name, is_whole) in [("torn-earlier", true), ("torn-half", false)] {
        let job = Job::new(world, name, &[]).await;
        let mut producer = job.producer().await;
        send(&mut *producer, b"lost", 1).await;
        job.ask_broker(&job.markers(&["a-tidemark"], false).await).await;
        if !is_whole {
            send(&mut *producer, b"kept", 1).await;
        }
        producer.commit(1).await.unwrap();
        count(&mut *producer, 2).await;
        job.assert_stops("aborted the committed record at offset 0").await;
    }
}

/// A lone broker that has lost an abort's marker does that with the next commit's.
pub async fn or_if_an_aborts_rows_are_committed(world: &World) {
    let job = Job::new(world, "torn-abort", &[]).await;
    let mut producer = job.producer().await;
    send(&mut *producer, b"aborted", 1).await;
    job.ask_broker(&job.markers(&["a-tidemark"], true).await).await;
    producer.abort().await.unwrap();
    count(&mut *producer, 1).await;
    job.assert_stops("committed the aborted record at offset 0").await;
}

pub async fn a_store_that_has_the_aborted_rows_goes_on_but_is_not_rebuilt_without_them(
    world: &World,
) {
    let job = Job::new(world, "torn-kept", &[]).await;
    let mut task = job.open().await.unwrap();
    count_in_stores(&mut task, 1).await;
    job.abort_at_next_commit(&["a-tidemark"]).await;
    count_in_stores(&mut task, 2).await;
    drop(task);
    job.assert_right(2).await;
    let (is_rebuilt, said) = world.run("rebuild torn-kept/a/0").await;
    assert!(!is_rebuilt && said.contains("has torn a transaction"), "{said}");
    job.assert_right(2).await;
}

/// Known issue. The log then shows an ordinary abort, and only the stores have the rows.
pub async fn a_commit_that_is_aborted_in_every_partition_counts_once(world: &World) {
    let job = Job::new(world, "torn-all", &[]).await;
    let mut task = job.open().await.unwrap();
    count_in_stores(&mut task, 1).await;
    job.abort_at_next_commit(&[POSITIONS, "a-tidemark", "b-tidemark"]).await;
    count_in_stores(&mut task, 2).await;
    should_panic("the position is not that of the rows", job.assert_right(2)).await;
}

/// Aborts, a zombie's open transaction and a repeated marker, on a log that is then compacted.
pub async fn a_sound_job_never_stops(world: &World) {
    let settings = [&CLEANED_SOON[..], &[("delete.retention.ms", "86400000")]].concat();
    for (name, settings) in [("untorn", &[][..]), ("untorn-compacted", &settings)] {
        let job = Job::new(world, name, settings).await;
        let mut zombie = job.producer().await;
        count(&mut *zombie, 1).await;
        send(&mut *zombie, b"count", 0).await;
        zombie.abort().await.unwrap();
        count(&mut *zombie, 2).await;
        send(&mut *zombie, b"count", 0).await;
        let mut producer = job.producer().await;
        count(&mut *producer, 3).await;
        // It shifts the offsets, so that the position has too low an end.
        send(&mut *producer, b"count", 0).await;
        job.ask_broker(&job.markers(&["a-tidemark", "b-tidemark"], true).await).await;
        send(&mut *producer, b"count", 0).await;
        count(&mut *producer, 4).await;
        send(&mut *producer, b"count", 0).await;
        if !settings.is_empty() {
            let a = PartitionId::new(name, "a", 0).unwrap();
            let producer = tokio::sync::Mutex::new(job.producer().await);
            eventually(async || {
                count(&mut **producer.lock().await, 4).await;
                let until = world.log.extent(&a).await.unwrap().end;
                let log = world.log.read(&a, Default::default(), until, 1).await.unwrap();
                log.end.0 > 12
            })
            .await;
        }
        job.assert_right(4).await;
        world.succeed(&format!("rebuild {name}/a/0"), "is rebuilt").await;
        job.assert_right(4).await;
    }
}
