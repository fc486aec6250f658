//! The report as text.

use std::fmt;

use bytesize::ByteSize;

use super::{Judgement, Report, tasks};
use crate::scenario::Target;

/// A label, and a sentence with the names of fields in braces. It is left out if one is missing.
type Line = (&'static str, &'static str);

const BRIEF: [Line; 6] = [
    (
        "committed",
        "{payments_per_s} payments/s of {offered_payments_per_s} offered; {updates_per_s} updates/s",
    ),
    (
        "reads",
        "p50 {read_p50_ms} ms, p99 {read_p99_ms} ms, p99.9 {read_p999_ms} ms; the longest wait {longest_pause_s} s",
    ),
    ("moves", "{moves}, p99 {move_p99_s} s"),
    (
        "recovery",
        "steady again within {recovery_s} s; read p99 {worst_5s_read_p99_ms} ms in the worst 5 s",
    ),
    ("stale", "{stale_tried} segments sent by stale owners, {stale_applied} applied"),
    (
        "checked",
        "{reads_checked} reads, {log_records_checked} log records, {rows_checked} rows: {wrong_answers} wrong, {lost_updates} lost",
    ),
];

const DETAIL: &[Line] = &[
    (
        "worst 5 s",
        "{worst_5s_rate_held} of the rate; read p99 {worst_5s_read_p99_ms} ms, commit p99 {worst_5s_commit_p99_ms} ms",
    ),
    (
        "tasks",
        "the slowest was {worst_task_lag_s} s behind its input; {tasks_behind} were 1 s behind or more at the end",
    ),
    (
        "light",
        "{light_late_share} of the reads of the lighter half of the tasks took 10 ms or more",
    ),
    (
        "late",
        "{late_reads} reads took 10 ms or more: on average {late_read_before_issue_ms} ms until they were issued, and {late_read_after_issue_ms} after",
    ),
    (
        "slow",
        "{slow_reads} round trips: on average {slow_read_transit_ms} ms in transit, {slow_read_node_ms} in the node, {slow_read_disk_ms} for its disk, {slow_read_storage_ms} for storage",
    ),
    (
        "control",
        "a bare echo took p50 {control_p50_ms} ms, p99 {control_p99_ms} ms, p99.9 {control_p999_ms} ms",
    ),
    (
        "steal time",
        "the host took {steal_share} of the CPU; {worst_5s_steal_share} in the worst 5 s",
    ),
    ("commits", "p50 {commit_p50_ms} ms, p99 {commit_p99_ms} ms from when due; {aborts} aborts"),
    (
        "per core",
        "{payments_per_core_s} payments a core-second; {net_payments_per_core_s} without input and read digests",
    ),
    ("cores", "nodes {node_cores}, workers {worker_cores} (input and read digests {rig_cores})"),
    (
        "a payment",
        "{lookups_per_payment} lookups on nodes ({lookups_received_over_asked} times what tasks asked for), {disk_reads_per_payment} disk reads, {written_bytes_per_payment} bytes written",
    ),
    ("applied", "{applied_per_s} updates/s, {applied_per_node_per_s} for each node"),
    (
        "refill",
        "the files take {download_s} s to download: all tasks had caught up after {caught_up_over_download} times that, the first ran after {first_task_over_download}; {fetched_over_stored} times their bytes were fetched",
    ),
    ("fill", "disk caches filled at {fill_link_share} of the link"),
    ("idle", "{idle_tasks} tasks, for which {idle_requests} requests were made"),
    ("placement", "{node_moves} moves between nodes, {needless_moves} of them needless"),
    ("apart", "checker {checker_cores} cores, stand-ins {stand_in_cores}"),
    (
        "sizes",
        "state {state_bytes}, rows in memory {row_memory_bytes}, resident {peak_rss_bytes} (state is {state_to_rss} times that)",
    ),
    (
        "trees",
        "at most {max_runs} runs, write amplification {write_amplification}, metadata {index_filter_bytes_per_row} bytes a row",
    ),
    (
        "storage",
        "{stored_bytes}, {gets_per_s} GET/s (peak {peak_gets_per_s}), {puts_per_s} PUT/s, ${request_usd_per_month} a month",
    ),
];

const TITLE: &str = "{scenario} at scale {scale}, seed {seed}: \
    {tasks} tasks, {workers} workers, {nodes} nodes, {seconds} s";

impl Report {
    /// The few lines that say whether all went well.
    pub fn brief(&self) -> String {
        self.lines(&BRIEF)
    }

    pub(super) fn title(&self) -> String {
        self.fill(TITLE).expect("every report has these fields")
    }

    fn lines(&self, lines: &[Line]) -> String {
        let line = |(label, text): &Line| Some(format!("  {label:<10} {}\n", self.fill(text)?));
        lines.iter().filter_map(line).collect()
    }

    fn fill(&self, template: &str) -> Option<String> {
        let mut parts = template.split(['{', '}']);
        let mut text = parts.next()?.to_owned();
        while let Some((name, after)) = parts.next().zip(parts.next()) {
            let value = self.fields.get(name)?;
            text += &match (value.as_str(), value.as_f64()) {
                (Some(word), _) => word.to_owned(),
                (_, Some(number)) if name != "seed" => show(name, number),
                _ => value.to_string(),
            };
            text += after;
        }
        Some(text)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}\n{}{}", self.title(), self.brief(), self.lines(DETAIL))?;
        f.write_str(&tasks::text(&self.fields))?;
        write!(f, "{}{}", self.time_table, self.rounds)?;
        if !self.judgements.is_empty() {
            writeln!(f, "targets")?;
        }
        self.judgements.iter().try_for_each(|judgement| writeln!(f, "  {judgement}"))?;
        writeln!(f, "notes")?;
        self.notes.iter().try_for_each(|note| writeln!(f, "  {note}"))
    }
}

impl fmt::Display for Judgement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = match self.met() {
            Some(true) => "met",
            Some(false) => "MISSED",
            None => "unknown",
        };
        let target = match self.target {
            Target::AtLeast(limit) => format!("at least {}", show(&self.field, limit)),
            Target::AtMost(limit) => format!("at most {}", show(&self.field, limit)),
        };
        let measured = self.measured.map_or("not measured".into(), |one| show(&self.field, one));
        write!(f, "{verdict:<10} {:<28} {measured:>12}   {target}", self.field)
    }
}

/// A field's value: a size with its unit, and any other number with three digits or more.
pub(super) fn show(name: &str, number: f64) -> String {
    if name.ends_with("_bytes") && number >= 0.0 {
        return ByteSize(number as u64).display().si().to_string();
    }
    significant(number)
}

pub(super) fn significant(number: f64) -> String {
    let decimals = (2.0 - number.abs().log10().floor()).clamp(0.0, 9.0) as usize;
    let text = format!("{number:.decimals$}");
    if decimals == 0 { text } else { text.trim_end_matches('0').trim_end_matches('.').into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_keep_three_digits_and_no_trailing_zeros() {
        let shown = [0.0, 0.000_123_4, 0.05, 8.0, 9.996, 10.04, 250.0, 505_100.4].map(significant);
        assert_eq!(shown, ["0", "0.000123", "0.05", "8", "10", "10", "250", "505100"]);
    }
}
