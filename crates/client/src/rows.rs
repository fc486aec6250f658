//! The answer to a range.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_env::prefetch;

/// An answer copies its rows out of a smaller buffer, and shares a larger one.
const MIN_SHARED_BYTES: usize = 256;
/// This much of each shared buffer is prefetched for the caller.
const WARMED_BYTES: usize = 4 << 10;
/// Set in a key's length if the row is in a shared buffer.
const SHARED: u32 = 1 << 31;
/// Up to this many rows are gathered without an allocation.
pub(crate) const USUAL_ROWS: usize = 16;

/// A key and its value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// The key.
    pub key: Bytes,
    /// The value.
    pub value: Bytes,
}

/// Rows in the order in which they were read. They lie in one buffer, and keep nothing else alive.
#[derive(Clone, Default, Eq)]
pub struct Rows {
    /// For each row two lengths. Then its key and its value, or the number of a shared buffer and its place there.
    bytes: Vec<u8>,
    len: usize,
    /// The cache's buffers. Only a batch's rows have any: callers are given copies.
    shared: Vec<Arc<[u8]>>,
}

/// Where a key lies in a buffer, with its value behind it.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub(crate) at: usize,
    pub(crate) key_bytes: usize,
    pub(crate) value_bytes: usize,
}

impl Place {
    /// The key and the value.
    #[inline]
    pub(crate) fn within(self, buffer: &[u8]) -> (&[u8], &[u8]) {
        buffer[self.at..][..self.key_bytes + self.value_bytes].split_at(self.key_bytes)
    }
}

/// A position between two of some [`Rows`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Mark {
    bytes: usize,
    rows: usize,
}

impl Rows {
    /// How many there are.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Each key with its value.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&[u8], &[u8])> {
        self.between((Mark::default(), self.end()))
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.len = 0;
        // Each count would otherwise wait for memory by itself.
        self.shared.iter().for_each(|buffer| prefetch(&buffer[..1]));
        self.shared.clear();
    }

    /// Prefetches the shared rows, which nothing has loaded yet.
    pub(crate) fn prefetch(&self) {
        self.shared.iter().for_each(|it| prefetch(&it[..it.len().min(WARMED_BYTES)]));
    }

    pub(crate) fn shrink_to(&mut self, capacity_bytes: usize) {
        self.bytes.shrink_to(capacity_bytes);
        self.shared.shrink_to(capacity_bytes / size_of::<Arc<[u8]>>());
    }

    /// Where the next row will go.
    pub(crate) fn end(&self) -> Mark {
        Mark { bytes: self.bytes.len(), rows: self.len }
    }

    /// The rows between two marks.
    #[inline]
    pub(crate) fn between(
        &self,
        (start, end): (Mark, Mark),
    ) -> impl ExactSizeIterator<Item = (&[u8], &[u8])> {
        let mut bytes = &self.bytes[start.bytes..end.bytes];
        (start.rows..end.rows).map(move |_| {
            let [key_bytes, value_bytes] = take_pair(&mut bytes);
            let (is_shared, key_bytes) = (key_bytes & SHARED != 0, (key_bytes & !SHARED) as usize);
            let place = Place { at: 0, key_bytes, value_bytes: value_bytes as usize };
            if is_shared {
                let [buffer, at] = take_pair(&mut bytes).map(|it| it as usize);
                return Place { at, ..place }.within(&self.shared[buffer]);
            }
            let row = place.within(bytes);
            bytes = &bytes[key_bytes + place.value_bytes..];
            row
        })
    }

    /// A copy of those, which shares nothing.
    pub(crate) fn copy_between(&self, marks: (Mark, Mark)) -> Self {
        Self::copy_of(|| self.between(marks))
    }

    pub(crate) fn copy_of<'a, I: Iterator<Item = (&'a [u8], &'a [u8])>>(
        rows: impl Fn() -> I,
    ) -> Self {
        let size_bytes = rows().map(|(key, value)| 8 + key.len() + value.len()).sum();
        let mut copy = Self { bytes: Vec::with_capacity(size_bytes), ..Self::default() };
        rows().for_each(|(key, value)| copy.push(key, value));
        copy
    }

    /// Takes all out, sharing nothing. They take its buffer along if that is larger than `kept_bytes`.
    pub(crate) fn take(&mut self, kept_bytes: usize) -> Self {
        match self.shared.is_empty() && self.bytes.len() > kept_bytes {
            true => std::mem::take(self),
            false => self.split_off(Mark::default()),
        }
    }

    /// Takes out the rows from `start` on.
    pub(crate) fn split_off(&mut self, start: Mark) -> Self {
        let rows = self.copy_between((start, self.end()));
        self.bytes.truncate(start.bytes);
        self.len = start.rows;
        rows
    }

    pub(crate) fn append(&mut self, other: Self) {
        if self.is_empty() && self.bytes.capacity() < other.bytes.len() {
            return *self = other;
        }
        other.iter().for_each(|(key, value)| self.push(key, value));
    }
}

