//! The words that all of Tidemark shares, and the gRPC schema.

mod activity;
mod ceiling;
mod codec;
mod counters;
mod health;
mod names;
mod page;
mod prefix;
mod range;
mod records;
mod refusal;
mod settings;

pub use crate::ceiling::Ceiling;
pub use crate::codec::Parcel;
pub use crate::counters::{Epoch, Generation, Incarnation, LogEpoch, Offset, Timestamp};
pub use crate::names::{ChangelogId, Name, PartitionId, TaskId};
pub use crate::page::{Page, lay_over};
pub use crate::prefix::Prefix;
pub use crate::range::{Direction, KeyRange};
pub use crate::records::{Record, Records, RecordsBuilder, Segment, check_key};
pub use crate::refusal::{Invalid, Reason, Refusal};
pub use crate::settings::Settings;

/// The messages and the service of `proto/tidemark/v1/tidemark.proto`.
#[allow(missing_docs, clippy::all, clippy::pedantic)]
pub mod wire {
    tonic::include_proto!("tidemark.v1");
}

/// The same schema as an encoded `FileDescriptorSet`, for reflection.
pub const SCHEMA: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/schema.bin"));

/// The longest key.
pub const MAX_KEY_BYTES: usize = 16 << 10;
/// The longest value.
pub const MAX_VALUE_BYTES: usize = 8 << 20;
/// A request, a reply or a batch of either stops growing once it is this large.
pub const TARGET_MESSAGE_BYTES: usize = 1 << 20;
/// The largest gRPC message: room for a full batch, a full reply and the largest row on top.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// The most requests, stores, keys and ranges in one gRPC message, all together.
pub const MAX_ENTRIES_PER_MESSAGE: usize = 128 << 10;
/// The most keys and ranges in one read, all its stores together.
pub const MAX_READS_PER_REQUEST: usize = 4096;
