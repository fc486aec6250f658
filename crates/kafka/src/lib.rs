//! Kafka topics as Tidemark's changelogs.
//!
//! A [`KafkaLog`] reads the changelogs of Kafka Streams jobs as rows (`log`, `store_format`), and writes those of
//! jobs that use the Rust client, with their input `positions`. An [`Importer`] fills the store from them. A named
//! snapshot gets its `cut` here, and a `clone` or a `split` its topics, offsets and rows.

mod changelog;
mod clone;
mod connection;
mod constants;
mod cut;
mod import;
mod log;
mod positions;
mod split;
mod store_format;

pub use crate::clone::offsets::{IfUndeclared, input_of_clone};
pub use crate::clone::plan::ClonePlan;
pub use crate::clone::topics::CloneLogs;
pub use crate::connection::config::KafkaConfig;
pub use crate::cut::pause::TaskLinks;
pub use crate::cut::standstill::Standstill;
pub use crate::import::importer::{Importer, Outcome, Progress};
pub use crate::import::topic_discovery::{Source, Wanted};
pub use crate::log::kafka_log::KafkaLog;
pub use crate::positions::admin::{ChangelogState, JobPositions, PositionAnswer, TaskPosition};
pub use crate::split::plan::SplitPlan;
pub use crate::split::run::SplitProgress;
pub use crate::split::share::Share;
pub use crate::split::switch::Awaited;
pub use crate::store_format::StoreFormat;
