//! Stores that share one partition, so that all their rows of a prefix lie together. See journal/families.md.

use std::fmt;
use std::sync::Arc;

use crate::{Invalid, KeyRangeRef, Prefix, Timestamp, wire};

/// Says whose a row is, in its key. So a record means the same in whatever family it is replayed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tag(pub u32);

impl Tag {
    /// How many it takes of a key.
    pub const BYTES: usize = size_of::<u32>();

    /// That of the member of this `name`. It is even, so the next tag differs only in its last byte.
    pub fn of_name(name: &str) -> Self {
        Self(crate::key_hash(name.as_bytes()) as u32 & !1)
    }

    /// The one that follows a prefix of `prefix_bytes`, if `key` is long enough.
    #[inline]
    pub fn in_key(key: &[u8], prefix_bytes: usize) -> Option<Self> {
        Some(Self(u32::from_be_bytes(*key.get(prefix_bytes..)?.first_chunk()?)))
    }

    /// As a key has it.
    #[inline]
    pub fn bytes(self) -> [u8; Self::BYTES] {
        self.0.to_be_bytes()
    }
}

impl fmt::Debug for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0)
    }
}

/// One store of a family.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    /// What its keys have after their prefix.
    pub tag: Tag,
    /// 0: never.
    pub retention_ms: u64,
    /// Its rows that were written earlier have expired under a former retention. A longer one must not bring
    /// them back, since compactions may have dropped their deletes.
    pub expired_before: Timestamp,
}

impl Member {
    /// As a job declares it.
    pub fn new(tag: Tag, retention_ms: u64) -> Self {
        Self { tag, retention_ms, expired_before: Timestamp::ZERO }
    }

    /// The earliest time of writing of a row that is live at `now`.
    #[inline]
    pub fn oldest_live(&self, now: Timestamp) -> Timestamp {
        let last_expired = now.0.checked_sub(self.retention_ms).filter(|_| self.retention_ms != 0);
        self.expired_before.max(Timestamp(last_expired.map_or(0, |time| time + 1)))
    }
}

/// The members of a partition. A row's key is a [`Prefix`], its member's [`Tag`], and a suffix. Only retention
/// differs by tag.
#[derive(Clone, PartialEq, Eq)]
pub struct Family {
    /// In the order of their tags.
    members: Arc<[Member]>,
    is_open: bool,
    /// The shortest retention and the latest `expired_before` of any of them, with no one's tag.
    first_to_expire: Member,
}

impl Family {
    /// Every manifest lists them.
    pub const MAX_MEMBERS: usize = 1024;

    /// If it `is_open`, rows may have other tags too, and those never expire.
    pub fn new(members: impl IntoIterator<Item = Member>, is_open: bool) -> Result<Self, Invalid> {
        let mut members = Vec::from_iter(members);
        members.sort_unstable_by_key(|member| member.tag);
        let (count, least, most) = (members.len(), usize::from(!is_open), Self::MAX_MEMBERS);
        if !(least..=most).contains(&count) {
            let why = format!("a family has {least} to {most} members, not {count}");
            return Err(Invalid::new(why));
        }
        if !members.is_sorted_by(|a, b| a.tag < b.tag) {
            return Err(Invalid::new("each member needs its own name, with its own hash"));
        }
        let retentions_ms = members.iter().map(|it| it.retention_ms).filter(|&ms| ms != 0);
        let first_to_expire = Member {
            expired_before: members.iter().map(|it| it.expired_before).max().unwrap_or_default(),
            ..Member::new(Tag(0), retentions_ms.min().unwrap_or(0))
        };
        Ok(Self { members: members.into(), is_open, first_to_expire })
    }

    /// In the order of their tags.
    #[inline]
    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// The one with this `tag`.
    #[inline]
    pub fn member(&self, tag: Tag) -> Option<&Member> {
        let position = self.members.binary_search_by_key(&tag, |member| member.tag);
        position.ok().map(|position| &self.members[position])
    }

