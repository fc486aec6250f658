//! Trees on a bucket in memory, under a paused clock.

mod model;
mod world;
