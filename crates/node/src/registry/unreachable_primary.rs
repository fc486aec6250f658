//! Tracks an owner's reads of a standby that is not awake, to tell when it cannot reach the primary.
//!
//! An owner whose primary is only slow sends a steady stream of hedges, each of which the primary then
//! answers. One that is cut off gets no answer, and so repeats the same read.

use tidemark_env::Instant;

use crate::constants::{MAX_OWNER_RETRY_GAP, OWNER_CUT_OFF_AFTER};

#[derive(Default)]
pub(crate) struct ColdReads {
    retries: Option<Retries>,
}

/// When one read came first and last.
struct Retries {
    read_hash: u64,
    first: Instant,
    last: Instant,
}

impl Retries {
    fn show_cut_off(&self) -> bool {
        self.last - self.first >= OWNER_CUT_OFF_AFTER
    }
}

impl ColdReads {
    /// Notes a read by the hash of its queries. Returns whether the owner has retried one for so long
    /// that it must be cut off. That then holds until its reads pause.
    pub fn note(&mut self, now: Instant, read_hash: u64) -> bool {
        self.retries.take_if(|retries| now - retries.last > MAX_OWNER_RETRY_GAP);
        let retries = self.retries.get_or_insert(Retries { read_hash, first: now, last: now });
        if retries.read_hash == read_hash || retries.show_cut_off() {
            retries.last = now;
        }
        retries.show_cut_off()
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
            (0..20).position(|read| reads.note(at(read * gap_ms), 7))
        };
        assert_eq!([cut_off_at(500), cut_off_at(1500)], [Some(6), None]);
    }
}
