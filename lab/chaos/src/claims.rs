//! Keeps two faults from undoing each other's work on the same thing.

use std::collections::BTreeSet;

use anyhow::ensure;
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Thing {
    Task(u32),
    Worker(usize),
    Node(usize),
    /// The links that lead to a node and away from it.
    NodeLinks(usize),
    LogLink(usize),
    Log,
    Storage,
    Clocks,
    Tokens,
}

#[derive(Default)]
pub(crate) struct Claims(Mutex<BTreeSet<Thing>>);

#[must_use = "the claim ends when it is dropped"]
pub(crate) struct Claim<'a>(&'a Claims, Vec<Thing>);

impl Claims {
    /// Takes all or none.
    pub fn take(&self, things: impl IntoIterator<Item = Thing>) -> anyhow::Result<Claim<'_>> {
        let (mut taken, things) = (self.0.lock(), Vec::from_iter(things));
        ensure!(!things.iter().any(|thing| taken.contains(thing)), "another fault has {things:?}");
        taken.extend(&things);
        Ok(Claim(self, things))
    }

    pub fn is_free(&self, thing: Thing) -> bool {
        !self.0.lock().contains(&thing)
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.0.0.lock().retain(|thing| !self.1.contains(thing));
    }
}
