//! Each draw's figures and missed targets, and the summary of all draws.

use std::fmt;

use serde_json::{Map, Value, json};
use tidemark_shapes::Workload;

use super::Shapes;
use super::trial::Measured;
use crate::constants::{
    LEAST_RATE_HELD, STEADY_COLD_READ_P99_MS, STEADY_COMMIT_P99_MS, STEADY_GETS_PER_READ,
    STEADY_MAX_RUNS, STEADY_READ_P99_MS, WORST_SHOWN,
};
use crate::latencies::Latencies;
use crate::slow_reads;

/// One workload's results.
pub(super) struct Draw {
    pub workload: Workload,
    no_disk: bool,
    pub state_bytes: u64,
    pub rate: f64,
    pub search: Option<Measured>,
    pub ours: Option<Measured>,
    pub peer: Option<Measured>,
    /// Why it did not come to its end.
    pub failure: Option<String>,
}

impl Draw {
    pub fn new(workload: Workload, no_disk: bool) -> Self {
        let (state_bytes, rate, search, ours, peer, failure) = Default::default();
        Self { workload, no_disk, state_bytes, rate, search, ours, peer, failure }
    }

    /// What was not measured is left out.
    fn figures(&self) -> Vec<(&'static str, f64)> {
        let Some(ours) = &self.ours else { return Vec::new() };
        let (tasks, peer) = (&ours.tasks, self.peer.as_ref());
        let share = |part: u64, whole: u64| Some(part as f64 / whole as f64);
        // The nodes count GETs, and not for whom. A cold read is allowed one in each run.
        let unexplained = ours.miss_gets.saturating_sub(tasks.cold_reads.count() * STEADY_MAX_RUNS);
        let warm_gets = tasks.warm_reads_with_get.clamp(unexplained, ours.miss_gets);
        let figures = [
            ("offered_records_per_s", Some(self.rate)),
            ("records_per_s", Some(ours.records_per_s())),
            ("rate_held", share(tasks.records, tasks.due_records)),
            ("records_per_core_s", Some(ours.records_per_core_s())),
            ("worker_cores", Some(ours.worker_cpu_s / ours.seconds)),
            ("node_cores", Some(ours.node_cpu_s / ours.seconds)),
            ("node_read_share", share(tasks.node_reads.count(), tasks.reads.count())),
            ("warm_read_share", share(tasks.warm_reads.count(), tasks.reads.count())),
            ("read_p50_ms", tasks.reads.ms(0.5)),
            ("read_p99_ms", tasks.reads.ms(0.99)),
            ("read_p999_ms", tasks.reads.ms(0.999)),
            ("control_p99_ms", ours.control.ms(0.99)),
            ("steal_share", ours.steal_share),
            ("slow_reads", Some(ours.client_rises.get("slow_reads") as f64)),
            ("node_read_p99_ms", tasks.node_reads.ms(0.99)),
            ("warm_read_p99_ms", tasks.warm_reads.ms(0.99)),
            ("cold_read_p99_ms", tasks.cold_reads.ms(0.99)),
            ("commit_p99_ms", tasks.commits.ms(0.99)),
            ("miss_gets_per_read", share(ours.miss_gets, tasks.reads.count())),
            ("hedges_per_miss_get", share(ours.hedged_gets, ours.miss_gets)),
            ("gets_per_warm_read", share(warm_gets, tasks.warm_reads.count())),
            ("max_runs", Some(ours.max_runs as f64)),
            ("node_rss_to_budget", Some(ours.node_rss_to_budget)),
            ("state_bytes", Some(self.state_bytes as f64)),
            ("row_memory_bytes", Some(ours.row_memory_bytes as f64)),
            ("state_to_memory", share(self.state_bytes, ours.row_memory_bytes)),
            ("disk_to_files", share(ours.disk_bytes, ours.file_bytes).filter(|_| !self.no_disk)),
            ("compacted_bytes_per_s", Some(ours.compacted_bytes as f64 / ours.seconds)),
            ("background_gets_per_s", Some(ours.background_gets as f64 / ours.seconds)),
            ("seconds", Some(ours.seconds)),
            ("peer_highest_records_per_s", self.search.as_ref().map(Measured::records_per_s)),
            ("peer_rate_held", peer.and_then(|it| share(it.tasks.records, it.tasks.due_records))),
            ("peer_records_per_core_s", peer.map(Measured::records_per_core_s)),
            ("peer_read_p99_ms", peer.and_then(|it| it.tasks.reads.ms(0.99))),
            ("peer_control_p99_ms", peer.and_then(|it| it.control.ms(0.99))),
            ("peer_ratio", peer.map(|it| ours.records_per_core_s() / it.records_per_core_s())),
        ];
        let figures = figures.into_iter().filter_map(|(name, value)| Some((name, value?)));
        let slow = slow_reads::mean_parts(|name| ours.client_rises.get(name));
        figures.chain(slow).filter(|(_, value)| value.is_finite()).collect()
    }

