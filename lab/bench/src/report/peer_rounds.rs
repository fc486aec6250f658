//! The report of a comparison with a peer.

use std::fmt::Write;

use serde_json::Value;
use tidemark_peers::Peer;

use super::Report;
use super::summary::show;

/// What both sides measure in the same way.
const COMPARED: [&str; 15] = [
    "payments_per_core_s",
    "net_payments_per_core_s",
    "payments_per_s",
    "read_p50_ms",
    "read_p99_ms",
    "read_p999_ms",
    "control_p99_ms",
    "commit_p99_ms",
    "row_memory_bytes",
    "peak_rss_bytes",
    "write_amplification",
    "gets_per_s",
    "puts_per_s",
    "reads_checked",
    "rows_checked",
];

/// One run of each side.
pub(crate) struct Round {
    pub ours: Report,
    pub peer: Report,
}

impl Round {
    fn ratio(&self) -> f64 {
        let per_core = |side: &Report| side.number("payments_per_core_s").unwrap_or(f64::NAN);
        per_core(&self.ours) / per_core(&self.peer)
    }
}

impl Report {
    /// Tidemark's report of the round with the median ratio, or the worse of two such. The peer's
    /// figures for that round are added, and lists with those of every round.
    pub(crate) fn of_rounds(peer: Peer, mut rounds: Vec<Round>, notes: Vec<String>) -> Self {
        let mut lists = vec![("peer_ratio".to_owned(), rounds.iter().map(Round::ratio).collect())];
        for name in COMPARED {
            let ours: Value = rounds.iter().map(|round| round.ours.number(name)).collect();
            let theirs: Value = rounds.iter().map(|round| round.peer.number(name)).collect();
            lists.extend([(name.to_owned(), ours), (format!("peer_{name}"), theirs)]);
        }
        let table = table(peer, &rounds);
        rounds.sort_by(|one, other| one.ratio().total_cmp(&other.ratio()));
        let median = rounds.swap_remove((rounds.len() - 1) / 2);
        let (ratio, mut report) = (median.ratio(), median.ours);
        report.fields.set("peer", peer.to_string());
        report.fields.set("peer_ratio", ratio);
        report.fields.set(&format!("{peer}_ratio"), ratio);
        for name in COMPARED.into_iter().chain(["memory_budget_bytes", "row_cache_share"]) {
            report.fields.set(&format!("peer_{name}"), median.peer.fields.get(name).cloned());
        }
        for (name, list) in lists {
            report.fields.set(&format!("{name}_by_round"), list);
        }
        report.notes.extend(notes);
        report.rounds = table;
        report.judge();
        report
    }
}

/// Two columns for each round.
fn table(peer: Peer, rounds: &[Round]) -> String {
    let mut table = String::new();
    let mut line = |label: &str, cells: &dyn Fn(&Round) -> [String; 2]| {
        let pairs = rounds.iter().map(cells).map(|[ours, peer]| format!("  {ours:>10} {peer:>10}"));
        _ = writeln!(table, "{label:<26}{}", pairs.collect::<String>());
    };
    line("rounds", &|_| ["tidemark".into(), peer.to_string()]);
    line("  ratio", &|round| [show("ratio", round.ratio()), String::new()]);
    for name in COMPARED {
        let cell = |side: &Report| side.number(name).map_or("-".into(), |one| show(name, one));
        line(&format!("  {name}"), &|round| [cell(&round.ours), cell(&round.peer)]);
    }
    table
}
