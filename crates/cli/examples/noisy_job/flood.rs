//! The noisy job. It has no rate: it sends reads for as long as its sockets take them, without waiting for
//! answers, and a refused segment again at once. So it offers more than any multiple of the node's capacity.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use prost::Message;
use tidemark_client::{Client, PartitionId, Store, Timestamp};
use tidemark_env::Env;
use tidemark_protocol::wire::{self, Request, Requests, reply, request};
use tidemark_protocol::{MAX_READS_PER_REQUEST, Reason, Record, Records, RecordsBuilder};
use tidemark_rpc::{CallError, Frames, Lane, Network, Peers};
use tokio::task::JoinSet;

use crate::{ROWS, TASKS, open, value};

pub const JOB: &str = "noisy";
/// Each has one segment under way.
const WRITTEN_PARTITIONS: u32 = 64;
const SEGMENT_ROWS: usize = 2000;
/// Segments are made beforehand, so that the node is slower than its caller.
const SEGMENTS: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Kind {
    None,
    /// Of 8 keys for each request
    Gets,
    /// Gets of as many keys as a request may have
    Batches,
    /// Of a megabyte for each request
    Scans,
    Writes,
}

pub struct Flood {
    senders: JoinSet<Result<()>>,
    served_bytes: Arc<AtomicU64>,
    began: Instant,
}

impl Flood {
    pub async fn start(
        client: &Client,
        address: &str,
        kind: Kind,
        connections: usize,
    ) -> Result<Self> {
        let (mut senders, served_bytes) = (JoinSet::new(), Arc::<AtomicU64>::default());
        if kind == Kind::Writes {
            let segments: Arc<[_]> = (0..SEGMENTS).map(|_| segment()).collect::<Result<_>>()?;
            let connect =
                |_| Arc::new(Peers::new(Env::system(), Arc::new(Frames::new(Default::default()))));
            let peers: Vec<_> = (0..connections).map(connect).collect();
            let firsts =
                try_join_all((0..WRITTEN_PARTITIONS).map(|it| first_append(client, it))).await?;
            for (first, peers) in firsts.into_iter().zip(peers.into_iter().cycle()) {
                senders.spawn(write(
                    peers,
                    address.into(),
                    first,
                    segments.clone(),
                    served_bytes.clone(),
                ));
            }
        } else {
            let incarnation =
                client.describe_from_memory(&PartitionId::new(JOB, "rows", 0)?).await?.incarnation;
            for _ in 0..connections {
                senders.spawn(read(address.into(), kind, incarnation, served_bytes.clone()));
            }
        }
        Ok(Self { senders, served_bytes, began: Instant::now() })
    }

    /// Gives the bytes that were read or written in each second.
    pub async fn stop(mut self) -> Result<u64> {
        self.senders.try_join_next().transpose()?.transpose()?;
        let rate = self.served_bytes.load(Relaxed) as f64 / self.began.elapsed().as_secs_f64();
        self.senders.shutdown().await;
        Ok(rate as u64)
    }
}

/// Connects again whenever the node closes the connection.
async fn read(
    address: String,
    kind: Kind,
    incarnation: u64,
    served_bytes: Arc<AtomicU64>,
) -> Result<()> {
    loop {
        let message =
            move || Requests { requests: vec![request(kind, incarnation)], ..Default::default() };
        let mut replies =
            Frames::new(Default::default()).connect(&address, stream::repeat_with(message).boxed());
        while let Some(Ok(message)) = replies.next().await {
            for reply in message.replies {
                match reply.body {
                    Some(reply::Body::Answers(it)) => {
                        _ = served_bytes.fetch_add(it.encoded_len() as u64, Relaxed)
                    }
                    Some(reply::Body::Refusal(why))
                        if matches!(why.reason(), Reason::Busy | Reason::Unavailable) => {}
                    other => bail!("a read of the flood has failed: {other:?}"),
                }
            }
        }
    }
}

fn request(kind: Kind, incarnation: u64) -> Request {
    let key = |_| Bytes::copy_from_slice(&fastrand::u64(..ROWS).to_be_bytes());
    let mut store = wire::StoreRead { store: "rows".into(), incarnation, ..Default::default() };
    match kind {
        Kind::Scans => store.ranges = vec![wire::Range { start: key(0), ..Default::default() }],
        Kind::Batches => store.keys = (0..MAX_READS_PER_REQUEST).map(key).collect(),
        _ => store.keys = (0..8).map(key).collect(),
    }
    let (job, task) = (JOB.into(), fastrand::u32(..TASKS));
    let read = wire::Read { job, task, stores: vec![store], packed: true, ..Default::default() };
    Request { id: fastrand::u64(..), body: Some(request::Body::Read(read)), cluster: 0 }
}

fn segment() -> Result<Records> {
    let mut records = RecordsBuilder::default();
    for key in (0..SEGMENT_ROWS).map(|_| fastrand::u64(..)) {
        records.push(Record {
            key: &key.to_be_bytes(),
            value: Some(&value(key)),
            timestamp: Timestamp::ZERO,
        })?;
    }
    Ok(records.finish())
}

/// Opens an empty partition, and gives a segment for it that has no records yet.
async fn first_append(client: &Client, number: u32) -> Result<wire::Append> {
    let (store, index) = ("written", TASKS + number);
    let task = open(client, JOB, store, index).await?;
    Ok(wire::Append {
        partition: Some(PartitionId::new(JOB, store, index)?.to_wire()),
        epoch: task.epoch(Store(0)).0,
        start: task.offsets(Store(0)).committed.0,
        ..Default::default()
    })
}

async fn write(
    peers: Arc<Peers>,
    address: String,
    mut append: wire::Append,
    segments: Arc<[Records]>,
    served_bytes: Arc<AtomicU64>,
) -> Result<()> {
    for records in segments.iter().cycle() {
        (append.records, append.checksum) = (records.bytes().clone(), records.checksum());
        append.end = append.start + records.len() as u64;
        loop {
            let body = request::Body::Append(append.clone());
            match peers.call(&address, Lane::Bulk, body, Duration::from_secs(60)).await {
                Ok(_) => break,
                Err(CallError::Refused(why)) if why.reason() != Reason::Busy => bail!("{why}"),
                Err(_) => {}
            }
        }
        append.start = append.end;
        served_bytes.fetch_add(records.bytes().len() as u64, Relaxed);
    }
    Ok(())
}