    fn figure(&self, name: &str) -> Option<f64> {
        self.figures().into_iter().find(|(it, _)| *it == name).map(|(_, value)| value)
    }

    fn sides(&self) -> impl Iterator<Item = (&str, &Measured)> {
        let sides = [("tidemark", &self.ours), ("rocksdb", &self.peer), ("rocksdb", &self.search)];
        sides.into_iter().filter_map(|(side, measured)| Some((side, measured.as_ref()?)))
    }

    fn wrong(&self) -> impl Iterator<Item = String> {
        let each =
            self.sides().flat_map(|(side, it)| it.tasks.wrong.iter().map(move |it| (side, it)));
        each.map(|(side, wrong)| format!("{side} was WRONG in {wrong}"))
    }

    /// It is steady if there are none.
    fn missed(&self) -> Vec<String> {
        let commit_ms = self.workload.commit_every.as_secs_f64() * 1000.0 + STEADY_COMMIT_P99_MS;
        let limits: &[_] = match self.no_disk {
            true => &[
                ("warm_read_p99_ms", STEADY_READ_P99_MS),
                ("cold_read_p99_ms", STEADY_COLD_READ_P99_MS),
                ("gets_per_warm_read", STEADY_GETS_PER_READ),
            ],
            false => &[
                ("read_p99_ms", STEADY_READ_P99_MS),
                ("node_read_p99_ms", STEADY_READ_P99_MS),
                ("commit_p99_ms", commit_ms),
                ("max_runs", STEADY_MAX_RUNS as f64),
                ("miss_gets_per_read", STEADY_GETS_PER_READ),
            ],
        };
        let limits = limits.iter().chain(&[("node_rss_to_budget", 1.0)]);
        let over = limits.map(|(name, most)| (*name, self.figure(name).filter(|it| it > most)));
        let behind = ("rate_held", self.figure("rate_held").filter(|it| *it < LEAST_RATE_HELD));
        let missed = [behind].into_iter().chain(over);
        let missed = missed.filter_map(|(name, value)| Some(format!("{name} {}", short(value?))));
        let failed = self.ours.iter().filter_map(|ours| ours.tasks.failures.first());
        self.wrong()
            .take(1)
            .chain(self.failure.iter().chain(failed).cloned())
            .chain(missed)
            .collect()
    }

    pub fn line(&self) -> String {
        let parts = [
            ("peer_ratio", "", " times RocksDB"),
            ("records_per_core_s", "", " records a core-second"),
            ("offered_records_per_s", "", " offered a second"),
            ("worker_cores", "cores of workers ", ""),
            ("node_cores", "of nodes ", ""),
            ("node_read_share", "", " of reads reached a node"),
            ("state_to_memory", "state ", " times memory"),
            ("control_p99_ms", "the control's p99 ", " ms"),
            ("steal_share", "steal time ", " of the CPU"),
        ];
        let parts = parts.into_iter().filter_map(|(name, before, after)| {
            Some(format!("{before}{}{after}", short(self.figure(name)?)))
        });
        let missed = self.missed().join(", ");
        let verdict =
            if missed.is_empty() { "steady".into() } else { format!("UNSTEADY: {missed}") };
        let stores: Vec<_> = self.workload.stores.iter().map(|store| &store.name[..]).collect();
        let parts: Vec<_> = parts.chain([verdict]).collect();
        format!("{} ({}): {}", self.workload.name, stores.join(", "), parts.join(", "))
    }

    fn json(&self) -> Value {
        let figures = self.figures().into_iter().map(|(name, value)| (name.into(), value.into()));
        let mut fields: Map<_, _> = figures.collect();
        fields.insert("name".into(), json!(self.workload.name));
        fields.insert("targets_missed".into(), json!(self.missed()));
        fields.insert("wrong_answers".into(), json!(self.wrong().count()));
        if let Some(Measured { tasks, .. }) = &self.ours {
            fields.insert("reads_checked".into(), json!(tasks.reads_checked));
            fields.insert("rows_checked".into(), json!(tasks.rows_checked));
        }
        fields.insert("workload".into(), json!(self.workload.to_toml()));
        fields.into()
    }

    /// Lower is worse: a wrong answer, a collapse, and then the ratio or else the missed targets.
    fn rank(&self) -> (bool, u64, u64) {
        let held = self.figure("rate_held").unwrap_or(0.0).min(0.9);
        let by_targets = 1.0 / (1 + self.missed().len()) as f64;
        let score = self.figure("peer_ratio").filter(|_| !self.no_disk).unwrap_or(by_targets);
        (self.wrong().next().is_none(), (held * 1e6) as u64, (score * 1e6) as u64)
    }
}

