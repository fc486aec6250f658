//! A seed does exactly the same every time.

use std::process::Command;

use tidemark_sim::{FIRST_SNAPSHOT_SEED, run};

const SEEDS: u64 = 12;

#[test]
fn a_seed_replays_exactly_in_this_process_and_in_another() {
    assert_replays(0, SEEDS);
}

#[test]
fn a_seed_with_snapshots_replays_exactly() {
    assert_replays(FIRST_SNAPSHOT_SEED, SEEDS / 3);
}

fn assert_replays(first: u64, count: u64) {
    let other = Command::new(env!("CARGO_BIN_EXE_tidemark-sim"))
        .args(["run", "--hashes", "--threads", "2", "--seeds", &count.to_string()])
        .args(["--from", &first.to_string()])
        .output()
        .unwrap();
    let other = String::from_utf8(other.stdout).unwrap();
    let mut hashes = Vec::new();
    for seed in first..first + count {
        let outcome = run(seed);
        assert_eq!(outcome, run(seed));
        let line = format!("seed {seed} has hash {:016x}", outcome.hash);
        assert!(other.contains(&line), "here {line}, but there:\n{other}");
        assert!(!hashes.contains(&outcome.hash), "the hash tells seeds apart");
        hashes.push(outcome.hash);
    }
}
