//! Sends a primary's manifest updates to its followers: the standby and the move target.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tidemark_env::{Backoff, Env, Instant};
use tidemark_protocol::wire::{Follow, Followed, reply, request};
use tidemark_rpc::Lane;
use tidemark_tree::ManifestUpdate;

use super::partition::Follower;
use super::{PrimaryPartition, State};
use crate::constants::{FOLLOW_BACKOFF, FOLLOW_POLL_INTERVAL, FOLLOW_TIMEOUT, UNREAD_AFTER};
use crate::counters::Counters;
use crate::lifecycle_phase::Lifecycle;
use crate::membership::Membership;

/// Says whether the partition's task is idle, and so is not worth prewarming on another node.
pub(crate) type IsIdle = Box<dyn Fn() -> bool + Send + Sync>;

pub(super) struct Followers {
    pub env: Env,
    pub member: Arc<Membership>,
    pub lifecycle: Lifecycle,
    pub counters: Arc<Counters>,
    pub standby_timeout: Duration,
    pub primary: Arc<PrimaryPartition>,
    pub is_idle: IsIdle,
}

impl Followers {
    /// Runs one feed for each follower that the placement names.
    pub async fn placement_loop(self: Arc<Self>) -> Infallible {
        let mut duty = self.primary.state().duty.clone();
        let mut feeds = Vec::new();
        loop {
            let (followers, target) = {
                let duty = duty.borrow_and_update();
                (duty.followers.clone(), duty.move_target.clone())
            };
            let (old_followers, old_target) = self.primary.state().fed.clone();
            if followers != old_followers || target != old_target {
                // A feed restarts when its follower changes roles, or has restarted. A new move target may
                // have more to load, and a new standby of an idle partition would never count as caught up.
                let is_target = |address: &String| target.as_ref() == Some(address);
                let stays = |address: &String| {
                    let Some(rank) = followers.iter().position(|it| it.0 == *address) else {
                        return false;
                    };
                    old_followers.contains(&followers[rank])
                        && (rank > 0 || old_followers.first() == followers.first())
                        && is_target(address) == (old_target.as_ref() == Some(address))
                };
                feeds.retain(|(address, _)| stays(address));
                self.primary.state().followers.retain(|(address, _)| stays(address));
                if followers.first() != old_followers.first() {
                    self.give_up_on_standby(&mut self.primary.state());
                }
                for (address, _) in &followers {
                    if !feeds.iter().any(|(fed, _)| fed == address) {
                        let feed = self.clone().feed(address.clone(), is_target(address));
                        feeds.push((address.clone(), self.env.spawn(feed)));
                    }
                }
                self.primary.state().fed = (followers, target);
            }
            tokio::select! {
                biased;
                Ok(()) = duty.changed() => {}
                never = self.standby_timeout_loop() => match never {},
            }
        }
    }

    /// Lets the floor rise without a standby that misses its deadline.
    async fn standby_timeout_loop(&self) -> Infallible {
        loop {
            match self.give_up_if_overdue() {
                None => self.primary.floor_waits.notified().await,
                Some(deadline) => self.env.sleep_until(deadline).await,
            }
        }
    }

    /// Returns the next deadline. It checks and acts under one lock, so as not to undo a fresh answer.
    fn give_up_if_overdue(&self) -> Option<Instant> {
        let mut state = self.primary.state();
        if state.floor.deadline()? <= self.env.now() {
            self.give_up_on_standby(&mut state);
        }
        state.floor.deadline()
    }

    fn give_up_on_standby(&self, state: &mut State) {
        state.floor.standby_lost();
        self.primary.changed.notify_waiters();
    }

