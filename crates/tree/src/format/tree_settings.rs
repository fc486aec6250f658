//! A store's settings, as its tree applies them.

use std::ops::Deref;

use tidemark_protocol::{Member, Settings, Tag, Timestamp, longest_retention_ms};

/// [`Settings`], and what has expired under an earlier retention.
#[derive(Clone, Debug, Default)]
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
        written < self.oldest_live(now)
            || self.family.as_ref().is_some_and(|family| family.any_expired(written, now))
    }

    /// The earliest time of writing at which not [all rows have expired](TreeSettings::all_expired) at `now`.
    pub fn oldest_live(&self, now: Timestamp) -> Timestamp {
        let last_expired = now.0.checked_sub(self.retention_ms).filter(|_| self.retention_ms != 0);
        self.expired_before.max(Timestamp(last_expired.map_or(0, |time| time + 1)))
    }

    /// The same for the rows with one `tag`, if that is given.
    pub fn oldest_live_of(&self, tag: Option<Tag>, now: Timestamp) -> Timestamp {
        match self.member(tag) {
            Some(member) => member.oldest_live(now).max(self.expired_before),
            None => self.oldest_live(now),
        }
    }

    /// For files that have only these `tags`. A family may have members without rows, and an open one always may.
    pub fn narrowed(mut self, tags: impl Iterator<Item = Option<Tag>>) -> Self {
        if self.family.is_some() {
            let retention_ms =
                |tag| self.member(tag).map_or(self.retention_ms, |it| it.retention_ms);
            self.store.retention_ms = longest_retention_ms(tags.map(retention_ms));
        }
        self
    }

    fn member(&self, tag: Option<Tag>) -> Option<&Member> {
        self.family.as_ref()?.member(tag?)
    }
}

impl Deref for TreeSettings {
    type Target = Settings;

    #[inline]
    fn deref(&self) -> &Settings {
        &self.store
    }
}
