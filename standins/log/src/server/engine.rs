//! The thread that owns the journal. It decides all that is waiting, syncs once, and then answers.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};

use crate::journal::Journal;
use crate::message::{Answer, Request};

const MAX_WAITING: usize = 4096;
/// A group stops growing at this size, or at [`MAX_WAITING`] answers.
const GROUP_BYTES: usize = 16 << 20;
const MAX_DEAD_FILES: usize = 1024;

pub enum Command {
    Handle(Request, Bytes, oneshot::Sender<Answer>),
    /// Look for transactions that have timed out.
    Tick,
}

/// Dropping it ends the thread and frees the folder.
pub struct Engine {
    pub commands: mpsc::Sender<Command>,
    stopping: Arc<AtomicBool>,
    thread: Option<JoinHandle<io::Result<()>>>,
}

impl Engine {
    pub fn start(journal: Journal) -> io::Result<Self> {
        let (commands, waiting) = mpsc::channel(MAX_WAITING);
        let stopping = Arc::new(AtomicBool::new(false));
        let flag = stopping.clone();
        let thread = thread::Builder::new().name("journal".into());
        let thread = thread.spawn(move || run(journal, waiting, &flag))?;
        Ok(Self { commands, stopping, thread: Some(thread) })
    }

    /// Ends the thread, and tells whether it had failed.
    pub fn stop(&mut self) -> io::Result<()> {
        self.stopping.store(true, Ordering::SeqCst);
        // If the queue is full, the thread is awake anyway.
        let _ = self.commands.try_send(Command::Tick);
        let ended = self.thread.take().map_or(Ok(Ok(())), JoinHandle::join);
        ended.unwrap_or_else(|_| Err(io::Error::other("the journal's thread panicked")))
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        let _ = self.stop();
    }
}

fn run(
    mut journal: Journal,
    mut waiting: mpsc::Receiver<Command>,
    stopping: &AtomicBool,
) -> io::Result<()> {
    let (started, mut answers) = (Instant::now(), Vec::new());
    thread::scope(|scope| {
        // Deleting a large file takes long enough to hold up commits.
        let (dead, doomed) = std::sync::mpsc::sync_channel(MAX_DEAD_FILES);
        scope.spawn(move || {
            for path in doomed {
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
                        answers.push((caller, journal.handle(&request, &payload)));
                    }
                    Command::Tick => journal.expire(started.elapsed()),
                }
                let has_room =
                    journal.unsynced_bytes() < GROUP_BYTES && answers.len() < MAX_WAITING;
                next = has_room.then(|| waiting.try_recv().ok()).flatten();
            }
            // Reads and refusals wait too, since they may tell of a change in this group.
            journal.sync()?;
            for (caller, answer) in answers.drain(..) {
                let _ = caller.send(answer);
            }
            for path in journal.tidy()? {
                dead.send(path).map_err(io::Error::other)?;
            }
        }
        Ok(())
    })
}
