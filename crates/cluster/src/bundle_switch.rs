//! Whether a cluster commits in bundles. Its founder decides, and the placement says so. If that is lost, the bucket's
//! objects do. A node finds out before it starts, and joins no cluster of the other kind.

use futures::future::try_join_all;
use tidemark_bundle::FOLDERS;
use tidemark_storage::{Error, Storage};

use crate::cluster_state::Shared;
use crate::format_version::{MANIFESTS, has_any};
use crate::overlapping_retry::if_found;
use crate::placement::{self, Placement};

/// Whether the nodes on `storage` commit in bundles. A bucket without a cluster gets them if they `are_wanted`.
pub async fn uses_bundles(storage: &Storage, are_wanted: bool) -> Result<bool, Error> {
    let stored = if_found(storage.get(placement::PATH).await)?;
    match stored
        .and_then(|it| Placement::read(&it.bytes).ok())
        .filter(|it| it.cluster != 0 || it.uses_bundles)
    {
        Some(placement) => Ok(placement.uses_bundles),
        None => objects_show_bundles(storage, are_wanted).await,
    }
}

/// A migrated bucket has both bundles and manifests.
pub(crate) async fn objects_show_bundles(
    storage: &Storage,
    are_wanted: bool,
) -> Result<bool, Error> {
    let has_bundles = try_join_all(FOLDERS.map(|it| has_any(storage, it))).await?.contains(&true);
    Ok(has_bundles || are_wanted && !has_any(storage, MANIFESTS).await?)
}

impl Shared {
    /// Whether the cluster of `placement` was founded the other way, after this node had started.
    pub fn is_of_other_layout(&self, placement: &Placement) -> bool {
        placement.cluster != 0 && placement.uses_bundles != self.bundles.is_some()
    }

    /// The same of the newest placement, and tells the operator.
    pub fn has_other_layout(&self) -> bool {
        let is_other = self.is_of_other_layout(&self.state.read().placement);
        if is_other {
            report_other_layout();
        }
        is_other
    }
}

pub(crate) fn report_other_layout() {
    tracing::error!(
        "another node has founded the cluster, and differs from this one in --bundles; restart this node without it"
    );
}
