//! The finding about a job whose reads miss their target, and the job that may cause that. No I/O.

use tidemark_protocol::wire::{Activity, JobReport, NodeReport};

use crate::constants::{MIN_SLOW_READS, NOISY_CORES, SLOW_READ_SHARE};
use crate::humanize::percent;

/// Each node is judged by itself, so that the fast reads of the others hide nothing. Names the worst.
pub(crate) fn sentence(job: &str, parts: &[(&NodeReport, &JobReport)]) -> Option<String> {
    let shares = parts.iter().filter_map(|(node, job)| Some((*node, slow_share(recent(job)?)?)));
    let (node, share) = shares.max_by(|a, b| a.1.total_cmp(&b.1))?;
    let (address, share, limit_ms) =
        (&node.address, percent(share), Activity::SLOW_READ.as_millis());
    let cause =
        busiest(node).map(|(job, cores)| format!(", where job {job} takes {cores:.1} cores"));
    let cause = cause.unwrap_or_default();
    Some(format!(
        "reads of job {job} are slow: {share} take over {limit_ms} ms on node {address}{cause}"
    ))
}

fn recent(job: &JobReport) -> Option<&Activity> {
    job.usage.as_ref()?.recent.as_ref()
}

/// `None` unless it is too high.
fn slow_share(activity: &Activity) -> Option<f64> {
    let timed: f64 = activity.timed_reads.iter().map(|&count| count as f64).sum();
    let share = activity.slow_reads as f64 / (timed * Activity::READS_PER_TIMED as f64);
    (activity.slow_reads >= MIN_SLOW_READS && share > SLOW_READ_SHARE).then_some(share)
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
    use tidemark_protocol::wire::Usage;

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
}
