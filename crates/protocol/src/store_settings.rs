//! A store's retention and key prefix.

use crate::{Family, Invalid, Prefix, RangePrefix, Timestamp, wire};

/// What is fixed when a store is first opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Settings {
    /// A row expires once stream time is this far past the time at which it was written. 0: never.
    /// Of a family, it is the longest of its members' retentions.
    pub retention_ms: u64,
    /// Ranges mostly stay among keys that share this.
    pub prefix: Prefix,
    /// The stores that share the partition, if any do.
    pub family: Family,
}

impl Settings {
    /// Those of an ordinary store.
    pub const fn new(retention_ms: u64, prefix: Prefix) -> Self {
        Self { retention_ms, prefix, family: Family::NONE }
    }

    /// Those of a family whose tags follow this `prefix`.
    pub fn of_family(prefix: Prefix, family: Family) -> Result<Self, Invalid> {
        if prefix == Prefix::NONE {
            return Err(Invalid::new("a family needs a prefix, which its members' keys share"));
        }
        Ok(Self { retention_ms: family.longest_retention_ms(), prefix, family })
    }

    /// As [`Settings::from`], but it refuses a family that is malformed.
    pub fn check(settings: &wire::Settings) -> Result<Self, Invalid> {
        let prefix = Prefix::from_fields(settings.prefix_bytes, settings.escaped_prefix);
        match &settings.family {
            Some(family) => Self::of_family(prefix, family.try_into()?),
            None => Ok(Self::new(settings.retention_ms, prefix)),
        }
    }

    /// Equal for two settings under which each key belongs to the same member. 0 for an ordinary store.
    pub fn members_id(&self) -> u64 {
        let prefix = if let Prefix::Bytes(len) = self.prefix { len } else { u32::MAX };
        let id = u64::from(self.family.names_hash) << u32::BITS | u64::from(prefix);
        if self.family.is_none() { 0 } else { id }
    }

    /// What caches go by.
    #[inline]
    pub fn range_prefix(&self) -> RangePrefix {
        RangePrefix { prefix: self.prefix, has_tag: !self.family.is_none() }
    }

    /// The retention of the row of `key`.
    #[inline]
    pub fn retention_ms_of(&self, key: &[u8]) -> u64 {
        let tag = self.family.tag_of(self.prefix, key);
        tag.map_or(self.retention_ms, |tag| self.family.retentions_ms()[usize::from(tag)])
    }

    /// That of the rows that expire first. 0 if none does, so that stream time decides nothing.
    #[inline]
    pub fn shortest_retention_ms(&self) -> u64 {
        let members = self.family.retentions_ms().iter().copied().filter(|&ms| ms != 0);
        members.min().unwrap_or(self.retention_ms)
    }

    /// Whether any of its rows expire.
    #[inline]
    pub fn expires(&self) -> bool {
        self.shortest_retention_ms() != 0
    }

    /// Whether the row of `key`, written at stream time `written`, is gone at stream time `now`.
    #[inline]
    pub fn expired(&self, key: &[u8], written: Timestamp, now: Timestamp) -> bool {
        Self::outlived(self.retention_ms_of(key), written, now)
    }

    /// The same, for a row of whatever key.
    #[inline]
    pub fn all_expired(&self, written: Timestamp, now: Timestamp) -> bool {
        Self::outlived(self.retention_ms, written, now)
    }

    /// The same, for a row whose retention is known.
    #[inline]
    pub fn outlived(retention_ms: u64, written: Timestamp, now: Timestamp) -> bool {
        retention_ms != 0 && now.0.saturating_sub(written.0) >= retention_ms
    }
}

/// For what a node has sent. It has [checked](Settings::check) any family.
impl From<wire::Settings> for Settings {
    fn from(settings: wire::Settings) -> Self {
        let prefix = Prefix::from_fields(settings.prefix_bytes, settings.escaped_prefix);
        Self::check(&settings).unwrap_or(Self::new(settings.retention_ms, prefix))
    }
}

impl From<Settings> for wire::Settings {
    fn from(Settings { retention_ms, prefix, family }: Settings) -> Self {
        let ((prefix_bytes, escaped_prefix), family) = (prefix.to_fields(), family.to_wire());
        Self { retention_ms, prefix_bytes, escaped_prefix, without_log: false, family }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn family(retentions_ms: &[u64]) -> Result<Settings, Invalid> {
        Settings::of_family(
            Prefix::Bytes(1),
            Family::new(retentions_ms.iter().map(|&ms| ("a", ms)))?,
        )
    }

    #[test]
    fn a_row_of_a_family_expires_by_its_tag_or_else_with_the_last() {
        let settings = family(&[10, 30, 20]).unwrap();
        let keys = [&b"k\0"[..], b"k\x01", b"k\x02suffix", b"k\x03", b"k", b""];
        let lifetime = |key| (0..).find(|&now| settings.expired(key, Timestamp(0), Timestamp(now)));
        assert_eq!(keys.map(|key| lifetime(key).unwrap()), [10, 30, 20, 30, 30, 30]);
        assert_eq!(Settings::from(wire::Settings::from(settings)), settings);
    }

    #[test]
    fn a_member_that_never_expires_has_the_longest_retention() {
        let bounds = |retentions_ms| {
            family(retentions_ms).map(|it| [it.shortest_retention_ms(), it.retention_ms]).ok()
        };
        assert_eq!(bounds(&[20, 0, 10]), Some([10, 0]));
        assert_eq!(bounds(&[0, 0]), Some([0, 0]));
        assert_eq!(bounds(&[u64::MAX, 1]), Some([1, u64::MAX]));
        assert_eq!((bounds(&[]), bounds(&[1; 9])), (None, None));
    }
}
