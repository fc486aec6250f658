//! The last store of [`Workload::Family`](crate::Workload), which is a family.
//!
//! A key's group is its prefix, and its index is the rank of its tag. So the partition's keys are in the usual order,
//! and external readers read it whole, but an owner must ask each member for its part of a range.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use tidemark_checker::{Key, Query, Row};
use tidemark_client::{self as client, KeyRange, Range, Store, StoreSpec};
use tidemark_protocol::Tag;

use crate::row_encoding::{self, GROUP_SPAN, STORES};

pub(crate) const FAMILY: usize = STORES.len() - 1;
pub(crate) const MEMBER_RETENTIONS_MS: [u64; 4] = [8000, 0, 2000, 8000];
const MEMBERS: Key = MEMBER_RETENTIONS_MS.len() as Key;
const PREFIX_BYTES: usize = 3;

/// The members, in the order of their tags.
static TAGS_AND_NAMES: LazyLock<[(Tag, &str); MEMBERS as usize]> = LazyLock::new(|| {
    let mut members = ["a", "b", "c", "d"].map(|name| (Tag::of_name(name), name));
    members.sort_unstable();
    members
});

pub(crate) fn spec() -> StoreSpec {
    let member = |(&(_, name), retention_ms)| match retention_ms {
        0 => StoreSpec::new(name),
        ms => StoreSpec::new(name).retention(Duration::from_millis(ms)),
    };
    let members = TAGS_AND_NAMES.iter().zip(MEMBER_RETENTIONS_MS).map(member);
    StoreSpec::new(STORES[FAMILY]).prefix_bytes(PREFIX_BYTES as u32).members(members)
}

/// The partition's key or bound for one of [`row_encoding`]'s. An index that is no member's comes after all tags.
pub(crate) fn tagged(key: Bytes) -> Bytes {
    let Some(&index) = key.get(PREFIX_BYTES) else { return key };
    let after_all = Tag(u32::MAX << u8::BITS | u32::from(index));
    let tag = TAGS_AND_NAMES.get(usize::from(index)).map_or(after_all, |member| member.0);
    [&key[..PREFIX_BYTES], &tag.bytes(), &key[PREFIX_BYTES + 1..]].concat().into()
}

/// The inverse of [`tagged`], for a member's key. No other store's key has a tag.
pub(crate) fn untagged(key: &[u8]) -> Option<Vec<u8>> {
    let tag = Tag::in_key(key, PREFIX_BYTES)?;
    let index = TAGS_AND_NAMES.iter().position(|member| member.0 == tag)? as u8;
    Some([&key[..PREFIX_BYTES], &[index], &key[PREFIX_BYTES + Tag::BYTES..]].concat())
}

/// A key of the same group whose index is a member's.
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
