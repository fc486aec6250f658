//! A store's settings, as its tree applies them.

use std::ops::Deref;

use tidemark_protocol::{Settings, Timestamp};

/// [`Settings`], and what has expired under an earlier retention.
#[derive(Clone, Copy, Debug, Default)]
pub struct TreeSettings {
    pub store: Settings,
    /// See [`PartitionMeta::expired_before`](super::PartitionMeta::expired_before).
    pub expired_before: Timestamp,
}

impl TreeSettings {
    /// Whether the row of `key`, written at stream time `written`, is gone at stream time `now`.
    #[inline]
    pub fn expired(&self, key: &[u8], written: Timestamp, now: Timestamp) -> bool {
        written < self.expired_before || self.store.expired(key, written, now)
    }

    /// The same, for a row of whatever key.
    #[inline]
    pub fn all_expired(&self, written: Timestamp, now: Timestamp) -> bool {
        written < self.expired_before || self.store.all_expired(written, now)
    }

    /// The same, for a row of some key.
    pub fn any_expired(&self, written: Timestamp, now: Timestamp) -> bool {
        written < self.expired_before
            || Settings::outlived(self.shortest_retention_ms(), written, now)
    }

    /// The earliest time of writing at which not [all rows have expired](TreeSettings::all_expired) at `now`.
    pub fn oldest_live(&self, now: Timestamp) -> Timestamp {
        let last_expired = now.0.checked_sub(self.retention_ms).filter(|_| self.retention_ms != 0);
        self.expired_before.max(Timestamp(last_expired.map_or(0, |time| time + 1)))
    }
}

impl Deref for TreeSettings {
    type Target = Settings;

    #[inline]
    fn deref(&self) -> &Settings {
        &self.store
    }
}
