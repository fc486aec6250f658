//! The files that a swap adds, while its outcome is unknown.

use std::sync::Arc;

use tidemark_storage::Object;

use crate::file::File;
use crate::tree::Local;
use crate::version::Version;

/// Spares the files, since a manifest may name them from now on.
pub struct Proposal {
    tree: Arc<Local>,
    base: Arc<Version>,
    added: Vec<Arc<File>>,
}

impl Proposal {
    pub fn new(tree: &Arc<Local>, base: &Arc<Version>, next: &Version) -> Self {
        let added = next.files_not_in(base);
        added.iter().for_each(|file| file.set_doomed(false));
        Self { tree: tree.clone(), base: base.clone(), added }
    }

    pub fn won(mut self) {
        self.added.clear();
    }

    pub fn lost_to(mut self, found: Option<Object>) {
        doom_unnamed(&self.tree, &self.base, std::mem::take(&mut self.added), found);
    }
}

impl Drop for Proposal {
    /// A primary that wakes after a takeover abandons its swap. The new primary has swept already,
    /// and will not again while it is idle, so nobody else would find these files.
    fn drop(&mut self) {
        if self.added.is_empty() {
            return;
        }
        let (tree, base) = (self.tree.clone(), self.base.clone());
        let added = std::mem::take(&mut self.added);
        self.tree.home.forest.env.detach(async move {
            let found = tree.home.persist(|| tree.home.fetch_manifest()).await;
            doom_unnamed(&tree, &base, added, found.ok().flatten());
        });
    }
}

/// Our swap may have landed first, and been claimed with its files. It cannot land any more once
/// the manifest is past `base`.
fn doom_unnamed(tree: &Arc<Local>, base: &Version, added: Vec<Arc<File>>, found: Option<Object>) {
    let found = found.and_then(|object| tree.home.parse_manifest(&object.bytes).ok());
    let found = found.map(|manifest| Version::load(tree, manifest));
    if let Some(named) = found.filter(|it| !base.descends_from(it)).map(|it| it.file_ids()) {
        let unnamed = added.iter().filter(|file| !named.contains(&file.info.id()));
        unnamed.for_each(|file| file.set_doomed(true));
    }
}
