//! The figures of a run. All but the checks cover only the seconds after the warm-up.

use std::time::Duration;

use serde_json::{Map, Value};
use tidemark_s3::Counts;

use super::{Outcome, fill, recovery, tasks};
use crate::checker::Checked;
use crate::constants::{DEBT_WINDOW_S, SETTLING_S, WORST_WINDOW_S};
use crate::latencies::Latencies;
use crate::slow_reads;
use crate::timeline::{Metrics, Sample, Second, Timeline, Work};
use crate::zones::cross_zone_share;

const GET_USD: f64 = 0.40 / 1e6;
const PUT_USD: f64 = 5.0 / 1e6;
const MONTH_S: f64 = 30.0 * 86_400.0;
pub(super) const READS_PER_PAYMENT: f64 = 3.0;

/// By name. What was not measured is left out.
#[derive(Default)]
pub(super) struct Fields(Map<String, Value>);

/// The measured seconds.
struct Span<'a> {
    seconds: &'a [Second],
    len_s: f64,
    work: Work,
    start: &'a Sample,
    end: &'a Sample,
    /// As of the warm-up's last second.
    clients_before: Option<&'a Metrics>,
}

impl Span<'_> {
    /// How far a counter of the nodes rose.
    fn rise(&self, name: &str) -> f64 {
        self.end.counters.get(name).saturating_sub(self.start.counters.get(name)) as f64
    }

    /// The same for the clients, which count at the end of each second.
    fn client_rise(&self, name: &str) -> u64 {
        let last = self.peak(|second| second.work.client.get(name)).unwrap_or(0);
        last.saturating_sub(self.clients_before.map_or(0, |counters| counters.get(name)))
    }

    fn peak(&self, of: impl Fn(&Second) -> u64) -> Option<u64> {
        self.seconds.iter().map(of).max()
    }
}

impl Fields {
    pub fn measure(outcome: &Outcome<'_>) -> Self {
        let (timeline, seconds) = (outcome.timeline, outcome.timeline.measured());
        let span = Span {
            seconds,
            len_s: seconds.len() as f64,
            work: Work::total(seconds),
            start: &seconds[0].start,
            end: &seconds[seconds.len() - 1].end,
            clients_before: timeline.seconds[..timeline.warm_up_s].last().map(|it| &it.work.client),
        };
        let mut fields = Self::default();
        fields.set_up(outcome);
        fields.speed(outcome, &span);
        fields.worst_seconds(seconds);
        fields.slow_reads(&span);
        tasks::measure(&mut fields, outcome);
        fields.cpu(&span);
        if outcome.deployment.local.is_some() {
            fields.steal_time(seconds);
        }
        fields.checks(&outcome.checked);
        let state_bytes = match outcome.deployment.scans {
            true => outcome.checked.state.bytes,
            false => outcome.scenario.state_bytes(),
        };
        fields.trees(state_bytes, &span);
        if outcome.scenario.embedding.is_none() {
            fields.work_per_payment(&span);
        }
        fields.storage(&span);
        fields.strain(outcome, &span);
        fill::measure(&mut fields, outcome.scenario, outcome.timeline);
        if let Some(embedding) = &outcome.scenario.embedding {
            fields.set("memory_budget_bytes", embedding.memory_bytes);
            fields.set("row_cache_share", embedding.row_cache_share);
            fields.peer_writes(&span);
        }
        fields.set("moves", Some(timeline.moves.count()).filter(|&moves| moves > 0));
        fields.set("move_p99_s", timeline.moves.ms(0.99).map(|ms| ms / 1000.0));
        fields.set("stale_tried", timeline.stale.map(|(tried, _)| tried));
        fields.set("stale_applied", timeline.stale.map(|(_, applied)| applied));
        fields.idleness(outcome, &span);
        fields.node_moves(timeline);
        fields.zones(timeline);
        fields.set("reopens", timeline.reopens);
        fields
    }

    /// Leaves out `None`, and the result of a division by zero.
    pub fn set(&mut self, name: &str, value: impl Into<Value>) {
        let value = value.into();
        if !value.is_null() {
            self.0.insert(name.into(), value);
        }
    }

