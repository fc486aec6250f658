//! Brokers that differ from Apache Kafka's defaults, as a proxy in front of one makes it seem.

use std::net::SocketAddr;
use std::sync::Arc;

use tidemark_client::{Changelog, Error, PartitionId, Store, StoreSpec, Timestamp};
use tidemark_kafka::{KafkaConfig, KafkaLog};
use tokio::io::{self, AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::fixture::{TIMEOUT, World, Writer};
use crate::proxy::{as_advertised, read_frame};

const FETCH: [u8; 2] = 1_u16.to_be_bytes();
const CREATE_TOPICS: [u8; 2] = 19_u16.to_be_bytes();

/// Changes a request or a reply, which begins with its length. One that it empties is never answered.
type Rewrite = fn(&mut Vec<u8>);

async fn pass(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    rewrite: impl Fn(&mut Vec<u8>),
) -> io::Result<()> {
    loop {
        let mut frame = read_frame(&mut from).await?;
        rewrite(&mut frame);
        let Some((_, body)) = frame.split_at_checked(size_of::<u32>()) else {
            return tokio::io::copy(&mut from, &mut io::sink()).await.map(drop);
        };
        to.write_all(&[&(body.len() as u32).to_be_bytes(), body].concat()).await?;
    }
}

async fn proxy(world: &World, request: Rewrite, reply: Rewrite) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (broker, address) = (world.broker.address(), listener.local_addr().unwrap());
    let reply = move |frame: &mut Vec<u8>| {
        replace(frame, &as_advertised(broker), &as_advertised(address));
        reply(frame);
    };
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut server = TcpStream::connect(broker).await?;
                let ((requests, replies), (answers, broker)) = (client.split(), server.split());
                tokio::select! {
                    ended = pass(requests, broker, request) => ended,
                    ended = pass(answers, replies, reply) => ended,
                }
            });
        }
    });
    address
}

fn find(frame: &[u8], text: &[u8]) -> Option<usize> {
    frame.windows(text.len()).position(|it| it == text)
}

fn replace(frame: &mut Vec<u8>, old: &[u8], new: &[u8]) {
    while let Some(at) = find(frame, old) {
        frame.splice(at..at + old.len(), new.iter().copied());
    }
}

/// Replaces a setting's value in a reply, in which a string follows its length of two bytes.
fn set(reply: &mut Vec<u8>, name: &str, old: &str, new: &str) {
    let entry = |value: &str| [name.as_bytes(), &[0, value.len() as u8], value.as_bytes()].concat();
    replace(reply, &entry(old), &entry(new));
}

fn log(address: SocketAddr) -> Arc<KafkaLog> {
    let config = KafkaConfig { timeout: TIMEOUT, ..KafkaConfig::new(&address.to_string()) };
    KafkaLog::new(config).unwrap().into()
}

/// A Streams job's changelog with a row.
async fn changelog(world: &World, job: &str) -> (PartitionId, Writer) {
    let (topic, cards) =
        (format!("{job}-cards-changelog"), PartitionId::new(job, "cards", 0).unwrap());
    world.create(&topic, &[("cleanup.policy", "compact")]).await;
    let mut writer = world.writer(&topic);
    writer.commit(&[("a", Some("1"))]);
    world.end(&cards, &writer).await;
    (cards, writer)
}

pub async fn a_job_and_an_import_run_on_a_broker_that_describes_topics_as_redpanda_does(
    world: &World,
) {
    const ABSENT: [&str; 2] = ["unclean.leader.election.enable", "min.insync.replicas"];
    let refuse_absent = |request: &mut Vec<u8>| {
        let names = |name: &&str| find(request, name.as_bytes()).is_some();
        assert!(request[4..6] != CREATE_TOPICS || !ABSENT.iter().any(names));
    };
    let redpanda = |reply: &mut Vec<u8>| {
        for name in ABSENT {
            replace(reply, name.as_bytes(), name.to_uppercase().as_bytes());
        }
        set(reply, "delete.retention.ms", "86400000", "-1");
        set(reply, "max.message.bytes", "1048588", "-1");
    };
    let (address, (cards, writer)) =
        (proxy(world, refuse_absent, redpanda).await, changelog(world, "panda").await);
    assert_eq!(log(address).delete_retention(&cards).await, Ok(None));
    world.succeed(&format!("import panda --kafka {address}"), "1 filled").await;
    assert_eq!(world.stored(&cards).await, writer.rows);

    world.create("pandas-cards-tidemark", &[("cleanup.policy", "compact")]).await;
    let (cards, stores) =
        (PartitionId::new("pandas", "cards", 0).unwrap(), [StoreSpec::new("cards")]);
    let open = async || world.client.open(cards.task.clone(), log(address), &stores).await.unwrap();
    let mut task = open().await;
    task.put(Store(0), b"a", b"1", Timestamp(1)).unwrap();
    task.commit(1).await.unwrap();
    world.client.drop_store(&cards).await.unwrap();
    let mut task = open().await;
    assert_eq!(task.get(Store(0), b"a").await.unwrap().as_deref(), Some(&b"1"[..]));
    assert_eq!(task.position(), Some(1));
}

pub async fn a_missing_right_to_describe_a_topic_is_named_and_is_no_outage(world: &World) {
    let deny = |reply: &mut Vec<u8>| {
        const TOPIC_AUTHORIZATION_FAILED: u8 = 29;
        if let (Some(name), Some(_)) =
            (find(reply, b"denied-cards"), find(reply, b"cleanup.policy"))
        {
            // Before the topic's name come its length, its type, an empty message, and the error code.
            reply[name - 6] = TOPIC_AUTHORIZATION_FAILED;
        }
    };
    let (address, (cards, _)) =
        (proxy(world, |_| {}, deny).await, changelog(world, "denied").await);
    let error = Error::from(log(address).check_settings(&cards).await.unwrap_err());
    assert!(matches!(&error, Error::Denied(why) if why.contains("DescribeConfigs")), "{error}");
}

/// A broker before 3.8 answers such a fetch with no records, for ever. The proxy gives no answer.
pub async fn records_in_tiered_storage_are_fetched_with_a_longer_wait(world: &World) {
    let drop_short_fetches = |request: &mut Vec<u8>| {
        // The wait follows the client's id and the header's tags, in versions 15 and later.
        let wait = find(request, b"tidemark").map(|id| &request[id + b"tidemark".len() + 1..]);
        if request[4..6] == FETCH && wait.unwrap()[..4] < 500_u32.to_be_bytes()[..] {
            request.clear();
        }
    };
    let tiered = |reply: &mut Vec<u8>| set(reply, "remote.storage.enable", "false", "true");
    let (address, (cards, writer)) =
        (proxy(world, drop_short_fetches, tiered).await, changelog(world, "tiered").await);
    let run = async {
        world.succeed(&format!("import tiered --kafka {address}"), "1 filled").await;
        world.succeed(&format!("verify tiered --kafka {address}"), "1 agree").await;
    };
    tokio::time::timeout(TIMEOUT, run).await.expect("the records are never fetched");
    assert_eq!(world.stored(&cards).await, writer.rows);
}
