//! How long the job takes to be steady again after each event.

use std::time::Duration;

use super::fields::READS_PER_PAYMENT;
use crate::constants::{
    EVEN_LOAD, RECOVERY_RATE_HELD, RECOVERY_WINDOW_S, STEADY_COMMIT_P99_MS, STEADY_GETS_PER_READ,
    STEADY_MAX_RUNS, STEADY_READ_P99_MS,
};
use crate::event::Action;
use crate::latencies::Latencies;
use crate::timeline::{EventSpan, Metrics, Second, Timeline, Work};

/// For each moment at which something broke or came back, the seconds until the job was `good`
/// again. `None` if it was not before the next such moment.
pub(super) fn times_s(timeline: &Timeline, good: impl Fn(&[Second]) -> bool) -> Vec<Option<f64>> {
    let mut moments: Vec<_> = timeline.events.iter().flat_map(moments).collect();
    moments.sort();
    // What happens within one second is one blow.
    moments
        .dedup_by(|later, first| later.0 - first.0 < Duration::from_secs(1) && later.1 == first.1);
    let run_s = timeline.seconds.len();
    let second = |at: Duration| (at.as_secs() as usize).min(run_s);
    let ends = moments.iter().skip(1).map(|(at, _)| second(*at)).chain([run_s]);
    let spans =
        moments.iter().zip(ends).filter(|((at, counts), end)| *counts && second(*at) < *end);
    let time_s = |((at, _), end): (&(Duration, bool), usize)| {
        let seconds = &timeline.seconds[..end];
        let recovered = (second(*at)..end).find(|&first| stays_good(&seconds[first..], &good))?;
        Some((recovered as f64 - at.as_secs_f64()).max(0.0))
    };
    spans.map(time_s).collect()
}

/// The longest of the times, if there is one and all came to an end.
pub(super) fn longest(times_s: &[Option<f64>]) -> Option<f64> {
    times_s.iter().copied().collect::<Option<Vec<_>>>()?.into_iter().reduce(f64::max)
}

/// The moments at which an event changes things, and whether a recovery counts from each.
fn moments(EventSpan { began, ended, action, .. }: &EventSpan) -> Vec<(Duration, bool)> {
    let woke = matches!(action, Action::PauseWorkers { .. }).then(|| *began + action.lasts());
    let end = ended.or(woke).map(|ended| (ended, true));
    [(*began, !action.halts_the_job())].into_iter().chain(end).collect()
}

fn stays_good(seconds: &[Second], good: impl Fn(&[Second]) -> bool) -> bool {
    good(&seconds[..1]) && seconds.chunks(RECOVERY_WINDOW_S).take(2).all(good)
}

pub(super) fn reads_are_quick(stretch: &[Second]) -> bool {
    Work::total(stretch).reads.ms(0.99).is_some_and(|ms| ms < STEADY_READ_P99_MS)
}

fn within(times: &Latencies, limit_ms: f64) -> bool {
    times.ms(0.99).is_none_or(|ms| ms < limit_ms)
}

/// Whether all tasks commit what they are offered, in time.
pub(super) fn has_caught_up(stretch: &[Second], offered_payments_per_s: f64) -> bool {
    let commits = Work::total(stretch).commits;
    commits.count() as f64 >= RECOVERY_RATE_HELD * offered_payments_per_s * stretch.len() as f64
        && within(&commits, STEADY_COMMIT_P99_MS)
}

pub(super) fn is_steady(stretch: &[Second], offered_payments_per_s: f64) -> bool {
    let work = Work::total(stretch);
    let miss_gets: u64 = stretch.iter().map(|second| second.rise("miss_gets")).sum();
    has_caught_up(stretch, offered_payments_per_s)
        && within(&work.reads, STEADY_READ_P99_MS)
        && within(&work.node_reads, STEADY_READ_P99_MS)
        && stretch.iter().all(|second| second.end.gauges.get("max_runs") <= STEADY_MAX_RUNS)
        && miss_gets as f64 <= STEADY_GETS_PER_READ * READS_PER_PAYMENT * work.reads.count() as f64
}