    pub fn number(&self, name: &str) -> Option<f64> {
        self.0.get(name)?.as_f64()
    }

    pub fn get(&self, name: &str) -> Option<&Value> {
        self.0.get(name)
    }

    pub fn to_value(&self) -> Value {
        Value::Object(self.0.clone())
    }

    fn set_up(
        &mut self,
        Outcome { scenario, seed, deployment, preload, timeline, .. }: &Outcome<'_>,
    ) {
        self.set("scenario", scenario.name.as_str());
        self.set("scale", scenario.scale);
        self.set("seed", *seed);
        self.set("tasks", scenario.workload.tasks);
        self.set("workers", scenario.workers.count);
        self.set("nodes", deployment.nodes.len());
        self.set("seconds", timeline.measured().len());
        self.set("warm_up_s", scenario.warm_up.as_secs());
        self.set("tls", deployment.credentials.tls.is_some());
        self.set("preload_s", preload.as_secs_f64());
        if let Some(local) = &deployment.local {
            self.set("stand_ins_on_tmpfs", local.folders.stand_ins_on_tmpfs());
            let caches = scenario.nodes.disk_cache.map(|_| local.folders.caches_on_tmpfs());
            self.set("disk_cache_on_tmpfs", caches);
        }
    }

    fn speed(&mut self, Outcome { scenario, seed, deployment, .. }: &Outcome<'_>, span: &Span<'_>) {
        let inputs = scenario.workload.inputs(*seed);
        let busy = &inputs[..scenario.workload.busy_tasks() as usize];
        let nominal: u64 = busy.iter().map(|input| input.payments_per_s()).sum();
        let (offered, work) = (nominal as f64 * scenario.load, &span.work);
        let committed = work.commits.count() as f64 / span.len_s;
        self.set("offered_payments_per_s", offered);
        self.set("payments_per_s", committed);
        self.set("rate_held", committed / offered);
        self.set("updates_per_s", work.updates as f64 / span.len_s);
        let applied =
            (!deployment.nodes.is_empty()).then(|| span.rise("applied_records") / span.len_s);
        self.set("applied_per_s", applied);
        self.set("applied_per_node_per_s", applied.map(|all| all / deployment.nodes.len() as f64));
        self.set("aborts", work.aborts);
        self.latencies("read", &work.reads);
        self.latencies("node_read", &work.node_reads);
        self.latencies("commit", &work.commits);
        self.latencies("control", &work.control.latencies);
    }

    /// Each figure for the 5 seconds in a row in which it was worst.
    fn worst_seconds(&mut self, seconds: &[Second]) {
        let windows = seconds.windows(WORST_WINDOW_S);
        let works: Vec<_> = windows.clone().map(Work::total).collect();
        let p99 = |of: fn(&Work) -> &Latencies| {
            works.iter().filter_map(|work| of(work).ms(0.99)).reduce(f64::max)
        };
        self.set("worst_5s_read_p99_ms", p99(|work| &work.reads));
        self.set("worst_5s_node_read_p99_ms", p99(|work| &work.node_reads));
        self.set("worst_5s_issued_read_p99_ms", p99(|work| &work.issued_reads));
        self.set("worst_5s_commit_p99_ms", p99(|work| &work.commits));
        self.set("worst_5s_control_p99_ms", p99(|work| &work.control.latencies));
        let offered = self.number("offered_payments_per_s").map(|it| it * WORST_WINDOW_S as f64);
        let fewest = works.iter().map(|work| work.commits.count()).min();
        self.set(
            "worst_5s_rate_held",
            fewest.zip(offered).map(|(fewest, all)| fewest as f64 / all),
        );
        let gets_per_read = |(window, work): (&[Second], &Work)| {
            let gets: u64 = window.iter().map(|second| second.rise("miss_gets")).sum();
            gets as f64 / (work.reads.count().max(1) as f64 * READS_PER_PAYMENT)
        };
        let most = windows.zip(&works).map(gets_per_read).reduce(f64::max);
        self.set("worst_5s_miss_gets_per_read", most);
    }

