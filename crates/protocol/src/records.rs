//! Changelog records, packed once by the task and passed on as they are to the log and the primary.

use bytes::Bytes;

use crate::{Invalid, MAX_KEY_BYTES, MAX_VALUE_BYTES, Offset, Timestamp};

/// One update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    /// The row's key.
    pub key: &'a [u8],
    /// Its new value, or `None` to delete it.
    pub value: Option<&'a [u8]>,
    /// In a changelog, the record's own timestamp: stream time is the highest of these so far. In a
    /// row that was read, the stream time at which it was written.
    pub timestamp: Timestamp,
}

impl<'a> Record<'a> {
    /// What a usual record's lengths and timestamp take when it is packed, or a little more.
    pub const HEADER_BYTES: usize = 12;

    /// About what it takes when it is packed.
    #[inline]
    pub fn size_bytes(&self) -> usize {
        Self::HEADER_BYTES + self.key.len() + self.value.map_or(0, <[u8]>::len)
    }

    /// Appends its packed form to `bytes`.
    #[inline]
    pub fn pack(&self, bytes: &mut Vec<u8>) {
        self.pack_up_to_value(bytes);
        bytes.extend_from_slice(self.value.unwrap_or_default());
    }

    #[inline]
    pub(crate) fn pack_up_to_value(&self, bytes: &mut Vec<u8>) {
        let value_len = self.value.map_or(0, |value| value.len() as u64 + 1);
        let (mut header, mut len) = ([0; 32], 0);
        for mut number in [self.key.len() as u64, value_len, self.timestamp.0] {
            while number >= 0x80 {
                (header[len % 32], len, number) = (number as u8 | 0x80, len + 1, number >> 7);
            }
            (header[len % 32], len) = (number as u8, len + 1);
        }
        bytes.extend_from_slice(&header[..len]);
        bytes.extend_from_slice(self.key);
    }

    /// Takes one record off the front of `bytes`.
    #[inline]
    pub(crate) fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let (key_len, value_len) = (take_varint(bytes)?, take_varint(bytes)?.checked_sub(1));
        let timestamp = Timestamp(take_varint(bytes)?);
        let mut field = |len: u64| bytes.split_off(..len.try_into().ok()?);
        let key = field(key_len)?;
        let value = if let Some(len) = value_len { Some(field(len)?) } else { None };
        Some(Self { key, value, timestamp })
    }

    /// The record that packed `bytes` start with.
    ///
    /// # Panics
    /// If there is none.
    #[inline]
    pub fn first(mut bytes: &'a [u8]) -> Self {
        Self::take(&mut bytes).expect("no record starts at this position")
    }
}

/// One of up to 8 bytes takes no loop, and no branch on its length.
#[inline]
fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    if let [short @ ..0x80, rest @ ..] = *bytes {
        *bytes = rest;
        return Some((*short).into());
    }
    let word = bytes.first_chunk().map_or(u64::MAX, |word| u64::from_le_bytes(*word));
    let ends = !word & 0x8080_8080_8080_8080;
    if ends == 0 {
        return take_any_varint(bytes);
    }
    *bytes = &bytes[ends.trailing_zeros() as usize / 8 + 1..];
    let sevens = word & (ends ^ (ends - 1));
    let pairs = sevens & 0x007f_007f_007f_007f | (sevens & 0x7f00_7f00_7f00_7f00) >> 1;
    let fours = pairs & 0x0000_3fff_0000_3fff | (pairs & 0x3fff_0000_3fff_0000) >> 2;
    Some(fours & 0x0fff_ffff | fours >> 32 << 28)
}

#[cold]
fn take_any_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = u64::from(*bytes.split_off_first()?);
        number |= (byte & 0x7f) << shift;
        if byte < 0x80 {
            return (number >> shift == byte).then_some(number);
        }
    }
    None
}

/// Refuses a key that no row can have.
#[inline]
pub fn check_key(key: &[u8]) -> Result<(), Invalid> {
    check_length("key", key.len(), MAX_KEY_BYTES)
}

/// Refuses a range's bound that is too long. What comes right after a key is one byte longer than it.
#[inline]
pub fn check_bound(bound: &[u8]) -> Result<(), Invalid> {
    check_length("bound", bound.len(), MAX_KEY_BYTES + 1)
}

#[inline]
fn check_lengths(key: &[u8], value: &[u8]) -> Result<(), Invalid> {
    check_key(key)?;
    check_length("value", value.len(), MAX_VALUE_BYTES)
}

#[inline]
fn check_length(what: &str, len: usize, limit: usize) -> Result<(), Invalid> {
    if len > limit { Err(too_long(what, len, limit)) } else { Ok(()) }
}

