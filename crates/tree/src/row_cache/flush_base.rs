//! Where a version has no rows, as its manifest alone shows. What a flush writes there is known without a read.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidemark_protocol::{KeyRange, Settings, Tag};

use crate::format::{FlushId, SstMeta, abbreviated_key};
use crate::version::Version;

/// The version that a flush starts from.
pub struct FlushBase {
    pub(super) flush_id: FlushId,
    /// From this key on it has no rows.
    pub(super) empty_from: Option<Bytes>,
    settings: Settings,
    /// The highest suffix after a prefix and its tag, for each tag that a file lists or else for the store. It is
    /// `u64::MAX` if some file does not say.
    highest_suffixes: BTreeMap<Option<Tag>, u64>,
}

impl FlushBase {
    pub fn of(version: &Version) -> Self {
        // A manifest may have only the beginning of a file's last key.
        let lasts = version.runs.iter().filter_map(|run| run.files.last());
        let mut ends = lasts.map(|file| KeyRange::prefix(&file.meta.last).end);
        let empty_from = ends.try_fold(Bytes::new(), |highest, end| Some(highest.max(end?)));
        let settings = version.settings().store;
        let highest_in = |file: &SstMeta, tag: Option<Tag>| match file.prefix() == settings.prefix {
            true => tag.map_or(file.highest_suffix, |tag| file.members().suffixes(tag)[1]),
            false => u64::MAX,
        };
        let highest = |tag| version.files().map(|it| highest_in(&it.meta, tag)).max().unwrap_or(0);
        let listed = version.files().flat_map(|file| file.meta.members().tags());
        let declared = settings.members().iter().map(|member| Some(member.tag));
        let tags = BTreeSet::from_iter(listed.chain(declared).chain([None]));
        let highest_suffixes = tags.into_iter().map(|tag| (tag, highest(tag))).collect();
        Self { flush_id: version.flush_id, empty_from, settings, highest_suffixes }
    }

    /// The prefix of `key`, if all the rows of that are below `key`.
    pub(super) fn appended_prefix<'k>(&self, key: &'k [u8]) -> Option<&'k [u8]> {
        let prefix = self.settings.range_prefix().of(key)?;
        let highest = *self.highest_suffixes.get(&self.settings.tag_of(key))?;
        (abbreviated_key::suffix(key, prefix.len()) > highest).then_some(prefix)
    }
}
