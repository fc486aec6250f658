//! The finding about a job whose reads miss their target, and the job that may cause that. No I/O.

use tidemark_protocol::wire::{Activity, JobReport, NodeReport};

use crate::constants::{MIN_SLOW_READS, NOISY_CORES, SLOW_READ_SHARE};
use crate::humanize::percent;

/// Names a node if the reads are slow inside it. Otherwise only the workers can tell.
pub(crate) fn sentence(job: &str, parts: &[(&NodeReport, &JobReport)]) -> Option<String> {
    let (share, place) = slow_in_a_node(parts).or_else(|| slow_in_workers(parts))?;
    let (share, limit_ms) = (percent(share), Activity::SLOW_READ.as_millis());
    Some(format!("reads of job {job} are slow: {share} take over {limit_ms} ms {place}"))
}

/// Each node is judged by itself, so that the fast reads of the others hide nothing. Names the worst.
fn slow_in_a_node(parts: &[(&NodeReport, &JobReport)]) -> Option<(f64, String)> {
    let share = |activity: &Activity| {
        let timed: f64 = activity.timed_reads.iter().map(|&count| count as f64).sum();
        high_share(activity.slow_reads, timed * Activity::READS_PER_TIMED as f64)
    };
    let shares = parts.iter().filter_map(|(node, job)| Some((*node, share(recent(job)?)?)));
    let (node, share) = shares.max_by(|a, b| a.1.total_cmp(&b.1))?;
    let cause =
        busiest(node).map(|(job, cores)| format!(", where job {job} takes {cores:.1} cores"));
    Some((share, format!("on node {}{}", node.address, cause.unwrap_or_default())))
}

/// A worker reports all its reads to one node, so only the sum over the nodes has a meaning.
fn slow_in_workers(parts: &[(&NodeReport, &JobReport)]) -> Option<(f64, String)> {
    let all: Activity = parts.iter().filter_map(|(_, job)| recent(job)).sum();
    let share = all.worker_reads.and_then(|times| high_share(times.slow, times.count() as f64))?;
    let place = "in its workers, though not inside a node: check the network, and both sides' CPU";
    Some((share, place.into()))
}

fn recent(job: &JobReport) -> Option<&Activity> {
    job.usage.as_ref()?.recent.as_ref()
}

/// The share of `slow` reads in `all`, if it is too high.
fn high_share(slow: u64, all: f64) -> Option<f64> {
    let share = (slow as f64 / all).min(1.0);
    (slow >= MIN_SLOW_READS && share > SLOW_READ_SHARE).then_some(share)
}

/// The job that takes most of the node's CPU, and its cores. A report about one job cannot tell.
fn busiest(node: &NodeReport) -> Option<(&str, f64)> {
    let span_us = node.recent_s.max(1) as f64 * 1e6;
    let cores =
        node.jobs.iter().filter_map(|it| Some((&*it.job, recent(it)?.cpu_us as f64 / span_us)));
    let all: f64 = cores.clone().map(|(_, cores)| cores).sum();
    let busiest = cores.max_by(|a, b| a.1.total_cmp(&b.1));
    busiest.filter(|&(_, cores)| node.jobs.len() > 1 && cores >= NOISY_CORES.max(all / 2.0))
}

#[cfg(test)]
mod tests {
    use tidemark_protocol::wire::{ReadTimes, Usage};

    use super::*;

    /// Of the first of some jobs on one node. Each has made 3,200 reads in a second.
    fn said(jobs: &[(&str, u64, u64)]) -> Option<String> {
        let job = |&(job, slow_reads, cpu_us): &(&str, u64, u64)| {
            let recent =
                Activity { slow_reads, cpu_us, timed_reads: vec![200], ..Activity::default() };
            let usage = Some(Usage { recent: Some(recent), ..Usage::default() });
            JobReport { job: job.into(), usage, ..JobReport::default() }
        };
        let jobs = jobs.iter().map(job).collect();
        let node = NodeReport { address: "n".into(), jobs, ..NodeReport::default() };
        sentence("a", &[(&node, &node.jobs[0])])
    }

    #[test]
    fn over_one_slow_read_in_a_hundred_is_reported_with_the_job_that_takes_the_cpu() {
        assert_eq!(said(&[("a", 32, 0), ("b", 900, 3_000_000)]), None);
        let slow = "reads of job a are slow: 2% take over 10 ms on node n";
        assert_eq!(said(&[("a", 64, 900_000)]).unwrap(), slow);
        assert_eq!(said(&[("a", 64, 1000), ("b", 0, 9000)]).unwrap(), slow);
        let blamed = said(&[("a", 64, 900_000), ("b", 0, 3_000_000)]).unwrap();
        assert_eq!(blamed, format!("{slow}, where job b takes 3.0 cores"));
    }

    #[test]
    fn the_workers_reports_are_added_up_over_all_nodes() {
        let said = |slow: [u64; 2]| {
            let jobs = slow.map(|slow| {
                let worker_reads = Some(ReadTimes { buckets: vec![400, 600], total_us: 0, slow });
                let recent = Some(Activity { worker_reads, ..Activity::default() });
                JobReport {
                    usage: Some(Usage { recent, ..Usage::default() }),
                    ..JobReport::default()
                }
            });
            let node = NodeReport::default();
            sentence("a", &jobs.each_ref().map(|job| (&node, job)))
        };
        assert_eq!(said([20, 0]), None);
        let slow = said([20, 20]).unwrap();
        assert!(
            slow.starts_with("reads of job a are slow: 2% take over 10 ms in its workers"),
            "{slow}"
        );
    }
}
