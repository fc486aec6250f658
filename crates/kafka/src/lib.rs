//! Kafka topics as Tidemark's changelogs.
//!
//! A [`KafkaLog`] reads the changelogs of Kafka Streams jobs as rows (`kind`), and reads and writes
//! those of jobs that use the Rust client (`producer`). An [`Importer`] fills the store from them,
//! and keeps a `mark` of how recently it was in step, since a compacted topic forgets its deletes.

mod calls;
mod catalog;
mod config;
mod cursor;
mod group;
mod import;
mod kind;
mod log;
mod mark;
mod native;
mod producer;

pub use crate::catalog::{Source, Wanted};
pub use crate::config::KafkaConfig;
pub use crate::import::{Importer, Outcome, Progress};
pub use crate::kind::Kind;
pub use crate::log::KafkaLog;
