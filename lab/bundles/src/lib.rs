//! A model of *bundles*, the design in which a node commits all its partitions together. journal/bundles.md
//! describes it. The model checker tries every order of steps within a scenario's bounds.
//!
//! The protocol's other rules need only this of a commit: once it has been confirmed, every later primary starts
//! from a state that includes it, and can read that state's files. There are no clocks. So the planner may depose a
//! member at any moment, the member runs on as a zombie, and a PUT may land at any later time. A member that takes no
//! further step has been killed.
//!
//! The `world` is the state. `member`, `planner`, `faults` and `migration` have the steps, `deletion` says what may
//! be deleted, and `reader` what a new primary finds. `checker` holds each of the `scenarios` to the promises.

mod checker;
mod deletion;
mod faults;
mod member;
mod migration;
mod planner;
mod reader;
mod rules;
mod scenarios;
mod world;

pub use crate::checker::{Design, Outcome};
pub use crate::rules::{Promise, Rule};
pub use crate::scenarios::{SCENARIOS, Scenario};
