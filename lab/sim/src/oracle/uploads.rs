//! What the oracle remembers of uploads: one without an answer excuses a second delete.

use std::collections::BTreeMap;

use parking_lot::Mutex;

/// How many PUTs of each file have had no answer.
#[derive(Default)]
pub(crate) struct Uploads(Mutex<BTreeMap<String, u32>>);

impl Uploads {
    pub(crate) fn note_sent(&self, path: &str) {
        if path.starts_with("files/") {
            *self.0.lock().entry(path.into()).or_default() += 1;
        }
    }

    pub(crate) fn note_answer(&self, path: &str) {
        self.take_doubt(path);
    }

    /// Each PUT without an answer excuses one more delete of its file.
    pub(crate) fn take_doubt(&self, path: &str) -> bool {
        self.0.lock().get_mut(path).filter(|count| **count > 0).map(|count| *count -= 1).is_some()
    }
}
