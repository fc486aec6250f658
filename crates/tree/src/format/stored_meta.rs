//! A [`PartitionMeta`] as a manifest stores it.

use bytes::Bytes;
use prost::Message;
use tidemark_protocol::{
    Ceiling, ChangelogId, Epoch, Family, Incarnation, LogEpoch, Offset, Settings, SnapshotId,
    Timestamp, wire,
};

use super::manifest::MALFORMED;
use super::partition_meta::{PartitionMeta, Replay};
use crate::error::Problem;

#[derive(Message)]
pub(super) struct StoredMeta {
    #[prost(uint64, tag = 1)]
    incarnation: u64,
    #[prost(bool, tag = 2)]
    dropped: bool,
    #[prost(uint64, tag = 3)]
    epoch: u64,
    #[prost(uint64, optional, tag = 4)]
    log_epoch: Option<u64>,
    #[prost(bool, tag = 5)]
    owned: bool,
    #[prost(bytes = "bytes", tag = 6)]
    changelog: Bytes,
    #[prost(uint64, tag = 7)]
    retention_ms: u64,
    #[prost(uint32, tag = 8)]
    prefix_bytes: u32,
    #[prost(uint64, tag = 9)]
    pub(super) offset: u64,
    #[prost(uint64, tag = 10)]
    stream_time: u64,
    #[prost(uint64, tag = 11)]
    ready_at: u64,
    #[prost(bool, tag = 12)]
    escaped_prefix: bool,
    #[prost(message, optional, tag = 13)]
    ceiling: Option<wire::Ceiling>,
    #[prost(fixed64, tag = 14)]
    store_id: u64,
    #[prost(uint64, tag = 15)]
    replay_start: u64,
    #[prost(uint64, optional, tag = 16)]
    replay_end: Option<u64>,
    #[prost(bool, tag = 17)]
    is_put_back: bool,
    #[prost(uint64, tag = 18)]
    compacted_until: u64,
    #[prost(bool, tag = 19)]
    expects_no_marker: bool,
    #[prost(uint64, tag = 20)]
    log_start: u64,
    #[prost(bool, tag = 24)]
    without_log: bool,
    #[prost(uint64, tag = 25)]
    expired_before: u64,
    #[prost(fixed64, tag = 26)]
    opened_at_snapshot: u64,
    #[prost(fixed64, tag = 27)]
    last_snapshot: u64,
    #[prost(bool, tag = 21)]
    expects_marker: bool,
    #[prost(bool, tag = 28)]
    has_streams_rows: bool,
    #[prost(bytes = "bytes", tag = 29)]
    topology: Bytes,
    #[prost(uint64, optional, tag = 30)]
    covered_from: Option<u64>,
    #[prost(uint64, tag = 31)]
    copied_back_at: u64,
    #[prost(uint64, tag = 33)]
    catch_up_end: u64,
    /// A [`wire::Family`]. It is decoded only if it is short, since nobody has counted its members.
    #[prost(bytes = "vec", optional, tag = 40)]
    family: Option<Vec<u8>>,
    #[prost(uint64, optional, tag = 41)]
    dropped_members_id: Option<u64>,
}

impl StoredMeta {
    pub fn new(meta: PartitionMeta) -> Self {
        let (prefix_bytes, escaped_prefix) = meta.settings.prefix.to_fields();
        Self {
            incarnation: meta.incarnation.0,
            store_id: meta.store_id,
            dropped: meta.dropped,
            dropped_members_id: meta.dropped_members_id,
            epoch: meta.epoch.0,
            log_epoch: meta.log_epoch.map(|epoch| epoch.0),
            owned: meta.owned,
            changelog: meta.changelog.bytes().clone(),
            retention_ms: meta.settings.retention_ms,
            prefix_bytes,
            escaped_prefix,
            family: meta.settings.family.as_ref().map(|it| it.to_wire().encode_to_vec()),
            offset: meta.offset.0,
            log_start: meta.log_start.0,
            covered_from: meta.covered_from.map(|offset| offset.0),
            stream_time: meta.stream_time.0,
            expects_marker: meta.expects_marker == Some(true),
            expects_no_marker: meta.expects_marker == Some(false),
            ready_at: meta.ready_at.0,
            catch_up_end: meta.catch_up_end.0,
            ceiling: meta.ceiling.map(Ceiling::into),
            replay_start: meta.replay.map_or(0, |replay| replay.start.0),
            replay_end: meta.replay.map(|replay| replay.end.0),
            copied_back_at: meta.copied_back_at.0,
            is_put_back: meta.is_put_back,
            compacted_until: meta.compacted_until.0,
            without_log: meta.without_log,
            has_streams_rows: meta.has_streams_rows,
            topology: meta.topology,
            expired_before: meta.expired_before.0,
            opened_at_snapshot: SnapshotId::number_or_zero(meta.opened_at_snapshot),
            last_snapshot: SnapshotId::number_or_zero(meta.last_snapshot),
        }
    }

    pub fn parse(self) -> Result<PartitionMeta, Problem> {
        Ok(PartitionMeta {
            incarnation: Incarnation(self.incarnation),
            store_id: self.store_id,
            dropped: self.dropped,
            dropped_members_id: self.dropped_members_id,
            epoch: Epoch(self.epoch),
            log_epoch: self.log_epoch.map(LogEpoch),
            owned: self.owned,
            changelog: ChangelogId::new(&self.changelog).map_err(|_| MALFORMED)?,
            settings: Settings::check(&wire::Settings {
                retention_ms: self.retention_ms,
                prefix_bytes: self.prefix_bytes,
                escaped_prefix: self.escaped_prefix,
                without_log: self.without_log,
                family: self.family.as_deref().map(parse_family).transpose()?,
            })
            .map_err(|_| MALFORMED)?,
            offset: Offset(self.offset),
            log_start: Offset(self.log_start),
            covered_from: self.covered_from.map(Offset),
            stream_time: Timestamp(self.stream_time),
            expects_marker: (self.expects_marker || self.expects_no_marker)
                .then_some(!self.expects_no_marker),
            ready_at: Offset(self.ready_at),
            catch_up_end: Offset(self.catch_up_end),
            ceiling: self.ceiling.map(Ceiling::from),
            replay: (self.replay_end)
                .map(|end| Replay { start: Offset(self.replay_start), end: Offset(end) }),
            copied_back_at: Offset(self.copied_back_at),
            is_put_back: self.is_put_back,
            compacted_until: Offset(self.compacted_until),
            without_log: self.without_log,
            has_streams_rows: self.has_streams_rows,
            // A copy, so that the manifest's bytes are freed.
            topology: Bytes::copy_from_slice(&self.topology),
            expired_before: Timestamp(self.expired_before),
            opened_at_snapshot: SnapshotId::new(self.opened_at_snapshot),
            last_snapshot: SnapshotId::new(self.last_snapshot),
        })
    }
}

fn parse_family(bytes: &[u8]) -> Result<wire::Family, Problem> {
    const MAX_MEMBER_BYTES: usize = 32;
    let is_short = bytes.len() <= Family::MAX_MEMBERS * MAX_MEMBER_BYTES;
    is_short.then(|| wire::Family::decode(bytes).ok()).flatten().ok_or(MALFORMED)
}
