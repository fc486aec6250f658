//! Stores that share one partition, so that all their rows of a prefix lie together. See journal/families.md.

use std::fmt;

use crate::{Invalid, KeyRangeRef, Prefix, wire};

/// The members of a partition. A row's key is a [`Prefix`], one byte with its member's tag, and a suffix.
/// Tags count from 0. Only retention differs by tag. The default has no members, and is no family.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Family {
    retentions_ms: [u64; Self::MAX_MEMBERS],
    members: u8,
    pub(crate) names_hash: u32,
}

impl Family {
    /// So that settings stay small enough to be copied.
    pub const MAX_MEMBERS: usize = 8;
    /// That of an ordinary store.
    pub const NONE: Self = Self { retentions_ms: [0; _], members: 0, names_hash: 0 };

    /// From each member's name and retention, in the order of their tags.
    pub fn new<'a>(members: impl IntoIterator<Item = (&'a str, u64)>) -> Result<Self, Invalid> {
        let (names, retentions_ms): (Vec<_>, Vec<_>) = members.into_iter().unzip();
        let names_hash = crate::key_hash(names.join("/").as_bytes()) as u32;
        Self::try_from(&wire::Family { retentions_ms, names_hash })
    }

    /// Whether the partition is an ordinary store.
    #[inline]
    pub fn is_none(&self) -> bool {
        self.members == 0
    }

    /// By tag. 0: never.
    #[inline]
    pub fn retentions_ms(&self) -> &[u64] {
        &self.retentions_ms[..self.members.into()]
    }

    /// 0 if some member's rows never expire.
    pub fn longest_retention_ms(&self) -> u64 {
        let lifetimes = self.retentions_ms().iter().map(|ms| ms.wrapping_sub(1));
        lifetimes.max().map_or(0, |ms| ms.wrapping_add(1))
    }

    /// The tag of `key`, if that is a member's.
    #[inline]
    pub fn tag_of(&self, prefix: Prefix, key: &[u8]) -> Option<u8> {
        if self.is_none() {
            return None;
        }
        key.get(prefix.of(key)?.len()).copied().filter(|&tag| tag < self.members)
    }

    /// As it is sent and stored.
    pub fn to_wire(&self) -> Option<wire::Family> {
        let (retentions_ms, names_hash) = (self.retentions_ms().into(), self.names_hash);
        (!self.is_none()).then_some(wire::Family { retentions_ms, names_hash })
    }
}

/// What the keys of a usual range share: their prefix, and in a family their tag too. Caches go by it, so that
/// each member's rows of a prefix are kept and read ahead as a store's own would be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RangePrefix {
    pub(crate) prefix: Prefix,
    pub(crate) has_tag: bool,
}

impl RangePrefix {
    /// As [`Prefix::of`].
    #[inline]
    pub fn of(self, key: &[u8]) -> Option<&[u8]> {
        key.get(..self.prefix.of(key)?.len() + usize::from(self.has_tag))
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
        Self { prefix, has_tag: false }
    }
}

impl TryFrom<&wire::Family> for Family {
    type Error = Invalid;

    fn try_from(family: &wire::Family) -> Result<Self, Invalid> {
        let (count, most) = (family.retentions_ms.len(), Self::MAX_MEMBERS);
        if !(1..=most).contains(&count) {
            return Err(Invalid::new(format!("a family has 1 to {most} members, not {count}")));
        }
        let mut retentions_ms = [0; _];
        retentions_ms[..count].copy_from_slice(&family.retentions_ms);
        Ok(Self { retentions_ms, members: count as u8, names_hash: family.names_hash })
    }
}

impl fmt::Debug for Family {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.retentions_ms() {
            [] => f.write_str("none"),
            all => write!(
                f,
                "retentions {all:?} of members whose names hash to {:08x}",
                self.names_hash
            ),
        }
    }
}
