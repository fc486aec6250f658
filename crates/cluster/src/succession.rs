//! What a member and the planner write, so that a slot's next primary finds all its bundles, and no later ones count.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use tidemark_bundle::{Author, Outline, authors, is_sealed, paths_of, register, seal};

use crate::cluster_state::Shared;
use crate::constants::SWEEP_DELAY;
use crate::lease::MemberId;
use crate::overlapping_retry::retry_until_available;
use crate::placement::Placement;
use crate::plan::Reports;
use crate::sources::{check_unreadable, floors, next_sources, rebuilt, source_of_all};
use crate::upgrade::has_old_partitions;

/// The placement to follow `present`, if any: what is `planned`, with its sources.
pub(crate) fn succeed(
    present: &Placement,
    planned: Option<Placement>,
    reports: &Reports<'_>,
) -> Option<Placement> {
    if planned.is_none() && present.sources.is_empty() {
        return planned;
    }
    let sources = next_sources(present, &planned.as_ref().unwrap_or(present).slots, reports);
    let is_current = reports.values().all(|report| report.lease.acted_on <= present.version);
    let next = planned.or_else(|| {
        let version = present.version.checked_add(1)?;
        (is_current && sources != present.sources).then(|| Placement { version, ..present.clone() })
    })?;
    Some(Placement { sources, serial: present.next_serial(), ..next })
}

impl Shared {
    /// Lets the node's bundles read the placement.
    pub fn connect_bundles(self: &Arc<Self>) {
        let weak = Arc::downgrade(self);
        let refresh = move || {
            let shared = weak.upgrade();
            async move {
                let Some(shared) = shared else { return false };
                shared.fresh_placement().await.is_some()
            }
            .boxed()
        };
        self.bundles.connect(Box::new(refresh));
    }

    /// Before the first lease of `id`.
    pub async fn register(&self, id: MemberId) {
        retry_until_available(&self.env, self.config.lease, || register(&self.storage, id.into()))
            .await;
        self.bundles.start(id.into());
    }

    /// `SealFirst`: call it before `next` is stored. A founder has sealed everybody already.
    pub async fn seal_leavers(&self, present: &Placement, next: &Placement) {
        let has_left = |id| next.cluster == present.cluster && next.index_of(id).is_none();
        let left = present.members.iter().filter(|member| has_left(member.id));
        join_all(left.map(|member| self.seal(member.id.into()))).await;
    }

    /// What is `planned` to found a cluster in place of `present`, with all that the bucket has. `None` if that cannot
    /// be read yet, or if it `is_patient` and another node is starting. That one would be sealed, and may be founding
    /// a cluster too.
    pub async fn found(
        &self,
        present: &Placement,
        planned: Placement,
        reports: &Reports<'_>,
        is_patient: bool,
    ) -> Option<Placement> {
        let (env, lease) = (&self.env, self.config.lease);
        let (next, storage) = (&planned, &self.storage.with_limiter());
        let seal_and_read = async |author: Author| {
            let is_joining = next.index_of(author.into()).is_some();
            let has_no_slot = |Outline { head, unreadable }| {
                unreadable.is_none() && head.is_none_or(|it| it.number == 0)
            };
            if is_joining && has_no_slot(self.bundles.outline(author).await?) {
                return Ok(None);
            }
            self.seal(author).await;
            self.bundles.outline(author).await.map(|outline| Some((author, outline)))
        };
        // `present` has the floors of those who have left, if it needs them. Their leases may be old copies.
        let leases = reports.iter().map(|(&id, report)| (id, report.lease));
        let floors = floors(present, leases.filter(|&(id, _)| !present.is_barred(id)));
        let report = |error: &_| tracing::error!(%error, "cannot found the cluster");
        let is_last = self.is_last(present).await;
        let serial = match is_last {
            true => present.next_serial(),
            false => self.founding_serial(present).await.inspect_err(report).ok()??,
        };
        let mut authors = authors(storage).await.inspect_err(report).ok()?;
        let is_starting = |&author: &Author| {
            let id = MemberId::from(author);
            (present.admits_from..=present.version).contains(&id.born)
                && present.index_of(id).or(next.index_of(id)).is_none()
                && reports.get(&id).is_none_or(|report| !report.lease.revoked)
        };
        if is_patient && authors.iter().any(is_starting) {
            return None;
        }
        authors.extend(floors.keys());
        let heads = try_join_all(authors.into_iter().map(seal_and_read)).await;
        let heads = heads.map(|heads| BTreeMap::from_iter(heads.into_iter().flatten()));
        let heads = heads.and_then(|it| check_unreadable(&it, is_last).map(|()| it));
        let heads = heads.inspect_err(
            |error| tracing::error!(%error, "cannot found the cluster{}", error.advice()),
        );
        let heads = heads.ok()?;
        let is_migrated = planned.is_migrated
            || retry_until_available(env, lease, || has_old_partitions(&self.storage)).await;
        let next = Placement { is_migrated, serial, ..planned };
        let mut next = rebuilt((present, next), &heads, &floors);
        // Its members were born before the gap. So until they have bundles, the name of one who never joins tells the
        // next founder of their terms.
        if !heads.is_empty() {
            let witness = Author { born: next.version - 1, random: env.random() };
            retry_until_available(env, lease, || register(&self.storage, witness)).await;
            next.sources.push(source_of_all(witness, &next));
            next.sources.sort_by_key(|source| source.author);
        }
        Some(next)
    }

