//! A store's settings, as its tree applies them.

use tidemark_protocol::{Prefix, Settings, Timestamp};

/// [`Settings`], and what has expired under an earlier retention.
#[derive(Clone, Copy, Debug, Default)]
pub struct TreeSettings {
    pub retention_ms: u64,
    pub prefix: Prefix,
    /// See [`PartitionMeta::expired_before`](super::PartitionMeta::expired_before).
    pub expired_before: Timestamp,
}

impl TreeSettings {
    /// Whether a row written at stream time `written` is gone at stream time `now`.
    #[inline]
    pub fn expired(&self, written: Timestamp, now: Timestamp) -> bool {
        let Self { retention_ms, prefix, expired_before } = *self;
        written < expired_before || Settings { retention_ms, prefix }.expired(written, now)
    }

    /// The earliest time of writing that has not [expired](TreeSettings::expired) at `now`.
    pub fn oldest_live(&self, now: Timestamp) -> Timestamp {
        let last_expired = now.0.checked_sub(self.retention_ms).filter(|_| self.retention_ms != 0);
        self.expired_before.max(Timestamp(last_expired.map_or(0, |time| time + 1)))
    }
}
