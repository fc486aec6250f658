//! Which members of a family a file has rows of, and the bounds of their suffixes.
//!
//! One member's keys would otherwise hide that another's rise with time, and one that never expires would keep
//! files that have none of its rows.

use tidemark_protocol::Tag;

use super::abbreviated_key;
use crate::constants::MAX_FILE_MEMBERS;

/// The bounds of no suffixes at all, and of any.
const NO_SUFFIXES: [u64; 2] = [u64::MAX, 0];
const ALL_SUFFIXES: [u64; 2] = [0, u64::MAX];

/// In place of a tag, for keys that are too short to have one.
const UNTAGGED: u64 = u64::MAX;

/// Each tag of a file, with the lowest and the highest [`abbreviated_key::suffix`] after it. It is empty if that
/// is not known.
#[derive(Clone, Copy)]
pub struct FileMembers<'a>(&'a [[u64; 3]]);

impl<'a> FileMembers<'a> {
    #[inline]
    pub fn new(stored: &'a [u64]) -> Self {
        Self(stored.as_chunks().0)
    }

    /// The bounds of the suffixes after `tag`. The lowest is above the highest if it has no rows.
    #[inline]
    pub fn suffixes(self, tag: Tag) -> [u64; 2] {
        match self.0.iter().find(|member| member[0] == u64::from(tag.0)) {
            Some(&[_, lowest, highest]) => [lowest, highest],
            None if self.0.is_empty() => ALL_SUFFIXES,
            None => NO_SUFFIXES,
        }
    }

    /// `None` stands for rows of whatever tag.
    pub fn tags(self) -> impl Iterator<Item = Option<Tag>> {
        let known = self.0.iter().map(|member| u32::try_from(member[0]).ok().map(Tag));
        known.chain(self.0.is_empty().then_some(None))
    }
}

/// Collects the [`FileMembers`] of a new file. It is `None` outside a family, and once there are too many.
pub struct FileMembersBuilder(Option<Vec<[u64; 3]>>);

impl FileMembersBuilder {
    pub fn new(is_family: bool) -> Self {
        Self(is_family.then(Vec::new))
    }

    #[inline]
    pub fn note(&mut self, key: &[u8], prefix: Option<&[u8]>) {
        let Some(members) = &mut self.0 else { return };
        let start = prefix.map_or(key.len(), <[u8]>::len);
        let tag = Tag::in_key(key, start).map_or(UNTAGGED, |tag| tag.0.into());
        let suffix = abbreviated_key::suffix(key, start + Tag::BYTES);
        if let Some([_, lowest, highest]) = members.iter_mut().find(|member| member[0] == tag) {
            (*lowest, *highest) = (suffix.min(*lowest), suffix.max(*highest));
        } else if members.len() < MAX_FILE_MEMBERS {
            members.push([tag, suffix, suffix]);
        } else {
            self.0 = None;
        }
    }

    pub fn finish(self) -> Vec<u64> {
        self.0.unwrap_or_default().into_flattened()
    }
}
