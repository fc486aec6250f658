//! The node's memory budget: a large index is charged to it, and windows and copies are sized by it.

use std::sync::OnceLock;

use futures::future::BoxFuture;
use tidemark_env::Env;

use crate::constants::{
    FIRST_READ_BYTES, FULL_BUFFERS_FROM, INDEX_COPIES, MORE_WINDOWS, ROOM_RETRIES,
};
use crate::error::Error;

/// What has been taken of a memory budget. It is given back when this is dropped.
pub type Charge = Box<dyn Send + Sync>;

/// Takes so many bytes, if there is room for them.
pub type TakeMemory = Box<dyn Fn(u64) -> BoxFuture<'static, Option<Charge>> + Send + Sync>;

pub(crate) struct Memory {
    env: Env,
    /// With its size. Unset for a caller that has none.
    pub budget: OnceLock<(u64, TakeMemory)>,
}

impl Memory {
    pub fn new(env: Env) -> Self {
        Self { env, budget: OnceLock::new() }
    }

    /// The `bytes` of a buffer, or a part of them on a small node.
    pub fn scaled(&self, bytes: u64) -> u64 {
        let (full_bytes, most_part) = FULL_BUFFERS_FROM;
        let part = self.budget.get().map_or(1, |(size, _)| full_bytes.div_ceil(*size.max(&1)));
        bytes / part.next_power_of_two().min(most_part)
    }

    /// How many times the usual number of windows a large node keeps.
    pub fn windows_factor(&self) -> u64 {
        let beyond = self.budget.get().map_or(0, |it| it.0.saturating_sub(FULL_BUFFERS_FROM.0));
        (1 + beyond / MORE_WINDOWS.0).min(MORE_WINDOWS.1)
    }

    /// To fetch and decode that much of a bundle. The budget learns by measuring what stays afterwards.
    pub async fn charge(&self, bytes: u64) -> Result<Option<Charge>, Error> {
        let Some((_, take)) = self.budget.get().filter(|_| bytes > FIRST_READ_BYTES) else {
            return Ok(None);
        };
        // The other reads of its chain may have the room.
        for _ in 0..ROOM_RETRIES.0 {
            if let Some(charge) = take(bytes * INDEX_COPIES).await {
                return Ok(Some(charge));
            }
            self.env.sleep(ROOM_RETRIES.1).await;
        }
        Err(Error::Unavailable("the node has no memory to read the manifests in a bundle".into()))
    }
}
