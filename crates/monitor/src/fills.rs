//! The findings about nodes that are filling their disk caches. No I/O.

use bytesize::ByteSize;
use tidemark_protocol::wire::NodeReport;

use crate::collect_reports::ClusterReports;
use crate::findings::{Finding, Severity};
use crate::humanize::time;

pub(crate) fn findings(collected: &ClusterReports) -> impl Iterator<Item = Finding> {
    let texts = collected.reports.values().filter_map(progress);
    texts.map(|text| Finding { severity: Severity::Notice, text })
}

fn progress(node: &NodeReport) -> Option<String> {
    let metric = |name: &str| node.status.as_ref()?.metrics.get(name).copied();
    let left_bytes = metric("fill_left_bytes").filter(|&bytes| bytes > 0)?;
    let (done_bytes, bytes_per_s) = (metric("fill_done_bytes")?, metric("fill_bytes_per_s")?);
    let [done, all, rate] = [done_bytes, done_bytes.saturating_add(left_bytes), bytes_per_s]
        .map(|bytes| ByteSize(bytes).display().si());
    let left =
        left_bytes.saturating_mul(1000).checked_div(bytes_per_s).map(|ms| time(ms.max(1000)));
    let outlook = left.map(|left| format!(" at {rate}/s, with about {left} left"));
    let (address, outlook) = (&node.address, outlook.unwrap_or_default());
    Some(format!("node {address} is filling its disk cache: {done} of {all}{outlook}"))
}

#[cfg(test)]
mod tests {
    use tidemark_protocol::wire::NodeStatus;

    use super::*;

    #[test]
    fn a_fill_shows_how_far_it_is_and_once_it_has_a_rate_how_long_it_will_take() {
        let text = |megabytes: [u64; 3]| {
            let names =
                ["fill_done_bytes", "fill_left_bytes", "fill_bytes_per_s"].map(String::from);
            let metrics = names.into_iter().zip(megabytes.map(|it| it * 1_000_000)).collect();
            let status = Some(NodeStatus { metrics, ..NodeStatus::default() });
            progress(&NodeReport { address: "a".into(), status, ..NodeReport::default() })
        };
        assert_eq!(text([500, 0, 100]), None);
        assert_eq!(text([0, 700, 0]).unwrap(), "node a is filling its disk cache: 0 B of 700.0 MB");
        let end = "100.0 GB of 1.0 TB at 500.0 MB/s, with about 30 min left";
        assert!(text([100_000, 900_000, 500]).unwrap().ends_with(end));
    }
}
