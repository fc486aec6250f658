//! The promises hold on a few hundred seeds, and those seeds reach the situations that matter.

use tidemark_sim::{
    Batch, FIRST_BACKUP_SEED, FIRST_FAMILY_SEED, FIRST_FILTER_SEED, FIRST_HALF_WORKING_SEED,
    FIRST_SLOW_STORAGE_SEED, FIRST_SNAPSHOT_SEED, FIRST_STREAM_SEED, FIRST_TRIM_SEED,
    FIRST_UPGRADE_SEED, run,
};

const SEEDS: u64 = 500;
const STREAM_SEEDS: u64 = 100;
const TRIM_SEEDS: u64 = 60;
const SNAPSHOT_SEEDS: u64 = 60;
const BACKUP_SEEDS: u64 = 40;
const FILTER_SEEDS: u64 = 60;
const FAMILY_SEEDS: u64 = 48;
const UPGRADE_SEEDS: u64 = 40;
const HALF_WORKING_SEEDS: u64 = 80;
const SLOW_STORAGE_SEEDS: u64 = 20;

/// Seeds that once failed; `journal/simulation.md` says how. Any new message changes their stories, so they guard
/// no fix: its directed test and its mutant do.
const REGRESSIONS: &[u64] = &[
    9120,
    1_110_001_619,
    1_110_004_538,
    187,
    436,
    4241,
    28,
    494,
    699,
    1979,
    5206,
    8991,
    103,
    1930,
    81_053_808,
    81_053_228,
    105_004_316,
    8_102_195,
    8_102_622,
    8_103_719,
    1_020_012_196,
    1_130_010_546,
    1_204_043_745,
    1_000_001_062_253,
    1_000_001_072_029,
    1_000_001_072_429,
    1_000_001_072_514,
    1_000_001_075_618,
    2_000_000_000_600,
    2_000_000_000_935,
    2_000_000_700_091,
    2_000_000_701_016,
    2_000_000_702_241,
    2_000_000_806_318,
    2_000_008_000_154,
    2_000_077_000_138,
    4_000_077_000_049,
];

/// If a change to the store or the workload makes one of these unreachable, passing means less.
const SITUATIONS: &[&str] = &[
    "abort",
    "answer lost",
    "answer overtaken by the floor",
    "bucket copy synced under its node",
    "corrupt hot set read",
    "corrupt object named",
    "idle task not prewarmed",
    "drain finished",
    "dropped store's file left by a crash",
    "dropped store's file left by a drain",
    "durable state audited",
    "file deleted",
    "flush beside another",
    "GET hedged",
    "move target warm",
    "primary slow but alive",
    "primary stopped before a delete",
    "primary stopped before a manifest write",
    "primary stopped in a compaction",
    "primary stopped with a compaction half done",
    "primary without its filters",
    "hot set loaded",
    "young run in memory",
    "hot set read",
    "hot set saved",
    "idle owner lost its primary",
    "idle store's orphan left by a restart",
    "compaction",
    "disk pressure compaction",
    "compaction half done",
    "millisecond blocked on a full tail",
    "move waits for its move target",
    "open cancelled",
    "external read",
    "owner read",
    "owner's page ends among dead rows",
    "part of a segment accepted",
    "pipelined commit",
    "read cancelled",
    "read from a pinned view",
    "read from disk",
    "read from a partly cached file",
    "read sent to the standby",
    "replay",
    "request carried out late",
    "scan's page ends among dead rows",
    "segment sent again",
    "silent stream given up",
    "spill to disk",
    "stale segment at an old primary",
    "stale segment at the right offset",
    "standby still downloading",
    "standby without a disk cache",
    "store dropped in a bucket copy",
    "store dropped under a stopped primary",
    "store filled in a bucket copy",
    "store made again",
    "store rebuilt",
    "store verified",
    "takeover",
    "tree at its cap of runs",
    "both copies of a head corrupt",
    "both copies of a head missing",
    "bundle after its seal",
    "live member sealed",
    "bundle damaged through a restart",
    "bundle deleted",
    "bundle with a slot that is lent",
    "copy of a bundle damaged",
    "deleted bundles brought back",
    "member cut off from its lease alone",
    "piece copied",
    "placement replaced under sleeping nodes",
    "seal lost",
    "BUSY",
    "WRONG_CLUSTER",
    "WRONG_OFFSET",
];

const STREAM_SITUATIONS: &[&str] = &[
    "appends aborted",
    "batch answered in part",
    "batch cancelled",
    "compaction",
    "leap of stream time aborted",
    "memory ledger overdrawn",
    "owner's page ends among dead rows",
    "prefetch disturbed",
    "queue polled",
    "read from disk",
    "takeover",
    "transaction full",
];

const TRIM_SITUATIONS: &[&str] =
    &["log trimmed ahead of a replay", "store put back", "store rebuilt from a trimmed log"];