    fn slow_reads(&mut self, span: &Span<'_>) {
        let late = span.work.late_reads;
        let mean_ms = |time: Duration| time.as_secs_f64() * 1000.0 / late.count as f64;
        self.set("late_reads", late.count);
        self.set("late_read_before_issue_ms", mean_ms(late.before_issue));
        self.set("late_read_after_issue_ms", mean_ms(late.after_issue));
        let rise = |name: &str| span.client_rise(name);
        self.set("slow_reads", rise("slow_reads"));
        slow_reads::mean_parts(rise).for_each(|(name, ms)| self.set(name, ms));
    }

    /// Pauses, recovery times and peak memory around the events.
    fn strain(&mut self, Outcome { scenario, timeline, .. }: &Outcome<'_>, span: &Span<'_>) {
        self.set("longest_pause_s", span.work.reads.ms(1.0).map(|ms| ms / 1000.0));
        self.set("unmoved_longest_pause_s", span.work.longest_unmoved_read.as_secs_f64());
        let offered = self.number("offered_payments_per_s").unwrap_or_default();
        let steady = recovery::times_s(timeline, |stretch| recovery::is_steady(stretch, offered));
        let quick = recovery::times_s(timeline, recovery::reads_are_quick);
        self.set("recovery_s", recovery::longest(&steady));
        self.set("read_recovery_s", recovery::longest(&quick));
        self.set(
            "even_again_s",
            recovery::longest(&recovery::times_s(timeline, recovery::is_even)),
        );
        self.set("backlog_gone_s", recovery::backlog_gone_s(timeline));
        if !steady.is_empty() {
            let unfinished = |times: &[Option<f64>]| times.iter().filter(|it| it.is_none()).count();
            self.set("never_recovered", unfinished(&steady));
            self.set("reads_never_recovered", unfinished(&quick));
            self.set("recoveries_s", steady);
            self.set("read_recoveries_s", quick);
        }
        let node_rss = span.peak(|second| second.end.gauges.get("max_rss_bytes"));
        let budget_bytes = scenario.node_memory_bytes() as f64;
        self.set("node_rss_to_budget", node_rss.map(|bytes| bytes as f64 / budget_bytes));
        self.set("peak_tail_bytes", span.peak(|second| second.work.client.get("tail_bytes")));
        for name in ["standby_reads", "hedged_reads"] {
            self.set(name, span.peak(|second| second.work.client.get(name)));
        }
        let blocked_ms = span.peak(|second| second.work.client.get("blocked_ms"));
        self.set("blocked_task_s", blocked_ms.map(|ms| ms as f64 / 1000.0));
    }

    fn latencies(&mut self, kind: &str, latencies: &Latencies) {
        for (name, quantile) in [("p50", 0.5), ("p99", 0.99), ("p999", 0.999)] {
            self.set(&format!("{kind}_{name}_ms"), latencies.ms(quantile));
        }
    }

    fn cpu(&mut self, span: &Span<'_>) {
        let Span { start, end, work, len_s, .. } = span;
        let nodes_s = span.rise("cpu_us") / 1e6;
        let (workers_s, rig_s) = (work.cpu.as_secs_f64(), work.rig_cpu.as_secs_f64());
        let payments = work.commits.count() as f64;
        self.set("payments_per_core_s", payments / (nodes_s + workers_s));
        self.set("net_payments_per_core_s", payments / (nodes_s + workers_s - rig_s));
        self.set("node_cores", nodes_s / len_s);
        self.set("worker_cores", workers_s / len_s);
        self.set("rig_cores", rig_s / len_s);
        self.set("control_cores", work.control.cpu.as_secs_f64() / len_s);
        self.set("checker_cores", (end.coordinator_cpu_s - start.coordinator_cpu_s) / len_s);
        let stand_ins = start.stand_in_cpu_s.zip(end.stand_in_cpu_s);
        self.set("stand_in_cores", stand_ins.map(|(start, end)| (end - start) / len_s));
    }

