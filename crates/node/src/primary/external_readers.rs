//! Tells an owner that holds its commits back when its partition has external readers.

use std::time::Duration;

use tidemark_protocol::{Epoch, Refusal, wire};

use super::{PrimaryPartition, State};
use crate::constants::EXTERNAL_READER_TTL;

impl PrimaryPartition {
    /// An external reader has come, or still waits for its offset.
    pub fn note_reader(&self, state: &mut State) {
        let now = self.env.now();
        if std::mem::replace(&mut state.has_readers_until, now + EXTERNAL_READER_TTL) <= now {
            self.changed.notify_waiters();
        }
    }

    /// A long poll: answers once the partition has external readers, the floor has risen, or a snapshot is wanted.
    pub async fn watch_readers(
        &self,
        watch: &wire::WatchReaders,
    ) -> Result<wire::Readers, Refusal> {
        let floor = self.state().floor.offset();
        let answer = |state: &mut State, late| {
            state.offsets.check_epoch(Epoch(watch.epoch))?;
            let has_readers = self.env.now() < state.has_readers_until;
            let is_due =
                late || has_readers || state.floor.offset() > floor || state.has_untold_request();
            Ok(is_due.then_some(wire::Readers { has_readers }))
        };
        self.wait_for(Duration::from_millis(watch.wait_ms.into()), answer).await
    }
}
