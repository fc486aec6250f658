//! When half of the tasks had come through each phase, when 90% had and when the last had, and why that was last.

use std::ops::Range;
use std::time::Duration;

use serde::Serialize;
use tokio::time::Instant;

use crate::constants::{MORE_WORK, PAUSE};
use crate::event::Action;
use crate::phase::Phase;
use crate::report::{Outcome, tasks};
use crate::scenario::{Scenario, state_bytes};
use crate::task_work::TaskWork;
use crate::timeline::EventSpan;

#[derive(Serialize)]
pub(super) struct PhaseTimes {
    pub name: String,
    /// How many took part. In an event, those are the tasks that it has paused.
    pub tasks: usize,
    /// Each is `None` if it had not come by the next event, or by the end.
    pub half_s: Option<f64>,
    pub most_s: Option<f64>,
    pub last_s: Option<f64>,
    pub limit_s: Option<f64>,
    pub counted_as: &'static str,
    pub why_last: String,
    #[serde(skip)]
    pub until_most: Range<Instant>,
}

/// In the order of their time.
pub(super) fn measure(
    outcome @ Outcome { scenario, timeline, .. }: &Outcome<'_>,
    origin: Instant,
) -> Vec<PhaseTimes> {
    let inputs = scenario.workload.inputs(outcome.seed);
    let sizes = inputs.iter().map(|it| state_bytes(it.cards().into(), it.window()));
    let rates = inputs[..timeline.tasks.len()].iter().map(|it| it.payments_per_s());
    let (sizes, rates) = (Vec::from_iter(sizes), Vec::from_iter(rates));
    let mut phases =
        Vec::from_iter(timeline.phases.iter().map(|phase| of_work(outcome, phase, &sizes)));
    for event in &timeline.events {
        let later = timeline
            .events
            .iter()
            .map(|it| it.began.as_secs())
            .find(|&it| it > event.began.as_secs());
        let end = later.map_or(timeline.end(), Duration::from_secs);
        phases.push(of_event(scenario, event, origin, end, &rates));
    }
    phases.sort_by_key(|phase| phase.until_most.start);
    phases
}

impl PhaseTimes {
    /// `finished` is in rising order, and those that never did come last.
    fn new(name: &str, during: Range<Instant>, finished: &[Option<Duration>]) -> Self {
        let at = |share: f64| match (share * finished.len() as f64).ceil() as usize {
            0 => Some(Duration::ZERO),
            count => finished[count - 1],
        };
        let [half_s, most_s, last_s] =
            [0.5, 0.9, 1.0].map(|share| at(share).map(|it| it.as_secs_f64()));
        Self {
            name: name.split(". ").next().unwrap_or(name).trim_end_matches('.').into(),
            tasks: finished.len(),
            half_s,
            most_s,
            last_s,
            limit_s: None,
            counted_as: "",
            why_last: String::new(),
            until_most: during.start..at(0.9).map_or(during.end, |took| during.start + took),
        }
    }
}

fn of_work(Outcome { timeline, .. }: &Outcome<'_>, phase: &Phase, sizes: &[u64]) -> PhaseTimes {
    let took = phase.finished.last().copied().unwrap_or_default();
    let during = phase.began..phase.began + took;
    // Work is shared among the machines that run the same, and the kind that has most to do sets the pace.
    let busy_shares = timeline.machines.during(&during).into_values().map(|group| {
        let busy = group.iter().map(|it| (1.0 - it.idle - it.stolen).max(it.disk_busy));
        busy.sum::<f64>() / group.len() as f64
    });
    let why = |(task, work): (u32, TaskWork)| {
        // A preload asks for flushes, and the client does not count those waits.
        let name = |(cause, share)| {
            (if cause == "own_worker" { "its worker or flushes" } else { cause }, share)
        };
        why_last(
            task as usize,
            (sizes, "state"),
            work.causes(Duration::ZERO).into_iter().map(name).collect(),
        )
    };
    PhaseTimes {
        limit_s: busy_shares.reduce(f64::max).map(|share| share * took.as_secs_f64()),
        counted_as: "this work, with no core or disk idle",
        why_last: phase.last.map(why).unwrap_or_default(),
        ..PhaseTimes::new(
            phase.name,
            during,
            &Vec::from_iter(phase.finished.iter().copied().map(Some)),
        )
    }
}

