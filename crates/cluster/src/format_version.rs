//! Keeps the cluster's [`Format`] from falling, and raises it.
//!
//! It is the first byte of the placement, so a node that is too old cannot read that, and does not
//! join. An empty *marker* object repeats it outside `cluster/`, for when the placement is lost.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_protocol::{Format, Reason, Refusal};
use tidemark_storage::{Error, Storage, Swap};

use crate::cluster_state::Shared;
use crate::constants::MAX_LEASE_READS_IN_FLIGHT;
use crate::format::decode;
use crate::lease::{self, Lease, MemberId};
use crate::overlapping_retry::{if_found, retry_until_available};
use crate::placement::{self, Placement};

const MARKERS: &str = "formats";
/// The folder that has an object for each partition.
const MANIFESTS: &str = "manifests";

/// The highest format that has a marker. Format 1 needs none.
pub(crate) async fn marked_format(storage: &Storage) -> Result<Format, Error> {
    let markers = storage.list(MARKERS).await?;
    let numbers = markers.iter().filter_map(|it| it.path.rsplit_once('/')?.1.parse().ok());
    Ok(numbers.map(Format::new).max().unwrap_or_default())
}

async fn write_marker(storage: &Storage, format: Format) -> Result<(), Error> {
    storage.put(&format!("{MARKERS}/{format}"), Bytes::new()).await.map(drop)
}

impl Shared {
    /// Takes in the markers. Nodes that are too old may have replaced a lost placement with one of a
    /// lower format.
    pub async fn read_format_markers(&self) -> Format {
        let list = || marked_format(&self.storage);
        let marked = retry_until_available(&self.env, self.config.lease, list).await;
        self.update(|state| state.format = state.format.max(marked));
        marked
    }

    /// The format for a placement that founds a cluster or resets one, in place of `present`.
    pub async fn founding_format(&self, present: &Placement) -> Format {
        self.read_format_markers().await;
        let known = self.state.read().format;
        if known >= Format::NEWEST || present.version > 0 {
            return known;
        }
        let list = || self.storage.list(MANIFESTS);
        let manifests = retry_until_available(&self.env, self.config.lease, list).await;
        if manifests.is_empty() { Format::NEWEST } else { known }
    }

    /// Writes the marker of the placement's format.
    pub async fn mark_format(&self) {
        let format = self.state.read().placement.format();
        if format > Format::V1 {
            let write = || write_marker(&self.storage, format);
            retry_until_available(&self.env, self.config.lease, write).await;
        }
    }

    /// Raises the format to `wanted`, unless a node that has a lease is too old for that.
    pub async fn raise_format(&self, wanted: Format) -> Result<(), Refusal> {
        if wanted > Format::NEWEST {
            return Err(too_old(std::slice::from_ref(&self.config.address), wanted));
        }
        loop {
            let is_sound = self.refresh().await;
            let (present, tag) = {
                let state = self.state.read();
                if !is_sound || state.is_lost || state.index.is_none() {
                    let why = "this node is no member, or the placement is lost";
                    return Err(Refusal::new(Reason::Unavailable, why));
                }
                (state.placement.clone(), state.tag.clone())
            };
            if present.format() >= wanted {
                self.mark_format().await;
                return Ok(());
            }
            let older = self.older_nodes(&present, wanted).await.map_err(unavailable)?;
            if !older.is_empty() {
                return Err(too_old(&older, wanted));
            }
            // An older node that has taken a lease since the listing is barred for good.
            let version = present.version.saturating_add(1);
            let next = Placement { version, admits_from: version, ..(*present).clone() };
            let bytes = Placement { nonce: self.env.random(), ..next.with_format(wanted) }.encode();
            let swap = self.storage.swap(placement::PATH, tag.as_ref(), bytes).await;
            if let Swap::Won(_) = swap.map_err(|error| unavailable(error).in_doubt())? {
                tracing::info!("raised the cluster's format to {wanted}");
            }
        }
    }

    /// The addresses of the members, and of the nodes that wait to join, that cannot read `format`. A
    /// member without a readable lease counts too.
    async fn older_nodes(&self, present: &Placement, format: Format) -> Result<Vec<String>, Error> {
        let listed = self.storage.list(lease::FOLDER).await?;
        let listed = listed.iter().filter_map(|object| MemberId::from_path(&object.path));
        let waiting = listed.filter(|&id| present.index_of(id).is_none() && !present.is_barred(id));
        let members = present.members.iter().map(|it| (it.id, Some(it.address.clone())));
        let nodes: Vec<_> = members.chain(waiting.map(|id| (id, None))).collect();
        let address_if_older = |(id, address): (MemberId, Option<String>)| async move {
            let object = if_found(self.storage.get(&id.path()).await)?;
            Ok(match object.and_then(|object| decode::<Lease>(&object.bytes).ok()) {
                Some(lease) if lease.revoked && address.is_none() => None,
                Some(lease) => (lease.newest_format() < format).then_some(lease.address),
                None => address,
            })
        };
        let readings = stream::iter(nodes).map(address_if_older);
        let older: Vec<_> = readings.buffered(MAX_LEASE_READS_IN_FLIGHT).try_collect().await?;
        Ok(older.into_iter().flatten().collect())
    }
}

fn too_old(addresses: &[String], wanted: Format) -> Refusal {
    let addresses = addresses.join(", ");
    let why = format!("upgrade or stop the nodes that cannot read format {wanted}: {addresses}");
    Refusal::new(Reason::OldFormat, why)
}

fn unavailable(error: Error) -> Refusal {
    Refusal::new(Reason::Unavailable, error.to_string())
}
