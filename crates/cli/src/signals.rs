//! Ctrl-C, SIGTERM and SIGXFSZ.

use std::io;

use tokio::signal::unix::{Signal, SignalKind, signal};

pub struct Signals(Signal, Signal);

impl Signals {
    pub fn new() -> io::Result<Self> {
        Ok(Self(signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?))
    }

    pub async fn next(&mut self) {
        tokio::select! {
            biased;
            _ = self.0.recv() => {}
            _ = self.1.recv() => {}
        }
    }
}

/// From now on a write beyond `ulimit -f`, as of the log, fails and does not end the process.
pub fn survive_file_size_limit() {
    // Tokio's handlers outlive the runtime that has set them.
    let kind = SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw());
    if let Ok(runtime) = tokio::runtime::Builder::new_current_thread().enable_io().build() {
        let _ = runtime.block_on(async { signal(kind) });
    }
}