    fn steal_time(&mut self, seconds: &[Second]) {
        let share = |seconds: &[Second]| {
            seconds.last()?.end.cpu_ticks.steal_share_since(seconds[0].start.cpu_ticks)
        };
        self.set("steal_share", share(seconds));
        let windows = seconds.windows(WORST_WINDOW_S.min(seconds.len()));
        self.set("worst_5s_steal_share", windows.filter_map(share).reduce(f64::max));
    }

    fn checks(&mut self, Checked { reads, log, state, .. }: &Checked) {
        self.set("reads_checked", reads.checked);
        self.set("reads_unchecked", reads.unchecked);
        self.set("log_records_checked", log.rows);
        self.set("rows_checked", state.rows);
        self.set("wrong_answers", reads.wrong + log.wrong + state.wrong);
        self.set("lost_updates", log.lost + state.lost);
    }

    fn trees(&mut self, state_bytes: u64, span: &Span<'_>) {
        let row_memory = span.peak(Second::row_memory_bytes);
        self.set("state_bytes", state_bytes);
        self.set("row_memory_bytes", row_memory);
        self.set("state_to_memory", row_memory.map(|bytes| state_bytes as f64 / bytes as f64));
        let rss = span.peak(Second::rss_bytes);
        self.set("peak_rss_bytes", rss);
        self.set("state_to_rss", rss.map(|bytes| state_bytes as f64 / bytes as f64));
        let gauge = |name| span.end.gauges.get(name) as f64;
        // The second is its former name, which readers of older reports know.
        for name in ["index_filter_bytes_per_row", "metadata_bytes_per_row"] {
            self.set(name, gauge("index_filter_bytes") / gauge("rows"));
        }
        self.set("max_runs", span.peak(|second| second.end.gauges.get("max_runs")));
        let flushed = span.rise("flushed_bytes");
        self.set("write_amplification", (flushed + span.rise("compacted_bytes")) / flushed);
        let least_debt = |stretch: &[Second]| {
            stretch.iter().map(|second| second.end.gauges.get("compaction_debt_bytes")).min()
        };
        let stretch_s = DEBT_WINDOW_S.min(span.seconds.len().div_ceil(2));
        let first = least_debt(&span.seconds[..stretch_s]);
        let last = least_debt(&span.seconds[span.seconds.len() - stretch_s..]);
        self.set(
            "debt_growth_bytes",
            first.zip(last).map(|(first, last)| last as i64 - first as i64),
        );
        let reads = span.work.reads.count() as f64 * READS_PER_PAYMENT;
        self.set("miss_gets_per_read", span.rise("miss_gets") / reads);
        for name in ["miss_gets", "hot_sets_saved", "hot_sets_loaded"] {
            self.set(name, span.rise(name) as u64);
        }
    }

    /// What the nodes did for each committed payment.
    fn work_per_payment(&mut self, span: &Span<'_>) {
        let (payments, lookups) = (span.work.commits.count() as f64, span.rise("reads"));
        self.set("lookups_per_payment", lookups / payments);
        self.set("lookups_received_over_asked", lookups / span.client_rise("node_reads") as f64);
        self.set("disk_reads_per_payment", span.rise("disk_hits") / payments);
        let written_bytes = span.rise("flushed_bytes") + span.rise("compacted_bytes");
        self.set("written_bytes_per_payment", written_bytes / payments);
    }

    fn zones(&mut self, Timeline { seconds, warm_up_s, events, .. }: &Timeline) {
        let first_event = events.first().map_or(seconds.len(), |it| it.began.as_secs() as usize);
        let calm = &seconds[warm_up_s.saturating_sub(1)..first_event.min(seconds.len())];
        self.set("cross_zone_share", cross_zone_share(calm));
        let last = &seconds[seconds.len().saturating_sub(WORST_WINDOW_S + 1)..];
        self.set("last_cross_zone_share", cross_zone_share(last));
    }

