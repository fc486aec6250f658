//! Ranks threads that share a core, by the class of their work: see `journal/scheduler.md`.
//!
//! A niceness sets a thread's share of a full core, and starves nobody. The time slice sets who goes first:
//! since Linux 6.12, a thread that wakes takes the core at once from one with a longer slice.

use std::time::Duration;

use crate::Class;

impl Class {
    /// Makes the calling thread, and those that it starts, one for work of this class. It can only be lowered.
    /// This needs Linux, and running without it is harmless.
    pub fn rank_thread(self) {
        let (niceness, slice_us) = match self {
            Self::Light => (0, 500),
            Self::Upkeep | Self::Backlog => (0, 20_000),
            Self::Spare => (10, 3000),
        };
        set_priority(niceness, Duration::from_micros(slice_us));
    }
}

/// The `niceness` is on top of that of the process's first thread.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library wraps this system call")]
fn set_priority(niceness: i32, slice: Duration) {
    let Ok(base) = rustix::process::getpriority_process(Some(rustix::process::getpid())) else {
        return;
    };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: base + niceness,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, as far as the size that they give.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(not(target_os = "linux"))]
fn set_priority(_: i32, _: Duration) {}
