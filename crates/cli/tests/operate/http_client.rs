//! Just enough of an HTTP client. With TLS it speaks HTTP/2, as a browser does.

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::{http1, http2};
use hyper::header::{AUTHORIZATION, HOST};
use hyper::{Request, Uri};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tidemark_access::{Alpn, Credentials, Dialer};

/// The status and the body.
pub type Reply = (u16, String);

pub async fn get(url: &str, credentials: &Credentials) -> Reply {
    send("GET", url, credentials, String::new()).await.unwrap()
}

pub async fn send(
    method: &str,
    url: &str,
    credentials: &Credentials,
    body: String,
) -> anyhow::Result<Reply> {
    let url: Uri = url.parse()?;
    let host = url.authority().unwrap().to_string();
    let (socket, token) = Dialer::new(credentials.clone()).dial(&host, Alpn::Http2).await?;
    let mut request = Request::builder().method(method);
    if let Some(token) = token {
        request = request.header(AUTHORIZATION, format!("Bearer {}", token.reveal()));
    }
    let (socket, body) = (TokioIo::new(socket), Full::new(Bytes::from(body)));
    let reply = if credentials.tls.is_some() {
        let (mut sender, connection) = http2::handshake(TokioExecutor::new(), socket).await?;
        tokio::spawn(connection);
        sender.send_request(request.uri(url).body(body)?).await?
    } else {
        let (mut sender, connection) = http1::handshake(socket).await?;
        tokio::spawn(connection);
        let request = request.uri(url.path_and_query().unwrap().as_str()).header(HOST, host);
        sender.send_request(request.body(body)?).await?
    };
    let status = reply.status().as_u16();
    Ok((status, String::from_utf8(reply.collect().await?.to_bytes().into())?))
}
