//! The last store of [`Workload::Family`](crate::Workload), which is a family.
//!
//! Its partition has the usual keys. A key's group is its prefix, and its index is its tag. So the log and the
//! external readers see nothing new, but an owner must ask each member for its part of a range.

use std::time::Duration;

use bytes::Bytes;
use tidemark_checker::{Key, Query, Row};
use tidemark_client::{self as client, KeyRange, Range, Store, StoreSpec};

use crate::row_encoding::{self, GROUP_SPAN, STORES};

pub(crate) const FAMILY: usize = STORES.len() - 1;
pub(crate) const MEMBER_RETENTIONS_MS: [u64; 4] = [8000, 0, 2000, 8000];
const MEMBERS: Key = MEMBER_RETENTIONS_MS.len() as Key;
const PREFIX_BYTES: usize = 3;

pub(crate) fn spec() -> StoreSpec {
    let member =
        |(tag, retention_ms)| match (StoreSpec::new(&format!("member-{tag}")), retention_ms) {
            (spec, 0) => spec,
            (spec, ms) => spec.retention(Duration::from_millis(ms)),
        };
    let members = MEMBER_RETENTIONS_MS.into_iter().enumerate().map(member);
    StoreSpec::new(STORES[FAMILY]).prefix_bytes(PREFIX_BYTES as u32).members(members)
}

/// A key of the same group whose index is a tag.
pub(crate) fn nearest_key(key: Key) -> Key {
    key - key % GROUP_SPAN + key % MEMBERS
}

/// The member that has `key`, and its own key for that.
pub(crate) fn member_key(key: Key) -> (Store, Bytes) {
    let mut bytes = Vec::from(row_encoding::key_bytes(key));
    let tag = bytes.remove(PREFIX_BYTES);
    (Store(FAMILY + usize::from(tag)), bytes.into())
}

/// Each member's part of a range, by tag.
pub(crate) fn member_ranges(query: Query) -> impl Iterator<Item = (Store, Range)> {
    let Query::Range { start, end, .. } = query else { panic!("{query:?} is no range") };
    (0..MEMBERS).map(move |tag| {
        let first_group = |key: Key| {
            let group = key.saturating_sub(tag).div_ceil(GROUP_SPAN);
            Bytes::copy_from_slice(&(group * GROUP_SPAN).to_be_bytes()[..PREFIX_BYTES])
        };
        let keys = KeyRange { start: first_group(start), end: end.map(first_group) };
        (Store(FAMILY + tag as usize), Range { keys, ..row_encoding::range(query) })
    })
}

/// The answer to a range, from those to its [`member_ranges`].
pub(crate) fn merge(query: Query, parts: impl IntoIterator<Item = Vec<client::Row>>) -> Vec<Row> {
    let Query::Range { reverse, limit, .. } = query else { panic!("{query:?} is no range") };
    let mut rows = Vec::new();
    for (tag, part) in (0..).zip(parts) {
        let first = rows.len();
        for client::Row { key, value } in part {
            let (prefix, suffix) = key.split_at(PREFIX_BYTES.min(key.len()));
            let key = [prefix, &[tag], suffix].concat().into();
            rows.push(row_encoding::parse_row(&client::Row { key, value }));
        }
        let is_in_order = rows[first..].is_sorted_by(|a, b| (a.0 < b.0) != reverse);
        assert!(is_in_order, "a member's rows are out of order, which sorting would hide");
    }
    rows.sort_by_key(|row| if reverse { !row.0 } else { row.0 });
    rows.truncate(limit);
    rows
}
