//! Formats 1 to 3, in which each partition had three objects: a manifest, a spare copy of that, and a fence.
//!
//! Their manifests name files as today's do, so no row is copied. A slot's first primary *freezes* the manifest that
//! `last_state` picks, and commits it in a bundle. After a kill the next primary finds one or the other.

mod fence;
mod last_state;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join, try_join_all, try_join3};
use parking_lot::Mutex;
use tidemark_bundle::{Error, OldManifests};
use tidemark_env::Env;
use tidemark_protocol::{Format, PartitionId};
use tidemark_storage::{Error as StorageError, Object, Storage, Swap};

use self::fence::Fence;
use self::last_state::{last_state, remains};
use crate::format::{Manifest, Paths};

/// Those of the manifests, the spares and the fences.
const FOLDERS: [&str; 3] = ["manifests", "spares", "fences"];

pub struct Migration {
    pub env: Env,
    pub storage: Storage,
}

impl OldManifests for Migration {
    fn list(&self) -> BoxFuture<'_, Result<BTreeSet<PartitionId>, Error>> {
        async {
            let all = Arc::new(Mutex::new(BTreeSet::new()));
            let found = all.clone();
            let partition_of = |path: &str| path.split_once('/')?.1.parse::<PartitionId>().ok();
            let visit = Arc::new(move |path: &str| found.lock().extend(partition_of(path)));
            try_join_all(FOLDERS.map(|folder| self.storage.walk(folder, visit.clone()))).await?;
            Ok(std::mem::take(&mut *all.lock()))
        }
        .boxed()
    }

    fn freeze<'a>(&'a self, id: &'a PartitionId) -> BoxFuture<'a, Result<Option<Bytes>, Error>> {
        async { Ok(self.freeze_manifest(&Paths::new(id.clone())).await?) }.boxed()
    }
}

impl Migration {
    async fn freeze_manifest(&self, paths: &Paths) -> Result<Option<Bytes>, StorageError> {
        let id = &paths.partition;
        let [manifest_path, spare_path, fence_path] = FOLDERS.map(|it| format!("{it}/{id}"));
        loop {
            let (manifest, spare, fence) =
                try_join3(self.get(&manifest_path), self.get(&spare_path), self.get(&fence_path))
                    .await?;
            let (stored, spared) = (bytes_of(manifest.as_ref()), bytes_of(spare.as_ref()));
            let highest = bytes_of(fence.as_ref()).and_then(|it| Fence::parse(it));
            let highest = highest.unwrap_or_default();
            let frozen = match stored.filter(|it| Manifest::format_of(it) >= Some(Format::V4)) {
                Some(frozen) => frozen.clone(),
                None => {
                    let has_only_a_fence = (stored, spared) == (None, None)
                        && self.storage.list(&paths.folder).await?.is_empty();
                    let last = match last_state(paths, [stored, spared], &highest, has_only_a_fence)
                    {
                        Some(last) if last.meta.is_none() && has_only_a_fence => return Ok(None),
                        Some(last) => last,
                        None => return Ok(Some(remains(&highest).encode_lost(id))),
                    };
                    // `Freeze`: old nodes refuse this format, and their swaps of the last manifest lose.
                    let frozen = last.encode_in(Format::V4, id, self.env.random());
                    let tag = manifest.as_ref().map(|it| &it.tag);
                    match self.storage.swap(&manifest_path, tag, frozen.clone()).await? {
                        Swap::Won(_) => frozen,
                        Swap::Lost(_) => continue,
                    }
                }
            };
            // One of a later release is left alone, and its readers are told so.
            let Ok(last) = paths.parse_manifest(&frozen) else { return Ok(Some(frozen)) };
            // `RaiseOldFence`: an old node gives up on meeting these, even if its manifest is copied back.
            let (generation, nonce) = (last.generation, self.env.random());
            let new_fence = highest.with_generation(generation).encode(nonce);
            let raise_fence = self.raise(&fence_path, fence, new_fence, |it| {
                Fence::parse(it).is_some_and(|it| it.generation >= generation)
            });
            let new_spare = last.encode_in(Format::V3, id, nonce);
            let raise_spare = self.raise(&spare_path, spare, new_spare, |it| {
                paths.parse_outline(it).is_ok_and(|it| it.head.generation >= generation)
            });
            try_join(raise_fence, raise_spare).await?;
            return Ok(Some(frozen));
        }
    }

    /// Replaces what was `found` at `path` with `bytes`, until that `is_raised`.
    async fn raise(
        &self,
        path: &str,
        mut found: Option<Object>,
        bytes: Bytes,
        is_raised: impl Fn(&[u8]) -> bool,
    ) -> Result<(), StorageError> {
        while !found.as_ref().is_some_and(|it| is_raised(&it.bytes)) {
            match self.storage.swap(path, found.as_ref().map(|it| &it.tag), bytes.clone()).await? {
                Swap::Won(_) => break,
                Swap::Lost(other) => found = other,
            }
        }
        Ok(())
    }

    async fn get(&self, path: &str) -> Result<Option<Object>, StorageError> {
        match self.storage.get(path).await {
            Err(StorageError::NotFound) => Ok(None),
            found => found.map(Some),
        }
    }
}

fn bytes_of(object: Option<&Object>) -> Option<&Bytes> {
    object.map(|it| &it.bytes)
}
