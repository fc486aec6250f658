use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::random::draw;
use crate::{Answers, Payment};

/// Sums up every byte that one batch read, so that another process can check it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadDigest {
    /// The position of the batch's first payment. All of it was read from the state before that one.
    pub start: u64,
    /// How many payments the batch had.
    pub payments: u32,
    /// One for each table.
    pub(crate) hashes: [SequenceHash; 3],
}

impl ReadDigest {
    /// The read digest for `answers`, which were read for one or more consecutive `payments`.
    pub fn new(payments: &[Payment], answers: &impl Answers) -> Self {
        let mut hashes = [SequenceHash::default(); 3];
        let [seen, profile, history] = &mut hashes;
        for index in 0..payments.len() {
            seen.add(answers.seen(index));
            profile.add(answers.profile(index));
            for (key, value) in answers.history(index) {
                history.add(Some(key));
                history.add(Some(value));
            }
            history.add(None);
        }
        Self { start: payments[0].position, payments: payments.len() as u32, hashes }
    }
}

/// A hash of a sequence of strings and gaps. Their order counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SequenceHash(u64);

impl SequenceHash {
    pub(crate) fn add(&mut self, bytes: Option<&[u8]>) {
        self.0 = draw(self.0, bytes.map_or(0, xxh3_64));
    }
}
