//! The client of the server's own paths, under `/_control`. No fault touches them.

use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use http_body_util::{BodyExt, Full};
use hyper::{Method, Request, header};
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;

use crate::constants::CONTROL_TIMEOUT;
use crate::{Counts, Faults};

/// Sets faults and reads counts, on one server or on several as if they were one.
#[derive(Clone, Debug)]
pub struct Control {
    servers: Vec<SocketAddr>,
}

/// One object of a listing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Listed {
    /// Its whole key.
    pub key: String,
    /// Its size.
    pub size_bytes: u64,
}

impl Control {
    /// Controls these servers.
    pub fn new(servers: impl IntoIterator<Item = SocketAddr>) -> Self {
        Self { servers: servers.into_iter().collect() }
    }

    /// How many servers it controls.
    pub fn server_count(&self) -> usize {
        self.servers.len()
    }

    /// Their addresses.
    pub fn servers(&self) -> &[SocketAddr] {
        &self.servers
    }

    /// Replaces all faults, the latency too. A server that restarts has those of its command line.
    pub async fn set_faults(&self, faults: &Faults) -> Result<()> {
        let body = serde_json::to_vec(faults)?;
        self.ask_each::<Faults>(Method::PUT, "faults", body.into()).await.map(drop)
    }

    /// Each server's faults.
    pub async fn faults(&self) -> Result<Vec<Faults>> {
        self.ask_each(Method::GET, "faults", Bytes::new()).await
    }

    /// The sum of the servers' counts.
    pub async fn counts(&self) -> Result<Counts> {
        let each = self.ask_each::<Counts>(Method::GET, "counts", Bytes::new()).await?;
        Ok(each.iter().fold(Counts::default(), |sum, one| sum.combine(one, u64::saturating_add)))
    }

    /// Creates a bucket, unless it exists.
    pub async fn create_bucket(&self, bucket: &str) -> Result<()> {
        self.ask_each::<()>(Method::PUT, &format!("buckets/{bucket}"), Bytes::new()).await.map(drop)
    }

    /// Every object in a bucket, in order.
    pub async fn list(&self, bucket: &str) -> Result<Vec<Listed>> {
        let path = format!("buckets/{bucket}");
        let each = self.ask_each::<Vec<Listed>>(Method::GET, &path, Bytes::new()).await?;
        let mut listed = each.concat();
        listed.sort();
        Ok(listed)
    }

    async fn ask_each<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<Vec<T>> {
        let (method, body) = (&method, &body);
        let ask_one = |server: SocketAddr| async move {
            let request = Request::builder()
                .method(method)
                .uri(format!("/_control/{path}"))
                .header(header::HOST, server.to_string())
                .body(Full::new(body.clone()))?;
            let answer = tokio::time::timeout(CONTROL_TIMEOUT, ask(server, request)).await;
            let answer = answer.context("no answer").flatten();
            answer.with_context(|| format!("cannot control S3 at {server}"))
        };
        join_all(self.servers.iter().copied().map(ask_one)).await.into_iter().collect()
    }
}

async fn ask<T: DeserializeOwned>(server: SocketAddr, request: Request<Full<Bytes>>) -> Result<T> {
    let stream = TokioIo::new(TcpStream::connect(server).await?);
    let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
    tokio::spawn(connection);
    let (head, body) = sender.send_request(request).await?.into_parts();
    let body = body.collect().await?.to_bytes();
    ensure!(head.status.is_success(), "{}: {}", head.status, String::from_utf8_lossy(&body));
    Ok(serde_json::from_slice(&body)?)
}
