//! A producer's requests that reach the broker after their retries have been answered, or not at all.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use rdkafka::ClientConfig;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{BaseProducer, BaseRecord, Producer as _};
use tidemark_client::{
    Changelog, Error, LogError, PartitionId, Producer, Store, StoreSpec, Timestamp,
};
use tidemark_kafka::{KafkaConfig, KafkaLog};
use tidemark_protocol::{Offset, Record, Records, RecordsBuilder};
use tokio::io::AsyncWriteExt;
use tokio::sync::mpsc;
use tokio::task::block_in_place;

use crate::fixture::{TIMEOUT, World, eventually};
use crate::proxy::{
    ADD_PARTITIONS_TO_TXN, END_TXN, INIT_PRODUCER_ID, Kept, PRODUCE, Proxy, read_frame,
};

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

/// The outage begins during a confirm, which leaves the producer in a transaction.
pub async fn a_retired_producer_outlasts_an_outage(world: &World) {
    let (proxy, _) = Proxy::start(world).await;
    let (_, cards) = proxy.job(world, "cut").await;
    let mut config = KafkaConfig::new(&proxy.address.to_string());
    config.properties.insert("transaction.timeout.ms".into(), "600000".into());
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
    // The catch-up asks again too, while the client has yet to reconnect.
    let since = Instant::now();
    while let Err(error) = producer.confirm().await {
        assert_ne!(error, LogError::Fenced, "it has no newer owner");
        assert!(since.elapsed() < TIMEOUT, "it is of no more use: {error}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    fence(&world.log, &cards).await.confirm().await.unwrap();
    assert!(producer.confirm().await.is_err(), "it has a newer owner");
}

/// The broker times the probe's transaction out, so the producer is lost.
pub async fn an_idle_task_fills_a_rebuilt_store_after_a_longer_one(world: &World) {
    let (proxy, _late) = Proxy::start(world).await;
    world.create("outlasted-cards-tidemark", &[("cleanup.policy", "compact")]).await;
    let cards = PartitionId::new("outlasted", "cards", 0).unwrap();
    let mut config = KafkaConfig::new(&proxy.address.to_string());
    config.properties.insert("transaction.timeout.ms".into(), "20000".into());
    let log = Arc::new(KafkaLog::new(KafkaConfig { timeout: TIMEOUT, ..config }).unwrap());
    let stores = [StoreSpec::new("cards")];
    let mut task = world.client.open(cards.task.clone(), log, &stores).await.unwrap();
    world.succeed("rebuild outlasted/cards/0", "is rebuilt").await;
    task.put(Store(0), b"last", b"1", Timestamp(1)).unwrap();
    task.commit(1).await.unwrap();
    proxy.keep_next(PRODUCE);
    eventually(async || proxy.is_down.load(SeqCst)).await;
    tokio::time::sleep(Duration::from_secs(35)).await;
    proxy.is_down.store(false, SeqCst);
    let end = task.offsets(Store(0)).committed;
    eventually(async || world.client.describe(&cards).await.unwrap().durable == end.0).await;
}

/// Opens the task through a proxy that gives an old end for `topic`, as its deposed leader would.
async fn open_beside_a_deposed_leader(world: &World, job: &str, topic: &str) -> Error {
    let (proxy, _) = Proxy::start(world).await;
    let (log, cards) = proxy.job(world, job).await;
    let mut producer = fence(&world.log, &cards).await;
    producer.send(0, a_row()).await.unwrap();
    producer.commit(1).await.unwrap();
    let (topic, admin) = (format!("{job}-{topic}"), world.admin.inner());
    // This waits for the commit's markers.
    let mut producer = fence(&world.log, &cards).await;
    let (_, old_end) = block_in_place(|| admin.fetch_watermarks(&topic, 0, TIMEOUT)).unwrap();
    producer.send(0, a_row()).await.unwrap();
    producer.commit(2).await.unwrap();

    let (log, stores) = (Arc::new(log), [StoreSpec::new("cards")]);
    let open = || world.client.open(cards.task.clone(), log.clone(), &stores);
    *proxy.old_end.lock().unwrap() = Some((topic, old_end));
    let refusal = open().await.err().expect("the task lacks its last commit");
    *proxy.old_end.lock().unwrap() = None;
    assert_eq!(open().await.unwrap().position(), Some(2));
    refusal
}

/// It would read its input again, onto rows that have it.
pub async fn a_deposed_leader_gives_no_open_an_old_position(world: &World) {
    let refusal = open_beside_a_deposed_leader(world, "repeated", "tidemark-positions").await;
    assert!(matches!(&refusal, Error::Reopen(why) if why.contains("has reached")), "{refusal}");
}

/// A store that is only read has no first record to show it.
pub async fn nor_old_rows(world: &World) {
    let refusal = open_beside_a_deposed_leader(world, "misled", "cards-tidemark").await;
    assert!(matches!(&refusal, Error::Reopen(why) if why.contains("have reached")), "{refusal}");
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

/// Expected to fail: see docs/known-issues.md. The zombie is told to open again, since the broker has seen just
/// what it has in the case above.
pub async fn a_zombie_is_fenced_though_its_successors_open_stalls(world: &World) {
    let (proxy, _) = Proxy::start(world).await;
    let (log, cards) = proxy.job(world, "stalled").await;
    let mut zombie = fence(&log, &cards).await;
    zombie.commit(1).await.unwrap();
    // It stands for an open that has got its epoch, and has yet to write.
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", world.broker.address().to_string());
    config.set("transactional.id", "stalled-tidemark-0");
    let successor: BaseProducer = config.create().unwrap();
    block_in_place(|| successor.init_transactions(TIMEOUT)).unwrap();
    let outcome = zombie.commit(2).await;
    assert!(matches!(outcome, Err(LogError::Unavailable(_))), "it is mended: {outcome:?}");
}

/// To the producer this is what a deposed leader's answer to its open comes to.
pub async fn records_beyond_the_end_that_an_open_was_told_stop_its_first_transaction(
    world: &World,
) {
    let (topic, (proxy, _)) = ("skipped-cards-tidemark", Proxy::start(world).await);
    let (log, cards) = proxy.job(world, "skipped").await;
    let earlier = world.writer(topic).producer;
    let end = async || world.log.extent(&cards).await.unwrap().end;
    for (were_committed, commits) in [(false, true), (true, true), (true, false)] {
        proxy.is_slow.store(false, SeqCst);
        let mut producer = fence(&log, &cards).await;
        // A read that gives nothing for a while must not be taken for a record.
        proxy.is_slow.store(true, SeqCst);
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

/// To the open, the broker has yet to hear of its topic.
pub async fn an_open_waits_for_a_topic_that_is_just_being_made(world: &World) {
    let (proxy, _) = Proxy::start(world).await;
    let (log, cards) = proxy.job(world, "newborn").await;
    *proxy.unheard_of.lock().unwrap() = Some("newborn-cards-tidemark");
    fence(&log, &cards).await;
    assert_eq!(*proxy.unheard_of.lock().unwrap(), None, "no answer has denied the topic");
}

/// Its own record and its markers take as many offsets as a newer owner's first write would.
pub async fn a_position_without_an_answer_is_not_taken_for_a_newer_owners(world: &World) {
    let (proxy, mut late) = Proxy::start(world).await;
    let (_, cards) = proxy.job(world, "unanswered").await;
    let mut config =
        KafkaConfig { timeout: TIMEOUT, ..KafkaConfig::new(&proxy.address.to_string()) };
    config.properties.insert("transaction.timeout.ms".into(), "10000".into());
    config.properties.insert("message.timeout.ms".into(), "0".into());
    let mut producer = fence(&KafkaLog::new(config).unwrap(), &cards).await;
    let (topic, admin) = ("unanswered-tidemark-positions", world.admin.inner());
    let end = || block_in_place(|| admin.fetch_watermarks(topic, 0, TIMEOUT)).unwrap().1;
    // Each of the open's records has its marker by then.
    eventually(async || end() == 4).await;
    proxy.keep_next(PRODUCE);
    let outage = async {
        eventually(async || proxy.is_down.load(SeqCst)).await;
        deliver(&mut late).await;
        // The broker times the transaction out.
        eventually(async || end() >= 6).await;
        proxy.is_down.store(false, SeqCst);
    };
    let (outcome, ()) = tokio::join!(producer.commit(1), outage);
    assert!(matches!(outcome, Err(LogError::Unavailable(_))), "it has no newer owner: {outcome:?}");
}

pub async fn a_deposed_leader_that_lacks_an_offset_has_lost_no_record(world: &World) {
    let (proxy, _) = Proxy::start(world).await;
    let (log, cards) = proxy.job(world, "lagging").await;
    let mut producer = fence(&world.log, &cards).await;
    for _ in 0..5 {
        producer.send(0, a_row()).await.unwrap();
    }
    let end = producer.commit(1).await.unwrap()[0];
    proxy.lacks_offset.store(true, SeqCst);
    eventually(async || log.read(&cards, Offset(3), end, 1).await.unwrap().records.len() == 1)
        .await;
    assert!(!proxy.lacks_offset.load(SeqCst));
}

/// A clone would read its input again, onto rows that have it.
pub async fn nor_does_it_give_a_snapshot_an_old_position(world: &World) {
    let (proxy, _) = Proxy::start(world).await;
    let (_, cards) = proxy.job(world, "outdone").await;
    let (topic, admin) = ("outdone-tidemark-positions", world.admin.inner());
    let (log, stores) = (Arc::new(world.log.clone()), [StoreSpec::new("cards")]);
    let mut old_end = 0;
    for position in [1, 2] {
        let mut task = world.client.open(cards.task.clone(), log.clone(), &stores).await.unwrap();
        old_end = block_in_place(|| admin.fetch_watermarks(topic, 0, TIMEOUT)).unwrap().1;
        task.put(Store(0), b"a", b"1", Timestamp(1)).unwrap();
        task.commit(position).await.unwrap();
        task.flush().await.unwrap();
    }
    *proxy.old_end.lock().unwrap() = Some((topic.into(), old_end));
    let create = |name| format!("snapshot create outdone {name} --kafka {}", proxy.address);
    let (_, said) = world.run(&(create("old") + " --timeout 10s")).await;
    assert!(said.contains("input that it had not committed"), "{said}");
    *proxy.old_end.lock().unwrap() = None;
    let (is_taken, said) = world.run(&create("new")).await;
    assert!(is_taken && !said.contains("cloned"), "{said}");
}