    /// These cover the warm-up too.
    fn node_moves(&mut self, Timeline { seconds, events, .. }: &Timeline) {
        let is_settling = |second: u64| {
            let mut began = events.iter().map(|event| event.began.as_secs());
            began.any(|began| (began..began + SETTLING_S).contains(&second))
        };
        let moves = (0..).zip(seconds).filter_map(|(at, second)| Some((at, second.node_moves?)));
        let needless = moves.clone().map(|(at, moves)| if is_settling(at) { 0 } else { moves });
        self.set("needless_moves", needless.reduce(u64::saturating_add));
        self.set("node_moves", moves.map(|(_, moves)| moves).reduce(u64::saturating_add));
    }

    /// Workers count at the end of each second.
    fn idleness(&mut self, Outcome { scenario, timeline, .. }: &Outcome<'_>, span: &Span<'_>) {
        let Some(to_storage) = timeline.idle_storage_requests else { return };
        let calls = |second: &Second| second.work.client.get("idle_requests");
        let before = calls(&timeline.seconds[timeline.warm_up_s.saturating_sub(1)]);
        let to_nodes = span.peak(calls).unwrap_or(before).saturating_sub(before);
        self.set("idle_tasks", scenario.workload.tasks - scenario.workload.busy_tasks());
        self.set("idle_requests", to_nodes + to_storage);
    }

    /// A peer counts in the workers, at the end of each second.
    fn peer_writes(&mut self, span: &Span<'_>) {
        let [first, last] = [0, span.seconds.len() - 1].map(|at| &span.seconds[at].work.client);
        let rise = |name| last.get(name).saturating_sub(first.get(name)) as f64;
        self.set("write_amplification", 1.0 + rise("compacted_bytes") / rise("flushed_bytes"));
    }

    fn storage(&mut self, span: &Span<'_>) {
        let Some((start, end)) = span.start.storage.zip(span.end.storage) else { return };
        let counts = end.since(&start);
        let cheap = gets(&counts) + counts.head.requests;
        let dear = counts.put.requests + counts.list.requests + counts.other.requests;
        let usd = cheap as f64 * GET_USD + dear as f64 * PUT_USD;
        self.set("stored_bytes", counts.stored_bytes);
        self.set("gets_per_s", gets(&counts) as f64 / span.len_s);
        self.set("peak_gets_per_s", span.peak(|second| second.requests().map_or(0, |c| gets(&c))));
        self.set("puts_per_s", counts.put.requests as f64 / span.len_s);
        self.set("request_usd_per_month", usd / span.len_s * MONTH_S);
    }
}

pub(super) fn gets(counts: &Counts) -> u64 {
    counts.get.requests + counts.ranged_get.requests
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machines::CpuTicks;

    #[test]
    fn steal_time_is_given_for_the_run_and_for_its_worst_seconds() {
        let sample = |second: u64| Sample {
            cpu_ticks: CpuTicks {
                all: 100 * second,
                stolen: if second > 10 { 57 } else { 7 },
                ..CpuTicks::default()
            },
            ..Sample::default()
        };
        let second = |at| Second { start: sample(at), end: sample(at + 1), ..Second::default() };
        let mut fields = Fields::default();
        fields.steal_time(&(0..20).map(second).collect::<Vec<_>>());
        assert_eq!(fields.number("steal_share"), Some(0.025));
        assert_eq!(fields.number("worst_5s_steal_share"), Some(0.1));
    }

    #[test]
    fn a_short_stall_shows_in_the_worst_seconds() {
        let second = |(commits, ms)| {
            let mut second = Second::default();
            second.work.commits.record_many(Duration::from_millis(ms), commits);
            second
        };
        let mut seconds = vec![(100, 100); 300];
        (seconds[150], seconds[151]) = ((0, 0), (200, 1000));
        let mut fields = Fields::default();
        fields.set("offered_payments_per_s", 100);
        fields.worst_seconds(&seconds.into_iter().map(second).collect::<Vec<_>>());
        assert_eq!(fields.number("worst_5s_rate_held"), Some(0.8));
        assert!(fields.number("worst_5s_commit_p99_ms") >= Some(1000.0));
    }
}
