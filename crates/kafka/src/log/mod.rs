//! A [`KafkaLog`](crate::KafkaLog) looks topics up, and reads changelogs as rows.
//!
//! `checkpoints` records when a store last caught up, since log compaction removes old tombstones.

pub(crate) mod bounds;
pub(crate) mod checkpoints;
pub(crate) mod consumer_pool;
pub(crate) mod elections;
pub(crate) mod headers;
pub(crate) mod holes;
pub(crate) mod kafka_log;
pub(crate) mod segments;
pub(crate) mod topic_admin;
pub(crate) mod topic_settings;
