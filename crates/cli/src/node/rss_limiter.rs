//! Keeps a node's resident memory within `--memory-limit`.
//!
//! The trees count their own memory. The rest (the program, connections, requests and allocator
//! fragmentation) is measured. Once the sum reaches the limit, it is subtracted from the trees'
//! budget.

use std::convert::Infallible;

use bytesize::ByteSize;
use tidemark_env::Env;
use tidemark_node::Node;

use crate::allocator;
use crate::constants::{
    MEMORY_CHECK_INTERVAL, MEMORY_MARGIN_DIVISOR, MIN_MEMORY_HEADROOM, MIN_PURGE_INTERVAL,
};

/// A limit that only an overload reaches. A node that always sat at its limit would have no room to
/// take over from another.
pub fn default_limit(budget: ByteSize) -> ByteSize {
    ByteSize(budget.as_u64().saturating_add(budget.max(MIN_MEMORY_HEADROOM).as_u64()))
}

/// Purges free pages near the limit, and whenever they would set a new peak. In a burst, what the
/// caches free seldom has the size classes that buffers need.
pub async fn enforce_loop(budget: ByteSize, limit: ByteSize, env: &Env, node: &Node) -> Infallible {
    let (limit_bytes, mut needed_bytes) = (limit.as_u64(), budget.as_u64());
    let (margin_bytes, mut next_purge) = (limit_bytes / MEMORY_MARGIN_DIVISOR, env.now());
    while let Some(mut resident_bytes) = env.resident_bytes() {
        let most_bytes = (needed_bytes + margin_bytes).min(limit_bytes - margin_bytes / 2);
        if resident_bytes > most_bytes && env.now() >= next_purge {
            next_purge = env.now() + MIN_PURGE_INTERVAL;
            let _ = tokio::task::spawn_blocking(allocator::purge).await;
            resident_bytes = env.resident_bytes().unwrap_or(resident_bytes);
            needed_bytes = needed_bytes.max(resident_bytes);
        }
        node.fit_memory(resident_bytes, limit_bytes - margin_bytes);
        env.sleep(MEMORY_CHECK_INTERVAL).await;
    }
    std::future::pending().await
}
