//! One run of a process, from its start to its exit.

use std::io;
use std::os::unix::process::{CommandExt, parent_id};
use std::process::{ChildStdin, ChildStdout, Command, ExitStatus};
use std::sync::{Arc, mpsc};
use std::thread;

use parking_lot::{Condvar, Mutex};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tokio::sync::SetOnce;

use crate::{Usage, cores};

const PARENT_VARIABLE: &str = "TIDEMARK_PARENT";

/// Makes this process die with the harness that started it, if one did. Call it first in `main`.
pub fn die_with_parent() {
    let Ok(Ok(parent)) = std::env::var(PARENT_VARIABLE).map(|pid| pid.parse::<u32>()) else {
        return;
    };
    let exit_if_orphaned = move || {
        if parent_id() != parent {
            std::process::exit(1);
        }
    };
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))
        .expect("SIGKILL is a valid signal");
    #[cfg(not(target_os = "linux"))]
    thread::spawn(move || {
        loop {
            thread::sleep(std::time::Duration::from_millis(200));
            exit_if_orphaned();
        }
    });
    // The parent may have died before we asked.
    exit_if_orphaned();
}

pub(crate) type Stdio = (Option<ChildStdin>, Option<ChildStdout>);

pub(crate) struct Child {
    pid: Pid,
    /// Held while reaping, so that nothing signals or measures a pid that has been used again.
    usage: Mutex<Usage>,
    reaped: Condvar,
    exit: SetOnce<ExitStatus>,
}

impl Child {
    /// Starts `command` in a process group of its own, which a terminal's Ctrl-C does not reach.
    ///
    /// Linux sends the death signal when the *thread* that started a child ends. So each child has
    /// a thread of its own, which starts it and waits for it.
    pub fn spawn(mut command: Command, cores: &[usize]) -> io::Result<(Arc<Self>, Stdio)> {
        command.process_group(0).env(PARENT_VARIABLE, std::process::id().to_string());
        let (started, start) = mpsc::sync_channel(1);
        let cores = cores.to_vec();
        // A child inherits the cores of the thread that starts it.
        let mut spawn = move || cores::confine_this_thread(&cores).and_then(|()| command.spawn());
        thread::Builder::new().name("parent".into()).spawn(move || match spawn() {
            Err(error) => drop(started.send(Err(error))),
            Ok(mut process) => {
                let child = Arc::new(Self {
                    pid: Pid::from_child(&process),
                    usage: Mutex::default(),
                    reaped: Condvar::new(),
                    exit: SetOnce::new(),
                });
                let stdio = (process.stdin.take(), process.stdout.take());
                drop(started.send(Ok((child.clone(), stdio))));
                child.reap(process);
            }
        })?;
        start.recv().map_err(io::Error::other)?
    }

    fn reap(&self, mut process: std::process::Child) {
        let leave_unreaped = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        retry_on_intr(|| waitid(WaitId::Pid(self.pid), leave_unreaped)).expect("it is our child");
        let mut usage = self.usage.lock();
        usage.refresh(self.pid());
        self.exit.set(process.wait().expect("it is our child")).expect("it exits once");
        self.reaped.notify_all();
    }

    pub fn pid(&self) -> u32 {
        self.pid.as_raw_pid().unsigned_abs()
    }

    pub fn signal(&self, signal: Signal) {
        let mut usage = self.usage.lock();
        if self.exit_status().is_none() {
            // This may be the last chance to see its memory.
            usage.refresh(self.pid());
            // Some systems refuse to signal a process that has just died.
            let _ = kill_process(self.pid, signal);
        }
    }

    pub fn usage(&self) -> Usage {
        let mut usage = self.usage.lock();
        if self.exit_status().is_none() {
            usage.refresh(self.pid());
        }
        *usage
    }

    pub fn exit_status(&self) -> Option<ExitStatus> {
        self.exit.get().copied()
    }

    pub async fn wait(&self) -> ExitStatus {
        *self.exit.wait().await
    }

    /// Blocks until it is dead, so that a caller who is dropping it may then delete its folder.
    pub fn kill_blocking(&self) {
        self.signal(Signal::KILL);
        self.reaped.wait_while(&mut self.usage.lock(), |_| self.exit_status().is_none());
    }
}
