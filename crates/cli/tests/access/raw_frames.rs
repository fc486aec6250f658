//! Frames by hand, for what no client would do.

use bytes::Bytes;
use tidemark_access::{Alpn, Credentials, Dialer, Socket};
use tidemark_env::{Env, Spawned};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf};
use tokio::sync::mpsc;
use tonic::Code;

pub const PREFACE: &[u8] = b"tidemark/1\r\n";
pub const MESSAGE: u8 = 0;
pub const HELLO: u8 = 1;
pub const HEARTBEAT: u8 = 2;
pub const CLOSE: u8 = 3;
pub const PACKED: u8 = 4;

/// It reads only when it is asked to.
pub struct Connection {
    reading: ReadHalf<Socket>,
    sending: mpsc::UnboundedSender<Bytes>,
    _writer: Spawned<()>,
    is_admitted: bool,
}

impl Connection {
    /// Sends the preface and the token.
    pub async fn open(address: &str, credentials: &Credentials) -> Self {
        let connection = Self::dial(address, credentials).await;
        let token = credentials.current_token().unwrap();
        let bearer = token.map(|token| format!("Bearer {}", token.reveal())).unwrap_or_default();
        connection.send([PREFACE, &frame(HELLO, bearer.as_bytes())].concat().into());
        connection
    }

    /// Sends nothing.
    pub async fn dial(address: &str, credentials: &Credentials) -> Self {
        let (socket, _) = Dialer::new(credentials.clone()).dial(address, Alpn::None).await.unwrap();
        let (reading, mut writing) = tokio::io::split(socket);
        let (sending, mut queue) = mpsc::unbounded_channel::<Bytes>();
        let _writer = Env::system().spawn(async move {
            while let Some(bytes) = queue.recv().await {
                let _ = writing.write_all(&bytes).await;
                let _ = writing.flush().await;
            }
        });
        Self { reading, sending, _writer, is_admitted: false }
    }

    /// The node may have closed the connection, which shows when it is read.
    pub fn send(&self, bytes: Bytes) {
        self.sending.send(bytes).unwrap();
    }

    /// Waits until the node has let the connection in, or says why it has not.
    pub async fn admitted(&mut self) -> Result<(), Code> {
        if !self.is_admitted {
            self.payload(HELLO).await?;
            self.is_admitted = true;
        }
        Ok(())
    }

    /// The next message, or how the stream ended. A broken connection is `Unavailable`.
    pub async fn message(&mut self) -> Result<Vec<u8>, Code> {
        self.admitted().await?;
        self.payload(MESSAGE).await
    }

    /// The next frame that is no heartbeat, which must be of this kind.
    pub async fn payload(&mut self, expected: u8) -> Result<Vec<u8>, Code> {
        loop {
            match self.frame().await.map_err(|_| Code::Unavailable)? {
                (HEARTBEAT, _) => {}
                (CLOSE, why) => return Err(Code::from_i32(why[0].into())),
                (kind, payload) => {
                    assert_eq!(kind, expected);
                    return Ok(payload);
                }
            }
        }
    }

    pub async fn frame(&mut self) -> std::io::Result<(u8, Vec<u8>)> {
        let (kind, len) = (self.reading.read_u8().await?, self.reading.read_u32().await?);
        let mut payload = vec![0; len as usize];
        self.reading.read_exact(&mut payload).await?;
        Ok((kind, payload))
    }
}

pub fn frame(kind: u8, payload: &[u8]) -> Bytes {
    [&[kind], &(payload.len() as u32).to_be_bytes()[..], payload].concat().into()
}
