use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// What sort of thing went wrong, in a few words.
    pub kind: &'static str,
    /// The particulars.
    pub detail: String,
    /// When, in virtual time.
    pub at: Duration,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} at {:.3?}: {}", self.kind, self.at, self.detail)
    }
}

/// A run's counts, its hash and its first violation.
pub(crate) struct Trace {
    hash: Mutex<u64>,
    counts: Mutex<BTreeMap<&'static str, u64>>,
    alarm: Mutex<Option<oneshot::Sender<Violation>>>,
}

impl Trace {
    /// The first violation goes to `alarm`.
    pub(crate) fn new(alarm: oneshot::Sender<Violation>) -> Self {
        Self { hash: Mutex::new(0), counts: Mutex::default(), alarm: Mutex::new(Some(alarm)) }
    }

    pub(crate) fn absorb(&self, bytes: &[u8]) {
        let mut hash = self.hash.lock();
        *hash = xxh3_64_with_seed(bytes, *hash);
    }

    pub(crate) fn hash(&self) -> u64 {
        *self.hash.lock()
    }

    pub(crate) fn count(&self, situation: &'static str) {
        self.add(situation, 1);
    }

    pub(crate) fn add(&self, situation: &'static str, times: u64) {
        *self.counts.lock().entry(situation).or_default() += times;
    }

    pub(crate) fn count_of(&self, situation: &str) -> u64 {
        self.counts.lock().get(situation).copied().unwrap_or(0)
    }

    pub(crate) fn counts(&self) -> BTreeMap<&'static str, u64> {
        self.counts.lock().clone()
    }

    pub(crate) fn violate(&self, violation: Violation) {
        if let Some(alarm) = self.alarm.lock().take() {
            let _ = alarm.send(violation);
        }
    }
}
