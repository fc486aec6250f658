//! A producer's requests that reach the broker after their retries have been answered, or not at all.

use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rdkafka::ClientConfig;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{BaseRecord, Producer as _};
use tidemark_client::{Changelog, LogError, PartitionId, Producer, Timestamp};
use tidemark_kafka::{KafkaConfig, KafkaLog};
use tidemark_protocol::{Record, Records, RecordsBuilder};
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::OwnedWriteHalf;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::block_in_place;

use crate::fixture::{TIMEOUT, World, eventually, should_panic};

// The API keys, with which a request begins after its length.
const INIT_PRODUCER_ID: [u8; 2] = 22_u16.to_be_bytes();
const ADD_PARTITIONS_TO_TXN: [u8; 2] = 24_u16.to_be_bytes();
const END_TXN: [u8; 2] = 26_u16.to_be_bytes();

/// Stands before the broker. When armed, it keeps the next request of one kind, and cuts its sender off.
struct Proxy {
    broker: SocketAddr,
    address: SocketAddr,
    armed_for: Mutex<Option<[u8; 2]>>,
    /// It closes each connection that carries a request.
    is_down: AtomicBool,
    kept: mpsc::UnboundedSender<Kept>,
}

/// A request, and a connection to the broker.
type Kept = (Vec<u8>, TcpStream);

async fn deliver(late: &mut mpsc::UnboundedReceiver<Kept>) {
    let (request, mut connection) = late.recv().await.unwrap();
    connection.write_all(&request).await.unwrap();
    read_frame(&mut connection).await.unwrap();
}

/// The broker refuses it while it writes the last transaction's markers.
async fn deliver_init(late: &mut mpsc::UnboundedReceiver<Kept>) {
    let ((request, mut connection), since) = (late.recv().await.unwrap(), Instant::now());
    loop {
        connection.write_all(&request).await.unwrap();
        // The error code follows the length, the header and the throttle time.
        if read_frame(&mut connection).await.unwrap()[13..15] == [0, 0] {
            return;
        }
        assert!(since.elapsed() < TIMEOUT, "the broker gives no epoch");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

async fn fence(log: &KafkaLog, cards: &PartitionId) -> Box<dyn Producer> {
    log.fence(&cards.task, std::slice::from_ref(&cards.store)).await.unwrap().producer
}

fn a_row() -> Records {
    let mut row = RecordsBuilder::default();
    row.push(Record { key: b"a", value: Some(b"a value of a row"), timestamp: Timestamp(1) })
        .unwrap();
    row.finish()
}

pub async fn read_frame(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let length = from.read_u32().await?;
    let mut frame = length.to_be_bytes().to_vec();
    frame.resize(frame.len() + length as usize, 0);
    from.read_exact(&mut frame[size_of::<u32>()..]).await?;
    Ok(frame)
}

pub fn as_advertised(address: SocketAddr) -> Vec<u8> {
    [address.ip().to_string().as_bytes(), &u32::from(address.port()).to_be_bytes()].concat()
}

impl Proxy {
    async fn start(world: &World) -> (Arc<Self>, mpsc::UnboundedReceiver<Kept>) {
        let (listener, (kept, late)) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), mpsc::unbounded_channel());
        let (broker, address) = (world.broker.address(), listener.local_addr().unwrap());
        let (armed_for, is_down) = Default::default();
        let proxy = Arc::new(Self { broker, address, armed_for, is_down, kept });
        let serving = proxy.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(serving.clone().serve(client));
            }
        });
        (proxy, late)
    }

    /// Makes a job's changelog, and a way to it that leads through here.
    async fn job(&self, world: &World, job: &str) -> (KafkaLog, PartitionId) {
        world.create(&format!("{job}-cards-tidemark"), &[]).await;
        let config =
            KafkaConfig { timeout: TIMEOUT, ..KafkaConfig::new(&self.address.to_string()) };
        (KafkaLog::new(config).unwrap(), PartitionId::new(job, "cards", 0).unwrap())
    }

    fn keep_next(&self, key: [u8; 2]) {
        *self.armed_for.lock().unwrap() = Some(key);
    }

    async fn serve(self: Arc<Self>, client: TcpStream) -> io::Result<()> {
        let (mut requests, replies) = client.into_split();
        let (answers, mut broker) = TcpStream::connect(self.broker).await?.into_split();
        let forward = async {
            loop {
                let request = read_frame(&mut requests).await?;
                if self.is_down.load(SeqCst) {
                    return Ok(());
                }
                if self.armed_for.lock().unwrap().take_if(|key| request[4..6] == *key).is_some() {
                    _ = self.kept.send((request, TcpStream::connect(self.broker).await?));
                    return Ok(());
                }
                broker.write_all(&request).await?;
            }
        };
        tokio::select! {
            ended = forward => ended,
            ended = self.reply(answers, replies) => ended,
        }
    }

    /// Puts its own address in place of the broker's, so that all connections come here.
    async fn reply(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: OwnedWriteHalf,
    ) -> io::Result<()> {
        let (theirs, ours) = (as_advertised(self.broker), as_advertised(self.address));
        loop {
            let mut reply = read_frame(&mut from).await?;
            while let Some(at) = reply.windows(theirs.len()).position(|it| it == theirs) {
                reply[at..at + ours.len()].copy_from_slice(&ours);
            }
            to.write_all(&reply).await?;
        }
    }
}

