//! The files that a commit adds, while its outcome is unknown.

use std::sync::Arc;

use tidemark_storage::Object;

use super::fence_writer::FenceWriter;
use super::fetch::read_manifest_with_retries;
use crate::format::{Manifest, live_files};
use crate::row_cache::SuperVersion;
use crate::sst::Sst;
use crate::version::Version;

/// Clears their obsolete marks, since a manifest may name them from now on. Sets those again if the
/// commit turns out to have lost.
pub struct PendingFiles {
    base: Arc<SuperVersion>,
    added: Vec<Arc<Sst>>,
}

impl PendingFiles {
    pub fn new(base: &Arc<SuperVersion>, added: Vec<Arc<Sst>>) -> Self {
        added.iter().for_each(|file| file.set_obsolete(false));
        Self { base: base.clone(), added }
    }

    pub fn won(mut self) {
        self.added.clear();
    }

    pub fn lost_to(mut self, found: Option<Object>) {
        let found = found.and_then(|it| self.base.io.paths.parse_manifest(&it.bytes).ok());
        let (base, added) = (self.base.clone(), std::mem::take(&mut self.added));
        if !added.is_empty() {
            let mark = async move { mark_unnamed_obsolete(&base, added, found).await };
            self.base.io.resources.env.detach(mark);
        }
    }
}

impl Drop for PendingFiles {
    /// A primary that wakes after a takeover abandons its commit. The new primary has already
    /// scanned for orphans, and will not again while it is idle, so nobody else would find these
    /// files.
    fn drop(&mut self) {
        if self.added.is_empty() {
            return;
        }
        let (base, added) = (self.base.clone(), std::mem::take(&mut self.added));
        self.base.io.resources.env.detach(async move {
            let found = read_manifest_with_retries(&base.io).await;
            mark_unnamed_obsolete(&base, added, found).await;
        });
    }
}

/// Our commit may have landed first, and been claimed with its files. It cannot land any more once
/// the manifest is past `base`, unless that is restored. For that case the fence must show that it was past.
async fn mark_unnamed_obsolete(base: &Version, mut added: Vec<Arc<Sst>>, found: Option<Manifest>) {
    let found = found.map(|manifest| Version::load(&base.io, manifest));
    let Some(found) = found.filter(|it| !base.descends_from(it)) else { return };
    let (io, live) = (&base.io, live_files(&found));
    added.retain(|file| !live.contains(&file.meta.id()));
    if !added.is_empty()
        && let Ok(mut fence) = io.retry_until_available(|| FenceWriter::fetch(io)).await
        && fence.save(&found).await.is_ok()
    {
        added.iter().for_each(|file| file.set_obsolete(true));
    }
}
