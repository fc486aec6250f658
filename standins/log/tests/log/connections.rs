//! Lost answers, silence and malformed frames.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tidemark_client::{Changelog, LogError};
use tidemark_log::LogClient;
use tidemark_protocol::Offset;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, Notify};

use crate::{Log, committed, own, partition, records, task};

/// Stands between a client and the log. While a test holds `gate`, the next answer waits, and is
/// then lost together with its connection.
#[derive(Default)]
struct Relay {
    gate: Mutex<()>,
    caught: Notify,
}

impl Relay {
    async fn start(log: SocketAddr) -> (Arc<Self>, LogClient) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = LogClient::new([listener.local_addr().unwrap().to_string()]);
        let relay = Arc::new(Self::default());
        let shared = relay.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(shared.clone().pass(stream, TcpStream::connect(log).await.unwrap()));
            }
        });
        (relay, client)
    }

    async fn pass(self: Arc<Self>, mut client: TcpStream, mut log: TcpStream) {
        let ((mut requests, mut to_client), (mut answers, mut to_log)) =
            (client.split(), log.split());
        let answer = async {
            let mut bytes = [0; 4096];
            while let Ok(len @ 1..) = answers.read(&mut bytes).await {
                if self.gate.try_lock().is_err() {
                    self.caught.notify_one();
                    return drop(self.gate.lock().await);
                }
                let _ = to_client.write_all(&bytes[..len]).await;
            }
        };
        tokio::select! {
            _ = copy(&mut requests, &mut to_log) => {}
            () = answer => {}
        }
    }

    /// Loses the first answer to `call`, and runs `meanwhile` before the client learns of that.
    async fn lose<T>(&self, call: impl Future<Output = T>, meanwhile: impl Future) -> T {
        let gate = self.gate.lock().await;
        let interfere = async {
            self.caught.notified().await;
            meanwhile.await;
            drop(gate);
        };
        tokio::join!(call, interfere).0
    }
}

#[tokio::test]
async fn a_write_whose_answer_is_lost_happens_once() {
    let mut log = Log::start(|_| ()).await;
    let (relay, client) = Relay::start(log.address).await;
    let mut producer = own(&client.with_buffer_bytes(100), 0).await.producer;
    relay.lose(producer.send(0, records(0..2, 100)), async {}).await.unwrap();
    producer.send(0, records(2..3, 1)).await.unwrap();
    let ends = relay.lose(producer.commit(1), log.restart()).await;
    assert_eq!(ends, Ok(vec![Offset(4), Offset(0)]));
    assert_eq!(committed(&log.client(), &partition(0, 0)).await, [0, 1, 2]);
}

#[tokio::test]
async fn a_commit_that_may_have_happened_is_never_reported_as_fenced() {
    let log = Log::start(|_| ()).await;
    let (relay, client) = Relay::start(log.address).await;
    let mut producer = own(&client, 0).await.producer;
    let ends = relay.lose(producer.commit(5), own(&log.client(), 0)).await;
    assert!(matches!(ends, Err(LogError::Unavailable(_))), "{ends:?}");
    assert_eq!(client.position(&task(0)).await, Ok(Some(5)));
}

#[tokio::test]
async fn a_deletion_whose_answer_is_lost_is_not_repeated() {
    let log = Log::start(|_| ()).await;
    let (relay, client) = Relay::start(log.address).await;
    own(&client, 0).await;
    let write = async { own(&log.client(), 0).await.producer.commit(5).await.unwrap() };
    assert!(relay.lose(client.delete(&task(0).job), write).await.is_err());
    assert_eq!(client.position(&task(0)).await, Ok(Some(5)));
}

#[tokio::test]
async fn a_call_to_a_silent_or_absent_log_ends() {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    for address in [silent.local_addr().unwrap().to_string(), "127.0.0.1:1".into()] {
        let client = LogClient::new([address]).with_timeout(Duration::from_millis(100));
        assert!(matches!(client.extent(&partition(0, 0)).await, Err(LogError::Unavailable(_))));
    }
}

#[tokio::test]
async fn a_malformed_frame_ends_its_connection_and_no_other() {
    let log = Log::start(|_| ()).await;
    let mut producer = own(&log.client(), 0).await.producer;
    let frames: [&[u8]; 5] = [
        b"GET / HTTP/1.1\r\n\r\n",
        b"\x03\0\0\0\xff\xff\xff\xff",
        b"\0\0\0\0\0\0\0\0",
        b"\x03\0\0\0\0\0\0\0\0\x07\x07",
        // A list that claims four billion shards.
        b"\x08\0\0\0\0\0\0\0\0\0\0\xff\xff\xff\xff\x0f",
    ];
    for frame in frames {
        let mut stream = TcpStream::connect(log.address).await.unwrap();
        stream.write_all(frame).await.unwrap();
        assert!(matches!(stream.read(&mut [0]).await, Ok(0) | Err(_)));
    }
    assert_eq!(producer.commit(1).await, Ok(vec![Offset::ZERO; 2]));
}
