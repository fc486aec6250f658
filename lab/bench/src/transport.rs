//! Length-prefixed messages over TCP.

use std::marker::PhantomData;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::time::{Instant, sleep};

use crate::constants::{CONNECT_RETRY_EVERY, CONNECT_TIMEOUT};
use crate::message::Role;

const MAX_MESSAGE_BYTES: u32 = 64 << 20;

pub(crate) struct Outbox<T>(OwnedWriteHalf, PhantomData<T>);

pub(crate) struct Inbox<T>(BufReader<OwnedReadHalf>, PhantomData<T>);

/// Connects to the coordinator, and sends this process's role.
pub(crate) async fn call(address: &str, role: Role) -> Result<TcpStream> {
    let began = Instant::now();
    let mut stream = loop {
        match TcpStream::connect(address).await {
            Err(_) if began.elapsed() < CONNECT_TIMEOUT => sleep(CONNECT_RETRY_EVERY).await,
            other => break other.with_context(|| format!("cannot reach {address}"))?,
        }
    };
    send(&mut stream, &role).await?;
    Ok(stream)
}

pub(crate) fn split<Out, In>(stream: TcpStream) -> Result<(Outbox<Out>, Inbox<In>)> {
    stream.set_nodelay(true)?;
    let (reader, writer) = stream.into_split();
    Ok((Outbox(writer, PhantomData), Inbox(BufReader::new(reader), PhantomData)))
}

pub(crate) async fn send<T: Serialize>(
    to: &mut (impl AsyncWrite + Unpin),
    message: &T,
) -> Result<()> {
    Ok(to.write_all(&frame(message)?).await?)
}

pub(crate) fn frame<T: Serialize>(message: &T) -> Result<Vec<u8>> {
    let mut frame = postcard::to_extend(message, vec![0; 4])?;
    let len = u32::try_from(frame.len() - 4)?;
    frame[..4].copy_from_slice(&len.to_be_bytes());
    Ok(frame)
}

pub(crate) async fn receive<T: DeserializeOwned>(from: &mut (impl AsyncRead + Unpin)) -> Result<T> {
    let len = from.read_u32().await?;
    ensure!(len <= MAX_MESSAGE_BYTES, "a message of {len} bytes is too long");
    let mut frame = vec![0; len as usize];
    from.read_exact(&mut frame).await?;
    Ok(postcard::from_bytes(&frame)?)
}

impl<T: Serialize> Outbox<T> {
    pub async fn send(&mut self, message: &T) -> Result<()> {
        send(&mut self.0, message).await
    }
}

impl<T: DeserializeOwned> Inbox<T> {
    pub async fn receive(&mut self) -> Result<T> {
        receive(&mut self.0).await
    }
}