    /// Sends the latest manifest whenever it changes, and polls a follower that is still warming.
    async fn feed(self: Arc<Self>, address: String, is_move_target: bool) {
        let Self { env, primary, .. } = &*self;
        self.wait_while_idle(&address).await;
        if is_move_target {
            primary.writer.save_hot_set().await;
        }
        let mut updates = primary.writer.manifest_update();
        let mut heat = primary.writer.heat_reporter();
        let mut backoff = Backoff::new(FOLLOW_BACKOFF[0], FOLLOW_BACKOFF[1]);
        let (mut was_quick, mut kept_serial, mut last_read) = (true, None, env.now());
        loop {
            let (latest, sent) = (updates.borrow_and_update().clone(), env.now());
            let mut warm = true;
            if !latest.bytes.is_empty() {
                let has_manifest = kept_serial.take() == Some(latest.manifest_serial);
                let update = if has_manifest { &latest.without_manifest } else { &latest.bytes };
                let follow = Follow {
                    partition: Some(primary.id.to_wire()),
                    manifest_update: update.clone(),
                    is_move_target,
                    last: false,
                    heat_report: heat.report(),
                };
                // Boxed, since every primary has this task, which mostly waits.
                let Some(followed) = Box::pin(self.send(&address, follow)).await else {
                    heat.note_failure();
                    self.note_follower(&address, None, false);
                    backoff.wait(env).await;
                    continue;
                };
                backoff.reset();
                kept_serial = followed.keeps_manifest.then_some(latest.manifest_serial);
                heat.note_followers_disk(followed.disk_percent);
                warm = followed.warm
                    && !(followed.lacking_bytes > 0 && heat.owes_first_report())
                    && !(is_move_target
                        && self.would_cool_reads(followed.lacking_bytes, &mut last_read));
                primary.writer.note_followers_disk(followed.disk_percent);
                // The first quick answer after a slow one may be owed to loads that began before it.
                let is_quick = env.now() - sent < self.standby_timeout;
                let is_steady = std::mem::replace(&mut was_quick, is_quick) && is_quick;
                let keeps_up = is_steady || !updates.has_changed().unwrap_or(false);
                self.note_follower(&address, Some(&latest), warm && keeps_up);
            }
            tokio::select! {
                biased;
                changed = updates.changed() => if changed.is_err() { return },
                () = env.sleep(FOLLOW_POLL_INTERVAL), if !warm => {}
                () = heat.changed() => {}
            }
        }
    }

    async fn send(&self, address: &str, follow: Follow) -> Option<Followed> {
        let (is_move_target, follow) = (follow.is_move_target, request::Body::Follow(follow));
        let reply = tokio::select! {
            biased;
            reply = self.member.call(address, Lane::Bulk, follow, FOLLOW_TIMEOUT * 2) => reply,
            never = self.note_if_overdue(address), if is_move_target => match never {},
        };
        let Ok(reply::Body::Followed(followed)) = reply else { return None };
        Some(followed)
    }

    /// Whether reads would miss more on a move target that lacks this much. A drain waits for room even
    /// if nothing is being read, since it has a timeout of its own.
    fn would_cool_reads(&self, lacking_bytes: u64, last_read: &mut Instant) -> bool {
        let (writer, now) = (&self.primary.writer, self.env.now());
        if writer.take_was_read() || !self.lifecycle.is_serving() {
            *last_read = now;
        }
        lacking_bytes > 0
            && now - *last_read < UNREAD_AFTER
            && lacking_bytes > writer.dispensable_bytes()
    }

    /// Runs during a request to a move target, which stops counting as caught up if it is slow.
    async fn note_if_overdue(&self, move_target: &str) -> Infallible {
        self.env.sleep(self.standby_timeout).await;
        for (address, follower) in &mut self.primary.state().followers {
            follower.caught_up &= address != move_target;
        }
        std::future::pending().await
    }

    /// Meanwhile the follower is reported as caught up, so that no move waits for an idle task.
    async fn wait_while_idle(&self, address: &str) {
        if (self.is_idle)() {
            self.counters.idle_partitions_not_prewarmed.add(1);
            let latest = self.primary.writer.manifest_update().borrow().clone();
            let loaded = Some((latest.incarnation, latest.offset));
            let follower = Follower { caught_up: true, loaded, has_tombstone: latest.dropped };
            self.primary.state().set_follower(address, follower);
            while (self.is_idle)() {
                self.env.sleep(FOLLOW_POLL_INTERVAL).await;
            }
            self.primary.state().followers.retain(|(at, _)| at != address);
        }
    }

    /// Records the `update` that a follower has loaded, if any. The standby's answer moves the floor.
    fn note_follower(&self, address: &str, update: Option<&ManifestUpdate>, caught_up: bool) {
        let followers = self.member.followers(&self.primary.id.task);
        let Some(rank) = followers.iter().position(|follower| follower == address) else { return };
        let loaded = update.map(|update| (update.incarnation, update.offset));
        let has_tombstone = update.is_some_and(|update| update.dropped);
        let mut state = self.primary.state();
        state.set_follower(address, Follower { caught_up, loaded, has_tombstone });
        if rank == 0 {
            // An offset from before a drop need not be the end of any segment since.
            match update.filter(|update| update.incarnation >= state.offsets.durable().incarnation)
            {
                Some(update) => state.floor.standby_loaded(update.offset, self.env.now()),
                None => state.floor.standby_lost(),
            }
            self.primary.changed.notify_waiters();
        }
    }
}
