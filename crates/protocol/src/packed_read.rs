//! A read's queries in one buffer, and its results in another. Both sides use them in place.
//!
//! ```text
//! query:  store u16, kind u8 (0: a get, 1: a forward range, 2: a reverse one), key length u16, key
//!         and for a range: its end's length u16 (0xffff: none), its end, limit u32 (0: none)
//! result: the query's number u32 (top bit: the range may have more), length u32, records
//! ```
//!
//! Numbers are little-endian. A get's result has one record with an empty key, or none.

use bytes::Bytes;

use crate::{
    Direction, Invalid, KeyRangeRef, MAX_KEY_BYTES, MAX_READS_PER_REQUEST, Page, Record, Records,
    check_key, wire,
};

const NO_END: u16 = u16::MAX;
const MORE: u32 = 1 << 31;

/// One get or range, of the store that has this number in its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QueryRef<'a> {
    /// One key.
    Get(usize, &'a [u8]),
    /// A range.
    Range(usize, RangeRef<'a>),
}

/// Which rows to read, in which order, and how many at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RangeRef<'a> {
    /// The keys.
    pub keys: KeyRangeRef<'a>,
    /// The order.
    pub direction: Direction,
    /// The most rows.
    pub limit: usize,
}

impl RangeRef<'_> {
    /// Whether it asks for nothing.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.limit == 0 || self.keys.is_empty()
    }
}

impl<'a> QueryRef<'a> {
    /// Its store's number.
    #[inline]
    pub fn store(self) -> usize {
        let (Self::Get(store, _) | Self::Range(store, _)) = self;
        store
    }

    /// The same query of another store.
    #[must_use]
    #[inline]
    pub fn of_store(self, store: usize) -> Self {
        match self {
            Self::Get(_, key) => Self::Get(store, key),
            Self::Range(_, range) => Self::Range(store, range),
        }
    }

    /// Its key, or the start of its range.
    #[inline]
    pub fn key(self) -> &'a [u8] {
        match self {
            Self::Get(_, key) => key,
            Self::Range(_, range) => range.keys.start,
        }
    }

    /// Appends it to `queries`. A range has a limit of at least 1.
    #[inline]
    pub fn pack(self, queries: &mut Vec<u8>) {
        // One byte more than any key has orders a bound as all of it would.
        let clip = |bound: &'a [u8]| &bound[..bound.len().min(MAX_KEY_BYTES + 1)];
        let kind = if let Self::Range(_, range) = self { 1 + range.direction as u8 } else { 0 };
        let (key, store) = (clip(self.key()), self.store().try_into().unwrap_or(u16::MAX));
        let ([s0, s1], [k0, k1]) = (store.to_le_bytes(), (key.len() as u16).to_le_bytes());
        queries.extend_from_slice(&[s0, s1, kind, k0, k1]);
        queries.extend_from_slice(key);
        if let Self::Range(_, RangeRef { keys, limit, .. }) = self {
            let end = keys.end.map(clip);
            queries.extend_from_slice(&end.map_or(NO_END, |end| end.len() as u16).to_le_bytes());
            queries.extend_from_slice(end.unwrap_or_default());
            queries.extend_from_slice(&u32::try_from(limit).unwrap_or(0).to_le_bytes());
        }
    }

    /// Takes one off the front of `queries`. `None` if they are malformed, or at their end.
    #[inline]
    pub fn take(queries: &mut &'a [u8]) -> Option<Self> {
        let [s0, s1, kind, k0, k1] = take_array(queries)?;
        let store = u16::from_le_bytes([s0, s1]).into();
        let start = queries.split_off(..u16::from_le_bytes([k0, k1]).into())?;
        let direction = match kind {
            0 => return Some(Self::Get(store, start)),
            1 => Direction::Forward,
            2 => Direction::Reverse,
            _ => return None,
        };
        let end = match u16::from_le_bytes(take_array(queries)?) {
            NO_END => None,
            len => Some(queries.split_off(..len.into())?),
        };
        let limit = match u32::from_le_bytes(take_array(queries)?) {
            0 => usize::MAX,
            limit => limit as usize,
        };
        Some(Self::Range(store, RangeRef { keys: KeyRangeRef { start, end }, direction, limit }))
    }

    /// Those in `queries`, up to the first that is malformed.
    #[inline]
    pub fn all(mut queries: &'a [u8]) -> impl Iterator<Item = Self> + Clone {
        std::iter::from_fn(move || Self::take(&mut queries))
    }

    /// Checks untrusted `queries` of as many `stores`, and gives `each` of them.
    #[inline]
    pub fn check_all(
        mut queries: &'a [u8],
        stores: usize,
        mut each: impl FnMut(Self),
    ) -> Result<(), Invalid> {
        for _ in 0..MAX_READS_PER_REQUEST {
            if queries.is_empty() {
                return Ok(());
            }
            let query = Self::take(&mut queries).filter(|query| query.store() < stores);
            let query = query.ok_or_else(|| Invalid::new("a packed query is malformed"))?;
            if let Self::Get(_, key) = query {
                check_key(key)?;
            }
            each(query);
        }
        let limit = format!("a read may have at most {MAX_READS_PER_REQUEST} keys and ranges");
        if queries.is_empty() { Ok(()) } else { Err(Invalid::new(limit)) }
    }
}

