//! The answer to a range.

use bytes::Bytes;

/// Up to this many rows are gathered without an allocation.
pub(crate) const USUAL_ROWS: usize = 16;
const LENGTH_BYTES: usize = size_of::<u32>();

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
    /// Each key and each value, behind its length.
    bytes: Vec<u8>,
    len: usize,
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

    pub(crate) fn capacity_bytes(&self) -> usize {
        self.bytes.capacity()
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.len = 0;
    }

    #[inline]
    pub(crate) fn push(&mut self, key: &[u8], value: &[u8]) {
        self.bytes.reserve(2 * LENGTH_BYTES + key.len() + value.len());
        for field in [key, value] {
            let len = u32::try_from(field.len()).expect("no row comes near 4 GB");
            self.bytes.extend_from_slice(&len.to_le_bytes());
            self.bytes.extend_from_slice(field);
        }
        self.len += 1;
    }

    pub(crate) fn extend<'a>(&mut self, rows: impl Iterator<Item = (&'a [u8], &'a [u8])>) {
        rows.for_each(|(key, value)| self.push(key, value));
    }
}

#[inline]
fn unpack(mut bytes: &[u8], len: usize) -> impl ExactSizeIterator<Item = (&[u8], &[u8])> {
    let mut field = move || {
        let (len, rest) = bytes.split_first_chunk().expect("each field has its length");
        let field;
        (field, bytes) = rest.split_at(u32::from_le_bytes(*len) as usize);
        field
    };
    (0..len).map(move |_| (field(), field()))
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
        packed.extend(rows.iter().map(|row| (&row.key[..], &row.value[..])));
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