    /// 0 if none of them expires.
    #[inline]
    pub fn shortest_retention_ms(&self) -> u64 {
        self.first_to_expire.retention_ms
    }

    /// Whether a row of some member that was `written` then is gone at `now`.
    #[inline]
    pub fn any_expired(&self, written: Timestamp, now: Timestamp) -> bool {
        written < self.first_to_expire.oldest_live(now)
    }

    /// 0 if some rows may never expire.
    pub fn longest_retention_ms(&self) -> u64 {
        let retentions_ms = self.members.iter().map(|member| member.retention_ms);
        if self.is_open { 0 } else { longest_retention_ms(retentions_ms) }
    }

    /// With the members of `other` too. One that both have must have the same retention.
    pub fn joined(&self, other: &Self) -> Result<Self, Invalid> {
        let differs = |new: &&Member| {
            self.member(new.tag).is_some_and(|old| old.retention_ms != new.retention_ms)
        };
        match other.members.iter().find(differs) {
            Some(member) => Err(keeps_retention(member.tag)),
            None => self.replaced_by(other),
        }
    }

    /// With the members of `other` too, and with its retention for one that both have.
    pub fn replaced_by(&self, other: &Self) -> Result<Self, Invalid> {
        self.with(other.members.iter().map(|it| (it.tag, it.retention_ms)))
    }

    /// An open family, with the retentions that a segment `declares` for tags that have none. `None` if it has them.
    pub fn declaring(&self, declares: &[wire::Member]) -> Result<Option<Self>, Invalid> {
        let retention_ms = |tag| self.member(Tag(tag)).map_or(0, |member| member.retention_ms);
        let new = declares.iter().filter(|it| it.retention_ms != retention_ms(it.tag));
        if !self.is_open {
            return Err(Invalid::new("only an open family takes members from a segment"));
        }
        if let Some(member) = new.clone().find(|it| retention_ms(it.tag) != 0) {
            return Err(keeps_retention(Tag(member.tag)));
        }
        let is_changed = new.clone().next().is_some();
        is_changed.then(|| self.with(new.map(|it| (Tag(it.tag), it.retention_ms)))).transpose()
    }

    /// For an open of the rows that `former` had at stream time `now`. What had expired then stays so. A member
    /// that is not declared again keeps its retention, or in an open family loses it.
    pub fn after(&self, former: &Self, now: Timestamp) -> Result<Self, Invalid> {
        let carried = former.members.iter().map(|old| Member {
            retention_ms: if self.is_open { 0 } else { old.retention_ms },
            expired_before: old.oldest_live(now),
            ..*old
        });
        let carried = Self::new(carried, self.is_open)?;
        carried.replaced_by(self)
    }

    /// Whether rows may have tags that it does not list.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// With these retentions, for old members or new ones.
    fn with(&self, retentions_ms: impl Iterator<Item = (Tag, u64)>) -> Result<Self, Invalid> {
        let mut members = self.members.to_vec();
        for (tag, retention_ms) in retentions_ms {
            match self.members.binary_search_by_key(&tag, |member| member.tag) {
                Ok(position) => members[position].retention_ms = retention_ms,
                Err(_) => members.push(Member::new(tag, retention_ms)),
            }
        }
        Self::new(members, self.is_open)
    }

    /// As it is sent and stored.
    pub fn to_wire(&self) -> wire::Family {
        let member = |it: &Member| wire::Member {
            tag: it.tag.0,
            retention_ms: it.retention_ms,
            expired_before_ms: it.expired_before.0,
        };
        wire::Family { members: self.members.iter().map(member).collect(), is_open: self.is_open }
    }
}

/// The longest of them, where 0 is for ever.
pub fn longest_retention_ms(retentions_ms: impl Iterator<Item = u64>) -> u64 {
    retentions_ms.map(|ms| ms.wrapping_sub(1)).max().map_or(0, |ms| ms.wrapping_add(1))
}

fn keeps_retention(tag: Tag) -> Invalid {
    Invalid::new(format!("its member with tag {tag:?} has another retention"))
}

