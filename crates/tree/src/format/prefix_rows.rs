//! The prefixes of a new file, each with how many rows a range of it would find there.

use tidemark_protocol::Tag;

use super::abbreviated_key;
use super::block::Entry;

/// In a family a range is of one member, so a prefix counts the rows of the member that has most.
#[derive(Default)]
pub struct PrefixRows {
    /// Each prefix's hash and count.
    pub counted: Vec<(u64, u8)>,
    /// The last row's member, and its rows in this prefix so far.
    member: (Option<Tag>, u8),
}

impl PrefixRows {
    /// Takes the next row that has a `prefix`.
    #[inline]
    pub fn note(&mut self, entry: Entry<'_>, prefix: &[u8], is_new: bool, is_family: bool) {
        let tag = Tag::in_key(entry.key, prefix.len()).filter(|_| is_family);
        if is_new {
            self.counted.push((abbreviated_key::hash(prefix), 0));
        }
        let before = if is_new || self.member.0 != tag { 0 } else { self.member.1 };
        self.member = (tag, before.saturating_add(entry.value.is_some().into()));
        if let Some((_, count)) = self.counted.last_mut() {
            *count = self.member.1.max(*count);
        }
    }
}
