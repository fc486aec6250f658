//! Bounds the memory of manifests that are being decoded. One grows with its partition.

use std::sync::Arc;

use tidemark_bundle::TakeMemory;
use tidemark_env::Env;

use super::{Charge, MemoryBudget};
use crate::constants::{MANIFEST_ROOM_WAIT, MODEST_MANIFEST_BYTES};
use crate::error::Error;

#[derive(Clone)]
pub struct ManifestLimiter {
    env: Env,
    memory: Arc<MemoryBudget>,
}

impl ManifestLimiter {
    pub fn new(env: &Env, memory: &Arc<MemoryBudget>) -> Self {
        Self { env: env.clone(), memory: memory.clone() }
    }

    /// Memory to decode a manifest or to open its files, which the caches may have to give up first.
    /// The ledger learns by measuring what stays once this is dropped.
    pub async fn charge(&self, bytes: u64, takes_reserve: bool) -> Result<Charge, Error> {
        let charge =
            self.memory.charge_buffers_from_caches(self.charged_bytes(bytes), takes_reserve);
        self.env.timeout(MANIFEST_ROOM_WAIT, charge).await.ok().flatten().ok_or(Error::NoRoom)
    }

    /// The same for the manifests that are read from other members' bundles.
    pub fn for_bundles(&self) -> TakeMemory {
        let limiter = self.clone();
        Box::new(move |bytes| {
            let limiter = limiter.clone();
            Box::pin(async move {
                Some(Box::new(limiter.charge(bytes, true).await.ok()?) as tidemark_bundle::Charge)
            })
        })
    }

    fn charged_bytes(&self, bytes: u64) -> u64 {
        let most_bytes = self.memory.budget_bytes / 2;
        if bytes <= MODEST_MANIFEST_BYTES { bytes.min(most_bytes) } else { bytes }
    }
}
