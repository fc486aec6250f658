//! What the node has done, in all and for each job, second by second.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tidemark_env::{Env, Instant};
use tidemark_protocol::Name;
use tidemark_protocol::wire::Activity;
use tidemark_storage::Requests;
use tidemark_tree::Hits;

use super::Counter;
use crate::context::Context;

/// Long enough to span several flushes of every partition, so that their cost can be told.
pub(crate) const KEPT_S: u64 = 180;

pub(crate) struct History {
    began: Instant,
    timed_reads: [Counter; Activity::BUCKETS],
    timed_us: Counter,
    past: Mutex<Past>,
}

#[derive(Default)]
pub(crate) struct Past {
    /// Of the last sample, counted from the node's start.
    pub second: u64,
    pub node: Series,
    pub jobs: BTreeMap<Name, Series>,
}

#[derive(Default)]
pub(crate) struct Series {
    pub total: Activity,
    /// Oldest first. A second in which nothing happened has none, so an idle job costs little.
    samples: VecDeque<(u64, Activity)>,
    max_runs: u32,
    hits: Hits,
}

impl History {
    pub fn new(env: &Env) -> Self {
        let (timed_reads, timed_us, past) = Default::default();
        Self { began: env.now(), timed_reads, timed_us, past }
    }

    pub fn note_read(&self, time: Duration) {
        self.timed_reads[Activity::bucket(time)].add(1);
        self.timed_us.add(time.as_micros() as usize);
    }

    pub fn past(&self) -> MutexGuard<'_, Past> {
        self.past.lock()
    }
}

impl Series {
    fn push(&mut self, second: u64, activity: Activity) {
        self.total += &activity;
        self.max_runs = activity.max_runs;
        while self.samples.pop_front_if(|(old, _)| *old + KEPT_S <= second).is_some() {}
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
            // A tree has the runs that it was left with until the next flush or compaction.
            let max_runs = samples.peek().map_or(self.max_runs, |(_, next)| next.max_runs);
            let found = samples.next_if(|(at, _)| *at <= second);
            found.map_or(Activity { max_runs, ..Activity::default() }, |(_, it)| it.clone())
        };
        (last.saturating_sub(KEPT_S) + 1..=last).map(&mut at).collect()
    }
}

pub(crate) async fn keep_history(context: Arc<Context>) {
    let (env, began) = (&context.env, context.history.began);
    let mut second = 0;
    loop {
        env.sleep_until(began + Duration::from_secs(second + 1)).await;
        second = (env.now() - began).as_secs().max(second + 1);
        sample(&context, second);
    }
}

fn sample(context: &Context, second: u64) {
    let mut jobs = BTreeMap::<Name, (Activity, Hits)>::new();
    for partition in context.partitions.all() {
        // Anyone can make up a name. Only those that exist are worth a history.
        if partition.tree.view().is_none() {
            continue;
        }
        let job = jobs.entry(partition.id.task.job.clone());
        let (activity, _) = job.or_insert_with(|| (Activity::default(), partition.tree.job_hits()));
        let (reads, records) = partition.take_work();
        let health = partition.examine(context).and_then(|report| report.health);
        let max_runs = health.map_or(0, |health| health.max_runs);
        *activity += &Activity { reads, records, max_runs, ..Activity::default() };
    }
    let mut requests = context.meter.take_requests();
    let (history, mut past) = (&context.history, context.history.past());
    past.jobs.retain(|job, _| jobs.contains_key(job));
    let mut all = Activity::default();
    for (job, (mut activity, hits)) in jobs {
        activity += &paid(requests.remove(job.as_str()).unwrap_or_default());
        let series = past.jobs.entry(job).or_default();
        let before = std::mem::replace(&mut series.hits, hits);
        activity.memory_hits = hits.memory.saturating_sub(before.memory);
        activity.disk_hits = hits.disk.saturating_sub(before.disk);
        activity.misses = hits.misses.saturating_sub(before.misses);
        all += &activity;
        series.push(second, activity);
    }
    requests.into_values().for_each(|requests| all += &paid(requests));
    all.timed_reads = history.timed_reads.iter().map(Counter::take).collect();
    all.timed_us = history.timed_us.take();
    past.node.push(second, all);
    past.second = second;
}

fn paid(Requests { gets, puts, failures }: Requests) -> Activity {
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
