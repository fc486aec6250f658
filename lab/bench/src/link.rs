//! Messages over TCP, each behind its length.

use std::marker::PhantomData;

use anyhow::{Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

const MAX_MESSAGE_BYTES: u32 = 64 << 20;

pub(crate) struct Outbox<T>(OwnedWriteHalf, PhantomData<T>);

pub(crate) struct Inbox<T>(BufReader<OwnedReadHalf>, PhantomData<T>);

pub(crate) fn split<Out, In>(stream: TcpStream) -> Result<(Outbox<Out>, Inbox<In>)> {
    stream.set_nodelay(true)?;
    let (reader, writer) = stream.into_split();
    Ok((Outbox(writer, PhantomData), Inbox(BufReader::new(reader), PhantomData)))
}

impl<T: Serialize> Outbox<T> {
    pub async fn send(&mut self, message: &T) -> Result<()> {
        let mut frame = postcard::to_extend(message, vec![0; 4])?;
        let len = u32::try_from(frame.len() - 4)?;
        frame[..4].copy_from_slice(&len.to_be_bytes());
        Ok(self.0.write_all(&frame).await?)
    }
}

impl<T: DeserializeOwned> Inbox<T> {
    pub async fn receive(&mut self) -> Result<T> {
        let len = self.0.read_u32().await?;
        ensure!(len <= MAX_MESSAGE_BYTES, "a message of {len} bytes is too long");
        let mut frame = vec![0; len as usize];
        self.0.read_exact(&mut frame).await?;
        Ok(postcard::from_bytes(&frame)?)
    }
}