/// The broker cannot tell which of a producer's transactions a request is for.
pub async fn a_late_abort_takes_no_confirmed_commit_back(world: &World) {
    let (topic, broker, row) = ("late-cards-tidemark", world.broker.address(), a_row());
    let (proxy, mut late) = Proxy::start(world).await;
    let (log, cards) = proxy.job(world, "late").await;
    let open = async || fence(&log, &cards).await;

    let mut producer = open().await;
    producer.send(0, row.clone()).await.unwrap();
    proxy.keep_next(END_TXN);
    producer.abort().await.unwrap();
    // An owner that makes no further transaction may yet have to bring its stores up to the log.
    producer.confirm().await.unwrap();
    if let Err(refusal) = producer.send(0, row.clone()).await {
        assert!(matches!(refusal, LogError::Unavailable(_)), "{refusal}");
        producer = open().await;
        producer.send(0, row).await.unwrap();
    }
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", broker.to_string()).set("isolation.level", "read_uncommitted");
    let consumer: BaseConsumer = config.create().unwrap();
    let bounds = || block_in_place(|| consumer.fetch_watermarks(topic, 0, TIMEOUT));
    // The first row, its marker, and the second row.
    eventually(|| async { bounds().is_ok_and(|(_, end)| end == 3) }).await;
    deliver(&mut late).await;
    let end = producer.commit(1).await.unwrap()[0];
    assert!(log.extent_with(&cards, end).await.unwrap().end >= end);
    assert_eq!(world.records(&cards, 1 << 20).await.len(), 1, "the commit is lost");
}

/// No read can show that it is still the owner: a deposed leader answers with the log as it was.
pub async fn a_retired_producer_is_fenced_though_no_read_shows_its_successor(world: &World) {
    let (proxy, _) = Proxy::start(world).await;
    let (log, cards) = proxy.job(world, "retired").await;
    let mut producer = fence(&log, &cards).await;
    producer.commit(1).await.unwrap();
    producer.retire();
    assert_eq!(producer.confirm().await, Ok(()));
    // This open writes nothing.
    let _newer = fence(&world.log, &cards).await;
    assert_eq!(producer.confirm().await, Err(LogError::Fenced));
}

/// A known issue: the confirm leaves the producer in a transaction.
pub async fn a_retired_producer_outlasts_an_outage(world: &World) {
    let (proxy, _) = Proxy::start(world).await;
    let (_, cards) = proxy.job(world, "cut").await;
    let config = KafkaConfig::new(&proxy.address.to_string());
    let log = KafkaLog::new(KafkaConfig { timeout: Duration::from_secs(15), ..config }).unwrap();
    let since = Instant::now();
    let mut producer = loop {
        // A busy machine may take longer than that timeout.
        match log.fence(&cards.task, std::slice::from_ref(&cards.store)).await {
            Ok(owner) => break owner.producer,
            Err(error) => assert!(since.elapsed() < TIMEOUT, "{error}"),
        }
    };
    producer.retire();
    proxy.is_down.store(true, SeqCst);
    // The second waits until the first has given up, which may be after its caller has.
    for _ in 0..2 {
        assert!(producer.confirm().await.is_err());
    }
    proxy.is_down.store(false, SeqCst);
    let outcome = producer.confirm().await;
    assert_ne!(outcome, Err(LogError::Fenced), "it has no newer owner");
    fence(&world.log, &cards).await.confirm().await.unwrap();
    assert!(producer.confirm().await.is_err(), "it has a newer owner");
    let check = async { assert_eq!(outcome, Ok(()), "it is of no more use") };
    should_panic("it is of no more use", check).await;
}

