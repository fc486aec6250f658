//! Tracks an owner's reads of a standby that is not awake, to tell when it cannot reach the primary.

use tidemark_env::Instant;

use crate::constants::{MAX_OWNER_RETRY_GAP, OWNER_CUT_OFF_AFTER};

#[derive(Default)]
pub(crate) struct ColdReads {
    /// One has come since the primary was last probed.
    is_new: bool,
    /// The first and the last of the current streak of retries.
    streak: Option<(Instant, Instant)>,
}

impl ColdReads {
    /// Notes a read. Returns whether the owner has retried for so long that it must be cut off.
    pub fn note(&mut self, now: Instant) -> bool {
        let streak = self.streak.filter(|&(_, last)| now - last <= MAX_OWNER_RETRY_GAP);
        let first = streak.map_or(now, |(first, _)| first);
        *self = Self { is_new: true, streak: Some((first, now)) };
        now - first >= OWNER_CUT_OFF_AFTER
    }

    /// Whether a read has come since the last call.
    pub fn take_new(&mut self) -> bool {
        std::mem::take(&mut self.is_new)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_an_owner_that_keeps_retrying_counts_as_cut_off() {
        let cut_off_at = |gap_ms: u64| {
            let (mut reads, at) =
                (ColdReads::default(), |ms| Instant::at(Duration::from_millis(ms)));
            (0..20).position(|read| reads.note(at(read * gap_ms)))
        };
        assert_eq!([cut_off_at(500), cut_off_at(1500)], [Some(6), None]);
    }
}
