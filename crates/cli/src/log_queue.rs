//! A node's way to stderr: a bounded queue that a thread of its own writes out.
//!
//! A write to a full pipe or a hung disk neither fails nor returns. Whoever logs waits a moment for
//! the line to be written, so that it is not lost if the process ends next. Once that has timed out,
//! nobody waits until the thread has caught up, and a line that does not fit the queue is lost.

use std::io::{self, Write};
use std::sync::OnceLock;

use parking_lot::{Condvar, Mutex};
use tidemark_access::AUDIT_TARGET;
use tracing::{Level, Metadata};
use tracing_subscriber::fmt::MakeWriter;

use crate::constants::{ACT_QUEUE_BYTES, LOG_QUEUE_BYTES, LOG_WRITE_TIMEOUT};

static QUEUE: OnceLock<(Mutex<Queue>, Condvar)> = OnceLock::new();

#[derive(Default)]
struct Queue {
    lines: Vec<u8>,
    /// How much has ever been added, and how much of that has been written.
    added_bytes: u64,
    written_bytes: u64,
    is_behind: bool,
    lost_lines: u64,
}

/// Stderr, through the queue once that is started. Each write must be of whole lines.
pub struct Stderr {
    /// Its lines are lost while the queue has this much.
    queue_bytes: usize,
}

pub const STDERR: Stderr = Stderr { queue_bytes: LOG_QUEUE_BYTES };

impl MakeWriter<'_> for Stderr {
    type Writer = Self;

    fn make_writer(&self) -> Self {
        STDERR
    }

    fn make_writer_for(&self, line: &Metadata<'_>) -> Self {
        let is_act = line.target() == AUDIT_TARGET && *line.level() == Level::INFO;
        if is_act { Self { queue_bytes: ACT_QUEUE_BYTES } } else { STDERR }
    }
}

impl Write for Stderr {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        let Some((queue, changed)) = QUEUE.get() else {
            return io::stderr().write_all(lines).map(|()| lines.len());
        };
        let mut queue = queue.lock();
        if queue.is_behind && queue.lines.len() >= self.queue_bytes {
            queue.lost_lines += 1;
            return Ok(lines.len());
        }
        queue.lines.extend_from_slice(lines);
        queue.added_bytes += lines.len() as u64;
        changed.notify_all();
        let end = queue.added_bytes;
        let must_wait = |queue: &mut Queue| !queue.is_behind && queue.written_bytes < end;
        changed.wait_while_for(&mut queue, must_wait, LOG_WRITE_TIMEOUT);
        queue.is_behind |= queue.written_bytes < end;
        Ok(lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// If the system refuses another thread, [`Stderr`] goes on without the queue.
pub fn start() {
    if std::thread::Builder::new().name("log".into()).spawn(write_loop).is_err() {
        return;
    }
    let (queue, _) = QUEUE.get_or_init(Default::default);
    // The usual hook would wait for stderr, and the node would go on with a broken invariant meanwhile.
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !queue.try_lock().is_some_and(|queue| queue.is_behind) {
            usual(panic);
        }
    }));
}

pub fn write_line(line: &str) {
    let _ = STDERR.make_writer().write_all(format!("{line}\n").as_bytes());
}

fn write_loop() {
    let (queue, changed) = QUEUE.wait();
    loop {
        let (lines, lost_lines) = {
            let mut queue = queue.lock();
            queue.is_behind &= !queue.lines.is_empty();
            changed.wait_while(&mut queue, |queue| queue.lines.is_empty());
            (std::mem::take(&mut queue.lines), std::mem::take(&mut queue.lost_lines))
        };
        // Lines are lost only while it is behind, so this thread does not wait for itself.
        if lost_lines > 0 {
            tracing::warn!(lost_lines, "stderr did not keep up, so lines of this log were lost");
        }
        // One at a time, so that they do not mix with those of another process on the same pipe.
        for line in lines.split_inclusive(|&byte| byte == b'\n') {
            let _ = io::stderr().write_all(line);
        }
        queue.lock().written_bytes += lines.len() as u64;
        changed.notify_all();
    }
}