#[inline]
fn take_array<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    let (array, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(*array)
}

/// What a node found for one query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResultRef<'a> {
    /// The query's number in its request.
    pub query: usize,
    /// Packed records, each with the stream time at which it was written. Only the last of a page that has
    /// `more` may be a delete: see [`Page::rows`].
    pub rows: &'a [u8],
    /// A limit ended the page, so the range may have more. Never set on an empty page.
    pub more: bool,
}

impl<'a> ResultRef<'a> {
    /// Appends it to `results`.
    #[inline]
    pub fn pack(self, results: &mut Vec<u8>) {
        results.extend_from_slice(&header(self.query, self.more, self.rows.len()));
        results.extend_from_slice(self.rows);
    }

    /// Appends the result of a get that has found `row`, whose key is left out.
    #[inline]
    pub fn pack_row(query: usize, row: Record<'_>, results: &mut Vec<u8>) {
        Self::pack_up_to_value(query, row, results);
        results.extend_from_slice(row.value.unwrap_or_default());
    }

    /// The same, but it is left to the caller to append the value.
    #[inline]
    pub fn pack_up_to_value(query: usize, row: Record<'_>, results: &mut Vec<u8>) {
        let (start, value_bytes) = (results.len(), row.value.map_or(0, <[u8]>::len));
        results.extend_from_slice(&[0; HEADER_BYTES]);
        Record { key: &[], ..row }.pack_up_to_value(results);
        let header = header(query, false, results.len() - start - HEADER_BYTES + value_bytes);
        results[start..][..HEADER_BYTES].copy_from_slice(&header);
    }

    /// Takes one off the front of `results`. Its rows are not checked.
    #[inline]
    pub fn take(results: &mut &'a [u8]) -> Option<Self> {
        let number = u32::from_le_bytes(take_array(results)?);
        let rows_bytes = u32::from_le_bytes(take_array(results)?) as usize;
        let rows = results.split_off(..rows_bytes)?;
        Some(Self { query: (number & !MORE) as usize, rows, more: number & MORE != 0 })
    }

    /// Its rows, up to the first that is malformed.
    #[inline]
    pub fn records(self) -> impl Iterator<Item = Record<'a>> + Clone {
        let mut rows = self.rows;
        std::iter::from_fn(move || Record::take(&mut rows))
    }

    /// Whether it is well-formed, and could be the result of `query`.
    #[inline]
    pub fn fits(self, query: QueryRef<'_>) -> bool {
        let mut rows = self.rows;
        let QueryRef::Range(_, RangeRef { keys, direction, limit }) = query else {
            let is_sound = rows.is_empty() || Record::take(&mut rows).is_some_and(is_put);
            return is_sound && rows.is_empty() && !self.more;
        };
        let (mut last, mut count) = (None, 0);
        while !rows.is_empty() {
            let Some(row) = Record::take(&mut rows) else { return false };
            let is_last = self.more && rows.is_empty() && row.key.len() <= MAX_KEY_BYTES;
            if !is_put(row) && !is_last {
                return false;
            }
            let follows = match last.replace(row.key) {
                Some(last) => direction.order(last, row.key).is_lt(),
                None => keys.contains(row.key),
            };
            if !follows {
                return false;
            }
            count += 1;
        }
        count <= limit && last.map_or(!self.more, |last| keys.contains(last))
    }
}

const HEADER_BYTES: usize = 8;

#[inline]
fn header(query: usize, more: bool, rows_bytes: usize) -> [u8; HEADER_BYTES] {
    let number = query as u32 | if more { MORE } else { 0 };
    (u64::from(number) | (rows_bytes as u64) << u32::BITS).to_le_bytes()
}

#[inline]
fn is_put(row: Record<'_>) -> bool {
    row.value.is_some() && row.key.len() <= MAX_KEY_BYTES
}

