//! Keeps a holding's standby, and the target of its move, up to date.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tidemark_env::{Backoff, Instant};
use tidemark_protocol::wire::{Follow, reply, request};
use tidemark_protocol::{Incarnation, Offset};
use tidemark_rpc::Lane;
use tidemark_tree::ManifestUpdate;

use super::{PrimaryPartition, State};

/// How long a follower works on one request. A cold one needs several, and keeps what it has loaded.
pub(crate) const FOLLOW_LIMIT: Duration = Duration::from_secs(30);
/// A follower that is still downloading is asked this often, even if there is no news.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// What a holding last heard from its standby, or from the target of its move.
#[derive(Clone, Copy, Default)]
pub(crate) struct Follower {
    /// It is warm, and loads manifests about as fast as they come.
    pub caught_up: bool,
    /// Where the last manifest that it loaded stands.
    pub loaded: Option<(Incarnation, Offset)>,
}

impl PrimaryPartition {
    /// Runs one feed for each follower that the placement names.
    pub async fn keep_followers(self: &Arc<Self>) -> Infallible {
        let context = &self.context;
        let mut placement = context.member.placement_version();
        let (mut feeds, mut named, mut named_move_target) = (BTreeMap::new(), Vec::new(), None);
        loop {
            let followers = context.member.followers(&self.id.task);
            let move_target = context.member.move_target(&self.id.task);
            if followers != named || move_target != named_move_target {
                // A standby that becomes the move target may have more to load. A target that becomes the
                // standby is asked again, or on an idle partition it would never count as level.
                let stays = |address: &String| {
                    followers.contains(address)
                        && (followers.first() != Some(address) || named.first() == Some(address))
                        && (move_target.as_ref() == Some(address))
                            == (named_move_target.as_ref() == Some(address))
                };
                feeds.retain(|address, _| stays(address));
                self.state().followers.retain(|address, _| stays(address));
                if followers.first() != named.first() {
                    self.give_up_on_standby(&mut self.state());
                }
                for address in &followers {
                    let feed = || {
                        self.clone().feed(address.clone(), move_target.as_ref() == Some(address))
                    };
                    feeds.entry(address.clone()).or_insert_with(|| context.env.spawn(feed()));
                }
                (named, named_move_target) = (followers, move_target);
            }
            tokio::select! {
                biased;
                Ok(()) = placement.changed() => {}
                never = self.limit_floor_wait() => match never {},
            }
        }
    }

    async fn limit_floor_wait(&self) -> Infallible {
        loop {
            match self.give_up_if_overdue() {
                None => self.floor_waits.notified().await,
                Some(deadline) => self.context.env.sleep_until(deadline).await,
            }
        }
    }

    /// Gives the next deadline. It keeps the lock, or it could undo an answer that has just come.
    fn give_up_if_overdue(&self) -> Option<Instant> {
        let mut state = self.state();
        if state.floor.deadline()? <= self.context.env.now() {
            self.give_up_on_standby(&mut state);
        }
        state.floor.deadline()
    }

    fn give_up_on_standby(&self, state: &mut State) {
        state.floor.standby_lost();
        self.changed.notify_waiters();
    }

    async fn feed(self: Arc<Self>, address: String, is_move_target: bool) {
        let context = &self.context;
        self.stay_behind(&address).await;
        if is_move_target {
            self.writer.save_hot_set().await;
        }
        let mut manifest_update = self.writer.manifest_update();
        let mut backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
        loop {
            let (latest, sent) = (manifest_update.borrow_and_update().clone(), context.env.now());
            let mut warm = true;
            if !latest.bytes.is_empty() {
                let follow = request::Body::Follow(Follow {
                    partition: Some(self.id.to_wire()),
                    manifest_update: latest.bytes.clone(),
                    is_move_target,
                    last: false,
                });
                let reply = tokio::select! {
                    biased;
                    reply = context.call_member(&address, Lane::Bulk, follow, FOLLOW_LIMIT * 2) => reply,
                    never = self.note_if_overdue(&address), if is_move_target => match never {},
                };
                let Ok(reply::Body::Followed(followed)) = reply else {
                    self.note_follower(&address, None, false);
                    backoff.wait(&context.env).await;
                    continue;
                };
                backoff.reset();
                warm = followed.warm;
                self.writer.note_followers_disk(followed.disk_percent);
                let quick = context.env.now() - sent < context.config.standby_timeout;
                let level = quick || !manifest_update.has_changed().unwrap_or(false);
                self.note_follower(&address, Some(&latest), warm && level);
            }
            tokio::select! {
                biased;
                changed = manifest_update.changed() => if changed.is_err() { return },
                () = context.env.sleep(ASK_AGAIN_AFTER), if !warm => {}
            }
        }
    }

    /// Runs beside a request to a move target. One that is this slow no longer counts as warm.
    async fn note_if_overdue(&self, move_target: &str) -> Infallible {
        self.context.env.sleep(self.context.config.standby_timeout).await;
        if let Some(follower) = self.state().followers.get_mut(move_target) {
            follower.caught_up = false;
        }
        std::future::pending().await
    }

    /// Completes once the partition is not dormant. Until then, no move waits for it.
    async fn stay_behind(&self, address: &str) {
        let is_dormant = || self.context.partitions.is_dormant(&self.id);
        if is_dormant() {
            self.context.counters.left_behind.add(1);
            let manifest_update = self.writer.manifest_update().borrow().clone();
            let loaded = Some((manifest_update.incarnation, manifest_update.offset));
            self.state().followers.insert(address.to_owned(), Follower { caught_up: true, loaded });
            while is_dormant() {
                self.context.env.sleep(ASK_AGAIN_AFTER).await;
            }
            self.state().followers.remove(address);
        }
    }

    fn note_follower(
        &self,
        address: &str,
        manifest_update: Option<&ManifestUpdate>,
        caught_up: bool,
    ) {
        let followers = self.context.member.followers(&self.id.task);
        let Some(rank) = followers.iter().position(|follower| follower == address) else { return };
        let (mut state, loaded) = (
            self.state(),
            manifest_update
                .map(|manifest_update| (manifest_update.incarnation, manifest_update.offset)),
        );
        state.followers.insert(address.to_owned(), Follower { caught_up, loaded });
        if rank == 0 {
            // An offset from before a drop need not be the end of any segment since.
            match manifest_update.filter(|manifest_update| {
                manifest_update.incarnation >= state.ledger.durable().incarnation
            }) {
                Some(manifest_update) => {
                    state.floor.standby_loaded(manifest_update.offset, self.context.env.now())
                }
                None => state.floor.standby_lost(),
            }
            self.changed.notify_waiters();
        }
    }
}
