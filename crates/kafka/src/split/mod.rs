//! What `tidemark split` does: a new job gets twice the partitions of a Kafka Streams job, with all its state.
//!
//! The `plan` is checked first. Each `copier` then divides rows by their store's `rules`, from a snapshot and from
//! the changelogs' later records, into the new changelogs, which `fill` the new stores. It records its `steps` in
//! the same transactions. Once the job has stopped and its inputs have grown, the `switch` sets the new offsets.
//! Until then the mark in each new changelog keeps the new job from starting. `run` has that order.
//! Several commands may each take a `share` of the copiers.

mod copier;
mod fill;
pub(crate) mod plan;
mod rules;
pub(crate) mod run;
pub(crate) mod share;
mod steps;
pub(crate) mod switch;
