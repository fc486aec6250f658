//! Multiplexes calls on one socket.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_client::LogError;
use tidemark_protocol::MAX_MESSAGE_BYTES;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::task::AbortHandle;

use crate::constants::MAX_UNSENT;
use crate::frame;
use crate::message::{Answer, Reply, Request};

type Caller = oneshot::Sender<(Answer, Bytes)>;

struct Call {
    id: u64,
    frame: Vec<Bytes>,
    caller: Caller,
}

pub struct Connection {
    calls: mpsc::Sender<Call>,
    next_id: AtomicU64,
    task: AbortHandle,
}

impl Connection {
    pub async fn open(address: &str) -> Result<Self, LogError> {
        let failed = |error| LogError::Unavailable(format!("cannot connect: {error}"));
        let stream = TcpStream::connect(address).await.map_err(failed)?;
        stream.set_nodelay(true).map_err(failed)?;
        // An abandoned request must not go out once a network partition heals: it could fence a
        // newer owner.
        stream.set_zero_linger().map_err(failed)?;
        let (calls, unsent) = mpsc::channel(MAX_UNSENT);
        let task = tokio::spawn(drive(stream, unsent)).abort_handle();
        Ok(Self { calls, next_id: AtomicU64::new(0), task })
    }

    /// Waits for the answer for as long as the connection lasts.
    pub async fn call(
        &self,
        request: &Request,
        payload: &[Bytes],
    ) -> Result<(Reply, Bytes), LogError> {
        let broken = || LogError::Unavailable("the connection broke".into());
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let (caller, answered) = oneshot::channel();
        let call = Call { id, frame: frame::parts(&(id, request), payload), caller };
        self.calls.send(call).await.map_err(|_| broken())?;
        let (answer, payload) = answered.await.map_err(|_| broken())?;
        Ok((answer?, payload))
    }

    /// Fails every call that is under way.
    pub fn close(&self) {
        self.task.abort();
    }

    pub fn is_closed(&self) -> bool {
        self.calls.is_closed()
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.close();
    }
}

async fn drive(mut stream: TcpStream, mut unsent: mpsc::Receiver<Call>) -> io::Result<()> {
    let (reader, mut writer) = stream.split();
    // The log stops reading when it has too much to answer, which bounds this.
    let callers = Mutex::new(BTreeMap::<u64, Caller>::new());
    let send = async {
        let (mut calls, mut parts) = (Vec::new(), Vec::new());
        while unsent.recv_many(&mut calls, MAX_UNSENT).await > 0 {
            for Call { id, frame, caller } in calls.drain(..) {
                callers.lock().insert(id, caller);
                parts.extend(frame);
            }
            frame::write(&mut writer, &parts).await?;
            parts.clear();
        }
        Ok(())
    };
    let receive = async {
        let mut reader = BufReader::new(reader);
        loop {
            let ((id, answer), payload) =
                frame::read::<(u64, Answer)>(&mut reader, MAX_MESSAGE_BYTES).await?;
            let caller = callers.lock().remove(&id).ok_or(io::ErrorKind::InvalidData)?;
            let _ = caller.send((answer, payload));
        }
    };
    tokio::select! {
     ended = send => ended,
     ended = receive => ended,
    }
}