impl wire::Read {
    /// The keys and ranges that its stores list, in that order.
    pub fn listed(&self) -> impl Iterator<Item = QueryRef<'_>> {
        self.stores.iter().enumerate().flat_map(|(store, read)| {
            let gets = read.keys.iter().map(move |key| QueryRef::Get(store, key));
            gets.chain(read.ranges.iter().map(move |range| QueryRef::Range(store, range.into())))
        })
    }

    /// Lists in `answers` the well-formed `results` of its [listed](Self::listed) queries, up to the
    /// first that has none.
    pub fn list_results(&self, results: &Bytes, answers: &mut [wire::Answer]) {
        let mut rest = &results[..];
        let mut sorted: Vec<_> = std::iter::from_fn(|| ResultRef::take(&mut rest)).collect();
        sorted.sort_by_key(|result| result.query);
        let first = sorted.into_iter().enumerate().take_while(|(number, it)| it.query == *number);
        for (query, (_, result)) in self.listed().zip(first) {
            let answer = &mut answers[query.store()];
            if let QueryRef::Get(..) = query {
                let row = result.records().next();
                let value = row.and_then(|row| row.value).map(|value| results.slice_ref(value));
                let written_ms = row.map_or(0, |row| row.timestamp.0);
                answer.lookups.push(wire::Lookup { value, written_ms });
            } else {
                let rows = Records::parse(results.slice_ref(result.rows));
                let page = Page { rows: rows.expect("a page is well-formed"), more: result.more };
                answer.pages.push(page.into_wire(self.packed));
            }
        }
    }
}

impl<'a> From<&'a wire::Range> for RangeRef<'a> {
    fn from(range: &'a wire::Range) -> Self {
        Self {
            keys: KeyRangeRef { start: &range.start, end: range.end.as_deref() },
            direction: if range.reverse { Direction::Reverse } else { Direction::Forward },
            limit: if range.limit == 0 { usize::MAX } else { range.limit as usize },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{KeyRange, Timestamp};

    #[test]
    fn queries_come_back_as_they_were_packed_and_a_torn_one_is_refused() {
        let range = |end, direction, limit| {
            QueryRef::Range(
                1,
                RangeRef { keys: KeyRangeRef { start: b"a", end }, direction, limit },
            )
        };
        let queries = [
            QueryRef::Get(0, b""),
            range(None, Direction::Forward, usize::MAX),
            range(Some(b""), Direction::Reverse, 3),
        ];
        let (mut packed, mut found) = (Vec::new(), Vec::new());
        queries.iter().for_each(|query| query.pack(&mut packed));
        QueryRef::check_all(&packed, 2, |query| found.push(query)).unwrap();
        assert_eq!(found, queries);
        assert!(QueryRef::check_all(&packed, 1, drop).is_err());
        assert!(QueryRef::check_all(&packed[..packed.len() - 1], 2, drop).is_err());
        assert!(QueryRef::check_all(&packed.repeat(MAX_READS_PER_REQUEST / 2), 2, drop).is_err());
    }

    #[test]
    fn a_bound_of_any_length_keeps_the_same_keys() {
        let (longest, bound) = (vec![7; MAX_KEY_BYTES], vec![7; 1 << 20]);
        for keys in [KeyRange::between(b"", &bound), KeyRange::between(&bound, b"z")] {
            let range = RangeRef { keys: (&keys).into(), direction: Direction::Forward, limit: 1 };
            let mut packed = Vec::new();
            QueryRef::Range(0, range).pack(&mut packed);
            let Some(QueryRef::Range(_, range)) = QueryRef::all(&packed).next() else { panic!() };
            assert_eq!(range.keys.contains(&longest), keys.contains(&longest));
        }
    }

    #[test]
    fn listed_results_end_before_the_first_that_is_missing() {
        let keys = ["a", "b", "c", "d"].map(Bytes::from).to_vec();
        let stores = vec![wire::StoreRead { keys, ..Default::default() }];
        let (mut results, mut answers) = (Vec::new(), [wire::Answer::default()]);
        let row = Record { key: b"b", value: Some(b"value"), timestamp: Timestamp(5) };
        ResultRef::pack_row(3, row, &mut results);
        ResultRef::pack_row(1, row, &mut results);
        ResultRef { query: 0, rows: &[], more: false }.pack(&mut results);
        wire::Read { stores, ..Default::default() }.list_results(&results.into(), &mut answers);
        let found = wire::Lookup { value: Some("value".into()), written_ms: 5 };
        assert_eq!(answers[0].lookups, [wire::Lookup::default(), found]);
    }
}
