//! Copies of the SSTs that a late write may have added to a restored manifest.
//!
//! No backup has those, and a delete of them may be on its way, for any length of time. It cannot name a
//! copy. So a claim names the copies in their place, before the durable offset can rise.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::Shared;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidemark_env::{Pool, Spawned};
use tidemark_protocol::Generation;

use crate::constants::FILES_VERIFIED_AT_ONCE;
use crate::format::{Manifest, SstId, SstMeta};
use crate::sst::{PartitionIo, Sst};

/// The name of each file's copy. A file that is missing or corrupt has none.
pub type Copies = BTreeMap<SstId, SstId>;

/// The copying goes on if its claim times out, and the next claim takes it up. Copies that no claim
/// comes to name are orphans.
#[derive(Default)]
pub struct FileCopier(Mutex<Option<Copying>>);

struct Copying {
    files: Vec<SstMeta>,
    generation: Generation,
    task: Shared<Spawned<Copies>>,
}

impl FileCopier {
    /// Copies the SSTs that the write of `found` added, for a claim of `generation`.
    pub async fn copy(
        &self,
        io: &Arc<PartitionIo>,
        found: &Manifest,
        generation: Generation,
    ) -> Copies {
        let files = Vec::from_iter(found.added_ssts().cloned());
        if files.is_empty() {
            return Copies::new();
        }
        let task = {
            let mut copying = self.0.lock();
            copying.take_if(|it| it.files != files || it.generation != generation);
            let start = || {
                let copy = copy_all(io.clone(), files.clone(), generation);
                let task = io.resources.env.spawn_on(Pool::Flush, copy).shared();
                Copying { files, generation, task }
            };
            copying.get_or_insert_with(start).task.clone()
        };
        let copies = task.await;
        // An operator may put the others back, and another claim must look again.
        self.0.lock().take_if(|it| copies.len() < it.files.len());
        copies
    }

    /// Whether copies are being made, or wait for a claim.
    pub fn is_in_use(&self) -> bool {
        self.0.lock().is_some()
    }

    /// Once a claim has won, or has lost to another.
    pub fn forget(&self) {
        *self.0.lock() = None;
    }
}

async fn copy_all(io: Arc<PartitionIo>, files: Vec<SstMeta>, generation: Generation) -> Copies {
    let (partition, count) = (&io.paths.partition, files.len());
    tracing::info!(%partition, count, "copying the newest files of a restored manifest");
    let copy = |meta: SstMeta| {
        let id = meta.id().of_copy(generation, io.resources.env.random() as u32);
        let file = Sst::open(&io, meta);
        async move { file.copy_to(id).await.ok().map(|()| (file.meta.id(), id)) }
    };
    let copies = futures::stream::iter(files).map(copy).buffered(FILES_VERIFIED_AT_ONCE);
    copies.collect::<Vec<_>>().await.into_iter().flatten().collect()
}

/// `manifest` with the `copies` in place of their files.
pub fn with_copies(mut manifest: Manifest, copies: &Copies) -> Manifest {
    for file in manifest.runs.iter_mut().flat_map(|run| &mut run.files) {
        if let Some(copy) = copies.get(&file.id()) {
            (file.generation, file.nonce) = (copy.generation.0, copy.nonce);
        }
    }
    manifest
}
