//! A mutation fuzzer for everything in Tidemark that decodes bytes.
//!
//! A [`Target`] builds valid inputs with the real code, mutates them (`mutation`,
//! `protobuf_mutation`), and checks the outcome. It runs in rounds, each determined by one seed. A
//! `round` fails on a wrong answer, on a panic in any of its tasks, and on an input that allocates
//! too much (`counting_allocator`).

mod counting_allocator;
mod memory_bucket;
mod mutation;
mod protobuf_mutation;
mod round;
mod targets;

pub use crate::round::{Round, Target, Totals};
pub use crate::targets::TARGETS;
