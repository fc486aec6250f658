//! The design keeps its promises, and needs each of its rules for that.

use strum::IntoEnumIterator;
use tidemark_bundles_model::{Design, Rule, SCENARIOS, Scenario};

/// Few, since other tests run meanwhile.
const THREADS: usize = 3;

#[test]
fn no_order_of_steps_breaks_a_promise() {
    for scenario in SCENARIOS {
        let outcome = Design { scenario, without: None }.check(THREADS);
        assert!(outcome.broken.is_none(), "{}: {outcome}", scenario.name);
        assert!(outcome.has_reached_goal, "too little can happen in {}", scenario.name);
    }
}

#[test]
fn dropping_any_one_rule_breaks_a_promise() {
    for rule in Rule::iter() {
        let design = Design { scenario: Scenario::that_needs(rule), without: Some(rule) };
        assert!(design.check(1).broken.is_some(), "nothing needs {rule:?}");
    }
}
