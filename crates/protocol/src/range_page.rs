//! The first rows of a range, packed once by the node and read in place by the client.

use std::cmp::Ordering;

use crate::{Direction, Invalid, Record, Records, RecordsBuilder, Timestamp, wire};

/// The first rows of a range.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// In the order asked for. Each timestamp is the stream time of writing. If the read has set
    /// `max_dead_rows` and there is `more`, the last may be a delete: the dead row at which it stopped.
    pub rows: Records,
    /// A limit ended the page, so the range may have more. Never set on an empty page.
    pub more: bool,
}

impl Page {
    /// Takes either form.
    pub fn from_wire(page: wire::Page) -> Result<Self, Invalid> {
        if page.rows.is_empty() {
            return Ok(Self { rows: Records::parse(page.packed)?, more: page.more });
        }
        let mut rows = RecordsBuilder::default();
        for wire::Row { key, value, written_ms } in &page.rows {
            rows.push(Record { key, value: Some(value), timestamp: Timestamp(*written_ms) })?;
        }
        Ok(Self { rows: rows.finish(), more: page.more })
    }

    /// How many of its records are rows, and so count toward a range's limit.
    pub fn live_rows(&self) -> usize {
        self.rows.iter().filter(|row| row.value.is_some()).count()
    }

    /// As it is if `packed`, and otherwise with a message for each row.
    pub fn into_wire(self, packed: bool) -> wire::Page {
        if packed {
            return wire::Page { rows: Vec::new(), more: self.more, packed: self.rows.into() };
        }
        wire::Page { rows: self.unpacked().collect(), more: self.more, ..Default::default() }
    }

    /// Each live row apart. They share the page's bytes.
    pub fn unpacked(&self) -> impl Iterator<Item = wire::Row> {
        let part = |field| self.rows.bytes().slice_ref(field);
        self.rows.iter().filter(|row| row.value.is_some()).map(move |row| wire::Row {
            key: part(row.key),
            value: part(row.value.unwrap_or_default()),
            written_ms: row.timestamp.0,
        })
    }
}

/// A two-way merge in `direction`, in which `newer` rows and deletes replace `older` ones. If
/// `older` has `more` that is not known, the result ends where `older` does.
#[inline]
pub fn lay_over<'a>(
    newer: impl Iterator<Item = Record<'a>>,
    older: impl Iterator<Item = Record<'a>>,
    more: bool,
    direction: Direction,
) -> impl Iterator<Item = Record<'a>> {
    let (mut newer, mut older) = (newer.peekable(), older.peekable());
    std::iter::from_fn(move || {
        let Some(old) = older.peek() else {
            return if more { None } else { newer.next() };
        };
        match newer.peek().map_or(Ordering::Greater, |new| direction.order(new.key, old.key)) {
            Ordering::Less => newer.next(),
            Ordering::Equal => older.next().and(newer.next()),
            Ordering::Greater => older.next(),
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_forms_carry_the_same_page() {
        let row = |(key, value): (&'static str, &'static str)| wire::Row {
            key: key.into(),
            value: value.into(),
            written_ms: 7,
        };
        let rows = [("", "first"), ("b", "")].map(row).to_vec();
        let plain = wire::Page { rows, more: true, ..Default::default() };
        let page = Page::from_wire(plain.clone()).unwrap();
        let packed = page.clone().into_wire(true);
        assert!(packed.rows.is_empty());
        assert_eq!(Page::from_wire(packed).unwrap().into_wire(false), plain);
    }
}
