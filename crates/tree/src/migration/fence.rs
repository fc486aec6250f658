//! The high-water mark of a partition's generations and epochs.
//!
//! The manifest has them too, but an operator could copy an older one back. So formats 1 to 3 also keep them in an
//! object of their own, and the migration goes on from whichever is higher.

use bytes::Bytes;
use prost::Message;
use tidemark_protocol::{ChangelogId, Epoch, Generation, Incarnation, LogEpoch, Offset};

use crate::format::{Claim, Lineage, PartitionMeta, Replay, encode_with_checksum, verify_checksum};

const SEED: u32 = u32::from_le_bytes(*b"fenc");

#[derive(Default)]
pub struct Fence {
    pub generation: Generation,
    pub epoch: Epoch,
    log_epoch: Option<LogEpoch>,
    owned: bool,
    pub changelog: Bytes,
    /// Of that changelog. A backup does not know of log compaction that came after it.
    compacted_until: Offset,
    /// See [`PartitionMeta::rows_from`]. An empty backup does not know of the rows that came after it.
    pub rows_from: Option<(Incarnation, Offset)>,
    /// That of the primary whose epoch it has.
    pub lineage: Lineage,
    /// A version that this primary has committed, if an attempt at an earlier one may be on its way. Or 0.
    pub version: u64,
}

#[derive(Message)]
struct StoredFence {
    #[prost(uint64, tag = 1)]
    generation: u64,
    #[prost(uint64, tag = 2)]
    epoch: u64,
    #[prost(uint64, optional, tag = 3)]
    log_epoch: Option<u64>,
    #[prost(bool, tag = 4)]
    owned: bool,
    #[prost(bytes = "bytes", tag = 5)]
    changelog: Bytes,
    /// Lets a writer whose response was lost tell its own write from a rival's.
    #[prost(fixed64, tag = 6)]
    nonce: u64,
    #[prost(message, repeated, tag = 7)]
    claims: Vec<Claim>,
    #[prost(uint64, tag = 8)]
    version: u64,
    #[prost(uint64, tag = 9)]
    compacted_until: u64,
    #[prost(uint64, optional, tag = 10)]
    rows_from: Option<u64>,
    #[prost(uint64, tag = 11)]
    incarnation: u64,
}

impl Fence {
    pub fn with_generation(self, generation: Generation) -> Self {
        Self { generation, ..self }
    }

    /// `meta`, from a manifest of `generation` and `lineage`, with its epochs raised past all that this fence has
    /// seen.
    ///
    /// The fence is also ahead if an open or a drop wrote it, and then failed to write the
    /// manifest. Raising then fences only an owner that was about to be fenced, and the open may be
    /// sent again. A manifest of a later generation has already been raised, or never saw that
    /// write, so it ignores the fence. But not if the fence is of another history.
    pub fn raise(
        &self,
        (generation, lineage): (Generation, &Lineage),
        mut meta: Option<PartitionMeta>,
    ) -> Option<PartitionMeta> {
        let epoch = meta.as_ref().map_or(Epoch::ZERO, |meta| meta.epoch);
        let is_past = self.generation < generation && lineage.descends_from(&self.lineage);
        if let Some(meta) = meta.as_mut().filter(|_| !is_past) {
            if *meta.changelog.bytes() == self.changelog {
                meta.compacted_until = meta.compacted_until.max(self.compacted_until);
            }
            meta.replay = meta.replay.or(self.replay_for(meta));
        }
        if is_past || self.epoch <= epoch {
            return meta;
        }
        let mut meta = meta.unwrap_or(PartitionMeta { dropped: true, ..PartitionMeta::default() });
        meta.epoch = self.epoch.next();
        if !meta.exists() {
            // A tombstone refuses its own log epoch too.
            let refused = |last: LogEpoch| last.0.checked_sub(self.owned.into()).map(LogEpoch);
            meta.log_epoch = self.log_epoch.and_then(refused);
            if *meta.changelog.bytes() != self.changelog {
                (meta.ceiling, meta.compacted_until) = (None, self.compacted_until);
            }
            meta.changelog = ChangelogId::new(&self.changelog).unwrap_or_default();
        } else if *meta.changelog.bytes() == self.changelog {
            meta.log_epoch = meta.log_epoch.max(self.log_epoch);
            meta.owned |= self.owned;
        }
        Some(meta)
    }

    /// Unlike a new store, a backup without rows may not begin wherever the log starts.
    fn replay_for(&self, meta: &PartitionMeta) -> Option<Replay> {
        let (incarnation, start) = self.rows_from?;
        // A fence that is behind `meta` may be from before a drop.
        if (self.epoch, incarnation) < (meta.epoch, meta.incarnation) || meta.rows_from().is_some()
        {
            return None;
        }
        if !meta.exists() {
            return Some(Replay::to_log_end(start));
        }
        let is_same_log = *meta.changelog.bytes() == self.changelog;
        is_same_log.then_some(Replay { start, end: start.max(Offset(1)) })
    }

    pub fn encode(&self, nonce: u64) -> Bytes {
        let stored = StoredFence {
            generation: self.generation.0,
            epoch: self.epoch.0,
            log_epoch: self.log_epoch.map(|epoch| epoch.0),
            owned: self.owned,
            changelog: self.changelog.clone(),
            nonce,
            claims: self.lineage.clone().into_claims(),
            version: self.version,
            compacted_until: self.compacted_until.0,
            rows_from: self.rows_from.map(|(_, start)| start.0),
            incarnation: self.rows_from.map_or(0, |(incarnation, _)| incarnation.0),
        };
        encode_with_checksum(&stored, SEED)
    }

    /// `None` if it is corrupt.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let stored = StoredFence::decode(verify_checksum(bytes, SEED).ok()?).ok()?;
        Some(Self {
            generation: Generation(stored.generation),
            epoch: Epoch(stored.epoch),
            log_epoch: stored.log_epoch.map(LogEpoch),
            owned: stored.owned,
            changelog: stored.changelog,
            lineage: Lineage::parse(stored.claims, Generation(stored.generation)),
            version: stored.version,
            compacted_until: Offset(stored.compacted_until),
            rows_from: stored.rows_from.map(|it| (Incarnation(stored.incarnation), Offset(it))),
        })
    }
}
