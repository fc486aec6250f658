//! A proxy before the broker, which keeps, holds, delays or falsifies what passes.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidemark_client::PartitionId;
use tidemark_kafka::{KafkaConfig, KafkaLog};
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::OwnedWriteHalf;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{SetOnce, mpsc};

use crate::fixture::{TIMEOUT, World};

// The API keys, with which a request begins after its length.
pub const PRODUCE: [u8; 2] = 0_u16.to_be_bytes();
const FETCH: [u8; 2] = 1_u16.to_be_bytes();
const LIST_OFFSETS: [u8; 2] = 2_u16.to_be_bytes();
const METADATA: [u8; 2] = 3_u16.to_be_bytes();
pub const DELETE_RECORDS: [u8; 2] = 21_u16.to_be_bytes();
pub const INIT_PRODUCER_ID: [u8; 2] = 22_u16.to_be_bytes();
pub const ADD_PARTITIONS_TO_TXN: [u8; 2] = 24_u16.to_be_bytes();
pub const END_TXN: [u8; 2] = 26_u16.to_be_bytes();
pub const ALTER_CONFIGS: [u8; 2] = 33_u16.to_be_bytes();
/// All that change a topic, its records, a transaction or a group's offsets.
const WRITES: [u16; 13] = [0, 8, 19, 20, 21, 22, 24, 25, 26, 28, 33, 37, 44];

/// Stands before the broker. When armed, it keeps the next request of one kind, and cuts its sender off.
/// After a record it stays down, since the retry would be acknowledged.
pub struct Proxy {
    broker: SocketAddr,
    pub address: SocketAddr,
    armed_for: Mutex<Option<[u8; 2]>>,
    /// A request for the broker, and the kind of request that is to wait for its answer.
    inserted: Mutex<Option<([u8; 2], Vec<u8>)>>,
    /// It closes each connection that carries a request.
    pub is_down: AtomicBool,
    /// A topic, and the highest offset that it gives for that.
    pub old_end: Mutex<Option<(String, i64)>>,
    /// The next question about this topic is answered as by a broker that has yet to hear of it.
    pub unheard_of: Mutex<Option<&'static str>>,
    /// Each fetch takes 2 s.
    pub is_slow: AtomicBool,
    /// The next fetch from offset 3 is answered as by a leader that lacks its offset.
    pub lacks_offset: AtomicBool,
    pub gate: Gate,
    kept: mpsc::UnboundedSender<Kept>,
}

/// A request, and a connection to the broker.
pub type Kept = (Vec<u8>, TcpStream);

/// Holds a command's writes, from one of them on, until it is opened.
#[derive(Default)]
pub struct Gate {
    /// The writes that have come, and the number of the first that it holds, from 1.
    pub writes: AtomicUsize,
    pub holds_from: AtomicUsize,
    /// Until the first is held, only writes of this kind count.
    pub only: SetOnce<[u8; 2]>,
    pub reached: SetOnce<()>,
    pub opened: SetOnce<()>,
}

