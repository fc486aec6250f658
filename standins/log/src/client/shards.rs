//! Connects to the log's shards, and checks that they are the right ones in the right order.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tidemark_client::LogError;
use tidemark_protocol::TaskId;
use tokio::sync::{Mutex, OnceCell};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::connection::Connection;
use super::unexpected;
use crate::constants::{FIRST_BACKOFF, MAX_BACKOFF};
use crate::message::{Change, Outcome, Query, Reply, Request, ShardId, ShardList, Write};

type Identity = (ShardId, Option<ShardList>);

pub struct Shards {
    shards: Vec<Shard>,
    shard_list: OnceCell<ShardList>,
}

struct Shard {
    address: String,
    connection: Mutex<Option<Arc<Connection>>>,
}

impl Shards {
    pub fn new(addresses: impl Iterator<Item = String>) -> Self {
        let shards = addresses.map(|address| Shard { address, connection: Mutex::new(None) });
        Self { shards: shards.collect(), shard_list: OnceCell::new() }
    }

    /// Every shard's index. An empty list has a shard 0 too, and calls to it say what is wrong.
    pub fn all(&self) -> std::ops::Range<usize> {
        0..self.shards.len().max(1)
    }

    pub fn of(&self, task: &TaskId) -> usize {
        task.index as usize % self.all().end
    }

    /// Sends the request, over new connections if need be, until it is answered or `timeout` ends.
    pub async fn call(
        &self,
        index: usize,
        request: &Request,
        payload: &[Bytes],
        timeout: Duration,
    ) -> Result<(Reply, Bytes), LogError> {
        let no_address = || LogError::Invalid("no address was given for the log".into());
        let address = &self.shards.get(index).ok_or_else(no_address)?.address;
        let (deadline, mut pause, mut sends) = (Instant::now() + timeout, FIRST_BACKOFF, 0);
        loop {
            // A connection can die silently, so leave time to try another.
            let limit = deadline.min(Instant::now() + timeout / 2);
            let mut used = None;
            let attempt = async {
                let connection = used.insert(self.connect(index, timeout / 4).await?);
                sends += 1;
                connection.call(request, payload).await
            };
            let result = timeout_at(limit, attempt).await.unwrap_or_else(|_| {
                used.inspect(|connection| connection.close());
                Err(LogError::Unavailable("no answer in time".into()))
            });
            match result {
                Err(LogError::Unavailable(why)) => {
                    // A second deletion could take what was written after the first.
                    let deleted =
                        sends > 0 && matches!(request, Request::Change(Change::Delete(_)));
                    if deleted || Instant::now() + pause >= deadline {
                        return Err(LogError::Unavailable(format!("{address}: {why}")));
                    }
                }
                Err(LogError::Fenced) if sends > 1 && commits(request) => {
                    let why = "a commit's answer was lost, and its owner has been fenced since";
                    return Err(LogError::Unavailable(format!("{address}: {why}")));
                }
                Err(LogError::Invalid(why)) => {
                    return Err(LogError::Invalid(format!("{address}: {why}")));
                }
                result => return result,
            }
            sleep(pause).await;
            pause = MAX_BACKOFF.min(pause * 2);
        }
    }

    /// At first use, a silent shard holds up the others for `wait`.
    async fn connect(&self, index: usize, wait: Duration) -> Result<Arc<Connection>, LogError> {
        let shard = &self.shards[index];
        let mut slot = shard.connection.lock().await;
        if let Some(connection) = slot.as_ref().filter(|connection| !connection.is_closed()) {
            return Ok(connection.clone());
        }
        let shard_list = self.shard_list.get_or_try_init(|| self.discover(wait)).await?;
        let connection = Connection::open(&shard.address).await?;
        join(&connection, shard_list, index).await?;
        Ok(slot.insert(Arc::new(connection)).clone())
    }

    /// Learns the shard list from the shards that answer, or makes one if the log is new.
    async fn discover(&self, wait: Duration) -> Result<ShardList, LogError> {
        let asked = self.shards.iter().map(|shard| identify(&shard.address, wait));
        let answers = join_all(asked).await;
        let identities: Vec<_> = answers.iter().map(|it| Some(it.as_ref()?.1.clone())).collect();
        let shard_list = agree(&identities)?;
        for (index, answer) in answers.iter().enumerate() {
            if let Some((connection, (_, None))) = answer {
                join(connection, &shard_list, index).await?;
            }
        }
        Ok(shard_list)
    }
}

fn commits(request: &Request) -> bool {
    let Request::Change(Change::Write(Write { outcome, .. })) = request else { return false };
    matches!(outcome, Some(Outcome::Commit { .. }))
}

async fn identify(address: &str, wait: Duration) -> Option<(Connection, Identity)> {
    let ask = async {
        let connection = Connection::open(address).await?;
        match connection.call(&Request::Query(Query::Identify), &[]).await?.0 {
            Reply::Identity(id, shard_list) => Ok((connection, (id, shard_list))),
            _ => Err(unexpected()),
        }
    };
    timeout(wait, ask).await.ok()?.ok()
}

async fn join(
    connection: &Connection,
    shard_list: &ShardList,
    index: usize,
) -> Result<(), LogError> {
    let request = Request::Change(Change::Join { shard_list: shard_list.clone(), index });
    connection.call(&request, &[]).await.map(drop)
}

/// The one shard list that fits what each address said. A silent one is `None`.
fn agree(identities: &[Option<Identity>]) -> Result<ShardList, LogError> {
    let known = identities.iter().flatten().find_map(|(_, shard_list)| shard_list.clone());
    let new =
        || identities.iter().map(|it| Some(it.as_ref()?.0)).collect::<Option<_>>().map(ShardList);
    let shard_list = known.or_else(new).ok_or_else(|| {
        LogError::Unavailable("no answer, or the log is new and not all of it is up".into())
    })?;
    let (listed, shards) = (identities.len(), shard_list.0.len());
    if listed != shards {
        let why = format!("the list of addresses has {listed}, but this log has {shards} shards");
        return Err(LogError::Invalid(why));
    }
    for (index, identity) in identities.iter().enumerate() {
        if let Some((id, own)) = identity
            && (!shard_list.has_at(*id, index)
                || own.as_ref().is_some_and(|own| *own != shard_list))
        {
            return Err(LogError::Invalid(format!(
                "address {} of the list is not that shard of this log: \
                 list the same processes in the same order as at first",
                index + 1
            )));
        }
    }
    Ok(shard_list)
}