const SNAPSHOT_SITUATIONS: &[&str] = &[
    "file kept only by a snapshot",
    "open at a released snapshot refused",
    "open at a snapshot",
    "open at empty",
    "read at a snapshot",
    "read at the last complete snapshot",
    "retention made longer",
    "snapshot after its segment",
    "snapshot kept through a drop",
    "snapshot released",
    "snapshot released by a drop",
    "snapshot update that waited for a flush",
    "snapshot with a segment",
    "takeover",
];

const BACKUP_SITUATIONS: &[&str] = &[
    "backup made",
    "clone made",
    "named snapshot at rest",
    "named snapshot by its owner",
    "restore by a copy",
    "restore in place",
    "snapshot command interrupted",
    "store put back",
    "takeover",
];

const FILTER_SITUATIONS: &[&str] = &[
    "abort",
    "get answered by the owner's filter",
    "open at a snapshot",
    "owner's filter loaded",
    "owner's filter too large for its cache",
    "store made again",
    "takeover",
];

const FAMILY_SITUATIONS: &[&str] = &[
    "backup made",
    "batch answered in part",
    "batch cancelled",
    "compaction",
    "external read",
    "leap of stream time aborted",
    "member's retention made longer",
    "read at a snapshot",
    "read of a family's member",
    "takeover",
];

const UPGRADE_SITUATIONS: &[&str] = &[
    "old manifest copied back",
    "old node commits ahead of the migration",
    "old node meets a frozen manifest",
    "old node meets a later spare",
];

const HALF_WORKING_SITUATIONS: &[&str] = &[
    "node found unreachable",
    "node's storage found failing",
    "node's uploads found failing",
    "node found slow",
    "node's disk found slow",
    "request relayed",
];

/// No seed of the `count` from `first` on may fail, and together they must reach the `situations`.
fn assert_sound(first: u64, count: u64, situations: impl Iterator<Item = &'static str>) {
    let batch = Batch::run(first..first + count, 2, 5, |_| ());
    let failures: Vec<_> = batch.failures.iter().map(|it| (it.seed, &it.violation)).collect();
    assert!(failures.is_empty(), "`tidemark-sim replay SEED` tells the story of {failures:#?}");
    for situation in situations {
        assert!(batch.counts.get(situation) > Some(&0), "never reached: {situation}");
    }
}

#[test]
fn no_seed_breaks_a_promise_and_the_rare_situations_are_reached() {
    assert_sound(0, SEEDS, SITUATIONS.iter().copied().chain(tidemark_sim::fault_names()));
}

#[test]
fn no_seed_of_a_stream_job_breaks_a_promise() {
    assert_sound(FIRST_STREAM_SEED, STREAM_SEEDS, STREAM_SITUATIONS.iter().copied());
}

#[test]
fn no_seed_loses_a_row_to_a_trim_during_a_replay() {
    assert_sound(FIRST_TRIM_SEED, TRIM_SEEDS, TRIM_SITUATIONS.iter().copied());
}

#[test]
fn no_seed_loses_changes_or_leaks_a_snapshot() {
    assert_sound(FIRST_SNAPSHOT_SEED, SNAPSHOT_SEEDS, SNAPSHOT_SITUATIONS.iter().copied());
}

#[test]
fn no_seed_has_a_wrong_named_snapshot_backup_restore_or_clone() {
    assert_sound(FIRST_BACKUP_SEED, BACKUP_SEEDS, BACKUP_SITUATIONS.iter().copied());
}

#[test]
fn no_seed_has_an_owners_filter_hide_a_row() {
    assert_sound(FIRST_FILTER_SEED, FILTER_SEEDS, FILTER_SITUATIONS.iter().copied());
}

#[test]
fn no_seed_with_a_family_breaks_a_promise() {
    assert_sound(FIRST_FAMILY_SEED, FAMILY_SEEDS, FAMILY_SITUATIONS.iter().copied());
}

#[test]
fn no_seed_with_a_migration_breaks_a_promise() {
    assert_sound(FIRST_UPGRADE_SEED, UPGRADE_SEEDS, UPGRADE_SITUATIONS.iter().copied());
}

#[test]
fn no_seed_with_slow_or_unreachable_nodes_breaks_a_promise() {
    let situations = HALF_WORKING_SITUATIONS.iter().copied();
    assert_sound(FIRST_HALF_WORKING_SEED, HALF_WORKING_SEEDS, situations);
}

#[test]
fn no_seed_with_a_node_whose_storage_is_slow_breaks_a_promise() {
    let situations = ["node's storage found slow"].into_iter();
    assert_sound(FIRST_SLOW_STORAGE_SEED, SLOW_STORAGE_SEEDS, situations);
}

#[test]
fn seeds_that_once_failed_pass() {
    for &seed in REGRESSIONS {
        assert_eq!(run(seed).violation, None, "seed {seed}");
    }
}
