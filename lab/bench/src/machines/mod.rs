//! How the machines of a run spend their time.
//!
//! Once a second each sends its `counters` to the coordinator: a node's machine through the control's echo
//! process, and any other through one of its workers. So no clocks need agree.

mod counters;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

pub(crate) use self::counters::{Counters, CpuTicks};
use crate::constants::MACHINE_SAMPLE_EVERY;
use crate::control::ASK_FOR_COUNTERS;
use crate::transport;

/// The samples of all machines, through the whole run.
#[derive(Clone, Debug, Default)]
pub(crate) struct Machines(Arc<Mutex<BTreeMap<String, Machine>>>);

#[derive(Debug, Default)]
struct Machine {
    has_nodes: bool,
    has_workers: bool,
    /// With the time at which each arrived.
    samples: Vec<(Instant, Counters)>,
}

/// How one machine has spent some time. The first five are shares of its cores' time, and add up to 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(crate) struct MachineTime {
    pub computing: f64,
    pub kernel: f64,
    pub interrupts: f64,
    pub stolen: f64,
    pub idle: f64,
    /// The share of the time in which its busiest disk had a request.
    pub disk_busy: f64,
    pub disk_reads_per_s: f64,
}

impl Machines {
    /// Says whether it is the first that a worker has sent of its machine.
    pub fn add_workers_sample(&self, at: Instant, counters: Counters) -> bool {
        self.add(at, counters, |machine| !std::mem::replace(&mut machine.has_workers, true))
    }

    /// Samples the machine of the echo process at `address`, until that is gone.
    pub async fn watch_echo(self, address: String) -> Result<()> {
        let mut stream = TcpStream::connect(address).await?;
        loop {
            stream.write_all(&[ASK_FOR_COUNTERS]).await?;
            let counters = transport::receive(&mut stream).await?;
            self.add(Instant::now(), counters, |machine| machine.has_nodes = true);
            sleep(MACHINE_SAMPLE_EVERY).await;
        }
    }

    fn add<T>(&self, at: Instant, mut counters: Counters, note: fn(&mut Machine) -> T) -> T {
        let mut machines = self.0.lock();
        let machine = machines.entry(std::mem::take(&mut counters.machine)).or_default();
        machine.samples.push((at, counters));
        note(machine)
    }

    /// Each machine that was sampled twice in that time, by what it runs. The least idle come first.
    pub fn during(&self, time: &Range<Instant>) -> BTreeMap<&'static str, Vec<MachineTime>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for machine in self.0.lock().values() {
            let runs = match (machine.has_nodes, machine.has_workers) {
                (true, true) => "nodes and workers",
                (true, false) => "nodes",
                (false, _) => "workers",
            };
            machine.during(time).inspect(|&spent| groups.entry(runs).or_default().push(spent));
        }
        groups.values_mut().for_each(|group| group.sort_by(|a, b| a.idle.total_cmp(&b.idle)));
        groups
    }
}

impl Machine {
    fn during(&self, time: &Range<Instant>) -> Option<MachineTime> {
        let mut samples = self.samples.iter().filter(|(at, _)| time.contains(at));
        let ((began, first), (ended, last)) = (samples.next()?, samples.next_back()?);
        let span =
            Some(ended.duration_since(*began)).filter(|&span| span >= MACHINE_SAMPLE_EVERY / 2)?;
        let share = |part| last.cpu.share_since(first.cpu, part);
        let (computing, kernel) = (share(|it| it.user)?, share(|it| it.kernel)?);
        let (interrupts, stolen) = (share(|it| it.interrupts)?, share(|it| it.stolen)?);
        let disks = || last.disks.iter().zip(&first.disks);
        let busy_ms = disks().map(|(last, first)| last.busy_ms.saturating_sub(first.busy_ms)).max();
        let reads: u64 = disks().map(|(last, first)| last.reads.saturating_sub(first.reads)).sum();
        Some(MachineTime {
            computing,
            kernel,
            interrupts,
            stolen,
            idle: (1.0 - computing - kernel - interrupts - stolen).max(0.0),
            disk_busy: (busy_ms.unwrap_or(0) as f64 / 1000.0 / span.as_secs_f64()).min(1.0),
            disk_reads_per_s: reads as f64 / span.as_secs_f64(),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::counters::DiskCounters;
    use super::*;

    #[test]
    fn machines_are_grouped_by_what_they_run_and_only_the_given_time_counts() {
        let (machines, start) = (Machines::default(), Instant::now());
        let at = |second| start + Duration::from_secs(second);
        // Each computes for so many ticks in a hundred, but only from the tenth second on.
        let sample = |machine: &str, second: u64, ticks: u64| {
            let user = second.saturating_sub(10) * ticks;
            let disk = |busy_ms| DiskCounters { reads: 50 * second, busy_ms: busy_ms * second };
            let cpu = CpuTicks { all: 100 * second, user, ..CpuTicks::default() };
            Counters { machine: machine.into(), cpu, disks: vec![disk(100), disk(250)] }
        };
        for second in 0..20 {
            for (machine, ticks) in [("a", 25), ("b", 75)] {
                let is_first =
                    machines.add_workers_sample(at(second), sample(machine, second, ticks));
                assert_eq!(is_first, second == 0);
            }
            machines.add(at(second), sample("c", second, 50), |machine| machine.has_nodes = true);
        }
        let groups = machines.during(&(at(10)..at(15)));
        let idle = |runs| Vec::from_iter(groups[runs].iter().map(|it: &MachineTime| it.idle));
        assert_eq!((idle("workers"), idle("nodes")), (vec![0.25, 0.75], vec![0.5]));
        assert_eq!(
            (groups["nodes"][0].disk_busy, groups["nodes"][0].disk_reads_per_s),
            (0.25, 100.0)
        );
        assert!(machines.during(&(at(10)..at(11))).is_empty());
    }
}
