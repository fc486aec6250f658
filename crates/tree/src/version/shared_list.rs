//! A list whose past states share their memory: a persistent linked list beside a vector.
//!
//! Each external read needs the unflushed batches as they were when it began. There may be very many of
//! both, so a copy for each read would multiply them.

use std::ops::{Deref, Range};
use std::sync::Arc;

/// Items, oldest first.
pub struct SharedList<T> {
    items: Vec<T>,
    /// The first `linked_len` of them. They are linked only once somebody asks.
    linked: FrozenList<T>,
    linked_len: usize,
}

/// What a [`SharedList`] had at one time. Cheap to clone.
pub struct FrozenList<T>(Option<Arc<Link<T>>>);

struct Link<T> {
    item: T,
    older: FrozenList<T>,
}

/// The items of a [`FrozenList`], youngest first.
pub struct YoungestFirst<'a, T>(Option<&'a Link<T>>);

impl<T: Clone> SharedList<T> {
    /// Its present items. Those that an earlier call gave too take no more memory.
    pub fn freeze(&mut self) -> FrozenList<T> {
        self.linked.extend(self.items[self.linked_len..].iter().cloned());
        self.linked_len = self.items.len();
        self.linked.clone()
    }

    /// Adds younger items.
    pub fn extend(&mut self, items: impl IntoIterator<Item = T>) {
        self.items.extend(items);
    }

    /// Puts `items` in place of those in `range`.
    pub fn splice(&mut self, range: Range<usize>, items: impl IntoIterator<Item = T>) {
        while self.linked_len > range.start {
            let youngest = self.linked.0.take().expect("it has `linked_len` links");
            (self.linked, self.linked_len) = (youngest.older.clone(), self.linked_len - 1);
        }
        self.items.splice(range, items);
    }

    /// Removes the oldest `count` items.
    pub fn remove_oldest(&mut self, count: usize) {
        if count > 0 {
            self.splice(0..count, []);
        }
    }

    /// Removes all items.
    pub fn clear(&mut self) {
        self.remove_oldest(self.items.len());
    }
}

impl<T> Default for SharedList<T> {
    fn default() -> Self {
        Self { items: Vec::new(), linked: FrozenList::default(), linked_len: 0 }
    }
}

impl<T> Deref for SharedList<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.items
    }
}

impl<T> FrozenList<T> {
    /// Whether it has no items.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub(crate) fn youngest_first(&self) -> YoungestFirst<'_, T> {
        YoungestFirst(self.0.as_deref())
    }

    /// Adds younger items, which its clones do not see.
    pub(crate) fn extend(&mut self, items: impl IntoIterator<Item = T>) {
        for item in items {
            self.0 = Some(Arc::new(Link { item, older: Self(self.0.take()) }));
        }
    }
}

impl<T> Default for FrozenList<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> Clone for FrozenList<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

/// In a loop, since recursion would overflow the stack.
impl<T> Drop for FrozenList<T> {
    fn drop(&mut self) {
        while let Some(mut link) = self.0.take().and_then(Arc::into_inner) {
            self.0 = link.older.0.take();
        }
    }
}

impl<T> Clone for YoungestFirst<'_, T> {
    fn clone(&self) -> Self {
        Self(self.0)
    }
}

impl<'a, T> Iterator for YoungestFirst<'a, T> {
    type Item = &'a T;

    fn next(&mut self) -> Option<&'a T> {
        let link = self.0?;
        self.0 = link.older.0.as_deref();
        Some(&link.item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frozen_list_stays_as_it_was_and_the_next_has_every_change() {
        let (mut list, mut frozen) = (SharedList::default(), Vec::new());
        let mut random = fastrand::Rng::with_seed(1);
        for number in 0..2000 {
            let start = random.usize(..=list.len());
            match random.u8(..20) {
                0 => list.remove_oldest(start),
                1 => list.splice(start..random.usize(start..=list.len()), [number]),
                2..8 => frozen.push((list.freeze(), list.to_vec())),
                _ => list.extend([number]),
            }
        }
        assert!(frozen.iter().all(|(it, items)| it.youngest_first().eq(items.iter().rev())));
    }

    #[test]
    fn items_that_are_removed_are_let_go_however_many_there_are() {
        let (mut list, item) = (SharedList::default(), Arc::new(()));
        list.extend(vec![item.clone(); 1_000_000]);
        let frozen = list.freeze();
        list.clear();
        drop(frozen);
        assert_eq!(Arc::strong_count(&item), 1);
    }
}
