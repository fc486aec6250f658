//! What a run measured, for people and for programs.

mod baseline;
mod fields;
mod fill;
mod html;
mod peer_rounds;
mod plot;
mod recovery;
mod summary;
mod tasks;
mod time_series;
mod time_table;

use std::time::Duration;

use serde_json::Value;

pub use self::baseline::Baseline;
use self::fields::Fields;
pub(crate) use self::peer_rounds::Round;
use self::time_series::Point;
use self::time_table::TimeTable;
use crate::Scenario;
use crate::checker::Checked;
use crate::deployment::Deployment;
use crate::scenario::Target;
use crate::timeline::{EventSpan, Timeline};

/// All that a finished run knows.
pub(crate) struct Outcome<'a> {
    pub scenario: &'a Scenario,
    pub seed: u64,
    pub deployment: &'a Deployment,
    pub preload: Duration,
    pub timeline: &'a Timeline,
    pub checked: Checked,
}

/// The result of a run. It displays as a summary.
pub struct Report {
    fields: Fields,
    judgements: Vec<Judgement>,
    /// Where the run departs from the rules, or a figure needs care.
    notes: Vec<String>,
    points: Vec<Point>,
    events: Vec<EventSpan>,
    /// After a comparison, both sides' figures as a table.
    rounds: String,
    time_table: TimeTable,
}

struct Judgement {
    field: String,
    target: Target,
    measured: Option<f64>,
}

impl Judgement {
    fn met(&self) -> Option<bool> {
        self.measured.map(|measured| match self.target {
            Target::AtLeast(limit) => measured >= limit,
            Target::AtMost(limit) => measured <= limit,
        })
    }
}

impl Report {
    pub(crate) fn new(outcome: &Outcome<'_>) -> Self {
        let mut fields = Fields::measure(outcome);
        let time_table = TimeTable::new(outcome, &fields);
        fields.set("where_the_time_went", serde_json::json!(time_table));
        let judgement = |(field, &target): (&String, _)| Judgement {
            field: field.clone(),
            target,
            measured: None,
        };
        let mut report = Self {
            judgements: outcome.scenario.targets.iter().map(judgement).collect(),
            notes: notes(outcome, &fields),
            fields,
            points: outcome.timeline.seconds.iter().enumerate().map(Point::new).collect(),
            events: outcome.timeline.events.clone(),
            rounds: String::new(),
            time_table,
        };
        report.judge();
        report
    }

    /// Sets the fields that follow from the others, and from the notes.
    fn judge(&mut self) {
        for judgement in &mut self.judgements {
            judgement.measured = self.fields.number(&judgement.field);
        }
        for (name, met) in [("targets_missed", Some(false)), ("targets_not_measured", None)] {
            let such = self.judgements.iter().filter(|judgement| judgement.met() == met);
            self.fields.set(name, such.map(|judgement| judgement.field.clone()).collect::<Value>());
        }
        self.fields.set("notes", self.notes.clone());
    }

    pub(crate) fn number(&self, name: &str) -> Option<f64> {
        self.fields.number(name)
    }

    /// Whether no answer was wrong, no update was lost and no stale segment was applied.
    pub fn is_correct(&self) -> bool {
        let faults = ["wrong_answers", "lost_updates", "stale_applied"];
        faults.iter().all(|name| self.fields.number(name).unwrap_or(0.0) == 0.0)
    }

    /// One object.
    pub fn json(&self) -> String {
        format!("{:#}\n", self.fields.to_value())
    }

    /// One JSON object on a line for each second, with every metric of the nodes and the clients.
    pub fn series(&self) -> String {
        self.points.iter().map(|point| format!("{}\n", serde_json::json!(point))).collect()
    }
}

fn notes(outcome: &Outcome<'_>, fields: &Fields) -> Vec<String> {
    let Outcome { scenario, deployment, checked, timeline, .. } = outcome;
    let mut notes = vec![
        "A payment's three reads share one round trip, so each kind has the same latency.".into(),
    ];
    let folders = deployment.local.as_ref().map(|local| &local.folders);
    if folders.is_some_and(|folders| folders.caches_on_tmpfs()) {
        notes.push(match scenario.scale < 1.0 {
            true => {
                "The disk caches were on tmpfs, which the rules allow only at full scale.".into()
            }
            false => {
                "The disk caches were on tmpfs: give the rate on a real disk beside this.".into()
            }
        });
    }
    if folders.is_none() {
        notes
            .push("The run did not start the cluster, so it cannot vouch for its settings.".into());
    }
    if !deployment.scans {
        notes.push("No row of the final state was checked, and its size is an estimate.".into());
    }
    if deployment.echoes.is_empty() {
        notes.push("No control ran: start `tidemark bench-echo` beside each node.".into());
    }
    if let Some(ratio) = fields.number("state_to_memory").filter(|&ratio| ratio < 8.0) {
        notes.push(format!("State was only {ratio:.1} times the memory that held rows, not 8."));
    }
    let third = f64::from(scenario.workload.busy_tasks()) / 3.0;
    if third < scenario.workload.busiest {
        notes.push(format!("The busiest task had only {:.1} times the mean load.", third.max(1.0)));
    }
    if checked.reads.unchecked > 0 {
        notes.push(format!("{} reads came too late to be checked.", checked.reads.unchecked));
    }
    if timeline.reopens > 0 {
        notes.push(format!("{} times a task failed and was opened again.", timeline.reopens));
    }
    notes
}
