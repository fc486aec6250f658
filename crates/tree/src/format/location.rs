//! Where a file's bytes are in the bucket. Every read, copy and delete of a file goes by this.

use std::borrow::Cow;
use std::ops::Range;

use super::sst_meta::SstMeta;

/// A range of an object. Today each file fills an object of its own, whose path is the file's name.
pub struct Location<'a> {
    pub object: Cow<'a, str>,
    offset: u64,
    size_bytes: u64,
}

impl<'a> Location<'a> {
    /// `name` is the file's [`Paths::file`](super::Paths::file).
    pub fn of(name: impl Into<Cow<'a, str>>, file: &SstMeta) -> Self {
        Self { object: name.into(), offset: 0, size_bytes: file.size_bytes() }
    }

    /// Where that `range` of the file is in the object.
    pub fn range(&self, range: Range<u64>) -> Range<u64> {
        self.offset + range.start..self.offset + range.end
    }

    /// What to read for a check of the whole file. One byte more shows an object that is too long.
    pub fn range_to_verify(&self) -> Range<u64> {
        self.range(0..self.size_bytes + 1)
    }
}
