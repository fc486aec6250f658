//! Ranks threads that share a core: see `journal/scheduler.md`.
//!
//! Since Linux 6.12, a thread that wakes takes the core at once from one with a longer time slice. None gets a
//! niceness, which it could not take back when its work falls due. Work that can wait [yields](crate::Env::yield_core).

use crate::Class;

impl Class {
    /// Makes the calling thread, and those that it starts, one for work of this class. Only Linux can.
    #[cfg_attr(
        target_os = "linux",
        expect(unsafe_code, reason = "no library wraps this system call")
    )]
    pub fn rank_thread(self) {
        #[cfg(target_os = "linux")]
        if let Ok(sched_nice) = rustix::process::getpriority_process(None) {
            let slice_ns = match self {
                Self::Light => 500_000,
                // A serving thread that has had its share waits for the whole of this.
                Self::Upkeep => 1_000_000,
                // A thread that yields gives up the rest of this.
                Self::Backlog => 20_000_000,
            };
            let attributes = libc::sched_attr {
                size: size_of::<libc::sched_attr>() as u32,
                sched_policy: 0,
                sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
                sched_nice,
                sched_priority: 0,
                sched_runtime: slice_ns,
                sched_deadline: 0,
                sched_period: 0,
            };
            // SAFETY: the kernel only reads `attributes`, as far as the size that they give.
            unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
        }
    }
}
