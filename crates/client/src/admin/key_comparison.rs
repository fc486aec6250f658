//! Compares a store with a log that may have lost records, key by key.
//!
//! A key that has a record below the store's offset must agree with the last one. A row that has
//! none may be right all the same: its record was trimmed away, or log compaction has removed it for
//! a later one, which may be a delete that is gone too. Only where none of that is possible is such
//! a row a difference.

use futures::TryStreamExt;
use tidemark_protocol::{Offset, PartitionId, Timestamp, wire};
use xxhash_rust::xxh3::xxh3_128;

use super::verify::{HashedRow, Scope, row_hash};
use crate::checkpoint::wall_clock;
use crate::constants::{LOG_END_CHECKS, MAX_SUSPECT_KEYS};
use crate::log_checks::KeyShare;
use crate::log_reader::read_log;
use crate::shared::Shared;
use crate::{Changelog, Error, Reader};

pub(super) struct KeyComparison<'a> {
    pub(super) client: &'a Shared,
    pub(super) log: &'a dyn Changelog,
    pub(super) partition: &'a PartitionId,
    pub(super) description: &'a wire::Description,
    /// The log's start.
    pub(super) from: Offset,
}

/// What the two sides have of one key.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Sides {
    /// The row's hash.
    stored: Option<u64>,
    logged: Logged,
}

/// A key's last record below the store's offset.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Logged {
    Nothing,
    /// There is none, and the log may have lost it.
    Unknown,
    Delete,
    Put(HashedRow),
}

impl KeyComparison<'_> {
    /// `None` if a key differs. Otherwise, whether all of them could be compared.
    pub(super) async fn agrees(&self, memory_bytes: u64) -> Result<Option<bool>, Error> {
        let (mut is_complete, mut next) = (true, Some(KeyShare::first(memory_bytes)));
        while let Some(mut share) = next {
            self.keep_differences(&mut share).await?;
            let suspects = share.keys.iter().filter(|(_, sides)| sides.logged != Logged::Unknown);
            let suspects: Vec<_> =
                suspects.map(|(&key, &sides)| (key, sides)).take(MAX_SUSPECT_KEYS).collect();
            // Log compaction may remove a key's newer record after its older one was read. Then the
            // older one is gone too by now, so only a real difference shows a second time.
            if !suspects.is_empty() {
                self.keep_differences(&mut share).await?;
                if suspects.iter().any(|(key, sides)| share.keys.get(key) == Some(sides)) {
                    return Ok(None);
                }
            }
            is_complete &= share.keys.is_empty();
            next = share.next();
        }
        Ok(Some(is_complete))
    }

    /// Reads both sides anew, and leaves in `share` the keys on which they do not agree.
    async fn keep_differences(&self, share: &mut KeyShare<Sides>) -> Result<(), Error> {
        let Self { client, log, partition, description, .. } = *self;
        // Loaded first, since the owner may save one that is above the scan's offset.
        let checkpoint = log.checkpoint(partition).await?;
        let reader = Reader::new(client, partition.clone(), self.from, client.config.timeout);
        let mut scan = reader.patient().scan(log.logged_keys(partition).await?).await?;
        let scope = Scope::of_scan(client, log, partition, description).await?;
        share.keys.clear();
        while let Some(row) = scan.value.try_next().await? {
            if scope.has(&row.key) {
                let key = xxh3_128(&row.key);
                let stored = Some(row_hash(key, &row.value));
                share.insert(key, Sides { stored, logged: Logged::Nothing });
            }
        }
        self.compare_up_to(scan.offset, scope.clone(), share).await?;
        let end = self.excuse_rewritten(scan.offset, scope, share).await?;
        let retention = log.delete_retention(partition).await?;
        let was_compacted = retention.is_some() || scan.offset.0 < description.compacted_until;
        let has_all_deletes = !was_compacted
            || scan.offset >= end
            || checkpoint.is_some_and(|checkpoint| {
                let (store, now) = (description.into(), wall_clock(&client.env));
                checkpoint.limited_by_any(retention).allows_resuming(store, scan.offset, now)
            });
        if self.from > Offset::ZERO || !has_all_deletes {
            share.keys.values_mut().for_each(Sides::excuse);
        }
        Ok(())
    }

    async fn compare_up_to(
        &self,
        until: Offset,
        scope: Scope,
        share: &mut KeyShare<Sides>,
    ) -> Result<(), Error> {
        let (mut from, mut time) = (self.from, Timestamp::ZERO);
        while from < until {
            let source = (self.partition, scope.ceiling);
            let segment = read_log(self.client, self.log, source, from, until).await?;
            for record in segment.records.iter() {
                time = time.max(record.timestamp);
                let key = xxh3_128(record.key);
                let stored = share.keys.get(&key).and_then(|sides| sides.stored);
                match record.value.filter(|_| scope.has(record.key)) {
                    Some(value) => {
                        let logged = Logged::Put(scope.hashed(key, record.key, value, time));
                        share.insert(key, Sides { stored, logged });
                    }
                    None if stored.is_some() => {
                        share.insert(key, Sides { stored, logged: Logged::Delete });
                    }
                    None => _ = share.keys.remove(&key),
                }
            }
            from = segment.end;
        }
        share.keys.retain(|_, sides| match sides.logged {
            Logged::Put(row) if row.has_expired(time) => sides.stored.is_some(),
            Logged::Put(row) => sides.stored != Some(row.hash),
            _ => true,
        });
        Ok(())
    }

    /// Excuses the keys that have a record at or above `from`. Gives the offset that it has read up to.
    async fn excuse_rewritten(
        &self,
        mut from: Offset,
        scope: Scope,
        share: &mut KeyShare<Sides>,
    ) -> Result<Offset, Error> {
        for _ in 0..LOG_END_CHECKS {
            let end = self.log.extent(self.partition).await?.end;
            while from < end && !share.keys.is_empty() {
                let source = (self.partition, scope.ceiling);
                let segment = read_log(self.client, self.log, source, from, end).await?;
                for record in segment.records.iter() {
                    share.keys.entry(xxh3_128(record.key)).and_modify(Sides::excuse);
                }
                from = segment.end;
            }
        }
        Ok(from)
    }
}

impl Sides {
    fn excuse(&mut self) {
        if self.logged == Logged::Nothing {
            self.logged = Logged::Unknown;
        }
    }
}
