//! Which keys the store's files cannot have, so that the overlay alone answers for them.
//!
//! The primary's bounds are an answer like any other: that at their offset those keys have no row.
//! Where keys or their suffixes rise with time, that covers all that was written since the last
//! flush, and takes no memory. See journal/file-bounds.md.

use tidemark_protocol::{KeyRangeRef, Offset, Prefix, Timestamp, compare_keys, wire};

use crate::cache::{Expiry, Key};

pub(super) struct FileBounds {
    /// They are of no use once the floor is above this.
    pub(super) offset: Offset,
    newest: Timestamp,
    /// Above every key.
    end: Option<Key>,
    /// Above the bytes that follow this prefix in any key.
    suffix_end: Option<(Prefix, [u8; 8])>,
}

impl FileBounds {
    pub(super) fn new(bounds: &wire::FileBounds) -> Self {
        let prefix = Prefix::from_fields(bounds.prefix_bytes, bounds.escaped_prefix);
        Self {
            offset: Offset(bounds.offset),
            newest: Timestamp(bounds.newest_ms),
            end: bounds.end.as_deref().map(Key::from_slice),
            suffix_end: bounds.highest_suffix.checked_add(1).map(|end| (prefix, end.to_be_bytes())),
        }
    }

    fn have_expired(&self, expiry: Expiry<'_>) -> bool {
        expiry.hides_all_for_good(self.newest)
    }

    /// Whether no file has `key`, or any later key of its `range`.
    pub(super) fn exclude(
        &self,
        key: &[u8],
        range: Option<KeyRangeRef<'_>>,
        expiry: Expiry<'_>,
    ) -> bool {
        let is_late = |(prefix, end): &(Prefix, [u8; 8])| {
            prefix.of(key).is_some_and(|it| compare_keys(&key[it.len()..], end).is_ge())
                && range.is_none_or(|range| prefix.of_range(range).is_some())
        };
        self.have_expired(expiry)
            || self.end.as_deref().is_some_and(|end| compare_keys(key, end).is_ge())
            || self.suffix_end.as_ref().is_some_and(is_late)
    }

    /// The lowest of `keys` from which on they are excluded, if any are.
    pub(super) fn first_excluded(&self, keys: KeyRangeRef<'_>, expiry: Expiry<'_>) -> Option<Key> {
        if self.have_expired(expiry) {
            return Some(Key::from_slice(keys.start));
        }
        let in_prefix = self.suffix_end.and_then(|(prefix, end)| {
            let mut first = Key::from_slice(prefix.of_range(keys)?);
            first.extend_from_slice(&end);
            Some(first)
        });
        let first = [in_prefix.as_deref(), self.end.as_deref()].into_iter().flatten().min()?;
        let first = first.max(keys.start);
        keys.end.is_none_or(|end| first < end).then(|| Key::from_slice(first))
    }
}
