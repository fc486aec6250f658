//! Keeps the cluster's [`Format`] from falling, and raises it.
//!
//! It is the first byte of the placement, so a node that is too old cannot read that, and does not
//! join. An empty *marker* object repeats it outside `cluster/`, for when the placement is lost. No node uses a
//! format before its marker is written.
//!
//! Release 0.1.0 reads no marker, so it may replace a lost placement with one of format 1. The first member
//! that knows better raises that again, and ends the leases of those who are too old.

use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tidemark_protocol::{Format, Reason, Refusal};
use tidemark_storage::{Error, Storage, Swap};
use tokio::sync::Notify;

use crate::cluster_state::Shared;
use crate::constants::MAX_LEASE_READS_IN_FLIGHT;
use crate::format::{decode, encode};
use crate::lease::{self, Lease, MemberId};
use crate::overlapping_retry::{if_found, retry_until_available};
use crate::placement::{self, Placement};

const MARKERS: &str = "formats";
/// The folder that has an object for each partition.
pub(crate) const MANIFESTS: &str = "manifests";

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

    /// As [`Self::read_format_markers`], with one try.
    pub async fn refresh_format(&self) -> Result<(), Refusal> {
        let marked = marked_format(&self.storage).await;
        let marked =
            marked.map_err(|error| Refusal::new(Reason::Unavailable, error.to_string()))?;
        self.update(|state| state.format = state.format.max(marked));
        Ok(())
    }

    /// The format for a placement that founds a cluster or resets one, in place of `present`. It has a marker.
    pub async fn founding_format(&self, present: &Placement) -> Format {
        let marked = self.read_format_markers().await;
        let mut format = self.state.read().format.max(present.format());
        if format < Format::NEWEST && present.version == 0 {
            let look = || has_any(&self.storage, MANIFESTS);
            if !retry_until_available(&self.env, self.config.lease, look).await {
                format = Format::NEWEST;
            }
        }
        if format > marked {
            let write = || write_marker(&self.storage, format);
            retry_until_available(&self.env, self.config.lease, write).await;
        }
        format
    }

    /// Raises the format to `wanted`, unless a node that has a lease is too old for that. One placement shuts
    /// older nodes out. Then the marker is written, and a second placement lets nodes use the format.
    pub async fn raise_format(&self, wanted: Format) -> Result<(), Refusal> {
        if wanted > Format::NEWEST {
            return Err(too_old(std::slice::from_ref(&self.config.address), wanted));
        }
        loop {
            let is_sound = self.refresh().await;
            let (present, tag, is_marked) = {
                let state = self.state.read();
                if !is_sound || state.is_lost || state.index.is_none() {
                    let why = "this node is no member, or the placement is lost";
                    return Err(Refusal::new(Reason::Unavailable, why));
                }
                (state.placement.clone(), state.tag.clone(), state.format >= wanted)
            };
            if Format::new(present.marked_format) >= wanted {
                return Ok(());
            }
            let (version, nonce) = (present.version.saturating_add(1), self.env.random());
            let next = Placement { version, nonce, ..(*present).clone() };
            let older = self.older_nodes(&present, wanted).await.map_err(unavailable)?;
            let next = if present.format() < wanted {
                if !is_marked && !older.is_empty() {
                    return Err(too_old(&Vec::from_iter(older.into_iter().map(|it| it.1)), wanted));
                }
                // An older node that has taken a lease since the listing is barred for good.
                Placement { format_number: wanted.number(), admits_from: version, ..next }
            } else {
                tracing::info!("raising the cluster's format to {}", present.format());
                for (id, address) in older {
                    tracing::warn!("{address} is too old for this bucket; ending its lease");
                    self.end_renewals(id).await.map_err(unavailable)?;
                }
                write_marker(&self.storage, present.format()).await.map_err(unavailable)?;
                next.with_format(present.format())
            };
            self.storage
                .swap(placement::PATH, tag.as_ref(), next.encode())
                .await
                .map_err(unavailable)?;
        }
    }

    /// Raises the placement's format whenever it is below a marker.
    pub async fn keep_marked_format(&self) {
        loop {
            self.wait_for(|state| {
                state.index.is_some() && Format::new(state.placement.marked_format) < state.format
            })
            .await;
            let marked = self.state.read().format;
            if self.raise_format(marked).await.is_err() {
                self.env.sleep(self.config.lease / 4).await;
            }
        }
    }

    /// Rewrites a member's lease, so that its next renewal loses. The planner then waits the lease out.
    async fn end_renewals(&self, id: MemberId) -> Result<(), Error> {
        let path = id.path();
        let mut found = if_found(self.storage.get(&path).await)?;
        while let Some(object) = found {
            let Ok(lease) = decode::<Lease>(&object.bytes) else { break };
            let rewritten = encode(&Lease { nonce: self.env.random(), ..lease });
            found = match self.storage.swap(&path, Some(&object.tag), rewritten).await? {
                Swap::Won(_) => None,
                Swap::Lost(renewed) => renewed,
            };
        }
        Ok(())
    }

    /// The members, and the nodes that wait to join, with their addresses, that cannot read `format`. A
    /// member without a readable lease counts too.
    async fn older_nodes(
        &self,
        present: &Placement,
        format: Format,
    ) -> Result<Vec<(MemberId, String)>, Error> {
        let listed = self.storage.list(lease::FOLDER).await?;
        let listed = listed.iter().filter_map(|object| MemberId::from_path(&object.path));
        let waiting = listed.filter(|&id| present.index_of(id).is_none() && !present.is_barred(id));
        let members = present.members.iter().map(|it| (it.id, Some(it.address.clone())));
        let nodes: Vec<_> = members.chain(waiting.map(|id| (id, None))).collect();
        let address_if_older = |(id, address): (MemberId, Option<String>)| async move {
            let object = if_found(self.storage.get(&id.path()).await)?;
            let address = match object.and_then(|object| decode::<Lease>(&object.bytes).ok()) {
                Some(lease) if lease.revoked && address.is_none() => None,
                Some(lease) => (lease.newest_format() < format).then_some(lease.address),
                None => address,
            };
            Ok(address.map(|address| (id, address)))
        };
        let readings = stream::iter(nodes).map(address_if_older);
        let older: Vec<_> = readings.buffered(MAX_LEASE_READS_IN_FLIGHT).try_collect().await?;
        Ok(older.into_iter().flatten().collect())
    }
}

/// Whether `folder` has an object. It stops at the first, since a listing of all may outlast every attempt.
pub(crate) async fn has_any(storage: &Storage, folder: &str) -> Result<bool, Error> {
    let seen = Arc::new(Notify::new());
    let visit = seen.clone();
    tokio::select! {
        biased;
        () = seen.notified() => Ok(true),
        walked = storage.walk(folder, Arc::new(move |_| visit.notify_one())) => {
            walked.map(|()| seen.notified().now_or_never().is_some())
        }
    }
}

fn too_old(addresses: &[String], wanted: Format) -> Refusal {
    let addresses = addresses.join(", ");
    let why = format!("upgrade or stop the nodes that cannot read format {wanted}: {addresses}");
    Refusal::new(Reason::OldFormat, why)
}

/// The raise may be half done, and is finished by the next.
fn unavailable(error: Error) -> Refusal {
    Refusal::new(Reason::Unavailable, error.to_string()).in_doubt()
}
