//! One subcommand of a `tidemark` binary, through all its restarts.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{ChildStdin, ChildStdout};
use tokio::time::timeout;

use crate::child::Child;
use crate::{Port, Usage};

const START_LIMIT: Duration = Duration::from_secs(120);
const LOG_END_BYTES: u64 = 2000;

/// What to run.
#[derive(Clone, Debug, Default)]
pub struct ProcessSpec {
    /// What messages call it.
    pub name: String,
    /// The `tidemark` binary.
    pub binary: PathBuf,
    /// The subcommand and its arguments, without `--listen`.
    pub args: Vec<String>,
    /// Environment variables, besides those of ours that are not for some other cluster.
    pub env: Vec<(String, String)>,
    /// The file to which its stderr is appended.
    pub log: PathBuf,
    /// A server gets `--listen` with a free port, and has started once it says `listening on`.
    pub server: bool,
    /// Where a server's port is noted, so that a later start can take the same one.
    pub port_file: Option<PathBuf>,
    /// Keeps its stdin and stdout for [`Process::take_pipes`].
    pub piped: bool,
    /// The cores that it may run on, by number. If there are none, it has those of its parent.
    pub cores: Vec<usize>,
}

/// The ends of a process's stdin and stdout.
pub struct Pipes {
    /// What it reads.
    pub stdin: ChildStdin,
    /// What it writes, after its `listening on` if it is a server.
    pub stdout: BufReader<ChildStdout>,
}

/// A handle to a process, which is killed when the last clone is dropped.
#[derive(Clone)]
pub struct Process(Arc<Shared>);

struct Shared {
    spec: ProcessSpec,
    /// A server's address, the same in every life.
    port: Option<Port>,
    life: Mutex<Life>,
    restarting: tokio::sync::Mutex<()>,
}

struct Life {
    child: Arc<Child>,
    pipes: Option<Pipes>,
    used_before: Usage,
}

impl Process {
    /// Starts a process. If a server does not come up, the error holds the end of its log.
    pub async fn start(spec: ProcessSpec) -> Result<Self> {
        let reserve = || spec.port_file.as_deref().map_or_else(Port::reserve, Port::reserve_again);
        let port = spec.server.then(reserve).transpose().context("cannot reserve a port")?;
        let life = Mutex::new(Life::begin(&spec, port.as_ref()).await?);
        Ok(Self(Arc::new(Shared { spec, port, life, restarting: Default::default() })))
    }

    /// Kills it if it is running, and starts it again, on the same address and with new pipes.
    pub async fn restart(&self) -> Result<()> {
        let _one_at_a_time = self.0.restarting.lock().await;
        self.kill().await;
        let mut life = Life::begin(&self.0.spec, self.0.port.as_ref()).await?;
        life.used_before = self.usage();
        *self.0.life.lock() = life;
        Ok(())
    }

    /// What it was started with.
    pub fn spec(&self) -> &ProcessSpec {
        &self.0.spec
    }

    /// Where it listens. Panics unless it is a server.
    pub fn address(&self) -> SocketAddr {
        self.0.port.as_ref().expect("only a server has an address").address
    }

    /// Its pid, or the last that it had.
    pub fn pid(&self) -> u32 {
        self.child().pid()
    }

    /// The pipes of a piped process, once after each start.
    pub fn take_pipes(&self) -> Option<Pipes> {
        self.0.life.lock().pipes.take()
    }

    /// Sends SIGKILL, and waits until it is dead.
    pub async fn kill(&self) {
        let child = self.child();
        child.signal(Signal::KILL);
        child.wait().await;
    }

    /// Sends SIGTERM, and waits until it is dead. After `timeout` it gets SIGKILL.
    pub async fn terminate(&self, timeout: Duration) -> ExitStatus {
        let child = self.child();
        child.signal(Signal::TERM);
        child.signal(Signal::CONT);
        if tokio::time::timeout(timeout, child.wait()).await.is_err() {
            child.signal(Signal::KILL);
        }
        child.wait().await
    }