impl PartialEq for Rows {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

/// Where a read puts its rows.
pub(crate) trait RowSink {
    fn push(&mut self, key: &[u8], value: &[u8]);

    /// Adds the rows at `places`. If it `may_share`, it keeps a large `buffer` in place of copies.
    fn extend(&mut self, buffer: &Arc<[u8]>, may_share: bool, places: impl Iterator<Item = Place>);

    /// How many it has taken.
    fn count(&self) -> usize;
}

impl RowSink for Rows {
    fn push(&mut self, key: &[u8], value: &[u8]) {
        let lengths = [key, value]
            .map(|field| u32::try_from(field.len()).expect("no row comes near 4 GB").to_le_bytes());
        self.bytes.extend_from_slice(lengths.as_flattened());
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        self.len += 1;
    }

    #[inline]
    fn extend(&mut self, buffer: &Arc<[u8]>, may_share: bool, places: impl Iterator<Item = Place>) {
        let (is_shared, len_before) = (may_share && buffer.len() >= MIN_SHARED_BYTES, self.len);
        for place @ Place { at, key_bytes, value_bytes } in places {
            if is_shared {
                let words = [key_bytes | SHARED as usize, value_bytes, self.shared.len(), at];
                self.bytes
                    .extend_from_slice(words.map(|it| (it as u32).to_le_bytes()).as_flattened());
                self.len += 1;
            } else {
                let (key, value) = place.within(buffer);
                self.push(key, value);
            }
        }
        if is_shared && self.len > len_before {
            self.shared.push(buffer.clone());
        }
    }

    fn count(&self) -> usize {
        self.len
    }
}

/// For a read that only has to find out what is known.
#[derive(Default)]
pub(crate) struct RowCount(usize);

impl RowSink for RowCount {
    fn push(&mut self, _: &[u8], _: &[u8]) {
        self.0 += 1;
    }

    fn extend(&mut self, _: &Arc<[u8]>, _: bool, places: impl Iterator<Item = Place>) {
        self.0 += places.count();
    }

    fn count(&self) -> usize {
        self.0
    }
}

#[inline]
fn take_pair(bytes: &mut &[u8]) -> [u32; 2] {
    let pair;
    (pair, *bytes) = bytes.split_first_chunk().expect("each row has its lengths");
    let [a0, a1, a2, a3, b0, b1, b2, b3] = *pair;
    [[a0, a1, a2, a3], [b0, b1, b2, b3]].map(u32::from_le_bytes)
}

impl From<Rows> for Vec<Row> {
    fn from(Rows { bytes, len, shared }: Rows) -> Self {
        assert!(shared.is_empty(), "callers are given copies");
        let all = Bytes::from(bytes);
        let mut rest = &all[..];
        let row = |_| {
            let lengths = take_pair(&mut rest);
            let [key, value] =
                lengths.map(|len| rest.split_off(..len as usize).expect("it is whole"));
            Row { key: all.slice_ref(key), value: all.slice_ref(value) }
        };
        (0..len).map(row).collect()
    }
}

impl From<Vec<Row>> for Rows {
    fn from(rows: Vec<Row>) -> Self {
        let mut packed = Self::default();
        rows.iter().for_each(|row| packed.push(&row.key, &row.value));
        packed
    }
}

impl std::fmt::Debug for Rows {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Vec::from(self.copy_between((Mark::default(), self.end()))).fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_come_back_as_they_were_packed() {
        let rows = [("", ""), ("a", ""), ("b", "value")]
            .map(|(key, value)| Row { key: key.into(), value: value.into() });
        assert_eq!(Vec::from(Rows::from(rows.to_vec())), rows);
    }
}
