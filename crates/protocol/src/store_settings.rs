//! A store's retention and key prefix.

use crate::{Prefix, Timestamp, wire};

/// What is fixed when a store is first opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Settings {
    /// A row expires once stream time is this far past the time at which it was written. 0: never.
    pub retention_ms: u64,
    /// Ranges mostly stay among keys that share this.
    pub prefix: Prefix,
}

impl Settings {
    /// Whether a row written at stream time `written` is gone at stream time `now`.
    pub fn expired(&self, written: Timestamp, now: Timestamp) -> bool {
        self.retention_ms != 0 && now.0.saturating_sub(written.0) >= self.retention_ms
    }
}

impl From<wire::Settings> for Settings {
    fn from(settings: wire::Settings) -> Self {
        let wire::Settings { retention_ms, prefix_bytes, escaped_prefix, without_log: _ } =
            settings;
        Self { retention_ms, prefix: Prefix::from_fields(prefix_bytes, escaped_prefix) }
    }
}

impl From<Settings> for wire::Settings {
    fn from(Settings { retention_ms, prefix }: Settings) -> Self {
        let (prefix_bytes, escaped_prefix) = prefix.to_fields();
        Self { retention_ms, prefix_bytes, escaped_prefix, without_log: false }
    }
}