    /// Sends SIGSTOP.
    pub fn pause(&self) {
        self.child().signal(Signal::STOP);
    }

    /// Sends SIGCONT.
    pub fn resume(&self) {
        self.child().signal(Signal::CONT);
    }

    /// Waits until it is dead.
    pub async fn wait(&self) -> ExitStatus {
        self.child().wait().await
    }

    /// How it ended, or `None` while it runs or is paused.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        self.child().exit_status()
    }

    /// What it has used, dead or alive.
    pub fn usage(&self) -> Usage {
        let life = self.0.life.lock();
        life.used_before.followed_by(life.child.usage())
    }

    /// The last lines of its log.
    pub fn log_end(&self) -> String {
        self.0.spec.log_end()
    }

    pub(crate) fn child(&self) -> Arc<Child> {
        self.0.life.lock().child.clone()
    }
}

impl ProcessSpec {
    fn command(&self, port: Option<&Port>) -> std::io::Result<Command> {
        self.log.parent().map(fs::create_dir_all).transpose()?;
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = Command::new(&self.binary);
        for (name, _) in std::env::vars_os().filter(|(name, _)| is_setting(name)) {
            command.env_remove(name);
        }
        command.args(&self.args).envs(self.env.iter().cloned());
        if let Some(port) = port {
            command.args(["--listen", &port.address.to_string()]);
        }
        command.stdin(if self.piped { Stdio::piped() } else { Stdio::null() });
        command.stdout(if self.piped || self.server {
            Stdio::piped()
        } else {
            log.try_clone()?.into()
        });
        command.stderr(log);
        Ok(command)
    }

    fn log_end(&self) -> String {
        let mut end = Vec::new();
        let read = File::open(&self.log).and_then(|mut file| {
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_END_BYTES)))?;
            file.read_to_end(&mut end)
        });
        match read {
            Ok(_) => String::from_utf8_lossy(&end).trim_end().to_owned(),
            Err(error) => format!("(cannot read it: {error})"),
        }
    }
}

/// Whether a variable could point a process at another cluster's storage, tokens or settings.
fn is_setting(name: &OsStr) -> bool {
    let name = name.to_string_lossy();
    name == "AWS_PROFILE" || (name.starts_with("TIDEMARK_") && !name.starts_with("TIDEMARK_LOG"))
}

impl Life {
    async fn begin(spec: &ProcessSpec, port: Option<&Port>) -> Result<Self> {
        let spawned = spec.command(port).and_then(|command| Child::spawn(command, &spec.cores));
        let (child, (stdin, stdout)) = spawned.with_context(|| {
            format!("cannot start {} from {}", spec.name, spec.binary.display())
        })?;
        let mut life = Self { child, pipes: None, used_before: Usage::default() };
        let Some(stdout) = stdout else { return Ok(life) };
        let mut stdout = BufReader::new(ChildStdout::from_std(stdout)?);
        if spec.server {
            let listening = timeout(START_LIMIT, listening(&mut stdout)).await;
            if let Err(error) = listening.context("it took too long").flatten() {
                let (name, log) = (&spec.name, spec.log.display());
                bail!("{name} did not start: {error}. The end of {log}:\n{}", spec.log_end());
            }
        }
        if let Some(stdin) = stdin {
            life.pipes = Some(Pipes { stdin: ChildStdin::from_std(stdin)?, stdout });
        } else {
            // A full or closed pipe would stop a server that prints more.
            tokio::spawn(async move { tokio::io::copy(&mut stdout, &mut tokio::io::sink()).await });
        }
        Ok(life)
    }
}

impl Drop for Life {
    fn drop(&mut self) {
        self.child.kill_blocking();
    }
}

async fn listening(stdout: &mut BufReader<ChildStdout>) -> Result<()> {
    let mut lines = stdout.lines();
    while let Some(line) = lines.next_line().await? {
        if line.starts_with("listening on ") {
            return Ok(());
        }
    }
    bail!("it exited")
}