/// What the keys of a usual range share: their prefix, and in a family their tag too. Caches go by it, so that
/// each member's rows of a prefix are kept and read ahead as a store's own would be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RangePrefix {
    pub(crate) prefix: Prefix,
    pub(crate) tag_bytes: u8,
}

impl RangePrefix {
    /// As [`Prefix::of`].
    #[inline]
    pub fn of(self, key: &[u8]) -> Option<&[u8]> {
        key.get(..self.prefix.of(key)?.len() + usize::from(self.tag_bytes))
    }

    /// As [`Prefix::of_range`].
    #[inline]
    pub fn of_range<'a>(self, range: impl Into<KeyRangeRef<'a>>) -> Option<&'a [u8]> {
        let range = range.into();
        range.shared_prefix(self.of(range.start)?.len())
    }
}

/// That of an ordinary store.
impl From<Prefix> for RangePrefix {
    fn from(prefix: Prefix) -> Self {
        Self { prefix, tag_bytes: 0 }
    }
}

impl TryFrom<&wire::Family> for Family {
    type Error = Invalid;

    fn try_from(family: &wire::Family) -> Result<Self, Invalid> {
        let member = |it: &wire::Member| Member {
            tag: Tag(it.tag),
            retention_ms: it.retention_ms,
            expired_before: Timestamp(it.expired_before_ms),
        };
        Self::new(family.members.iter().map(member), family.is_open)
    }
}

impl fmt::Debug for Family {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if self.is_open { "open, retentions by tag " } else { "retentions by tag " })?;
        f.debug_map().entries(self.members.iter().map(|it| (it.tag, it.retention_ms))).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn family(members: &[(u32, u64)], is_open: bool) -> Family {
        Family::new(members.iter().map(|&(tag, ms)| Member::new(Tag(tag), ms)), is_open).unwrap()
    }

    #[test]
    fn a_names_tag_is_stored_data() {
        assert_eq!(["history", "profile"].map(Tag::of_name), [Tag(0x93bb_95ca), Tag(0xe68a_ebd6)]);
    }

    #[test]
    fn a_join_keeps_the_members_of_both_and_changes_no_retention() {
        let old = family(&[(2, 10), (4, 0)], false);
        let joined = old.joined(&family(&[(6, 5), (2, 10)], false));
        assert_eq!(joined.unwrap(), family(&[(2, 10), (4, 0), (6, 5)], false));
        assert!(old.joined(&family(&[(4, 10)], false)).is_err());
    }

    #[test]
    fn a_segment_gives_a_retention_only_to_an_open_familys_tag_that_has_none() {
        let declares = |members| family(members, true).to_wire().members;
        let old = family(&[(2, 10), (4, 0)], true);
        assert_eq!(old.declaring(&declares(&[(2, 10), (8, 0)])).unwrap(), None);
        let new = old.declaring(&declares(&[(4, 7), (6, 5)])).unwrap();
        assert_eq!(new, Some(family(&[(2, 10), (4, 7), (6, 5)], true)));
        assert!(old.declaring(&declares(&[(2, 11)])).is_err());
        assert!(family(&[(2, 10)], false).declaring(&declares(&[(4, 7)])).is_err());
    }

    #[test]
    fn what_has_expired_of_a_member_stays_so_under_any_later_retention() {
        for (is_open, left_out) in [(false, [171, 171]), (true, [71, 71])] {
            let former = family(&[(2, 10), (4, 30), (6, 0)], is_open);
            let later = family(&[(2, 500), (6, 150)], is_open).after(&former, Timestamp(100));
            let later = later.unwrap();
            let again = later.after(&later, Timestamp(200)).unwrap();
            let oldest = |tag| {
                [&later, &again]
                    .map(|it| it.member(Tag(tag)).unwrap().oldest_live(Timestamp(200)).0)
            };
            assert_eq!([2, 4, 6].map(oldest), [[91, 91], left_out, [51, 51]]);
        }
    }
}
