//! What a replica should load before reads ask for it, and loading it.
//!
//! Each replica's `warmer` has its role, `plan` says what that calls for, and the node's `executor`
//! does the work. Downloads that fill the disk cache wait for the `fill_budget`.
//! The `refill_loop` makes up for lost files, and a `heat_report` tells a follower with a small disk
//! which chunks to keep. The primary's
//! `image_uploader` saves the row cache for its successors. Without a disk cache, the
//! `prefill_loop` fills the row caches that reads keep missing, and the `turn_loop` brings evicted images back.

mod executor;
mod fill_budget;
mod heat_report;
mod image_uploader;
mod plan;
mod prefill_loop;
mod refill_loop;
mod turn_loop;
mod warmer;

pub(crate) use self::executor::{Lane, Lanes};
pub(crate) use self::fill_budget::FillBudget;
pub use self::heat_report::HeatReporter;
pub(crate) use self::image_uploader::ImageUploader;
pub(crate) use self::plan::Role;
pub(crate) use self::prefill_loop::prefill_loop;
pub(crate) use self::refill_loop::refill_loop;
pub(crate) use self::turn_loop::turn_loop;
pub(crate) use self::warmer::{Warmer, Warmers};