impl Gate {
    pub async fn pass(&self) {
        if (1..=self.writes.fetch_add(1, SeqCst) + 1).contains(&self.holds_from.load(SeqCst)) {
            _ = self.reached.set(());
            self.opened.wait().await;
        }
    }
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
    pub async fn start(world: &World) -> (Arc<Self>, mpsc::UnboundedReceiver<Kept>) {
        let (listener, (kept, late)) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), mpsc::unbounded_channel());
        let (broker, address) = (world.broker.address(), listener.local_addr().unwrap());
        let (armed_for, inserted, is_down, old_end, is_slow, lacks_offset, gate) =
            Default::default();
        let proxy = Arc::new(Self {
            broker,
            address,
            armed_for,
            inserted,
            is_down,
            old_end,
            unheard_of: Mutex::default(),
            is_slow,
            lacks_offset,
            gate,
            kept,
        });
        let serving = proxy.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(serving.clone().serve(client));
            }
        });
        (proxy, late)
    }

    /// Makes a job's changelog, and a way to it that leads through here.
    pub async fn job(&self, world: &World, job: &str) -> (KafkaLog, PartitionId) {
        world.create(&format!("{job}-cards-tidemark"), &[]).await;
        (self.log(), PartitionId::new(job, "cards", 0).unwrap())
    }

    pub fn log(&self) -> KafkaLog {
        let config = KafkaConfig::new(&self.address.to_string());
        KafkaLog::new(KafkaConfig { timeout: TIMEOUT, ..config }).unwrap()
    }

    pub fn keep_next(&self, key: [u8; 2]) {
        *self.armed_for.lock().unwrap() = Some(key);
    }

    pub fn send_before_next(&self, key: [u8; 2], request: Vec<u8>) {
        *self.inserted.lock().unwrap() = Some((key, request));
    }

    async fn serve(self: Arc<Self>, client: TcpStream) -> io::Result<()> {
        let (mut requests, replies) = client.into_split();
        let (answers, mut broker) = TcpStream::connect(self.broker).await?.into_split();
        let lookups = Mutex::default();
        let forward = async {
            loop {
                let mut request = read_frame(&mut requests).await?;
                // The offset that the test reads from.
                if request[4..6] == FETCH
                    && let Some(at) = request.windows(8).rposition(|it| it == 3_i64.to_be_bytes())
                    && self.lacks_offset.swap(false, SeqCst)
                {
                    request[at] = 1;
                }
                if request[4..6] == METADATA {
                    self.swap_name(&mut request, true);
                }
                if request[4..6] == LIST_OFFSETS {
                    Vec::push(&mut lookups.lock().unwrap(), request[8..12].to_vec());
                }
                if self.is_down.load(SeqCst) {
                    return Ok(());
                }
                if self.armed_for.lock().unwrap().take_if(|key| request[4..6] == *key).is_some() {
                    self.is_down.fetch_or(request[4..6] == PRODUCE, SeqCst);
                    _ = self.kept.send((request, TcpStream::connect(self.broker).await?));
                    return Ok(());
                }
                let inserted = self.inserted.lock().unwrap().take_if(|it| request[4..6] == it.0);
                if let Some((_, inserted)) = inserted {
                    let mut other = TcpStream::connect(self.broker).await?;
                    other.write_all(&inserted).await?;
                    read_frame(&mut other).await?;
                }
                if request[4..6] == FETCH && self.is_slow.load(SeqCst) {
                    tokio::time::sleep(Duration::from_secs(2)).await;
                }
                let kind = [request[4], request[5]];
                let counts = self.gate.only.get().is_none_or(|it| *it == kind);
                if WRITES.contains(&u16::from_be_bytes(kind))
                    && (counts || self.gate.reached.initialized())
                {
                    self.gate.pass().await;
                }
                broker.write_all(&request).await?;
            }
        };
        tokio::select! {
            ended = forward => ended,
            ended = self.reply(answers, replies, &lookups) => ended,
        }
    }

    /// Swaps the name in [`Self::unheard_of`] for one that no topic has, or back. Returns whether `frame` had it.
    fn swap_name(&self, frame: &mut [u8], hides: bool) -> bool {
        let Some(name) = *self.unheard_of.lock().unwrap() else { return false };
        let other = name.to_uppercase();
        let (old, new) = if hides { (name, &*other) } else { (&*other, name) };
        let at = frame.windows(old.len()).position(|it| it == old.as_bytes());
        at.map(|at| frame[at..at + new.len()].copy_from_slice(new.as_bytes())).is_some()
    }

    /// Puts its own address in place of the broker's, so that all connections come here. `lookups` has the
    /// correlation ids of the requests for offsets.
    async fn reply(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: OwnedWriteHalf,
        lookups: &Mutex<Vec<Vec<u8>>>,
    ) -> io::Result<()> {
        let (theirs, ours) = (as_advertised(self.broker), as_advertised(self.address));
        loop {
            let mut reply = read_frame(&mut from).await?;
            while let Some(at) = reply.windows(theirs.len()).position(|it| it == theirs) {
                reply[at..at + ours.len()].copy_from_slice(&ours);
            }
            if self.swap_name(&mut reply, false) {
                *self.unheard_of.lock().unwrap() = None;
            }
            if let Some((topic, end)) = &*self.old_end.lock().unwrap()
                && lookups.lock().unwrap().iter().any(|id| *id == reply[4..8])
                && let Some(at) = reply.windows(topic.len()).position(|it| it == topic.as_bytes())
            {
                // After the name come a count, a partition, an error code and a timestamp.
                let offset = reply[at + topic.len() + 15..].first_chunk_mut().unwrap();
                *offset = i64::from_be_bytes(*offset).min(*end).to_be_bytes();
            }
            to.write_all(&reply).await?;
        }
    }
}
