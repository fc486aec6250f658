//! What Linux has counted for this machine: its cores' time and its disks' work. All is zero on other systems.

use std::fs::{read_dir, read_to_string};

use serde::{Deserialize, Serialize};
use tidemark_harness::allowed_cores;

/// The time of the cores that this process may run on, since the machine started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CpuTicks {
    pub all: u64,
    pub user: u64,
    /// In system calls and the kernel's own threads.
    pub kernel: u64,
    /// Mostly the network's packets, and the disks' completions.
    pub interrupts: u64,
    /// The host of a virtual machine gave it to others, while this one wanted it.
    pub stolen: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DiskCounters {
    pub reads: u64,
    /// The time in which it had a request.
    pub busy_ms: u64,
}

/// One machine at one moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counters {
    /// The same in all processes that share these cores.
    pub machine: String,
    pub cpu: CpuTicks,
    pub disks: Vec<DiskCounters>,
}

fn text(path: &str) -> String {
    read_to_string(path).unwrap_or_default()
}

impl CpuTicks {
    pub fn read() -> Self {
        Self::parse(&text("/proc/stat"), &allowed_cores().unwrap_or_default())
    }

    /// Guest times follow the eight fields that are read, and are also part of the first two.
    fn parse(stat: &str, cores: &[usize]) -> Self {
        let mut sums = [0; 8];
        for line in stat.lines() {
            let mut fields = line.split_whitespace();
            let core = fields.next().and_then(|name| name.strip_prefix("cpu")?.parse().ok());
            if core.is_some_and(|core| cores.contains(&core)) {
                sums.iter_mut().zip(fields).for_each(|(sum, it)| *sum += it.parse().unwrap_or(0));
            }
        }
        let [user, nice, kernel, _idle, _iowait, irq, softirq, stolen] = sums;
        Self {
            all: sums.iter().sum(),
            user: user + nice,
            kernel,
            interrupts: irq + softirq,
            stolen,
        }
    }

    /// The share of the time since `earlier` that went to one `part`. `None` if no time was counted.
    pub fn share_since(self, earlier: Self, part: fn(Self) -> u64) -> Option<f64> {
        let all = self.all.checked_sub(earlier.all).filter(|&ticks| ticks > 0)?;
        Some(part(self).saturating_sub(part(earlier)) as f64 / all as f64)
    }

    pub fn steal_share_since(self, earlier: Self) -> Option<f64> {
        self.share_since(earlier, |ticks| ticks.stolen)
    }
}

impl DiskCounters {
    fn parse(stat: &str) -> Option<Self> {
        let field = |index| stat.split_whitespace().nth(index)?.parse().ok();
        Some(Self { reads: field(0)?, busy_ms: field(9)? })
    }
}

impl Counters {
    pub fn read() -> Self {
        // Loop devices and RAID sets have no `device`, and would count their disks' work again.
        let disks = read_dir("/sys/block").into_iter().flatten().flatten().map(|it| it.path());
        let mut disks = Vec::from_iter(disks.filter(|disk| disk.join("device").exists()));
        disks.sort();
        let counters = |disk| DiskCounters::parse(&read_to_string(disk).ok()?);
        let disks = disks.iter().map(|disk| disk.join("stat")).filter_map(counters).collect();
        // Machines that were cloned from one running image have the same id, but not the same name.
        let [boot, host] =
            ["random/boot_id", "hostname"].map(|it| text(&format!("/proc/sys/kernel/{it}")));
        let machine = format!("{host}{boot}{:?}", allowed_cores().unwrap_or_default());
        Self { machine, cpu: CpuTicks::read(), disks }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_given_cores_count_and_guest_time_is_not_counted_twice() {
        let stat = "cpu  9 9 9 9 9 9 9 9\ncpu0 10 1 20 50 4 2 3 10 7 1\ncpu1 5 5 5 5 5 5 5 5\n\
                    cpu12 1 0 0 0 0 0 0 0 0 0\nintr 12 1\n";
        let ticks = CpuTicks { all: 101, user: 12, kernel: 20, interrupts: 5, stolen: 10 };
        assert_eq!(CpuTicks::parse(stat, &[0, 12]), ticks);
        assert_eq!(CpuTicks::parse("", &[0]), CpuTicks::default());
    }

    #[test]
    fn a_disks_reads_are_its_first_field_and_its_busy_time_the_tenth() {
        let counters = DiskCounters::parse("  11 2 3 4 5 6 7 8 9 10 11 12\n");
        assert_eq!(counters, Some(DiskCounters { reads: 11, busy_ms: 10 }));
    }
}