#[cold]
fn too_long(what: &str, len: usize, limit: usize) -> Invalid {
    Invalid::new(format!("a {what} of {len} bytes is over the limit of {limit}"))
}

/// Well-formed records in log order. Cloning shares the bytes.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Records {
    bytes: Bytes,
    count: usize,
    latest: Timestamp,
}

impl Records {
    /// Checks untrusted bytes.
    pub fn parse(bytes: Bytes) -> Result<Self, Invalid> {
        let (mut rest, mut count, mut latest) = (&bytes[..], 0, Timestamp::ZERO);
        while !rest.is_empty() {
            let torn = || Invalid::new("the records end in the middle of one");
            let Record { key, value, timestamp } = Record::take(&mut rest).ok_or_else(torn)?;
            check_lengths(key, value.unwrap_or_default())?;
            latest = latest.max(timestamp);
            count += 1;
        }
        Ok(Self { bytes, count, latest })
    }

    /// The packed form.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// How many records there are.
    pub fn len(&self) -> usize {
        self.count
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The highest timestamp among them.
    pub fn latest(&self) -> Timestamp {
        self.latest
    }

    /// CRC-32C of the packed form.
    pub fn checksum(&self) -> u32 {
        crc_fast::crc32_iscsi(&self.bytes)
    }

    /// The records in order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Record<'_>> {
        self.positioned().map(|(_, record)| record)
    }

    /// The records in order, each with the position at which it starts.
    #[inline]
    pub fn positioned(&self) -> impl Iterator<Item = (usize, Record<'_>)> {
        let mut rest = &self.bytes[..];
        (0..self.count).map(move |_| {
            let position = self.bytes.len() - rest.len();
            (position, Record::take(&mut rest).expect("the records were checked"))
        })
    }

    /// The record that starts at `position`.
    ///
    /// # Panics
    /// If none does.
    #[inline]
    pub fn at(&self, position: usize) -> Record<'_> {
        Record::first(&self.bytes[position..])
    }

    /// Removes and returns the first records: as many as fit `max_bytes`, and at least one.
    #[must_use]
    pub fn split_front(&mut self, max_bytes: usize) -> Self {
        if self.bytes.len() <= max_bytes {
            return std::mem::take(self);
        }
        let starts = self.positioned().map(|(position, _)| position).skip(1);
        let mut starts = starts.chain([self.bytes.len()]);
        let first_end = starts.next().expect("the chain is never empty");
        let cut = starts.take_while(|&end| end <= max_bytes).last().unwrap_or(first_end);
        let front = Self::parse(self.bytes.split_to(cut)).expect("cut between two records");
        self.count -= front.count;
        // The highest timestamp stays behind unless the front holds one as high.
        if front.latest == self.latest {
            self.latest = self.iter().map(|record| record.timestamp).max().unwrap_or_default();
        }
        front
    }

    /// Consecutive pieces of `count` records each, or fewer for the last. They share these bytes.
    pub fn chunks(&self, count: usize) -> impl Iterator<Item = Self> {
        let is_one = self.count <= count;
        let mut starts = self.positioned().map(|(position, _)| position).step_by(count).peekable();
        let mut whole = Some(self).filter(|it| !it.is_empty());
        std::iter::from_fn(move || {
            if is_one {
                return whole.take().cloned();
            }
            let (start, end) = (starts.next()?, starts.peek().copied().unwrap_or(self.bytes.len()));
            Some(Self::parse(self.bytes.slice(start..end)).expect("cut between two records"))
        })
    }
}

impl From<Records> for Bytes {
    fn from(records: Records) -> Self {
        records.bytes
    }
}

impl std::fmt::Debug for Records {
    /// Shows no key and no value.
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} records in {} bytes", self.count, self.bytes.len())
    }
}

/// Packs records.
#[derive(Default)]
pub struct RecordsBuilder {
    bytes: Vec<u8>,
    count: usize,
    latest: Timestamp,
}

impl RecordsBuilder {
    /// With room for `bytes`.
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ..Self::default() }
    }

    /// Adds a record and returns its position. An oversized one changes nothing.
    pub fn push(&mut self, record: Record<'_>) -> Result<usize, Invalid> {
        check_lengths(record.key, record.value.unwrap_or_default())?;
        let position = self.bytes.len();
        record.pack(&mut self.bytes);
        self.count += 1;
        self.latest = self.latest.max(record.timestamp);
        Ok(position)
    }

    /// Adds records that are packed already.
    pub fn extend(&mut self, records: &Records) {
        self.bytes.extend_from_slice(&records.bytes);
        self.count += records.count;
        self.latest = self.latest.max(records.latest);
    }

    /// The packed form so far.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The records so far.
    pub fn iter(&self) -> impl Iterator<Item = Record<'_>> {
        let mut rest = self.bytes();
        std::iter::from_fn(move || {
            (!rest.is_empty()).then(|| Record::take(&mut rest).expect("the builder has packed it"))
        })
    }

    /// The packed size so far.
    pub fn len_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// The records, without shrinking their buffer. For short-lived ones.
    pub fn finish_loosely(self) -> Records {
        Records { bytes: self.bytes.into(), count: self.count, latest: self.latest }
    }

    /// The records, with their buffer shrunk to fit.
    pub fn finish(self) -> Records {
        Records {
            bytes: self.bytes.into_boxed_slice().into(),
            count: self.count,
            latest: self.latest,
        }
    }
}

