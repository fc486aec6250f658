//! A store's retention and key prefix.

use crate::{Family, Invalid, Member, Prefix, RangePrefix, Tag, Timestamp, wire};

/// What is fixed when a store is first opened, except that a family may gain members.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Settings {
    /// A row expires once stream time is this far past the time at which it was written. 0: never.
    /// Of a family, it is the longest of its members' retentions.
    pub retention_ms: u64,
    /// Ranges mostly stay among keys that share this.
    pub prefix: Prefix,
    /// The stores that share the partition, if any do.
    pub family: Option<Family>,
}

impl Settings {
    /// Those of an ordinary store.
    pub const fn new(retention_ms: u64, prefix: Prefix) -> Self {
        Self { retention_ms, prefix, family: None }
    }

    /// Those of a family whose tags follow this `prefix`.
    pub fn of_family(prefix: Prefix, family: Family) -> Result<Self, Invalid> {
        if prefix == Prefix::NONE {
            return Err(Invalid::new("a family needs a prefix, which its members' keys share"));
        }
        Ok(Self { retention_ms: family.longest_retention_ms(), prefix, family: Some(family) })
    }

    /// As [`Settings::from`], but it refuses a family that is malformed.
    pub fn check(settings: &wire::Settings) -> Result<Self, Invalid> {
        let prefix = Prefix::from_fields(settings.prefix_bytes, settings.escaped_prefix);
        match &settings.family {
            Some(family) if family.is_open && !settings.without_log => {
                Err(Invalid::new("only a family without a log may be open"))
            }
            Some(family) => Self::of_family(prefix, family.try_into()?),
            None => Ok(Self::new(settings.retention_ms, prefix)),
        }
    }

    /// Those of a partition that has these, after an open that has `declared` others. `None` unless they are the
    /// same, or of a family and differ only in which members they list.
    pub fn joined(&self, declared: &Self) -> Option<Self> {
        match (&self.family, &declared.family) {
            (Some(own), Some(other)) if self.prefix == declared.prefix => {
                Self::of_family(self.prefix, own.joined(other).ok()?).ok()
            }
            _ => (self == declared).then(|| self.clone()),
        }
    }

    /// Equal for two settings under which each key belongs to the same member. 0 for an ordinary store.
    pub fn members_id(&self) -> u64 {
        let prefix = if let Prefix::Bytes(len) = self.prefix { len } else { u32::MAX };
        if self.family.is_some() { prefix.into() } else { 0 }
    }

    /// What caches go by.
    #[inline]
    pub fn range_prefix(&self) -> RangePrefix {
        let tag_bytes = if self.family.is_some() { Tag::BYTES as u8 } else { 0 };
        RangePrefix { prefix: self.prefix, tag_bytes }
    }

    /// Those that its family lists.
    #[inline]
    pub fn members(&self) -> &[Member] {
        self.family.as_ref().map_or(&[], Family::members)
    }

    /// In a family, the tag of `key`, unless that is too short to have one.
    #[inline]
    pub fn tag_of(&self, key: &[u8]) -> Option<Tag> {
        self.family.as_ref()?;
        Tag::in_key(key, self.prefix.of(key)?.len())
    }

    /// The listed member whose `key` that is.
    #[inline]
    pub fn member_of(&self, key: &[u8]) -> Option<&Member> {
        self.family.as_ref()?.member(self.tag_of(key)?)
    }

    /// The retention of the row of `key`.
    #[inline]
    pub fn retention_ms_of(&self, key: &[u8]) -> u64 {
        self.member_of(key).map_or(self.retention_ms, |member| member.retention_ms)
    }

    /// That of the rows that expire first. 0 if none does, so that stream time decides nothing.
    #[inline]
    pub fn shortest_retention_ms(&self) -> u64 {
        self.family.as_ref().map_or(self.retention_ms, Family::shortest_retention_ms)
    }

    /// Whether any of its rows expire.
    #[inline]
    pub fn expires(&self) -> bool {
        self.shortest_retention_ms() != 0
    }

    /// Whether the row of `key`, written at stream time `written`, is gone at stream time `now`.
    #[inline]
    pub fn expired(&self, key: &[u8], written: Timestamp, now: Timestamp) -> bool {
        match &self.family {
            // Most rows are too young for their keys to matter, and those may have to come from memory.
            Some(family) => {
                family.any_expired(written, now) && self.member_expired(key, written, now)
            }
            None => self.all_expired(written, now),
        }
    }

    fn member_expired(&self, key: &[u8], written: Timestamp, now: Timestamp) -> bool {
        match self.member_of(key) {
            Some(member) => written < member.oldest_live(now),
            None => self.all_expired(written, now),
        }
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

impl From<&Settings> for wire::Settings {
    fn from(&Settings { retention_ms, prefix, ref family }: &Settings) -> Self {
        let (prefix_bytes, escaped_prefix) = prefix.to_fields();
        let family = family.as_ref().map(Family::to_wire);
        let without_log = family.as_ref().is_some_and(|family| family.is_open);
        Self { retention_ms, prefix_bytes, escaped_prefix, without_log, family }
    }
}

impl From<Settings> for wire::Settings {
    fn from(settings: Settings) -> Self {
        Self::from(&settings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn family(retentions_ms: &[u64]) -> Result<Settings, Invalid> {
        let members = (0..).zip(retentions_ms).map(|(tag, &ms)| Member::new(Tag(tag), ms));
        Settings::of_family(Prefix::Bytes(1), Family::new(members, false)?)
    }

    #[test]
    fn a_row_of_a_family_expires_by_its_tag_or_else_with_the_last() {
        let settings = family(&[10, 30, 20]).unwrap();
        let keys =
            [&b"k\0\0\0\0"[..], b"k\0\0\0\x01", b"k\0\0\0\x02suffix", b"k\0\0\0\x03", b"k\0", b""];
        let lifetime = |key| (0..).find(|&now| settings.expired(key, Timestamp(0), Timestamp(now)));
        assert_eq!(keys.map(|key| lifetime(key).unwrap()), [10, 30, 20, 30, 30, 30]);
        assert_eq!(Settings::from(wire::Settings::from(&settings)), settings);
    }

    #[test]
    fn a_member_that_never_expires_has_the_longest_retention() {
        let bounds = |retentions_ms| {
            family(retentions_ms).map(|it| [it.shortest_retention_ms(), it.retention_ms]).ok()
        };
        assert_eq!(bounds(&[20, 0, 10]), Some([10, 0]));
        assert_eq!(bounds(&[0, 0]), Some([0, 0]));
        assert_eq!(bounds(&[u64::MAX, 1]), Some([1, u64::MAX]));
        assert_eq!((bounds(&[]), bounds(&[1; Family::MAX_MEMBERS + 1])), (None, None));
    }
}
