//! A stream's next message of replies, and when it leaves.

use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use prost::Message;
use tidemark_env::Env;
use tidemark_protocol::TARGET_MESSAGE_BYTES;
use tidemark_protocol::wire::{Replies, Reply, Request, request};

use crate::server_stream::MAX_BATCH_LEN;

/// Reads that came in one message wait this long for each other, so that they leave in one. That is
/// time for a disk to answer, and a message costs as much as several reads.
const LINGER: Duration = Duration::from_millis(1);
const MAX_LINGERING_READS: usize = 32;

#[derive(Default)]
pub(crate) struct ReplyBatcher {
    replies: Vec<Reply>,
    size_bytes: usize,
    /// The reads of the last message that have no reply here yet, while they are waited for.
    awaited: Vec<u64>,
    /// How many replies are for that message's reads.
    company: usize,
    wait: Option<BoxFuture<'static, ()>>,
}

impl ReplyBatcher {
    pub fn is_full(&self) -> bool {
        self.size_bytes >= TARGET_MESSAGE_BYTES || self.replies.len() >= MAX_BATCH_LEN
    }

    /// A message has come. What is here by now waits no longer.
    pub fn expect(&mut self, requests: &[Request]) {
        let is_read = |request: &&Request| matches!(request.body, Some(request::Body::Read(_)));
        let reads = requests.iter().filter(is_read).take(MAX_LINGERING_READS);
        self.awaited.clear();
        self.awaited.extend(reads.map(|request| request.id));
        self.company = 0;
    }

    pub fn push(&mut self, reply: Reply) {
        if let Some(index) = self.awaited.iter().position(|&id| id == reply.id) {
            self.awaited.swap_remove(index);
            self.company += 1;
        }
        self.size_bytes += reply.encoded_len();
        self.replies.push(reply);
    }

    /// The message, unless it is empty or is waiting.
    pub fn take(&mut self, env: &Env, cx: &mut Context<'_>) -> Option<Replies> {
        if self.replies.is_empty() {
            return None;
        }
        if !self.awaited.is_empty() && self.company == self.replies.len() && !self.is_full() {
            let wait = self.wait.get_or_insert_with(|| env.sleep(LINGER));
            if wait.poll_unpin(cx).is_pending() {
                return None;
            }
            self.awaited.clear();
        }
        (self.size_bytes, self.company, self.wait) = (0, 0, None);
        Some(Replies { replies: std::mem::take(&mut self.replies) })
    }
}