/// The committed records of offsets `[start, end)`. Markers, aborted records and log compaction use
/// up offsets, so there may be fewer records than offsets, or none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Segment {
    /// The first offset.
    pub start: Offset,
    /// The first offset beyond it.
    pub end: Offset,
    /// The records, in log order.
    pub records: Records,
}

#[cfg(test)]
pub(crate) mod tests {
    use proptest::prelude::*;

    use super::*;

    type Owned = (Vec<u8>, Option<Vec<u8>>, u64);

    fn owned() -> impl Strategy<Value = Vec<Owned>> {
        let bytes = || prop::collection::vec(any::<u8>(), 0..200);
        prop::collection::vec((bytes(), prop::option::of(bytes()), any::<u64>()), 0..20)
    }

    fn borrow((key, value, timestamp): &Owned) -> Record<'_> {
        Record { key, value: value.as_deref(), timestamp: Timestamp(*timestamp) }
    }

    fn pack(owned: &[Owned]) -> Records {
        let mut builder = RecordsBuilder::default();
        for record in owned {
            builder.push(borrow(record)).unwrap();
        }
        builder.finish()
    }

    proptest! {
        #[test]
        fn records_come_back_as_they_were_packed(owned in owned()) {
            let records = Records::parse(pack(&owned).bytes().clone()).unwrap();
            prop_assert!(records.iter().eq(owned.iter().map(borrow)));
            prop_assert_eq!(records, pack(&owned));
        }

        #[test]
        fn both_ways_to_take_a_varint_agree(bytes in prop::collection::vec(100..=255u8, 0..12)) {
            let (mut fast, mut slow) = (&bytes[..], &bytes[..]);
            prop_assert_eq!((take_varint(&mut fast), fast), (take_any_varint(&mut slow), slow));
        }

        #[test]
        fn a_split_loses_nothing(owned in owned(), max_bytes in 0..1000usize) {
            let mut back = pack(&owned);
            let front = back.split_front(max_bytes);
            prop_assert!(front.len() <= 1 || front.bytes().len() <= max_bytes);
            prop_assert_eq!(front.is_empty(), owned.is_empty());
            prop_assert_eq!(back, pack(&owned[front.len()..]));
            prop_assert_eq!(&front, &pack(&owned[..front.len()]));
        }
    }

    #[test]
    fn records_are_packed_as_the_shared_vectors_say() {
        let bytes = from_hex;
        for line in include_str!("../vectors/records.txt").lines().filter(|l| !l.starts_with('#')) {
            let words: Vec<_> = line.split(' ').collect();
            let [given @ .., "->", packed, checksum] = &words[..] else { panic!("{line}") };
            let record = |w: &[&str]| (bytes(w[0]).unwrap(), bytes(w[1]), w[2].parse().unwrap());
            let records = pack(&given.chunks(3).map(record).collect::<Vec<_>>());
            assert_eq!(Some(records.bytes().to_vec()), bytes(packed));
            assert_eq!(format!("{:08x}", records.checksum()), *checksum);
        }
    }

    /// A word of the shared vectors.
    pub(crate) fn from_hex(word: &str) -> Option<Vec<u8>> {
        let hex = if word == "empty" { "" } else { word };
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        (word != "none").then(|| (0..hex.len()).step_by(2).map(byte).collect::<Vec<_>>())
    }

    #[test]
    fn a_torn_record_is_refused() {
        let whole = pack(&[(b"key".to_vec(), Some(b"value".to_vec()), 7)]);
        for len in 1..whole.bytes().len() {
            assert!(Records::parse(whole.bytes().slice(..len)).is_err());
        }
    }

    #[test]
    fn an_oversized_row_is_refused_and_leaves_no_trace() {
        let mut builder = RecordsBuilder::default();
        let too_long = (Vec::new(), Some(vec![0; MAX_VALUE_BYTES + 1]), 1);
        assert!(builder.push(borrow(&too_long)).is_err());
        assert_eq!(builder.finish(), Records::default());
    }
}
