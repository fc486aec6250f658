//! Finds the current version of every lease, for the failure detector.
//!
//! One listing does that. But listings may be slow or fail while all else works, and must not hide a
//! death then. So while a listing is overdue, the leases that are known are read one by one.

use std::collections::BTreeSet;
use std::future::pending;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use tidemark_env::Spawned;
use tidemark_storage::{Listed, Object};

use crate::cluster_state::Shared;
use crate::constants::MAX_LEASE_READS_IN_FLIGHT;
use crate::lease::{self, MemberId};
use crate::overlapping_retry::{if_found, retry_until_available};
use crate::review::Limits;

/// All of it was asked for after the last survey had ended.
pub(crate) struct Survey {
    pub listing: Vec<Listed>,
    /// Of the request that was answered, without those that failed; or of all the reads.
    pub round_trip: Duration,
    /// Otherwise it may lack the lease of a node that is no member.
    pub is_listed: bool,
}

pub(crate) struct Surveyor<'a> {
    shared: &'a Shared,
    /// The leases in the last listing.
    listed: BTreeSet<MemberId>,
    /// A listing that an earlier survey did not wait for. It can only tell of new leases.
    overdue: Option<Spawned<Survey>>,
}

impl<'a> Surveyor<'a> {
    pub fn new(shared: &'a Shared) -> Self {
        Self { shared, listed: BTreeSet::new(), overdue: None }
    }

    pub async fn survey(&mut self) -> Survey {
        let timeout = Limits::of(self.shared.config.lease).slow_storage;
        if let Some(overdue) = &mut self.overdue
            && let Some(late) = overdue.now_or_never()
        {
            self.note(&late);
            self.overdue = None;
        }
        let is_overdue = self.overdue.is_some() && self.reads_will_do(timeout);
        if is_overdue {
            return self.read_each().await;
        }
        let mut listing = self.shared.env.spawn(list(self.shared));
        let reads = async {
            self.shared.env.sleep(timeout).await;
            if self.reads_will_do(timeout) { self.read_each().await } else { pending().await }
        };
        let survey = tokio::select! {
            biased;
            survey = &mut listing => survey,
            survey = reads => survey,
        };
        self.overdue = (!survey.is_listed).then_some(listing);
        if survey.is_listed {
            self.note(&survey);
        }
        survey
    }

    fn note(&mut self, survey: &Survey) {
        let ids = survey.listing.iter().filter_map(|object| MemberId::from_path(&object.path));
        self.listed = ids.collect();
    }

    /// Not if they are slow too. And a node that is no member must see all leases to know its duty.
    fn reads_will_do(&self, timeout: Duration) -> bool {
        let Shared { env, state, review, .. } = self.shared;
        state.read().index.is_some() && review.lock().placement_reads.delay(env.now()) < timeout
    }

    async fn read_each(&self) -> Survey {
        let Shared { env, state, .. } = self.shared;
        let (began, mut ids) = (env.now(), self.listed.clone());
        ids.extend(state.read().placement.members.iter().map(|member| member.id));
        let read = async |id: MemberId| {
            let Object { bytes, tag } = self.shared.read_lease(id).await?;
            Some(Listed { path: id.path(), size_bytes: bytes.len() as u64, etag: tag.etag })
        };
        let found = stream::iter(ids).map(read).buffer_unordered(MAX_LEASE_READS_IN_FLIGHT);
        let listing = found.filter_map(std::future::ready).collect().await;
        Survey { listing, round_trip: env.now() - began, is_listed: false }
    }
}

fn list(shared: &Shared) -> BoxFuture<'static, Survey> {
    let (env, storage, lease) = (shared.env.clone(), shared.storage.clone(), shared.config.lease);
    Box::pin(async move {
        let list = || async {
            let sent = env.now();
            let listing = storage.list(lease::FOLDER).await?;
            Ok(Survey { listing, round_trip: env.now() - sent, is_listed: true })
        };
        retry_until_available(&env, lease, list).await
    })
}

impl Shared {
    /// `None` if it does not exist.
    pub async fn read_lease(&self, id: MemberId) -> Option<Object> {
        let path = id.path();
        let get = || async { if_found(self.storage.get(&path).await) };
        retry_until_available(&self.env, self.config.lease, get).await
    }
}
