//! Replacing a placement that is corrupt, missing or an old copy, while its members run or not.
//!
//! The primaries are unknown, so every lease is revoked. The new placement gives all slots to a
//! member that does not exist, with the longest of those leases. The nodes join anew, wait that
//! lease out as for any death, and so take over only once every former primary has stopped.

use futures::future::try_join_all;
use tidemark_bundle::Roster;
use tidemark_bundle::Source;
use tidemark_env::Env;
use tidemark_protocol::Format;
use tidemark_storage::{Error, Object, Storage, Swap, Tag};

use crate::Config;
use crate::cluster_state::Shared;
use crate::constants::RESET_VERSION_GAP;
use crate::format::{UNKNOWN_FORMAT, decode, encode};
use crate::format_version::marked_format;
use crate::lease::{self, Lease, MemberId};
use crate::overlapping_retry::if_found;
use crate::placement::{self, MemberEntry, Placement, Slot};
use crate::sources::floors;
use crate::upgrade::is_old;

/// What is stored as the placement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stored {
    /// Nothing is wrong with it.
    Sound,
    /// The cluster has the format of a later release.
    Unknown,
    /// The cluster has the format of an earlier release.
    Old,
    /// It is corrupt, missing, or older than one that a member has seen.
    Lost(Loss),
}

/// A placement that was found corrupt or missing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Loss {
    /// What is wrong with it.
    pub problem: &'static str,
    tag: Option<Tag>,
}

/// Reads the placement, and changes nothing.
pub async fn examine_placement(storage: &Storage) -> Result<Stored, Error> {
    if marked_format(storage).await? > Format::NEWEST {
        return Ok(Stored::Unknown);
    }
    if is_old(storage).await? {
        return Ok(Stored::Old);
    }
    // In this order, so that no lease can be of a later time than the placement.
    let paths: Vec<_> = members(storage).await?.into_iter().map(MemberId::path).collect();
    let leases =
        try_join_all(paths.iter().map(async |path| if_found(storage.get(path).await))).await?;
    let leases = leases.iter().flatten().filter_map(|it| decode::<Lease>(&it.bytes).ok());
    let seen = leases.map(|lease| lease.acted_on).max().unwrap_or(0);
    let Some(object) = if_found(storage.get(placement::PATH).await)? else {
        return Ok(Stored::Lost(Loss { problem: "it is missing", tag: None }));
    };
    Ok(match Placement::read(&object.bytes) {
        Ok(placement) if placement.version >= seen => Stored::Sound,
        Ok(_) => {
            Stored::Lost(Loss { problem: "a node has seen a newer one", tag: Some(object.tag) })
        }
        Err(UNKNOWN_FORMAT) => Stored::Unknown,
        Err(corruption) => Stored::Lost(Loss { problem: corruption.0, tag: Some(object.tag) }),
    })
}

/// What the stored placement says of bundles. Nothing, if that is corrupt or missing.
pub async fn stored_roster(storage: &Storage) -> Result<Roster, Error> {
    let stored = if_found(storage.get(placement::PATH).await)?;
    let placement = stored.and_then(|object| Placement::read(&object.bytes).ok());
    Ok(placement.map(|it| it.roster()).unwrap_or_default())
}

impl Loss {
    /// Ends every lease and writes a new placement, until a valid one is stored. The lease in `config`
    /// is assumed for leases that are lost too, so it must be no shorter than any node's. After an
    /// error it is safe to start again.
    pub async fn reset(
        mut self,
        env: &Env,
        storage: &Storage,
        config: &Config,
    ) -> Result<(), Error> {
        loop {
            self.replace(env, storage, config).await?;
            // With the leases lost too, only the members themselves know how high versions had got.
            env.sleep(config.lease).await;
            match examine_placement(storage).await? {
                Stored::Lost(loss) => self = loss,
                Stored::Sound | Stored::Unknown | Stored::Old => return Ok(()),
            }
        }
    }

    async fn replace(&self, env: &Env, storage: &Storage, config: &Config) -> Result<(), Error> {
        let ids = members(storage).await?;
        let ended = try_join_all(ids.iter().map(|&id| revoke(env, storage, id))).await?;
        let next = reset_placement(env, config, ids.into_iter().zip(&ended));
        storage.swap(placement::PATH, self.tag.as_ref(), next.encode()).await.map(drop)
    }
}

impl Shared {
    /// Resets the stored placement if its version is below one that is `known` to have been given out. After an error
    /// the planner's next round finds the same.
    pub(crate) async fn reset_if_older(&self, known: u64) {
        let Ok(Object { bytes, tag }) = self.storage.get(placement::PATH).await else { return };
        if Placement::read(&bytes).is_ok_and(|stored| stored.version < known) {
            let loss = Loss { problem: "it is an old copy", tag: Some(tag) };
            tracing::warn!(loss.problem, "resetting the placement");
            _ = loss.replace(&self.env, &self.storage, &self.config).await;
        }
    }
}

/// The placement that follows `leases`, each of which has been revoked or has no slot.
pub(crate) fn reset_placement<'a>(
    env: &Env,
    config: &Config,
    leases: impl Iterator<Item = (MemberId, &'a Lease)> + Clone,
) -> Placement {
    // Those leases are deleted once they are barred, and the founder needs their floors.
    let floors = floors(&Placement::default(), leases.clone());
    let sources = floors.into_iter().map(|(author, floor)| Source::with_floor(author, floor));
    let (mut seen, mut longest) = (0, config.lease);
    for (id, lease) in leases {
        seen = seen.max(lease.acted_on).max(id.born);
        longest = longest.max(lease.duration());
    }
    let version = seen.saturating_add(RESET_VERSION_GAP);
    let nobody = MemberEntry {
        id: MemberId { born: version, random: env.random() },
        lease_ms: lease::whole_ms(longest),
        ..MemberEntry::default()
    };
    let slots = vec![Slot { since: version, ..Slot::default() }; config.slots as usize];
    let (nonce, members) = (env.random(), vec![nobody]);
    let (admits_from, sources) = (version, sources.collect());
    Placement { version, nonce, admits_from, members, slots, sources, ..Placement::default() }
}

pub(crate) async fn members(storage: &Storage) -> Result<Vec<MemberId>, Error> {
    let listed = storage.list(lease::FOLDER).await?;
    Ok(listed.iter().filter_map(|object| MemberId::from_path(&object.path)).collect())
}

/// Returns what the lease last said. Its member may be renewing it all the while.
async fn revoke(env: &Env, storage: &Storage, id: MemberId) -> Result<Lease, Error> {
    let mut found = if_found(storage.get(&id.path()).await)?;
    while let Some(object) = found {
        let last: Lease = decode(&object.bytes).unwrap_or_default();
        let revoked = Lease { nonce: env.random(), revoked: true, ..last };
        match storage.swap(&id.path(), Some(&object.tag), encode(&revoked)).await? {
            Swap::Won(_) => return Ok(revoked),
            Swap::Lost(other) => found = other,
        }
    }
    Ok(Lease::default())
}
