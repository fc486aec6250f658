//! One log process.

mod group_commit;
mod session;

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};

use self::group_commit::{Command, GroupCommitter};
use crate::constants::{MAX_CONNECTIONS, TICK};
use crate::wal::Wal;

/// How one log process runs.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where the files are.
    pub dir: PathBuf,
    /// A transaction that stays open for this long is aborted, and its owner fenced.
    pub transaction_timeout: Duration,
    /// A new file is started once the last one is this large.
    pub file_bytes: u64,
}

impl Config {
    /// The defaults.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self { dir: dir.into(), transaction_timeout: Duration::from_secs(60), file_bytes: 64 << 20 }
    }
}

/// One log process. Dropping it stops it.
pub struct Server {
    address: SocketAddr,
    tasks: JoinSet<()>,
    committer: GroupCommitter,
}

impl Server {
    /// Recovers the log, and serves it on the current Tokio runtime.
    pub async fn start(config: Config, listen: SocketAddr) -> io::Result<Self> {
        let dir = Arc::from(config.dir.as_path());
        let wal = tokio::task::spawn_blocking(|| Wal::open(config)).await??;
        let listener = TcpListener::bind(listen).await?;
        let (address, committer) = (listener.local_addr()?, GroupCommitter::start(wal)?);
        let mut tasks = JoinSet::new();
        tasks.spawn(accept(listener, committer.commands.clone(), dir));
        tasks.spawn(tick(committer.commands.clone()));
        Ok(Self { address, tasks, committer })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Serves until the disk fails. What a failed sync left behind is known only after a restart.
    pub async fn run(self) -> io::Result<()> {
        self.committer.commands.closed().await;
        self.stop().await
    }

    /// Returns once the address and the folder are free for another server.
    pub async fn stop(mut self) -> io::Result<()> {
        self.tasks.shutdown().await;
        self.committer.stop()
    }
}

async fn accept(listener: TcpListener, committer: mpsc::Sender<Command>, dir: Arc<Path>) {
    let mut sessions = JoinSet::new();
    loop {
        tokio::select! {
            Some(ended) = sessions.join_next() => {
                if let Ok(Err::<(), io::Error>(error)) = ended {
                    tracing::debug!(%error, "a connection ended");
                }
            }
            accepted = listener.accept(), if sessions.len() < MAX_CONNECTIONS => match accepted {
                Ok((stream, _)) => {
                    sessions.spawn(session::serve(stream, committer.clone(), dir.clone()));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(TICK).await;
                }
            }
        }
    }
}

async fn tick(committer: mpsc::Sender<Command>) {
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while committer.send(Command::Tick).await.is_ok() {
        ticks.tick().await;
    }
}
