//! Steal time: the CPU time that the host of a virtual machine gave to others while this machine
//! wanted it.

/// This machine's CPU time since it started, over all cores. Zero on a system without `/proc`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct CpuTicks {
    pub all: u64,
    pub stolen: u64,
}

impl CpuTicks {
    pub fn read() -> Self {
        Self::parse(&std::fs::read_to_string("/proc/stat").unwrap_or_default()).unwrap_or_default()
    }

    /// The first line has user, nice, system, idle, iowait, irq, softirq and steal. The guest times
    /// that follow are also part of user and nice.
    fn parse(stat: &str) -> Option<Self> {
        let fields = stat.lines().next()?.split_whitespace().skip(1).take(8);
        let ticks: Vec<u64> = fields.map(|field| field.parse().ok()).collect::<Option<_>>()?;
        Some(Self { all: ticks.iter().sum(), stolen: *ticks.get(7)? })
    }

    /// From 0 to 1. `None` if no time was counted.
    pub fn steal_share_since(self, earlier: Self) -> Option<f64> {
        let all = self.all.checked_sub(earlier.all).filter(|&ticks| ticks > 0)?;
        Some(self.stolen.saturating_sub(earlier.stolen) as f64 / all as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steal_time_is_the_eighth_field_and_guest_time_is_not_counted_twice() {
        let stat = "cpu  10 1 20 50 4 2 3 10 7 1\ncpu0 1 1 1 1 1 1 1 1 1 1\n";
        assert_eq!(CpuTicks::parse(stat), Some(CpuTicks { all: 100, stolen: 10 }));
        assert_eq!(CpuTicks::parse(""), None);
    }
}
