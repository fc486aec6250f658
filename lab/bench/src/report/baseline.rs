//! Ratios to the report of an earlier run: of another build, or on fewer nodes.

use anyhow::{Context, Result};
use serde_json::Value;

use super::Report;
use crate::constants::LEAST_RATE_HELD;

/// The figures of an earlier run.
pub struct Baseline {
    payments_per_s: f64,
    payments_per_core_s: f64,
    offered_payments_per_s: f64,
    /// Older builds do not report it.
    applied_per_node_per_s: Option<f64>,
}

impl Baseline {
    /// From that run's JSON report.
    pub fn parse(json: &str) -> Result<Self> {
        let report: Value = serde_json::from_str(json)?;
        let number = |name| report[name].as_f64().with_context(|| format!("it has no {name}"));
        Ok(Self {
            payments_per_s: number("payments_per_s")?,
            payments_per_core_s: number("payments_per_core_s")?,
            offered_payments_per_s: number("offered_payments_per_s")?,
            applied_per_node_per_s: number("applied_per_node_per_s").ok(),
        })
    }
}

impl Report {
    /// Adds the ratios to `baseline`, and judges the targets that name them.
    pub fn compare_with(&mut self, baseline: &Baseline) {
        let over = |name, theirs: f64| self.number(name).map(|ours| ours / theirs);
        let applied = baseline.applied_per_node_per_s;
        let applied = applied.and_then(|theirs| over("applied_per_node_per_s", theirs));
        let per_core = over("payments_per_core_s", baseline.payments_per_core_s);
        let offered = over("offered_payments_per_s", baseline.offered_payments_per_s);
        let goodput = over("payments_per_s", baseline.payments_per_s);
        self.fields.set("applied_per_node_ratio", applied);
        if offered.is_some_and(|ratio| ratio.min(1.0 / ratio) >= LEAST_RATE_HELD) {
            self.fields.set("goodput_ratio", goodput);
            let on_disk = self.fields.get("disk_cache_on_tmpfs") == Some(&false.into());
            self.fields
                .set(if on_disk { "disk_baseline_ratio" } else { "baseline_ratio" }, per_core);
        } else {
            self.notes.push("The baseline had another rate, so CPU is not compared.".into());
        }
        self.judge();
    }
}
