//! Where the time went, as three tables in Markdown: the steady job beside its `limits`, the `phases`, and how the
//! machines spent each of those.

mod limits;
mod phases;

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;
use tokio::time::Instant;

use self::limits::Limit;
use self::phases::PhaseTimes;
use super::fields::Fields;
use super::summary::significant;
use super::{Outcome, tasks};
use crate::machines::MachineTime;
use crate::task_work::TaskWork;

#[derive(Serialize)]
pub(super) struct TimeTable {
    limits: Vec<Limit>,
    phases: Vec<PhaseTimes>,
    machines: Vec<MachineGroup>,
    /// What the late reads of all tasks waited for.
    #[serde(skip)]
    waited_for: String,
}

/// The machines that run the same, in one phase.
#[derive(Serialize)]
struct MachineGroup {
    phase: String,
    runs: &'static str,
    count: usize,
    /// Both by their idle time.
    median: MachineTime,
    busiest: MachineTime,
}

impl TimeTable {
    pub fn new(outcome @ Outcome { timeline, .. }: &Outcome<'_>, fields: &Fields) -> Self {
        let origin = timeline.origin.expect("the load has run");
        let phases = phases::measure(outcome, origin);
        let measured =
            origin + Duration::from_secs(timeline.warm_up_s as u64)..origin + timeline.end();
        let spans = phases.iter().map(|phase| (&*phase.name, &phase.until_most));
        let mut spans: Vec<(&str, &Range<Instant>)> =
            spans.chain([("the measured load", &measured)]).collect();
        spans.sort_by_key(|(_, time)| time.start);
        let groups = |(phase, time): (&str, _)| {
            let group = |(runs, all): (_, Vec<MachineTime>)| {
                let (count, median) = (all.len(), all[all.len() / 2]);
                MachineGroup { phase: phase.into(), runs, count, median, busiest: all[0] }
            };
            Vec::from_iter(timeline.machines.during(time).into_iter().map(group))
        };
        let mut all = TaskWork::default();
        timeline.tasks.iter().for_each(|task| all.add(task));
        Self {
            limits: limits::measure(outcome.scenario, fields),
            machines: spans.into_iter().flat_map(groups).collect(),
            waited_for: tasks::in_words(all.causes(Duration::ZERO)),
            phases,
        }
    }
}

impl fmt::Display for TimeTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "where the time went")?;
        let limit = |&Limit { figure, measured, limit, counted_as }: &Limit| {
            let [measured, limit, off] = [measured, limit, measured / limit].map(significant);
            [figure.into(), measured, limit, off, counted_as.into()]
        };
        let heads =
            ["the load", "measured", "the limit", "times that", "how the limit was counted"];
        table(f, heads, self.limits.iter().map(limit))?;

        let phase = |it: &PhaseTimes| {
            let [half, most, last] = [it.half_s, it.most_s, it.last_s]
                .map(|time| time.map_or("never".into(), significant));
            let limit =
                it.limit_s.map(|limit| format!("{}: {}", significant(limit), it.counted_as));
            [
                it.name.clone(),
                it.tasks.to_string(),
                half,
                most,
                last,
                limit.unwrap_or_default(),
                it.why_last.clone(),
            ]
        };
        let heads = [
            "phase, in seconds",
            "tasks",
            "half",
            "90%",
            "last",
            "the limit",
            "why the last was last",
        ];
        table(f, heads, self.phases.iter().map(phase))?;

        let heads = [
            "% of the time, up to the 90%",
            "machines",
            "computing",
            "kernel",
            "interrupts",
            "stolen",
            "idle",
            "disk busy",
            "disk reads/s",
        ];
        table(f, heads, self.machines.iter().flat_map(MachineGroup::rows))?;
        if !self.waited_for.is_empty() {
            writeln!(f, "\n  Reads that took 10 ms or more waited for: {}.", self.waited_for)?;
        }
        writeln!(f)
    }
}

impl MachineGroup {
    fn rows(&self) -> Vec<[String; 9]> {
        let Self { phase, runs, count, median, busiest } = self;
        let row = |which: String, it: &MachineTime| {
            let [computing, kernel, interrupts, stolen, idle, disk] =
                [it.computing, it.kernel, it.interrupts, it.stolen, it.idle, it.disk_busy]
                    .map(|share| format!("{:.0}", 100.0 * share));
            let reads = format!("{:.0}", it.disk_reads_per_s);
            [phase.clone(), which, computing, kernel, interrupts, stolen, idle, disk, reads]
        };
        match count {
            1 => vec![row(runs.to_string(), median)],
            _ => vec![
                row(format!("{runs}: the median of {count}"), median),
                row(format!("{runs}: the busiest"), busiest),
            ],
        }
    }
}

/// Leaves out one without rows. The last column is not padded, since it may be long.
fn table<const N: usize>(
    f: &mut fmt::Formatter<'_>,
    heads: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> fmt::Result {
    let rows = Vec::from_iter(
        [heads, ["---"; N]].map(|row| row.map(String::from)).into_iter().chain(rows),
    );
    if rows.len() == 2 {
        return Ok(());
    }
    let width =
        |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: [usize; N] =
        std::array::from_fn(|column| if column + 1 < N { width(column) } else { 0 });
    writeln!(f)?;
    rows.iter().try_for_each(|row| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:<width$}"));
        writeln!(f, "  | {} |", cells.collect::<Vec<_>>().join(" | "))
    })
}