/// `end` counts from the load's `origin`.
fn of_event(
    scenario: &Scenario,
    event: &EventSpan,
    origin: Instant,
    end: Duration,
    rates: &[u64],
) -> PhaseTimes {
    let paused = on_time_again(event, end);
    let why =
        |&(task, _): &(usize, _)| why_last(task, (rates, "load"), event.tasks[task].causes(end));
    let (limit, counted_as) = least_pause(scenario, event.action);
    let finished = Vec::from_iter(paused.iter().map(|&(_, took)| took));
    PhaseTimes {
        limit_s: Some(limit.as_secs_f64()),
        counted_as,
        why_last: paused.last().map_or("no task was paused".into(), why),
        ..PhaseTimes::new(&event.say, origin + event.began..origin + end, &finished)
    }
}

/// The tasks that were paused, each with the time from the event until it no longer was, in rising order.
fn on_time_again(event: &EventSpan, end: Duration) -> Vec<(usize, Option<Duration>)> {
    let took = |(task, work): (usize, &TaskWork)| match work.lag_at(end) >= PAUSE {
        true => Some((task, None)),
        false => Some((task, Some(work.paused_until.checked_sub(event.began)?))),
    };
    let mut paused = Vec::from_iter(event.tasks.iter().enumerate().filter_map(took));
    paused.sort_by_key(|&(task, took)| took.unwrap_or(end + event.tasks[task].lag_at(end)));
    paused
}

fn least_pause(
    Scenario { storage, workers, .. }: &Scenario,
    action: Action,
) -> (Duration, &'static str) {
    let round_trip = (storage.latency.min + storage.latency.max) / 2;
    match action {
        Action::MoveTasks { .. }
        | Action::PauseWorkers { .. }
        | Action::AssignTasks
        | Action::KillZone => (round_trip, "one write to storage, to fence the old owner"),
        Action::WipeNodes => (round_trip, "one read from storage"),
        _ => (workers.tick, "a tick, since the rows are still at hand"),
    }
}

/// `work` has the amount of each task, and what it is of.
fn why_last(task: usize, (work, of): (&[u64], &str), causes: Vec<(&str, f64)>) -> String {
    let over_mean = (work[task] * work.len() as u64) as f64 / work.iter().sum::<u64>() as f64;
    let why = if over_mean < MORE_WORK { "not more work" } else { "more work" };
    let waits = Some(tasks::in_words(causes)).filter(|waits| !waits.is_empty());
    let waits = waits.map(|waits| format!(", and waited for {waits}")).unwrap_or_default();
    format!("{why}: task {task} had {over_mean:.1} times the mean {of}{waits}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_event_counts_the_tasks_that_it_paused_and_one_that_is_still_behind_never_finishes() {
        let (s, scenario) = (Duration::from_secs, Scenario::find("peak").unwrap());
        let task = |paused_until, next_due| TaskWork {
            paused_until: s(paused_until),
            next_due: s(next_due),
            ..TaskWork::default()
        };
        let mut tasks = vec![task(0, 15), task(0, 60), task(9, 60)];
        tasks.extend((11..20).rev().map(|second| task(second, 60)));
        let (action, say) = (Action::KillNode, "A node dies.".into());
        let event = EventSpan { began: s(10), ended: None, action, say, tasks };
        let rates = [[13].as_slice(), &[1; 11]].concat();
        let times = of_event(&scenario, &event, Instant::now(), s(60), &rates);
        assert_eq!(
            (times.tasks, times.half_s, times.most_s, times.last_s),
            (10, Some(5.0), Some(9.0), None)
        );
        let why = "more work: task 0 had 6.5 times the mean load, and waited for unanswered 100%";
        assert_eq!(times.why_last, why);
    }
}
