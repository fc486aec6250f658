//! A request to end a transaction that reaches the broker after its retry has been answered.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use rdkafka::ClientConfig;
use rdkafka::consumer::{BaseConsumer, Consumer};
use tidemark_client::{Changelog, LogError, PartitionId, Timestamp};
use tidemark_kafka::{KafkaConfig, KafkaLog};
use tidemark_protocol::{Record, RecordsBuilder};
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::OwnedWriteHalf;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::block_in_place;

use crate::fixture::{TIMEOUT, World, eventually};

/// The API key, with which a request begins after its length.
const END_TXN: [u8; 2] = 26_u16.to_be_bytes();

/// Stands before the broker. When armed, it keeps the next `EndTxn`, and cuts its sender off.
struct Proxy {
    broker: SocketAddr,
    address: SocketAddr,
    is_armed: AtomicBool,
    kept: mpsc::UnboundedSender<(Vec<u8>, TcpStream)>,
}

async fn read_frame(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let length = from.read_u32().await?;
    let mut frame = length.to_be_bytes().to_vec();
    frame.resize(frame.len() + length as usize, 0);
    from.read_exact(&mut frame[size_of::<u32>()..]).await?;
    Ok(frame)
}

fn as_advertised(address: SocketAddr) -> Vec<u8> {
    [address.ip().to_string().as_bytes(), &u32::from(address.port()).to_be_bytes()].concat()
}

impl Proxy {
    async fn serve(self: Arc<Self>, client: TcpStream) -> io::Result<()> {
        let (mut requests, replies) = client.into_split();
        let (answers, mut broker) = TcpStream::connect(self.broker).await?.into_split();
        let forward = async {
            loop {
                let request = read_frame(&mut requests).await?;
                if request[4..6] == END_TXN && self.is_armed.swap(false, SeqCst) {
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
    let (listener, (kept, mut late)) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), mpsc::unbounded_channel());
    let (broker, address) = (world.broker.address(), listener.local_addr().unwrap());
    let proxy = Arc::new(Proxy { broker, address, is_armed: AtomicBool::new(false), kept });
    let serving = proxy.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(serving.clone().serve(client));
        }
    });
    let topic = "late-cards-tidemark";
    world.create(topic, &[]).await;
    let config = KafkaConfig { timeout: TIMEOUT, ..KafkaConfig::new(&address.to_string()) };
    let (log, cards) =
        (KafkaLog::new(config).unwrap(), PartitionId::new("late", "cards", 0).unwrap());
    let open =
        async || log.fence(&cards.task, std::slice::from_ref(&cards.store)).await.unwrap().producer;
    let mut row = RecordsBuilder::default();
    row.push(Record { key: b"a", value: Some(b"a value of a row"), timestamp: Timestamp(1) })
        .unwrap();
    let row = row.finish();

    let mut producer = open().await;
    producer.send(0, row.clone()).await.unwrap();
    proxy.is_armed.store(true, SeqCst);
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
    let (abort, mut connection) = late.recv().await.unwrap();
    connection.write_all(&abort).await.unwrap();
    read_frame(&mut connection).await.unwrap();
    let end = producer.commit(1).await.unwrap()[0];
    assert!(log.extent_with(&cards, end).await.unwrap().end >= end);
    assert_eq!(world.records(&cards, 1 << 20).await.len(), 1, "the commit is lost");
}
