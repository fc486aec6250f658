//! Tells a caller that its stream is held back. Its probes wait unread then, and it would take a busy
//! node for a silent one, and send all its reads to another node too.

use std::task::Context;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidemark_env::{Env, Instant};

use crate::constants::{HOLD_NOTICE_DELAY, HOLD_NOTICE_INTERVAL};

#[derive(Default)]
pub(crate) struct HoldNotice {
    timer: Option<BoxFuture<'static, ()>>,
    not_before: Instant,
}

impl HoldNotice {
    /// Whether to send one now.
    pub fn is_due(&mut self, env: &Env, cx: &mut Context<'_>, is_held_back: bool) -> bool {
        if !is_held_back {
            self.timer = None;
            return false;
        }
        let sleep = || env.sleep(HOLD_NOTICE_DELAY.max(self.not_before - env.now()));
        let is_due = self.timer.get_or_insert_with(sleep).poll_unpin(cx).is_ready();
        if is_due {
            *self = Self { timer: None, not_before: env.now() + HOLD_NOTICE_INTERVAL };
        }
        is_due
    }
}
