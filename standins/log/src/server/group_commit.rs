//! Group commit: one thread owns the write-ahead log, decides all waiting requests, syncs once, and
//! then answers.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};

use crate::constants::{GROUP_BYTES, MAX_OBSOLETE_FILES, MAX_WAITING};
use crate::message::{Answer, Request};
use crate::wal::Wal;

pub enum Command {
    Handle(Request, Bytes, oneshot::Sender<Answer>),
    /// Look for transactions that have timed out.
    Tick,
}

/// Dropping it ends the thread and frees the folder.
pub struct GroupCommitter {
    pub commands: mpsc::Sender<Command>,
    stopping: Arc<AtomicBool>,
    thread: Option<JoinHandle<io::Result<()>>>,
}

impl GroupCommitter {
    pub fn start(wal: Wal) -> io::Result<Self> {
        let (commands, waiting) = mpsc::channel(MAX_WAITING);
        let stopping = Arc::new(AtomicBool::new(false));
        let flag = stopping.clone();
        let thread = thread::Builder::new().name("wal".into());
        let thread = thread.spawn(move || run(wal, waiting, &flag))?;
        Ok(Self { commands, stopping, thread: Some(thread) })
    }

    /// Ends the thread, and tells whether it had failed.
    pub fn stop(&mut self) -> io::Result<()> {
        self.stopping.store(true, Ordering::SeqCst);
        // If the queue is full, the thread is awake anyway.
        let _ = self.commands.try_send(Command::Tick);
        let ended = self.thread.take().map_or(Ok(Ok(())), JoinHandle::join);
        ended.unwrap_or_else(|_| Err(io::Error::other("the group commit thread panicked")))
    }
}

impl Drop for GroupCommitter {
    fn drop(&mut self) {
        let _ = self.stop();
    }
}

fn run(
    mut wal: Wal,
    mut waiting: mpsc::Receiver<Command>,
    stopping: &AtomicBool,
) -> io::Result<()> {
    let (started, mut answers) = (Instant::now(), Vec::new());
    thread::scope(|scope| {
        // Deleting a large file takes long enough to hold up commits.
        let (dead, obsolete) = std::sync::mpsc::sync_channel(MAX_OBSOLETE_FILES);
        scope.spawn(move || {
            for path in obsolete {
                if let Err(error) = std::fs::remove_file(&path) {
                    tracing::warn!(?path, %error, "a trimmed file stays until the next start");
                }
            }
        });
        while !stopping.load(Ordering::SeqCst) {
            let mut next = waiting.blocking_recv();
            while let Some(command) = next {
                match command {
                    Command::Handle(request, payload, caller) => {
                        answers.push((caller, wal.handle(&request, &payload)));
                    }
                    Command::Tick => wal.expire(started.elapsed()),
                }
                let has_room = wal.unsynced_bytes() < GROUP_BYTES && answers.len() < MAX_WAITING;
                next = has_room.then(|| waiting.try_recv().ok()).flatten();
            }
            // Reads and refusals wait too, since they may tell of a change in this group.
            wal.sync()?;
            for (caller, answer) in answers.drain(..) {
                let _ = caller.send(answer);
            }
            for path in wal.roll()? {
                dead.send(path).map_err(io::Error::other)?;
            }
        }
        Ok(())
    })
}
