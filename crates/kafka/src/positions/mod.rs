//! The transactions of jobs that use the Rust client (`producer`), and their input positions (`saved`).
//!
//! `last_deletes` keeps a changelog's stream time. By the `commit_links` of its records, `torn_transactions` finds a
//! commit that Kafka has applied only in part.

pub(crate) mod admin;
pub(crate) mod commit_links;
pub(crate) mod earlier;
pub(crate) mod last_deletes;
pub(crate) mod producer;
pub(crate) mod producer_events;
pub(crate) mod rules;
pub(crate) mod saved;
pub(crate) mod skipped_records;
pub(crate) mod torn_transactions;
pub(crate) mod transactions;
pub(crate) mod upgrade;