/// Three significant digits, or all before the point.
fn short(number: f64) -> String {
    let decimals = if number > 0.0 { (2.0 - number.log10().floor()).clamp(0.0, 5.0) } else { 0.0 };
    format!("{number:.*}", decimals as usize)
}

/// What `bench shapes` measured.
pub struct ShapesReport {
    options: Shapes,
    seed: u64,
    /// The worst first.
    draws: Vec<Draw>,
}

impl ShapesReport {
    pub(super) fn new(options: &Shapes, seed: u64, mut draws: Vec<Draw>) -> Self {
        draws.sort_by_cached_key(Draw::rank);
        Self { options: options.clone(), seed, draws }
    }

    /// Whether every answer was right.
    pub fn is_correct(&self) -> bool {
        self.wrong_answers() == 0
    }

    /// One object. Its `results` has a flat object for each draw, the worst first.
    pub fn json(&self) -> String {
        let ours = || self.draws.iter().flat_map(|draw| &draw.ours).map(|ours| &ours.tasks);
        let mut report = json!({
            "scenario": "shapes",
            "no_disk": self.options.no_disk,
            "disk_cache_on_tmpfs": self.options.local.cache_on_tmpfs,
            "scale": self.options.scale,
            "seed": self.seed,
            "seconds": self.options.duration.as_secs(),
            "draws": self.draws.len(),
            "unsteady_draws": self.unsteady(),
            "median_peer_ratio": self.median("peer_ratio"),
            "worst_peer_ratio": self.sorted("peer_ratio").first(),
            "median_records_per_core_s": self.median("records_per_core_s"),
            "control_p99_ms": self.control_p99_ms(),
            "reads_checked": ours().map(|tasks| tasks.reads_checked).sum::<u64>(),
            "rows_checked": ours().map(|tasks| tasks.rows_checked).sum::<u64>(),
            "wrong_answers": self.wrong_answers(),
            "results": self.draws.iter().map(Draw::json).collect::<Vec<_>>(),
        });
        report.as_object_mut().into_iter().for_each(|it| it.retain(|_, value| !value.is_null()));
        format!("{report:#}\n")
    }

    /// Over the pings of all draws.
    fn control_p99_ms(&self) -> Option<f64> {
        let mut all = Latencies::default();
        self.draws.iter().flat_map(|draw| &draw.ours).for_each(|ours| all.add(&ours.control));
        all.ms(0.99)
    }

    fn wrong_answers(&self) -> usize {
        self.draws.iter().flat_map(Draw::wrong).count()
    }

    fn unsteady(&self) -> usize {
        self.draws.iter().filter(|draw| !draw.missed().is_empty()).count()
    }

    fn sorted(&self, name: &str) -> Vec<f64> {
        let mut values: Vec<_> = self.draws.iter().filter_map(|draw| draw.figure(name)).collect();
        values.sort_by(f64::total_cmp);
        values
    }

    /// The lower of the middle two.
    fn median(&self, name: &str) -> Option<f64> {
        let values = self.sorted(name);
        values.get(values.len().checked_sub(1)? / 2).copied()
    }
}

impl fmt::Display for ShapesReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for draw in self.draws.iter().take(WORST_SHOWN).rev() {
            let (name, rate) = (&draw.workload.name, short(draw.rate));
            let disk = match self.options.disk_share {
                Some(share) => format!(" --disk-share {share}"),
                None if self.options.no_disk => " --no-disk".into(),
                None => String::new(),
            };
            writeln!(
                f,
                "# {name}.toml\n# tidemark bench shapes --workload {name}.toml --rate {rate}{disk}"
            )?;
            writeln!(f, "{}", draw.workload.to_toml())?;
        }
        self.draws.iter().rev().try_for_each(|draw| writeln!(f, "{}", draw.line()))?;
        let (draws, unsteady, wrong) = (self.draws.len(), self.unsteady(), self.wrong_answers());
        write!(f, "\n{draws} draws, {unsteady} unsteady, {wrong} wrong answers")?;
        if let Some(median) = self.median("records_per_core_s") {
            write!(f, "; median {median:.0} records a core-second")?;
        }
        if let Some(ms) = self.control_p99_ms() {
            write!(f, "; the control's p99 {} ms", short(ms))?;
        }
        if let Some(median) = self.median("peer_ratio") {
            let worst = self.sorted("peer_ratio")[0];
            write!(f, "; against RocksDB median {median:.2}, worst {worst:.2}")?;
        }
        writeln!(f)
    }
}
