//! Turns counters into rates, hit rates, latency quantiles and the cost of requests.

use serde::Serialize;
use tidemark_protocol::wire::{Activity, NodeReport, Usage};

/// S3 Standard's list prices in us-east-1.
const GET_USD: f64 = 0.40 / 1e6;
const PUT_USD: f64 = 5.0 / 1e6;
const MONTH_S: f64 = 30.0 * 24.0 * 3600.0;

/// What a node, a job or the cluster is doing.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Rates {
    /// Keys and ranges that nodes were asked for. A task's own cache answers many more.
    pub reads_per_s: f64,
    /// The size of their results.
    pub read_bytes_per_s: f64,
    /// CPU time in each second, for jobs' connections, flushes and compactions.
    pub cores: f64,
    /// Records applied.
    pub updates_per_s: f64,
    /// GETs to object storage.
    pub gets_per_s: f64,
    /// PUTs and listings.
    pub puts_per_s: f64,
    /// The share of the rows and blocks that reads needed that was in memory.
    pub memory_hit_rate: Option<f64>,
    /// The share that came from the disk cache.
    pub disk_hit_rate: Option<f64>,
    /// The share that took a GET.
    pub miss_rate: Option<f64>,
    /// The median time of a request to read, inside its node.
    pub read_p50_ms: Option<f64>,
    /// The 99th percentile of that time.
    pub read_p99_ms: Option<f64>,
    /// The 99th percentile of the owners' round trips, as their workers report them. It is a job's or the
    /// cluster's, and never a node's.
    pub worker_read_p99_ms: Option<f64>,
    /// What requests to object storage cost at S3's prices, if the last few minutes went on.
    pub request_usd_per_month: f64,
}

impl Rates {
    /// The sum over nodes, each of which has been counting for its own time.
    pub(crate) fn of<'a>(parts: impl IntoIterator<Item = (&'a NodeReport, &'a Usage)>) -> Self {
        let (mut rates, mut all) = (Self::default(), Activity::default());
        for (node, Usage { recent, kept, .. }) in parts {
            if let Some(recent) = recent {
                rates.count(recent, node.recent_s);
                all += recent;
            }
            let usd =
                kept.as_ref().map_or(0.0, |it| it.gets as f64 * GET_USD + it.puts as f64 * PUT_USD);
            rates.request_usd_per_month += usd / node.kept_s.max(1) as f64 * MONTH_S;
        }
        rates.with_shares(&all)
    }

    pub(crate) fn of_second(activity: &Activity) -> Self {
        let mut rates = Self::default();
        rates.count(activity, 1);
        rates.with_shares(activity)
    }

    fn count(&mut self, activity: &Activity, span_s: u64) {
        let rate = |count: u64| count as f64 / span_s.max(1) as f64;
        self.reads_per_s += rate(activity.reads);
        self.read_bytes_per_s += rate(activity.read_bytes);
        self.cores += rate(activity.cpu_us) / 1e6;
        self.updates_per_s += rate(activity.records);
        self.gets_per_s += rate(activity.gets);
        self.puts_per_s += rate(activity.puts);
    }

    fn with_shares(self, activity: &Activity) -> Self {
        let found = [activity.memory_hits, activity.disk_hits, activity.misses].map(|it| it as f64);
        let all: f64 = found.iter().sum();
        let [memory_hit_rate, disk_hit_rate, miss_rate] =
            found.map(|count| (all > 0.0).then(|| count / all));
        let [read_p50_ms, read_p99_ms] =
            [0.5, 0.99].map(|it| quantile_ms(&activity.timed_reads, it));
        let worker_read_p99_ms =
            activity.worker_reads.as_ref().and_then(|it| quantile_ms(&it.buckets, 0.99));
        Self {
            memory_hit_rate,
            disk_hit_rate,
            miss_rate,
            read_p50_ms,
            read_p99_ms,
            worker_read_p99_ms,
            ..self
        }
    }
}

/// Interpolates linearly within a histogram's bucket.
fn quantile_ms(buckets: &[u64], share: f64) -> Option<f64> {
    let mut left = buckets.iter().map(|&count| count as f64).sum::<f64>() * share;
    let mut lower_ms = 0.0;
    for (bucket, &count) in buckets.iter().enumerate() {
        let (count, upper_ms) = (count as f64, Activity::bound(bucket).as_secs_f64() * 1e3);
        if count > 0.0 && left <= count {
            return Some(lower_ms + (upper_ms - lower_ms) * left / count);
        }
        (left, lower_ms) = (left - count, upper_ms);
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_young_node_counts_for_as_much_as_an_old_one() {
        let part = |span_s: u64| {
            let activity = Activity { gets: 10 * span_s, puts: span_s, ..Activity::default() };
            let node = NodeReport { recent_s: span_s, kept_s: span_s, ..NodeReport::default() };
            (node, Usage { total: None, recent: Some(activity.clone()), kept: Some(activity) })
        };
        let parts = [part(2), part(180)];
        let rates = Rates::of(parts.iter().map(|(node, usage)| (node, usage)));
        assert_eq!((rates.gets_per_s, rates.miss_rate), (20.0, None));
        assert_eq!(format!("{:.2}", rates.request_usd_per_month), "46.66");
    }

    #[test]
    fn a_quantile_lies_within_its_bucket() {
        assert_eq!(quantile_ms(&[0, 0], 0.5), None);
        assert_eq!(quantile_ms(&[0, 100, 0, 0], 0.5), Some(0.024));
        let slowest = quantile_ms(&[98, 0, 0, 2], 0.99).unwrap();
        assert_eq!(format!("{slowest:.3}"), "0.096");
    }
}
