//! A partition's lag, write stalls and cold standby, and how long each has lasted. It is only
//! reported: no decision rests on it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tidemark_cluster::Member;
use tidemark_env::{Env, Instant};
use tidemark_protocol::{Offset, Reason, Refusal, wire};

use crate::constants::OWNER_BACKLOG_TTL;
use crate::counters::Counter;
use crate::primary::PrimaryPartition;

#[derive(Default)]
pub(crate) struct HealthTracker {
    /// The part of the partition's work that is records written.
    pub records: Counter,
    /// Whether `observed.owner` is set, so that the usual segment takes no lock.
    has_backlog: AtomicBool,
    observed: Mutex<Observed>,
}

#[derive(Default)]
struct Observed {
    owner: Option<Backlog>,
    cold_since: Option<Instant>,
    /// The durable offset that a flush started from.
    flushing: Option<(Offset, Instant)>,
    /// The applied offset that a replay from empty has come to.
    replaying: Option<(Offset, Instant)>,
    /// The reads and the records at the last sample.
    counted: (u64, u64),
    counted_misses: u64,
}

/// What the owner's last request showed.
#[derive(Clone, Copy, Default)]
struct Backlog {
    heard: Instant,
    committed: Offset,
    refused_since: Option<Instant>,
    blocked_since: Option<Instant>,
}

impl Observed {
    fn backlog(&self, now: Instant) -> Option<Backlog> {
        self.owner.filter(|backlog| now - backlog.heard < OWNER_BACKLOG_TTL)
    }
}

/// When a condition began, if it `holds` now.
fn since(earlier: Option<Instant>, holds: bool, now: Instant) -> Option<Instant> {
    holds.then(|| earlier.unwrap_or(now))
}

impl HealthTracker {
    /// Notes an owner's request and its outcome. The owner has sent all offsets below `sent`.
    pub fn note_owner<T>(
        &self,
        env: &Env,
        sent: u64,
        reported: Option<wire::Backlog>,
        outcome: &Result<T, Refusal>,
    ) {
        let refused = match outcome.as_ref().map_err(Refusal::reason) {
            Ok(_) => false,
            Err(Reason::Busy | Reason::NotPrimary | Reason::Unavailable) => true,
            Err(_) => return,
        };
        let has_backlog = refused || reported.is_some();
        if !has_backlog && !self.has_backlog.load(Relaxed) {
            return;
        }
        let (now, reported, mut observed) =
            (env.now(), reported.unwrap_or_default(), self.observed.lock());
        let earlier = observed.backlog(now).unwrap_or_default();
        observed.owner = has_backlog.then(|| Backlog {
            heard: now,
            committed: Offset(sent.max(reported.committed)),
            refused_since: since(earlier.refused_since, refused, now),
            blocked_since: since(earlier.blocked_since, reported.blocked, now),
        });
        self.has_backlog.store(has_backlog, Relaxed);
    }

    /// The keys and ranges read, and the records written, since the last call. `work` counts both.
    pub fn take_work(&self, work: &Counter) -> (u64, u64) {
        let (records, mut observed) = (self.records.get(), self.observed.lock());
        let before = observed.counted;
        observed.counted = (work.get().saturating_sub(records).max(before.0), records);
        (observed.counted.0 - before.0, records - before.1)
    }

    /// How far the tree's count of cache misses has risen since the last call.
    pub fn take_misses(&self, total: u64) -> u64 {
        total - std::mem::replace(&mut self.observed.lock().counted_misses, total)
    }

    /// The report without the partition's name. A condition is timed from the first call that finds it.
    pub fn report(
        &self,
        env: &Env,
        member: &Member,
        primary: &PrimaryPartition,
    ) -> Option<wire::PartitionReport> {
        let view = primary.writer.view().filter(|view| view.meta().exists())?;
        let standby = member.followers(&primary.id.task).into_iter().next();
        let (applied, durable, stream_time, is_flushing, is_cold, is_replaying) = {
            let state = primary.state();
            let is_cold = standby
                .as_ref()
                .is_some_and(|at| state.follower(at).is_none_or(|it| !it.caught_up));
            let (applied, durable) = (state.offsets.applied(), state.offsets.durable());
            let stream_time = applied.settings.expires().then_some(applied.stream_time);
            let is_flushing = state.schedule.is_flushing();
            (
                applied.offset,
                durable.offset,
                stream_time,
                is_flushing,
                is_cold,
                applied.is_filling(),
            )
        };
        let (now, mut observed) = (env.now(), self.observed.lock());
        observed.cold_since = since(observed.cold_since, is_cold, now);
        let same_flush = observed.flushing.filter(|(from, _)| *from == durable);
        observed.flushing = is_flushing.then(|| same_flush.unwrap_or((durable, now)));
        let same_offset = observed.replaying.filter(|(at, _)| *at == applied);
        observed.replaying = is_replaying.then(|| same_offset.unwrap_or((applied, now)));
        let backlog = observed.backlog(now).unwrap_or_default();
        let lag = backlog.committed.0.saturating_sub(applied.0);
        let age_ms = |since: Option<Instant>| Some((now - since?).as_millis().max(1) as u64);
        let health = wire::Health {
            partitions: 1,
            applied: applied.0,
            unflushed: applied.0.saturating_sub(durable.0),
            lag,
            max_runs: view.runs() as u32,
            stored_bytes: view.stored_bytes(),
            warm_standbys: (standby.is_some() && !is_cold).into(),
            cold_standbys: is_cold.into(),
            full_tails: backlog.blocked_since.is_some().into(),
            write_stall_ms: age_ms(backlog.refused_since.filter(|_| lag > 0)).unwrap_or(0),
            blocked_ms: age_ms(backlog.blocked_since).unwrap_or(0),
            flushing_ms: age_ms(observed.flushing.map(|(_, since)| since)).unwrap_or(0),
            cold_ms: age_ms(observed.cold_since).unwrap_or(0),
            retention_ms: view.meta().settings.shortest_retention_ms(),
            stream_time_ms: stream_time.unwrap_or_default().0,
            replay_idle_ms: age_ms(observed.replaying.map(|(_, since)| since)).unwrap_or(0),
        };
        Some(wire::PartitionReport {
            partition: None,
            epoch: view.meta().epoch.0,
            standby: standby.unwrap_or_default(),
            health: Some(health),
        })
    }
}
