//! Feeds mutated bytes to everything in Tidemark that decodes any.
//!
//! A [`Target`] builds good inputs with the real code, spoils them (`mutation`, `protobuf`), and
//! checks what comes of it. It runs in rounds, each of which follows from one seed. A `round` fails
//! on a wrong answer, on a panic in any of its tasks, and on an input that takes too much `memory`.

mod bucket;
mod memory;
mod mutation;
mod protobuf;
mod round;
mod targets;

pub use crate::round::{Round, Tally, Target};
pub use crate::targets::TARGETS;
