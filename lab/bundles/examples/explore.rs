//! `explore [COMMITS [MOVES [NAME]]]` runs each scenario whose name has `NAME`, with so many more commits and moves
//! than the tests do. `explore rules` prints how a promise breaks without each rule.

use std::process::ExitCode;
use std::thread::available_parallelism;

use strum::IntoEnumIterator;
use tidemark_bundles_model::{Design, Rule, SCENARIOS, Scenario};

fn main() -> anyhow::Result<ExitCode> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let (threads, mut is_as_expected) = (available_parallelism()?.get(), true);
    if arguments == ["rules"] {
        for rule in Rule::iter() {
            let design = Design { scenario: Scenario::that_needs(rule), without: Some(rule) };
            let outcome = design.check(threads);
            println!("without {rule:?}: {outcome}");
            is_as_expected &= outcome.broken.is_some();
        }
    } else {
        let more = |index: usize| arguments.get(index).map_or(Ok(0), |it| it.parse::<u8>());
        let name = arguments.get(2).map_or("", String::as_str);
        for mut scenario in SCENARIOS.into_iter().filter(|it| it.name.contains(name)) {
            scenario.commits += more(0)?;
            scenario.moves += more(1)?;
            let outcome = Design { scenario, without: None }.check(threads);
            let Scenario { name, commits, moves, .. } = scenario;
            println!("{name}, with {commits} commits and {moves} moves: {outcome}");
            is_as_expected &= outcome.broken.is_none();
        }
    }
    Ok(if is_as_expected { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
