//! What the oracle remembers of uploads: they excuse a late delete, or a late scan for orphans.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;

use crate::machine::Process;

#[derive(Default)]
pub(crate) struct Uploads(Mutex<BTreeMap<String, Upload>>);

#[derive(Default)]
struct Upload {
    unanswered_puts: u32,
    /// Who sent it, and when it last landed.
    stored: Option<(Process, Duration)>,
}

impl Uploads {
    fn update<T>(&self, path: &str, change: impl FnOnce(&mut Upload) -> T) -> Option<T> {
        path.starts_with("files/").then(|| change(self.0.lock().entry(path.into()).or_default()))
    }

    pub(crate) fn note_sent(&self, path: &str) {
        self.update(path, |it| it.unanswered_puts += 1);
    }

    pub(crate) fn note_answer(&self, path: &str) {
        self.take_doubt(path);
    }

    pub(crate) fn note_stored(&self, path: &str, node: &Process, now: Duration) {
        self.update(path, |it| it.stored = Some((node.clone(), now)));
    }

    /// Each PUT without an answer excuses one more delete of its file.
    pub(crate) fn take_doubt(&self, path: &str) -> bool {
        let take = |it: &mut Upload| {
            it.unanswered_puts.checked_sub(1).map(|left| it.unanswered_puts = left)
        };
        self.update(path, take).flatten().is_some()
    }

    /// When the file landed, if its node has gone since, and so cannot delete it.
    pub(super) fn abandoned_at(&self, path: &str) -> Option<Duration> {
        let stored = self.0.lock().get(path)?.stored.clone();
        stored.filter(|(node, _)| !node.is_alive()).map(|(_, at)| at)
    }
}
