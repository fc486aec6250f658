//! Asks the node's memory budget before a large index is read.

use std::sync::OnceLock;

use futures::future::BoxFuture;
use tidemark_env::Env;

use crate::constants::{FIRST_READ_BYTES, INDEX_COPIES, ROOM_RETRIES};
use crate::error::Error;

/// What has been taken of a memory budget. It is given back when this is dropped.
pub type Charge = Box<dyn Send + Sync>;

/// Takes so many bytes, if there is room for them.
pub type TakeMemory = Box<dyn Fn(u64) -> BoxFuture<'static, Option<Charge>> + Send + Sync>;

pub(crate) struct Memory {
    pub env: Env,
    /// Unset for a caller that has no budget.
    pub take: OnceLock<TakeMemory>,
}

impl Memory {
    /// To fetch and decode that much of a bundle. The budget learns by measuring what stays afterwards.
    pub async fn charge(&self, bytes: u64) -> Result<Option<Charge>, Error> {
        let Some(take) = self.take.get().filter(|_| bytes > FIRST_READ_BYTES) else {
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
