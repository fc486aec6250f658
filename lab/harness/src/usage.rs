//! What a process has used, as Linux counts it.

use std::fs;

/// What a process has used. All zero on a system without `/proc`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    /// User and system time of all its threads, over all its restarts.
    pub cpu_seconds: f64,
    /// Resident memory now; none once it is dead.
    pub rss_bytes: u64,
    /// The most resident memory ever. For a process that ended by itself, as of the last look.
    pub peak_rss_bytes: u64,
}

impl Usage {
    /// What the caller has used.
    pub fn of_this_process() -> Self {
        let mut usage = Self::default();
        usage.refresh(std::process::id());
        usage
    }

    /// Reads what is new. A dead process that is not yet reaped still shows its CPU time.
    pub(crate) fn refresh(&mut self, pid: u32) {
        let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default();
        if let Some(ticks) = cpu_ticks(&read("stat")) {
            self.cpu_seconds = ticks as f64 / rustix::param::clock_ticks_per_second() as f64;
        }
        let status = read("status");
        self.rss_bytes = size_bytes(&status, "VmRSS:").unwrap_or(0);
        self.peak_rss_bytes = self.peak_rss_bytes.max(size_bytes(&status, "VmHWM:").unwrap_or(0));
    }

    /// This usage, and then that of a restart.
    pub(crate) fn followed_by(self, next: Self) -> Self {
        Self {
            cpu_seconds: self.cpu_seconds + next.cpu_seconds,
            rss_bytes: next.rss_bytes,
            peak_rss_bytes: self.peak_rss_bytes.max(next.peak_rss_bytes),
        }
    }
}

fn cpu_ticks(stat: &str) -> Option<u64> {
    // The name, in brackets, may hold spaces. After it, utime and stime are fields 11 and 12.
    let fields = stat.rsplit_once(')')?.1.split_whitespace();
    fields.skip(11).take(2).map(|ticks| ticks.parse::<u64>().ok()).sum()
}

fn size_bytes(status: &str, label: &str) -> Option<u64> {
    let line = status.lines().find_map(|line| line.strip_prefix(label))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}
