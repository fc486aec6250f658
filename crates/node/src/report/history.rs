//! Samples the activity of the node and of each job once a second, and keeps the last three minutes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tidemark_env::{Env, Instant};
use tidemark_protocol::wire::Activity;
use tidemark_protocol::{Name, Waits};
use tidemark_storage::{MeteredBucket, Requests};
use tidemark_tree::{Forest, JobTotals};

use super::headroom::Headroom;
use super::ranking::{Ranking, Scores};
use super::read_times::ReadTimes;
use super::sample_choice::SampleChoice;
use crate::constants::{HEADROOM_WINDOW_S, HISTORY_S};
use crate::counters::Counters;
use crate::membership::Membership;
use crate::registry::Registry;

pub(crate) struct History {
    began: Instant,
    pub read_times: ReadTimes,
    past: Mutex<Past>,
}

#[derive(Default)]
pub(crate) struct Past {
    /// Of the last sample, counted from the node's start.
    pub second: u64,
    pub node: Series,
    pub jobs: BTreeMap<Name, Series>,
    /// GETs that reads waited for, by store.
    pub store_misses: Ranking<Name, u64>,
    pub task_waits: Ranking<u32, Waits>,
    headroom: Headroom,
}

#[derive(Default)]
pub(crate) struct Series {
    pub total: Activity,
    /// Oldest first. A second in which nothing happened has none, so an idle job costs little.
    samples: VecDeque<(u64, Activity)>,
    max_runs: u32,
    /// As of the last sample.
    sampled: JobTotals,
}

impl History {
    pub fn new(env: &Env) -> Self {
        Self { began: env.now(), read_times: ReadTimes::default(), past: Mutex::default() }
    }

    pub fn past(&self) -> MutexGuard<'_, Past> {
        self.past.lock()
    }
}

impl Series {
    fn push(&mut self, second: u64, activity: Activity) {
        self.total += &activity;
        self.max_runs = activity.max_runs;
        while self.samples.pop_front_if(|(old, _)| *old + HISTORY_S <= second).is_some() {}
        if activity != (Activity { max_runs: activity.max_runs, ..Activity::default() }) {
            self.samples.push_back((second, activity));
        }
    }

    /// All that came after `second`.
    pub fn after(&self, second: u64) -> Activity {
        let later = self.samples.iter().rev().take_while(|(at, _)| *at > second);
        later.map(|(_, activity)| activity).sum()
    }

    /// One for each second that is kept, up to `last`.
    pub fn seconds(&self, last: u64) -> Vec<Activity> {
        let mut samples = self.samples.iter().peekable();
        let mut at = |second| {
            // The number of runs stays the same through idle seconds.
            let max_runs = samples.peek().map_or(self.max_runs, |(_, next)| next.max_runs);
            let found = samples.next_if(|(at, _)| *at <= second);
            found.map_or(Activity { max_runs, ..Activity::default() }, |(_, it)| it.clone())
        };
        (last.saturating_sub(HISTORY_S) + 1..=last).map(&mut at).collect()
    }
}

pub(crate) struct Sampler {
    pub env: Env,
    pub member: Arc<Membership>,
    pub forest: Forest,
    pub registry: Arc<Registry>,
    pub meter: Arc<MeteredBucket>,
    pub history: Arc<History>,
    pub counters: Arc<Counters>,
}

impl Sampler {
    pub async fn sample_loop(self) {
        let (env, began) = (&self.env, self.history.began);
        let (mut second, mut choice) = (0, SampleChoice::default());
        loop {
            env.sleep_until(began + Duration::from_secs(second + 1)).await;
            second = (env.now() - began).as_secs().max(second + 1);
            self.sample(second, &mut choice);
        }
    }

    fn sample(&self, second: u64, choice: &mut SampleChoice) {
        let mut worked = BTreeMap::<Name, (u64, u64)>::new();
        let (mut store_misses, mut task_waits) = (Scores::new(), Scores::new());
        for replica in choice.choose(&self.registry) {
            // A request can name any job, so only those with a manifest get a history.
            if replica.tree.view().is_none() {
                continue;
            }
            let (reads, records) = replica.health.take_work(&replica.work);
            let of_job = worked.entry(replica.id.task.job.clone()).or_default();
            *of_job = (of_job.0 + reads, of_job.1 + records);
            let health = replica.report(&self.env, &self.member).and_then(|report| report.health);
            choice.note(&replica.id.task.job, health.map_or(0, |health| health.max_runs));
            if let misses @ 1.. = replica.health.take_misses(replica.tree.miss_gets()) {
                let store = (replica.id.task.job.clone(), replica.id.store.clone());
                *store_misses.entry(store).or_default() += misses;
            }
        }
        let (jobs, mut requests) = (choice.finish(), self.meter.take_requests());
        let (mut read_times, mut past) = (self.history.read_times.take(), self.history.past());
        past.jobs.retain(|job, _| jobs.contains_key(job));
        let mut all = Activity::default();
        for (job, max_runs) in jobs {
            let (reads, records) = worked.remove(&job).unwrap_or_default();
            let mut activity = Activity { reads, records, max_runs, ..Activity::default() };
            let totals = self.forest.job_totals(&job);
            let (times, slowest) = read_times.remove(&job).unwrap_or_default();
            for (task, waits) in slowest {
                *task_waits.entry((job.clone(), task)).or_default() += waits;
            }
            activity += &times;
            activity += &storage_activity(requests.remove(job.as_str()).unwrap_or_default());
            let series = past.jobs.entry(job).or_default();
            let before = std::mem::replace(&mut series.sampled, totals);
            activity.memory_hits = totals.memory.saturating_sub(before.memory);
            activity.disk_hits = totals.disk.saturating_sub(before.disk);
            activity.misses = totals.misses.saturating_sub(before.misses);
            activity.read_bytes = totals.read_bytes.saturating_sub(before.read_bytes);
            activity.cpu_us = totals.cpu_us.saturating_sub(before.cpu_us);
            all += &activity;
            series.push(second, activity);
        }
        requests.into_values().for_each(|requests| all += &storage_activity(requests));
        read_times.values().for_each(|(times, _)| all += times);
        past.node.push(second, all);
        past.store_misses.push(second, store_misses);
        past.task_waits.push(second, task_waits);
        past.second = second;
        let window = past.node.after(second.saturating_sub(HEADROOM_WINDOW_S));
        let has_headroom = past.headroom.judge(second, self.env.cpu_time_per_core(), &window);
        self.counters.has_headroom.store(has_headroom, Relaxed);
    }
}

fn storage_activity(Requests { gets, puts, failures }: Requests) -> Activity {
    Activity { gets, puts, failures, ..Activity::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_seconds_take_no_room_and_old_ones_leave_only_their_total() {
        let mut series = Series::default();
        for second in 1..=1000 {
            let reads = if second % 100 == 0 { second } else { 0 };
            series.push(second, Activity { reads, max_runs: 3, ..Activity::default() });
        }
        assert_eq!((series.samples.len(), series.total.reads), (2, 5500));
        assert_eq!((series.after(899).reads, series.after(900).reads), (1900, 1000));
        let seconds = series.seconds(1000);
        assert_eq!((seconds.len(), seconds[79].reads, seconds[80].reads), (180, 900, 0));
        assert!(seconds.iter().all(|second| second.max_runs == 3));
    }
}
