//! Which files a manifest keeps alive. Every delete goes by this.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::manifest::Predecessor;
use super::snapshots::Snapshots;
use super::sst_meta::{SstId, SstMeta};

/// The states of a partition that its manifest keeps beside the current one. Their files are not open.
#[derive(Clone, Default)]
pub struct Kept {
    pub predecessor: Option<Arc<Predecessor>>,
    pub snapshots: Arc<Snapshots>,
}

impl Kept {
    /// A file may come more than once, and may be in the current state too.
    pub fn ssts(&self) -> impl Iterator<Item = &SstMeta> {
        // No `..`, so that a new kind of state does not compile until its files count.
        let Self { predecessor, snapshots } = self;
        let predecessor = predecessor.iter().flat_map(|it| it.ssts());
        predecessor.chain(snapshots.ssts())
    }
}

/// A manifest, as it is stored or with its files open.
pub trait NamesFiles {
    /// The files of its runs, and the parts of its hot set.
    fn current_files(&self) -> impl Iterator<Item = &SstMeta>;

    fn kept(&self) -> &Kept;

    /// Those, and the files of all that it keeps.
    fn named_files(&self) -> impl Iterator<Item = &SstMeta> {
        self.current_files().chain(self.kept().ssts())
    }
}

/// The files that must not be deleted while `manifest` is the partition's.
pub fn live_files(manifest: &impl NamesFiles) -> BTreeSet<SstId> {
    manifest.named_files().map(SstMeta::id).collect()
}
