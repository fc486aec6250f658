//! The answer to a range.

use bytes::Bytes;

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
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Rows {
    /// For each row two lengths, its key and its value.
    bytes: Vec<u8>,
    len: usize,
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

    pub(crate) fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Each key with its value.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&[u8], &[u8])> {
        unpack(&self.bytes, self.len)
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.len = 0;
    }

    pub(crate) fn shrink_to(&mut self, capacity_bytes: usize) {
        self.bytes.shrink_to(capacity_bytes);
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
        unpack(&self.bytes[start.bytes..end.bytes], end.rows - start.rows)
    }

    /// A copy of those.
    pub(crate) fn copy_between(&self, (start, end): (Mark, Mark)) -> Self {
        Self { bytes: self.bytes[start.bytes..end.bytes].into(), len: end.rows - start.rows }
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
        self.bytes.extend_from_slice(&other.bytes);
        self.len += other.len;
    }
}

/// Where a read puts its rows.
pub(crate) trait RowSink {
    fn push(&mut self, key: &[u8], value: &[u8]);

    /// How many it has taken.
    fn count(&self) -> usize;
}

impl RowSink for Rows {
    #[inline]
    fn push(&mut self, key: &[u8], value: &[u8]) {
        let lengths = [key, value]
            .map(|field| u32::try_from(field.len()).expect("no row comes near 4 GB").to_le_bytes());
        self.bytes.extend_from_slice(lengths.as_flattened());
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        self.len += 1;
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

    fn count(&self) -> usize {
        self.0
    }
}

#[inline]
fn unpack(mut bytes: &[u8], len: usize) -> impl ExactSizeIterator<Item = (&[u8], &[u8])> {
    (0..len).map(move |_| {
        let (lengths, rest) = bytes.split_first_chunk().expect("each row has its lengths");
        let [k0, k1, k2, k3, v0, v1, v2, v3] = *lengths;
        let (key, rest) = rest.split_at(u32::from_le_bytes([k0, k1, k2, k3]) as usize);
        let value;
        (value, bytes) = rest.split_at(u32::from_le_bytes([v0, v1, v2, v3]) as usize);
        (key, value)
    })
}

impl From<Rows> for Vec<Row> {
    fn from(Rows { bytes, len }: Rows) -> Self {
        let bytes = Bytes::from(bytes);
        let row = |(key, value)| Row { key: bytes.slice_ref(key), value: bytes.slice_ref(value) };
        unpack(&bytes, len).map(row).collect()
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
        Vec::from(self.clone()).fmt(f)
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
