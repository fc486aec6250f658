//! Kafka topics as Tidemark's changelogs.
//!
//! A [`KafkaLog`] reads the changelogs of Kafka Streams jobs as rows (`store_format`), and reads
//! and writes those of jobs that use the Rust client (`producer`), with their input
//! `positions`. An [`Importer`] fills the store from them. `checkpoints` records when a store
//! last caught up, since log compaction removes old tombstones, and `last_deletes` keeps their stream time.
//! By the `commit_links` of its records, `torn_transactions` finds a commit that Kafka has applied only in part.
//! `topic_settings` reads what brokers say of a topic, and `connection_failures` names a refused login.
//! `job_inputs` reads the input offsets for a named snapshot, and `job_cut` holds them against the `job_topology`.
//! By its `clone_plan`, a clone gets `clone_inputs`, `clone_topics` and `clone_rows`.
//! `export` gives a trimmed changelog its rows back.

mod blocking_calls;
mod changelog;
mod checkpoints;
mod clone_inputs;
mod clone_offsets;
mod clone_plan;
mod clone_positions;
mod clone_producer;
mod clone_rows;
mod clone_topics;
mod commit_links;
mod config;
mod connection_failures;
mod constants;
mod consumer_pool;
mod earlier_positions;
mod elections;
mod export;
mod group_offsets;
mod holes;
mod import;
mod job_cut;
mod job_inputs;
mod job_topology;
mod last_deletes;
mod librdkafka_ffi;
mod open_import;
mod position_admin;
mod position_rules;
mod positions;
mod producer;
mod producer_events;
mod property_names;
mod row_batch;
mod skipped_records;
mod store_format;
mod topic_discovery;
mod topic_settings;
mod torn_transactions;
mod transactions;
mod upgrade;
mod zombie_records;

pub use crate::changelog::KafkaLog;
pub use crate::clone_offsets::{IfUndeclared, input_of_clone};
pub use crate::clone_plan::ClonePlan;
pub use crate::clone_topics::CloneLogs;
pub use crate::config::KafkaConfig;
pub use crate::import::{Importer, Outcome, Progress};
pub use crate::position_admin::{ChangelogState, JobPositions, PositionAnswer, TaskPosition};
pub use crate::store_format::StoreFormat;
pub use crate::topic_discovery::{Source, Wanted};