    pub async fn is_sealed(&self, id: MemberId) -> bool {
        let look = || is_sealed(&self.storage, id.into());
        retry_until_available(&self.env, self.config.lease, look).await
    }

    async fn seal(&self, author: Author) {
        retry_until_available(&self.env, self.config.lease, || seal(&self.storage, author)).await;
    }

    /// The placement that storage has now, if that is its own.
    async fn fresh_placement(&self) -> Option<Arc<Placement>> {
        let (is_sound, state) = (self.refresh().await, self.state.read());
        state.own_placement().filter(|_| is_sound && !state.is_lost).cloned()
    }

    /// `Sweep`: deletes the bundles of members that had left by an `earlier` placement, and were no slot's source. A
    /// rebuilt placement may name one again, but it has no slot's highest term.
    async fn sweep(&self, earlier: &Placement) -> Option<()> {
        let is_needless = |placement: &Placement, author: Author| {
            placement.is_barred(author.into())
                && placement.sources.iter().all(|it| it.author != author)
        };
        let storage = &self.storage.with_limiter();
        let needless =
            authors(storage).await.ok()?.into_iter().filter(|&it| is_needless(earlier, it));
        let listed =
            needless.map(async |author| paths_of(storage, author).await.map(|it| (author, it)));
        let mut listed = try_join_all(listed).await.ok()?;
        if listed.is_empty() {
            return Some(());
        }
        // After the listing. A node that starts on a lost placement counts versions anew, so one from before that
        // would take it for a member that has left. So would an old copy.
        let placement = self.fresh_placement().await?;
        (!self.has_successor(&placement).await).then_some(())?;
        listed.retain(|&(author, _)| is_needless(&placement, author));
        storage.delete(&Vec::from_iter(listed.into_iter().flat_map(|(_, paths)| paths))).await.ok()
    }
}

/// While the node plans, it deletes the bundles of those who have left. It looks again at doubling intervals, since
/// their PUTs may land at any time.
pub(crate) async fn sweep_loop(shared: &Shared) {
    let Shared { env, state, .. } = shared;
    let (mut last_seen, mut age) = (None, 0_u64);
    loop {
        let placement = {
            let state = state.read();
            state.own_placement().filter(|_| state.planning && !state.is_lost).cloned()
        };
        env.sleep(SWEEP_DELAY).await;
        let Some(placement) = placement else { continue };
        let departed = placement
            .sources
            .iter()
            .map(|it| it.author)
            .filter(|&it| placement.is_barred(it.into()));
        let seen = Some((placement.admits_from, BTreeSet::from_iter(departed)));
        age = if seen == last_seen { age + 1 } else { 1 };
        last_seen = seen;
        if age.is_power_of_two() && shared.sweep(&placement).await.is_none() {
            last_seen = None;
        }
    }
}
