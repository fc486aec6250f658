//! Ends a cluster of formats 1 to 3. A node does that before it takes a lease, so old and new nodes never share a
//! placement. The next founder then finds the old manifests, and each slot's primary migrates them.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{try_join_all, try_join3};
use tidemark_env::Env;
use tidemark_protocol::Format;
use tidemark_storage::{Error, Object, ProbeError, Storage, Swap};
use tokio::sync::Notify;

use crate::Config;
use crate::constants::RESET_VERSION_GAP;
use crate::format::{UNKNOWN_FORMAT, decode, encode};
use crate::format_version::marked_format;
use crate::lease::{Lease, MemberId};
use crate::overlapping_retry::if_found;
use crate::placement::{self, Placement};
use crate::placement_reset::{members, reset_placement};

/// A cluster of an earlier format.
struct Old {
    format: Format,
    /// The default if it is lost.
    placement: Placement,
    stored: Option<Object>,
}

/// Completes once the bucket has no cluster of an earlier format. It changes nothing without
/// [`Config::may_upgrade`], and nothing but silent leases while a node of that cluster runs.
pub async fn end_old_cluster(
    env: &Env,
    storage: &Storage,
    config: &Config,
) -> Result<(), ProbeError> {
    let Some(Old { format, .. }) = find_old(storage).await? else { return Ok(()) };
    // Otherwise the placement is only an old copy.
    if format < Format::V4 && !config.may_upgrade {
        return Err(ProbeError::OldFormat(format.number()));
    }
    loop {
        match try_to_end(env, storage, config).await {
            Ok(true) => return Ok(()),
            Ok(false) => {}
            Err(error) => {
                tracing::warn!(%error, "the upgrade waits for storage");
                env.sleep(config.lease / 4).await;
            }
        }
    }
}

/// Whether any partition has objects of an earlier format.
pub(crate) async fn has_old_partitions(storage: &Storage) -> Result<bool, Error> {
    let [manifests, spares, fences] =
        ["manifests", "spares", "fences"].map(|it| has_any(storage, it));
    Ok(try_join3(manifests, spares, fences).await? != (false, false, false))
}

/// Whether `folder` has an object. It stops at the first, since a listing of all may outlast every attempt.
async fn has_any(storage: &Storage, folder: &str) -> Result<bool, Error> {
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

/// Whether the bucket has a cluster of an earlier format, which no node has begun to upgrade.
pub(crate) async fn is_old(storage: &Storage) -> Result<bool, Error> {
    Ok(find_old(storage).await?.is_some_and(|old| old.format < Format::V4))
}

async fn find_old(storage: &Storage) -> Result<Option<Old>, Error> {
    let stored = if_found(storage.get(placement::PATH).await)?;
    let placement = match stored.as_ref().map(|it| Placement::read_any_format(&it.bytes)) {
        Some(Ok(placement)) if placement.format() < Format::V4 => placement,
        Some(Ok(_) | Err(UNKNOWN_FORMAT)) => return Ok(None),
        _ => Placement::default(),
    };
    let format = marked_format(storage).await?.max(placement.format());
    let is_old = match format {
        _ if placement.version > 0 => format <= Format::NEWEST,
        Format::V1 => has_old_partitions(storage).await?,
        _ => format < Format::V4,
    };
    Ok(is_old.then_some(Old { format, placement, stored }))
}

/// Waits all leases out, revokes them, and replaces the placement with one that old nodes cannot read. False if a lease
/// or the placement has changed meanwhile.
async fn try_to_end(env: &Env, storage: &Storage, config: &Config) -> Result<bool, Error> {
    let Some(Old { format, placement, stored }) = find_old(storage).await? else { return Ok(true) };
    let read = async |id: MemberId| {
        let object = if_found(storage.get(&id.path()).await)?;
        let read = |it: Object| (id, (decode::<Lease>(&it.bytes).unwrap_or_default(), it.tag));
        Ok::<_, Error>(object.map(read))
    };
    let leases = try_join_all(members(storage).await?.into_iter().map(read)).await?;
    let leases = BTreeMap::from_iter(leases.into_iter().flatten());
    let running = || leases.iter().filter(|(_, (lease, _))| !lease.revoked);
    // A lease or the placement may be lost.
    let listed = placement.members.iter();
    let listed = listed.filter(|it| leases.get(&it.id).is_none_or(|(lease, _)| !lease.revoked));
    let unlisted = (placement.version == 0).then_some(config.lease);
    let durations = running().map(|(_, (lease, _))| lease.duration());
    let longest = durations.chain(listed.map(|it| it.lease())).chain(unlisted).max();
    let until_ended = async {
        while !matches!(find_old(storage).await, Ok(None)) {
            env.sleep(config.lease / 16).await;
        }
    };
    if env.timeout(longest.unwrap_or_default(), until_ended).await.is_ok() {
        return Ok(true);
    }
    let revoke = async |(id, (lease, tag)): (&MemberId, &(Lease, _))| {
        let revoked = encode(&Lease { nonce: env.random(), revoked: true, ..lease.clone() });
        let Swap::Lost(Some(other)) = storage.swap(&id.path(), Some(tag), revoked).await? else {
            return Ok::<_, Error>(None);
        };
        let is_revoked = decode::<Lease>(&other.bytes).is_ok_and(|it| it.revoked);
        Ok((!is_revoked).then(|| lease.address.clone()))
    };
    let alive = Vec::from_iter(try_join_all(running().map(revoke)).await?.into_iter().flatten());
    if !alive.is_empty() {
        tracing::warn!("the upgrade waits until these nodes are stopped: {}", alive.join(", "));
        return Ok(false);
    }
    let next = successor(env, config, &placement, leases.iter().map(|(&id, (it, _))| (id, it)));
    let tag = stored.as_ref().map(|it| &it.tag);
    let has_won = matches!(storage.swap(placement::PATH, tag, next.encode()).await?, Swap::Won(_));
    if has_won {
        tracing::info!("upgrading the bucket from format {format} to {}", Format::NEWEST);
    }
    Ok(has_won)
}

/// One with as many slots as `old`, and with no lease that is left to wait out.
fn successor<'a>(
    env: &Env,
    config: &Config,
    old: &Placement,
    leases: impl Iterator<Item = (MemberId, &'a Lease)> + Clone,
) -> Placement {
    let slots = if old.slots.is_empty() { config.slots } else { old.slots.len() as u32 };
    let mut next = reset_placement(env, &Config { slots, ..config.clone() }, leases);
    next.version = next.version.max(old.version.saturating_add(RESET_VERSION_GAP));
    next.members[0].lease_ms = 1;
    Placement { admits_from: next.version, is_migrated: true, ..next }
}
