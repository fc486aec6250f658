//! A short run of every target, and proof that a round can fail.

use tidemark_fuzz::{TARGETS, Target, Totals};

#[test]
fn every_target_survives_a_short_run_that_reaches_behind_its_decoder() {
    for target in TARGETS {
        let mut totals = Totals::default();
        for seed in 0..target.rounds.div_ceil(500) {
            totals += target.round(seed).unwrap_or_else(|| panic!("{} --seed {seed}", target.name));
        }
        assert!(totals.accepted * 100 >= totals.inputs, "{}: {totals:?}", target.name);
    }
}

/// Its input 327 is 8,193 requests to verify a partition, which once took 90 MB.
#[test]
fn a_round_that_once_failed_passes() {
    assert!(TARGETS.iter().find(|it| it.name == "request").unwrap().round(1991).is_some());
}

#[test]
fn a_round_fails_on_too_much_memory_and_on_a_panic_that_nobody_waits_for() {
    static GREEDY: Target = Target {
        name: "greedy",
        round_inputs: 1,
        rounds: 1,
        limit_bytes: 1 << 20,
        run: |round| {
            while round.wants_input() {
                std::hint::black_box(vec![0u8; 2 << 20]);
            }
            Box::pin(async {})
        },
    };
    static FRAIL: Target = Target {
        name: "frail",
        run: |_| Box::pin(async { drop(tokio::spawn(async { panic!("on purpose") }).await) }),
        ..GREEDY
    };
    assert!(GREEDY.round(0).is_none() && FRAIL.round(0).is_none());
}
