//! Makes a thread give way to those that answer reads, without taking any of its share of the CPU.

/// Far above Linux's default, which is at most 3 ms.
#[cfg(target_os = "linux")]
const LONG_SLICE_NS: u64 = 20_000_000;

/// Asks for a long time slice for the calling thread, and for the threads that it starts.
///
/// Since Linux 6.12, a thread that wakes takes the core at once from one with a longer slice. Otherwise
/// it may wait for 3 ms. Elsewhere this does nothing. See journal/waves.md.
#[cfg_attr(target_os = "linux", expect(unsafe_code, reason = "no library wraps this system call"))]
pub fn give_way_to_woken_threads() {
    #[cfg(target_os = "linux")]
    if let Ok(sched_nice) = rustix::process::getpriority_process(None) {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: 0,
            sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
            sched_nice,
            sched_priority: 0,
            sched_runtime: LONG_SLICE_NS,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel only reads `attributes`, as far as the size that they give.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}