/// It begins a transaction that nobody ends, and the broker fences the producer when that times out.
pub async fn a_late_start_of_a_transaction_asks_for_another_open(world: &World) {
    let (proxy, mut late) = Proxy::start(world).await;
    let (log, cards) = proxy.job(world, "begun").await;
    let mut producer = fence(&log, &cards).await;
    proxy.keep_next(ADD_PARTITIONS_TO_TXN);
    producer.commit(1).await.unwrap();
    deliver(&mut late).await;
    let outcome = producer.commit(2).await;
    assert!(matches!(outcome, Err(LogError::Unavailable(_))), "{outcome:?}");
    fence(&log, &cards).await.commit(2).await.unwrap();
}

/// It would open again, and fence the rightful owner.
pub async fn but_not_of_an_owner_that_has_a_successor(world: &World) {
    let (proxy, _late) = Proxy::start(world).await;
    let (log, cards) = proxy.job(world, "succeeded").await;
    for request in [ADD_PARTITIONS_TO_TXN, END_TXN] {
        let mut producer = fence(&log, &cards).await;
        proxy.keep_next(request);
        producer.commit(1).await.unwrap();
        let mut newer = fence(&log, &cards).await;
        newer.commit(2).await.unwrap();
        newer.commit(3).await.unwrap();
        assert_eq!(producer.commit(2).await, Err(LogError::Fenced));
    }
}

pub async fn so_does_a_late_request_for_an_epoch_unless_there_is_a_newer_owner(world: &World) {
    let (proxy, mut late) = Proxy::start(world).await;
    let (log, cards) = proxy.job(world, "doubled").await;
    for has_newer_owner in [false, true] {
        proxy.keep_next(INIT_PRODUCER_ID);
        let mut producer = fence(&log, &cards).await;
        producer.commit(1).await.unwrap();
        deliver_init(&mut late).await;
        if has_newer_owner {
            fence(&log, &cards).await.confirm().await.unwrap();
        }
        let error = producer.commit(2).await.unwrap_err();
        assert_eq!(error == LogError::Fenced, has_newer_owner, "{error}");
    }
}

/// To the broker, that request is the start of a newer open.
pub async fn or_it_comes_from_an_earlier_open(world: &World) {
    let (proxy, mut late) = Proxy::start(world).await;
    let (log, cards) = proxy.job(world, "outlived").await;
    proxy.keep_next(INIT_PRODUCER_ID);
    drop(fence(&log, &cards).await);
    let mut producer = fence(&world.log, &cards).await;
    deliver_init(&mut late).await;
    let outcome = producer.commit(1).await;
    assert!(matches!(outcome, Err(LogError::Unavailable(_))), "it has no newer owner: {outcome:?}");
    fence(&world.log, &cards).await.commit(1).await.unwrap();
}

/// To the producer this is what a deposed leader's answer to its open comes to.
pub async fn records_beyond_the_end_that_an_open_was_told_stop_its_first_transaction(
    world: &World,
) {
    let (topic, cards) =
        ("skipped-cards-tidemark", PartitionId::new("skipped", "cards", 0).unwrap());
    world.create(topic, &[]).await;
    let earlier = world.writer(topic).producer;
    let end = async || world.log.extent(&cards).await.unwrap().end;
    for (were_committed, commits) in [(false, true), (true, true), (true, false)] {
        let mut producer = fence(&world.log, &cards).await;
        let (told, time) = (end().await, Header { key: "tidemark-time", value: Some(&[0; 8]) });
        let record = BaseRecord::to(topic).key("unseen").payload("row");
        earlier.begin_transaction().unwrap();
        earlier.send(record.headers(OwnedHeaders::new().insert(time))).unwrap();
        block_in_place(|| match were_committed {
            true => earlier.commit_transaction(TIMEOUT),
            false => earlier.flush(TIMEOUT).and_then(|()| earlier.abort_transaction(TIMEOUT)),
        })
        .unwrap();
        eventually(async || end().await > told).await;
        producer.send(0, a_row()).await.unwrap();
        let outcome = if commits { producer.commit(1).await } else { producer.abort().await };
        assert_eq!(outcome.is_err(), were_committed, "{outcome:?}");
    }
}
