//! Every metric of every second, as JSON lines.

use serde::Serialize;

use super::fields::gets;
use crate::timeline::{Metrics, Second};

/// The figures of one second of the load.
#[derive(Serialize)]
pub(super) struct Point {
    /// When the second ended, counted from the start of the warm-up.
    pub second: usize,
    pub payments: u64,
    pub read_p50_ms: Option<f64>,
    pub read_p99_ms: Option<f64>,
    pub read_max_ms: Option<f64>,
    pub control_p99_ms: Option<f64>,
    pub commit_p99_ms: Option<f64>,
    pub gets: Option<u64>,
    pub puts: Option<u64>,
    pub max_runs: u64,
    pub row_memory_bytes: u64,
    pub rss_bytes: u64,
    pub node_cores: f64,
    pub worker_cores: f64,
    nodes: Metrics,
    each_node: Vec<Metrics>,
    clients: Metrics,
}

impl Point {
    pub fn new((index, second): (usize, &Second)) -> Self {
        let Second { work, start, end, .. } = second;
        let node_cpu_us = end.counters.get("cpu_us").saturating_sub(start.counters.get("cpu_us"));
        Self {
            second: index + 1,
            payments: work.commits.count(),
            read_p50_ms: work.reads.ms(0.5),
            read_p99_ms: work.reads.ms(0.99),
            read_max_ms: work.reads.ms(1.0),
            control_p99_ms: work.control.latencies.ms(0.99),
            commit_p99_ms: work.commits.ms(0.99),
            gets: second.requests().map(|counts| gets(&counts)),
            puts: second.requests().map(|counts| counts.put.requests),
            max_runs: end.gauges.get("max_runs"),
            row_memory_bytes: second.row_memory_bytes(),
            rss_bytes: second.rss_bytes(),
            node_cores: node_cpu_us as f64 / 1e6,
            worker_cores: work.cpu.as_secs_f64(),
            nodes: end.gauges.clone(),
            each_node: end.each.clone(),
            clients: work.client.clone(),
        }
    }
}
