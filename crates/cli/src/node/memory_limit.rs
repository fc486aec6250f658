//! Keeps a node's resident memory within `--memory-limit`.
//!
//! The trees count what they hold. The rest is the program itself, connections, requests under way
//! and the allocator's gaps. That is measured. Once the sum reaches the limit, it is taken out of the
//! trees' budget.

use std::convert::Infallible;
use std::time::Duration;

use bytesize::ByteSize;
use tidemark_env::Env;
use tidemark_node::Node;

use crate::allocator;

/// What is not counted comes to nearly this, however small the budget.
const LEAST_SLACK: ByteSize = ByteSize::mib(256);
/// Left free for what is allocated between two looks.
const MARGIN_PART: u64 = 16;
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Pages that are given back have to be faulted in again, and huge ones are broken up.
const PURGE_EVERY: Duration = Duration::from_millis(500);

/// A limit that only an overload reaches. At one that is always reached, a node that must take over
/// from another has no room left to do it in.
pub fn default_limit(budget: ByteSize) -> ByteSize {
    ByteSize(budget.as_u64().saturating_add(budget.max(LEAST_SLACK).as_u64()))
}

/// Free pages are given back near the limit, and whenever they would set a new high. In a burst, what
/// the caches free is seldom of the sizes that buffers need.
pub async fn keep_within(budget: ByteSize, limit: ByteSize, env: &Env, node: &Node) -> Infallible {
    let (limit_bytes, mut needed_bytes) = (limit.as_u64(), budget.as_u64());
    let (margin_bytes, mut next_purge) = (limit_bytes / MARGIN_PART, env.now());
    while let Some(mut resident_bytes) = env.resident_bytes() {
        let most_bytes = (needed_bytes + margin_bytes).min(limit_bytes - margin_bytes / 2);
        if resident_bytes > most_bytes && env.now() >= next_purge {
            next_purge = env.now() + PURGE_EVERY;
            let _ = tokio::task::spawn_blocking(allocator::purge).await;
            resident_bytes = env.resident_bytes().unwrap_or(resident_bytes);
            needed_bytes = needed_bytes.max(resident_bytes);
        }
        node.fit_memory(resident_bytes, limit_bytes - margin_bytes);
        env.sleep(LOOK_EVERY).await;
    }
    std::future::pending().await
}
