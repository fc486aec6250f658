//! One client's connection. Answers go back in any order, matched by id.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::group_commit::Command;
use crate::constants::{CONNECTION_BUDGET_BYTES, MAX_READ_BYTES, MAX_UNANSWERED};
use crate::frame::{self, MAX_REQUEST_BYTES};
use crate::message::{Answer, Query, Reply, Request};
use crate::wal;

/// A frame, and the part of the budget that it holds until it is written.
type Outgoing = (Vec<Bytes>, OwnedSemaphorePermit);

/// Serves until the client leaves or sends a malformed frame.
pub async fn serve(
    stream: TcpStream,
    committer: mpsc::Sender<Command>,
    dir: Arc<Path>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let (reader, writer) = stream.into_split();
    let (answers, outgoing) = mpsc::channel(MAX_UNANSWERED);
    tokio::try_join!(receive(reader, committer, dir, answers), send(writer, outgoing)).map(drop)
}

async fn receive(
    reader: OwnedReadHalf,
    committer: mpsc::Sender<Command>,
    dir: Arc<Path>,
    answers: mpsc::Sender<Outgoing>,
) -> io::Result<()> {
    let (mut reader, budget) =
        (BufReader::new(reader), Arc::new(Semaphore::new(CONNECTION_BUDGET_BYTES)));
    loop {
        let ((id, request), payload) =
            frame::read::<(u64, Request)>(&mut reader, MAX_REQUEST_BYTES).await?;
        let cost_bytes = match request {
            Request::Query(Query::Read { max_bytes, .. }) => max_bytes.min(MAX_READ_BYTES),
            _ => payload.len(),
        };
        let cost_bytes = cost_bytes.max(CONNECTION_BUDGET_BYTES / MAX_UNANSWERED) as u32;
        let share =
            budget.clone().acquire_many_owned(cost_bytes).await.map_err(io::Error::other)?;
        let (caller, decided) = oneshot::channel();
        match request.check(&payload) {
            Ok(()) => {
                let command = Command::Handle(request, payload, caller);
                committer
                    .send(command)
                    .await
                    .map_err(|_| io::Error::other("the log has stopped"))?;
            }
            Err(refusal) => drop(caller.send(Err(refusal))),
        }
        let (dir, answers) = (dir.clone(), answers.clone());
        tokio::spawn(async move {
            let (answer, payload) = with_records(decided.await.ok()?, dir).await?;
            answers.send((frame::parts(&(id, answer), payload.as_slice()), share)).await.ok()
        });
    }
}

async fn with_records(answer: Answer, dir: Arc<Path>) -> Option<(Answer, Option<Bytes>)> {
    let Ok(Reply::Pieces(pieces)) = answer else { return Some((answer, None)) };
    let load = move || match wal::load(&dir, pieces.iter().map(|(_, piece)| *piece)) {
        Ok(payload) => (Ok(Reply::Pieces(pieces)), Some(payload)),
        Err(refusal) => (Err(refusal), None),
    };
    tokio::task::spawn_blocking(load).await.ok()
}

async fn send(
    mut writer: OwnedWriteHalf,
    mut outgoing: mpsc::Receiver<Outgoing>,
) -> io::Result<()> {
    let mut frames = Vec::new();
    while outgoing.recv_many(&mut frames, MAX_UNANSWERED).await > 0 {
        let parts: Vec<_> = frames.iter_mut().flat_map(|(parts, _)| parts.drain(..)).collect();
        frame::write(&mut writer, &parts).await?;
        frames.clear();
    }
    Ok(())
}
