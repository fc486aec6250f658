//! The least that the load could cost on this hardware, beside what it did.

use serde::Serialize;
use tidemark_payments::HISTORY_ROWS;

use crate::Scenario;
use crate::constants::{
    LEAST_DISK_READ_US, LEAST_MESSAGES_US, LEAST_WORKER_US, LEAST_WRITTEN_BYTE_US,
    STORED_PAYMENT_BYTES, STORED_PROFILE_BYTES,
};
use crate::report::fields::Fields;
use crate::scenario::state_bytes;

#[derive(Serialize)]
pub(super) struct Limit {
    pub figure: &'static str,
    pub measured: f64,
    pub limit: f64,
    pub counted_as: &'static str,
}

pub(super) fn measure(scenario: &Scenario, fields: &Fields) -> Vec<Limit> {
    let number = |name| fields.number(name);
    let misses = least_misses(scenario);
    let disk_reads = scenario.nodes.disk_cache.map(|_| misses + scenario.workload.repeat_share);
    let written_bytes = STORED_PAYMENT_BYTES + misses * STORED_PROFILE_BYTES;
    let in_nodes_us = LEAST_MESSAGES_US
        + disk_reads.unwrap_or(0.0) * LEAST_DISK_READ_US
        + written_bytes * LEAST_WRITTEN_BYTE_US;
    let us_per_payment = |cores| Some(number(cores)? * 1e6 / number("payments_per_s")?);
    let tick_ms = scenario.workers.tick.as_secs_f64() * 1000.0;
    let rows = [
        (
            "µs of the workers' CPU a payment",
            us_per_payment("worker_cores"),
            Some(LEAST_WORKER_US),
            "a tick's system calls, and the job with a bare cache",
        ),
        (
            "µs of the nodes' CPU a payment",
            us_per_payment("node_cores"),
            Some(in_nodes_us),
            "its messages, and the least disk reads and bytes",
        ),
        (
            "disk reads a payment",
            number("disk_reads_per_payment"),
            disk_reads,
            "one for a repeat, or a card that a perfect cache in the worker lacks",
        ),
        (
            "bytes written a payment",
            number("written_bytes_per_payment"),
            Some(written_bytes),
            "its id and event once, and the profile of such a card",
        ),
        (
            "read p50, ms",
            number("read_p50_ms"),
            number("control_p50_ms").map(|ms| ms + tick_ms / 2.0),
            "half a tick, and a bare echo's p50",
        ),
        (
            "read p99, ms",
            number("read_p99_ms"),
            number("control_p99_ms").map(|ms| ms + tick_ms),
            "a tick, and a bare echo's p99",
        ),
    ];
    let limit = |(figure, measured, limit, counted_as): (_, Option<f64>, Option<f64>, _)| {
        Some(Limit {
            figure,
            measured: measured.filter(|it| it.is_finite())?,
            limit: limit?,
            counted_as,
        })
    };
    rows.into_iter().filter_map(limit).collect()
}

/// The share of payments whose card is not among the most popular that fit a task's part of the workers' caches,
/// each with its profile and a full page of events.
fn least_misses(Scenario { workload, workers, .. }: &Scenario) -> f64 {
    let in_use = workload.working_set.map(|set| set.cards_per_task);
    let cards = in_use.unwrap_or(workload.cards.div_ceil(workload.tasks.into()));
    let cached =
        workers.cache.0 / u64::from(workload.busy_tasks()) / state_bytes(1, HISTORY_ROWS as u64);
    1.0 - zipf_weight(cached.min(cards), workload.zipf) / zipf_weight(cards, workload.zipf)
}

/// Of the first so many `ranks`. Beyond the first thousand, the sum is taken as an integral.
fn zipf_weight(ranks: u64, exponent: f64) -> f64 {
    let summed = ranks.min(1000);
    let head: f64 = (1..=summed).map(|rank| (rank as f64).powf(-exponent)).sum();
    let integral = |rank: u64| match (rank as f64 + 0.5, 1.0 - exponent) {
        (end, 0.0) => end.ln(),
        (end, power) => end.powf(power) / power,
    };
    head + integral(ranks) - integral(summed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_integral_agrees_with_the_sum() {
        for exponent in [0.0, 0.6, 0.99, 1.0, 2.0] {
            let sum: f64 = (1..=50_000).map(|rank| f64::from(rank).powf(-exponent)).sum();
            assert!((zipf_weight(50_000, exponent) / sum - 1.0).abs() < 1e-6, "{exponent}");
        }
    }

    #[test]
    fn a_cache_misses_what_it_has_no_room_for() {
        let mut scenario = Scenario::find("hot-task").unwrap();
        scenario.workload.zipf = 0.0;
        let all_bytes = state_bytes(1, 10) * scenario.workload.cards;
        for (cache_bytes, misses) in [(0, 1.0), (all_bytes / 4, 0.75), (2 * all_bytes, 0.0)] {
            scenario.workers.cache.0 = cache_bytes;
            assert!((least_misses(&scenario) - misses).abs() < 1e-9, "{cache_bytes}");
        }
    }
}
