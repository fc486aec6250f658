//! The types that all of Tidemark shares, the protocol's limits, and the gRPC schema.

mod activity_totals;
mod clone_stage;
mod family;
mod format_version;
mod grpc_codec;
mod health_totals;
mod ids;
mod key_filter;
mod key_prefix;
mod key_range;
mod names;
mod packed_frame;
mod packed_read;
mod range_page;
mod read_times;
mod records;
mod refusal;
mod relay;
mod rope;
mod snapshot_id;
mod store_settings;
mod streams_rows;
mod timestamp_ceiling;
mod trouble;
mod waits;

pub use crate::clone_stage::{CloneStage, IN_FLIGHT_STORE};
pub use crate::family::{Family, Member, RangePrefix, Tag, longest_retention_ms};
pub use crate::format_version::Format;
pub use crate::grpc_codec::{Parcel, UNCOUNTED_MESSAGE_BYTES, sum_fields};
pub use crate::ids::{Epoch, Generation, Incarnation, LogEpoch, Offset, Timestamp};
pub use crate::key_filter::{CLIPPED_KEY_BYTES, FilterLayout, clip_key, key_hash};
pub use crate::key_prefix::Prefix;
pub use crate::key_range::{Direction, KeyRange, KeyRangeRef, compare_keys};
pub use crate::names::{ChangelogId, Name, PartitionId, TaskId};
pub use crate::packed_frame::{
    AnswerRef, Entry, Handle, NodeTimes, OwnerFloor, PartitionRef, ReadAt, ReadHeader, ReadRef,
};
pub use crate::packed_read::{QueryRef, RangeRef, ResultRef};
pub use crate::range_page::{Page, lay_over};
pub use crate::read_times::ReadTimeCounter;
pub use crate::records::{Record, Records, RecordsBuilder, Segment, check_bound, check_key};
pub use crate::refusal::{Invalid, Reason, Refusal};
pub use crate::rope::Rope;
pub use crate::snapshot_id::SnapshotId;
pub use crate::store_settings::Settings;
pub use crate::streams_rows::{JobRow, StreamsStore};
pub use crate::timestamp_ceiling::Ceiling;
pub use crate::waits::{Wait, Waits};

/// The messages and the service of `proto/tidemark/v1/tidemark.proto`.
#[allow(missing_docs, clippy::all, clippy::pedantic)]
pub mod wire {
    tonic::include_proto!("tidemark.v1");
    tonic::include_proto!("tidemark.v1.Tidemark");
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

/// The most snapshots that one partition may have.
pub const MAX_SNAPSHOTS: usize = 1024;
/// How much of a snapshot's file one request or reply carries.
pub const SNAPSHOT_PIECE_BYTES: usize = 4 << 20;

/// The most stores that one read may name, since each takes a view.
pub const MAX_STORES_PER_READ: usize = 256;
