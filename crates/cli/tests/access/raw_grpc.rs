//! gRPC by hand, for what no client would do.

use bytes::{Buf, Bytes, BytesMut};
use h2::client::{ResponseFuture, SendRequest};
use h2::{RecvStream, SendStream};
use hyper::HeaderMap;
use prost::Message;
use tidemark_access::{Alpn, Credentials, Dialer, Token};
use tidemark_env::{Env, Spawned};
use tidemark_protocol::wire::{Request, Requests, request};
use tonic::Code;

use crate::TIMEOUT;

pub const EXCHANGE: &str = "/tidemark.v1.Tidemark/Exchange";
pub const CALL: &str = "/tidemark.v1.Tidemark/Call";

pub struct Connection {
    calls: SendRequest<Bytes>,
    pub token: Option<Token>,
    /// Completes when the node has closed it.
    pub ended: Spawned<()>,
}

pub struct Call {
    pub sending: SendStream<Bytes>,
    response: Option<ResponseFuture>,
    body: Option<RecvStream>,
    received: BytesMut,
}

impl Connection {
    pub async fn open(address: &str, credentials: &Credentials) -> Self {
        let (socket, token) =
            Dialer::new(credentials.clone()).dial(address, Alpn::Http2).await.unwrap();
        let (calls, connection) = h2::client::handshake(socket).await.unwrap();
        Self { calls, token, ended: Env::system().spawn(async { drop(connection.await) }) }
    }

    /// Sends the headers only.
    pub async fn start(&self, path: &str) -> Call {
        self.send(hyper::Request::post(uri(path)).header("content-type", "application/grpc")).await
    }

    /// What a node's HTTP port has at `path`.
    pub async fn page(&self, path: &str) -> String {
        let (mut call, mut page) = (self.send(hyper::Request::get(uri(path))).await, Vec::new());
        let body = call.admitted().await.unwrap();
        while let Some(Ok(data)) = body.data().await {
            let _ = body.flow_control().release_capacity(data.len());
            page.extend(data);
        }
        String::from_utf8(page).unwrap()
    }

    async fn send(&self, mut head: hyper::http::request::Builder) -> Call {
        if let Some(token) = &self.token {
            head = head.header("authorization", format!("Bearer {}", token.reveal()));
        }
        let mut calls = self.calls.clone().ready().await.unwrap();
        let (response, sending) = calls.send_request(head.body(()).unwrap(), false).unwrap();
        Call { sending, response: Some(response), body: None, received: BytesMut::new() }
    }

    /// One message each way.
    pub async fn call<R: Message + Default>(
        &self,
        path: &str,
        ask: impl Message,
    ) -> Result<R, Code> {
        let mut call = self.start(path).await;
        let _ = call.sending.send_data(framed(&ask), true);
        call.next().await
    }
}

impl Call {
    /// The node may have ended the call, which shows when it is read.
    pub fn send(&mut self, bytes: Bytes) {
        let _ = self.sending.send_data(bytes, false);
    }

    pub fn send_all(&mut self, bodies: impl IntoIterator<Item = request::Body>) {
        self.send(framed_requests(bodies));
    }

    /// Waits until the node has let the call in, or says why it has not.
    pub async fn admitted(&mut self) -> Result<&mut RecvStream, Code> {
        if let Some(response) = self.response.take() {
            let (head, body) = response.await.map_err(|_| Code::Unavailable)?.into_parts();
            self.body = Some(body);
            code(&head.headers).map_or(Ok(()), Err)?;
        }
        self.body.as_mut().ok_or(Code::Unavailable)
    }

    /// The next message, or how the call ended. A broken connection is `Unavailable`.
    pub async fn next<R: Message + Default>(&mut self) -> Result<R, Code> {
        tokio::time::timeout(TIMEOUT, self.receive()).await.expect("the node says nothing")
    }

    async fn receive<R: Message + Default>(&mut self) -> Result<R, Code> {
        loop {
            let len = self.received.get(1..5).map(|mut len| len.get_u32() as usize);
            if let Some(len) = len.filter(|len| self.received.len() >= 5 + len) {
                return Ok(R::decode(&self.received.split_to(5 + len)[5..]).unwrap());
            }
            let body = self.admitted().await?;
            let Some(data) = body.data().await else {
                let trailers = body.trailers().await.ok().flatten();
                return Err(trailers.as_ref().and_then(code).unwrap_or(Code::Unavailable));
            };
            let data = data.map_err(|_| Code::Unavailable)?;
            let _ = body.flow_control().release_capacity(data.len());
            self.received.extend(data);
        }
    }
}

fn uri(path: &str) -> String {
    format!("https://localhost{path}")
}

fn code(headers: &HeaderMap) -> Option<Code> {
    headers.get("grpc-status").map(|code| Code::from_bytes(code.as_bytes()))
}

/// What goes before a message of `len` bytes.
pub fn header(len: u32) -> Bytes {
    [&[0], &len.to_be_bytes()[..]].concat().into()
}

pub fn framed(message: &impl Message) -> Bytes {
    [&header(message.encoded_len() as u32)[..], &message.encode_to_vec()].concat().into()
}

/// One message, with ids from 1.
pub fn framed_requests(bodies: impl IntoIterator<Item = request::Body>) -> Bytes {
    let requests = (1..).zip(bodies).map(|(id, body)| Request { id, cluster: 0, body: Some(body) });
    framed(&Requests { requests: requests.collect(), ..Default::default() })
}
