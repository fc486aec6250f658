//! Loads the slots that no member has had, in a bucket where each partition has had a manifest of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use tidemark_protocol::PartitionId;

use crate::constants::FROZEN_AT_ONCE;
use crate::entry::{Entries, Entry};
use crate::error::Error;
use crate::roster::slot_of;

/// The manifests of formats 1 to 3.
pub trait OldManifests: Send + Sync {
    /// The partitions that have one, or have lost it.
    fn list(&self) -> BoxFuture<'_, Result<BTreeSet<PartitionId>, Error>>;

    /// The partition's manifest in the present format, if it has had one. No old node can change that afterwards.
    fn freeze<'a>(&'a self, id: &'a PartitionId) -> BoxFuture<'a, Result<Option<Bytes>, Error>>;
}

/// Gives each of the `slots` to `load` as soon as all its partitions are frozen. It passes over those that are no
/// longer `is_wanted`. After an error it goes on with the other slots.
pub(crate) async fn migrate(
    old: &dyn OldManifests,
    (slots, slot_count): (impl Iterator<Item = u32>, usize),
    is_wanted: impl Fn(u32) -> bool,
    load: impl Fn(u32, &Entries),
) -> Result<(), Error> {
    let mut lacking = BTreeMap::from_iter(slots.map(|slot| (slot, 0_usize)));
    let mut partitions = BTreeSet::new();
    for id in old.list().await? {
        let slot = slot_of(&id.task, slot_count).expect("the cluster has slots");
        if let Some(count) = lacking.get_mut(&slot) {
            *count += 1;
            partitions.insert((slot, id));
        }
    }
    lacking.extract_if(.., |_, count| *count == 0).for_each(|(it, _)| load(it, &Entries::new()));
    if partitions.is_empty() {
        return Ok(());
    }
    tracing::info!(partitions = partitions.len(), "migrating");
    let is_wanted = &is_wanted;
    let freeze = |(slot, id): (u32, PartitionId)| async move {
        let frozen = if is_wanted(slot) { old.freeze(&id).await } else { Err(Error::Superseded) };
        (slot, id, frozen)
    };
    let mut frozen = stream::iter(partitions).map(freeze).buffer_unordered(FROZEN_AT_ONCE);
    let (mut entries, mut outcome) = (BTreeMap::<u32, Entries>::new(), Ok(()));
    while let Some((slot, id, manifest)) = frozen.next().await {
        match manifest {
            Ok(manifest) => {
                let entry =
                    |manifest| Arc::new(Entry { manifest, has_objects: true, pieces: vec![] });
                entries.entry(slot).or_default().extend(manifest.map(|it| (id, entry(it))));
                lacking.entry(slot).and_modify(|count| *count -= 1);
                if lacking[&slot] == 0 {
                    load(slot, &entries.remove(&slot).unwrap_or_default());
                }
            }
            Err(Error::Superseded) => {}
            Err(error) => outcome = Err(error),
        }
    }
    outcome
}
