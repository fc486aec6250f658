//! Whether a node's uploads have failed at a time when its peers' worked. No I/O.
//!
//! When an outage ends, some node is the last to learn it: its attempt still hangs, or it is backing off.
//! Its uploads have then failed for long, and its peers' work. So a peer's success counts only if it came
//! between the starts of two attempts that both failed.

use std::collections::VecDeque;

use tidemark_env::Instant;
use tidemark_storage::Uploads;

use super::Limits;
use crate::constants::DELAY_SAMPLES;

/// When peers' uploads have succeeded, oldest first. An attempt that hangs is known to have failed only
/// later, so recent ones are kept while none fails.
#[derive(Default)]
pub(super) struct PeerUploads(VecDeque<Instant>);

impl PeerUploads {
    /// Notes the `latest` success that any peer has told of, once a period. Says whether one came between
    /// the node's `own` failures.
    pub fn note(
        &mut self,
        now: Instant,
        latest: Option<Instant>,
        own: Uploads,
        limits: Limits,
    ) -> bool {
        // Peers' words are late, so a success from just before an outage may seem to be within it.
        let margin = limits.no_uploads / 2;
        let is_since_first = |at: Instant| now - at + margin < own.failing_for;
        self.0.retain(|&at| is_since_first(at) || own.failing_for.is_zero() && now - at < margin);
        if self.0.len() < DELAY_SAMPLES {
            self.0.extend(latest);
        }
        self.0.iter().any(|&at| is_since_first(at) && now - at >= own.tried_ago)
    }
}