/// Whether the nodes that answered applied about as many records each.
pub(super) fn is_even(stretch: &[Second]) -> bool {
    let (start, end) = (&stretch[0].start.each, &stretch[stretch.len() - 1].end.each);
    let records = |node: &Metrics| node.get("applied_records");
    let live = end.iter().enumerate().filter(|(_, node)| !node.0.is_empty());
    let applied =
        live.map(|(at, node)| records(node).saturating_sub(start.get(at).map_or(0, records)));
    let applied: Vec<_> = applied.collect();
    let mean = applied.iter().sum::<u64>() as f64 / applied.len() as f64;
    mean > 0.0 && applied.iter().all(|&records| records as f64 <= EVEN_LOAD * mean)
}

/// The seconds from the release of compactions until debt and runs are no higher than before the limit.
pub(super) fn backlog_gone_s(timeline: &Timeline) -> Option<f64> {
    let is_limit = |event: &&EventSpan| matches!(event.action, Action::LimitCompactions { .. });
    let limit = timeline.events.iter().find(is_limit)?;
    let (before, released) = (&timeline.seconds[..limit.began.as_secs() as usize], limit.ended?);
    let is_usual = |second: &Second| {
        ["compaction_debt_bytes", "max_runs"].iter().all(|name| {
            before.iter().any(|usual| second.end.gauges.get(name) <= usual.end.gauges.get(name))
        })
    };
    let mut after = timeline.seconds.iter().enumerate().skip(released.as_secs() as usize);
    let (index, _) = after.find(|(_, second)| is_usual(second))?;
    Some((index + 1) as f64 - released.as_secs_f64())
}

#[cfg(test)]
mod tests {
    use tidemark_s3::Outage;

    use super::*;

    /// In `reads`, each `x` is a second of slow reads and each `.` one of quick reads.
    fn recoveries(reads: &str, events: &[(u64, Option<u64>, Action)]) -> Vec<Option<f64>> {
        let second = |mark| {
            let mut second = Second::default();
            second.work.reads.record(Duration::from_millis(if mark == 'x' { 50 } else { 2 }));
            second
        };
        let span = |&(began, ended, action): &(u64, Option<u64>, Action)| EventSpan {
            tasks: Vec::new(),
            began: Duration::from_secs(began),
            ended: ended.map(Duration::from_secs),
            action,
            say: String::new(),
        };
        let (seconds, events) = (reads.chars().map(second), events.iter().map(span));
        let timeline = Timeline {
            seconds: seconds.collect(),
            events: events.collect(),
            ..Timeline::default()
        };
        times_s(&timeline, reads_are_quick)
    }

    #[test]
    fn a_relapse_within_ten_seconds_belongs_to_the_recovery() {
        let kill = [(2, None, Action::KillNode)];
        assert_eq!(recoveries("..................", &kill), [Some(0.0)]);
        assert_eq!(recoveries("..xx.....x..........x", &kill), [Some(8.0)]);
        assert_eq!(recoveries("..xxxxxxxx", &kill), [None]);
    }

    #[test]
    fn a_node_that_has_joined_counts_for_an_even_load_and_a_dead_one_does_not() {
        let even = |start: &[Option<u64>], end: &[Option<u64>]| {
            let node = |records: &Option<u64>| {
                records.map(|it| ("applied_records", it)).into_iter().collect()
            };
            let mut second = Second::default();
            second.start.each = start.iter().map(node).collect();
            second.end.each = end.iter().map(node).collect();
            is_even(&[second])
        };
        assert!(even(&[Some(500), Some(0), Some(9)], &[Some(600), Some(110), None]));
        assert!(!even(&[Some(500), Some(0)], &[Some(600), Some(110), Some(0)]));
        assert!(!even(&[Some(5), Some(5)], &[Some(5), Some(5)]));
    }

    #[test]
    fn an_outage_counts_from_its_end_and_only_until_the_next_event() {
        let outage = Action::StopStorage { requests: Outage::Hang, duration: Duration::ZERO };
        let events = [(1, Some(5), outage), (10, Some(12), Action::WipeNodes)];
        assert_eq!(recoveries(".xxxxxx...xxxxx...", &events), [Some(2.0), Some(3.0)]);
    }
}
