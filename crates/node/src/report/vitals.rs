//! What is amiss with a partition, and since when. It is only ever reported: no decision rests on it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tidemark_protocol::{Offset, Reason, Refusal, wire};

use super::Counter;
use crate::context::Context;
use crate::partition::Partition;

/// An owner with a tail speaks every few seconds. One that has been silent for this long is gone.
const OWNER_SILENCE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Vitals {
    /// The part of the partition's work that is records written.
    pub records: Counter,
    /// Whether `signs.owner` is set, so that a segment that meets no trouble takes no lock.
    has_backlog: AtomicBool,
    signs: Mutex<Signs>,
}

#[derive(Default)]
struct Signs {
    owner: Option<Backlog>,
    cold_since: Option<Instant>,
    /// The durable offset that a flush started from.
    flushing: Option<(Offset, Instant)>,
    /// The reads and the records at the last sample.
    counted: (u64, u64),
}

/// What the owner's last request showed.
#[derive(Clone, Copy, Default)]
struct Backlog {
    heard: Instant,
    committed: Offset,
    refused_since: Option<Instant>,
    blocked_since: Option<Instant>,
}

/// When a condition that `holds` now began.
fn since(earlier: Option<Instant>, holds: bool, now: Instant) -> Option<Instant> {
    holds.then(|| earlier.unwrap_or(now))
}

impl Vitals {
    /// Takes in a request that the owner made with all below `sent` on its way, and its outcome.
    pub fn note_owner<T>(
        &self,
        env: &Env,
        sent: u64,
        said: Option<wire::Backlog>,
        outcome: &Result<T, Refusal>,
    ) {
        let refused = match outcome.as_ref().map_err(Refusal::reason) {
            Ok(_) => false,
            Err(Reason::Busy | Reason::NotPrimary | Reason::Unavailable) => true,
            Err(_) => return,
        };
        let has_backlog = refused || said.is_some();
        if !has_backlog && !self.has_backlog.load(Relaxed) {
            return;
        }
        let (now, said, mut signs) = (env.now(), said.unwrap_or_default(), self.signs.lock());
        let earlier = signs.backlog(now).unwrap_or_default();
        signs.owner = has_backlog.then(|| Backlog {
            heard: now,
            committed: Offset(sent.max(said.committed)),
            refused_since: since(earlier.refused_since, refused, now),
            blocked_since: since(earlier.blocked_since, said.blocked, now),
        });
        self.has_backlog.store(has_backlog, Relaxed);
    }
}

impl Signs {
    fn backlog(&self, now: Instant) -> Option<Backlog> {
        self.owner.filter(|backlog| now - backlog.heard < OWNER_SILENCE)
    }
}

impl Partition {
    /// The keys and ranges read, and the records written, since the last call.
    pub fn take_work(&self) -> (u64, u64) {
        let (records, mut signs) = (self.vitals.records.get(), self.vitals.signs.lock());
        let before = signs.counted;
        signs.counted = (self.work.get().saturating_sub(records).max(before.0), records);
        (signs.counted.0 - before.0, records - before.1)
    }

    /// How it stands, if this node holds it. Its names are left empty. A condition is timed from
    /// the first call that finds it.
    pub fn examine(&self, context: &Context) -> Option<wire::PartitionReport> {
        let holding = self.holding()?;
        let view = holding.writer.view().filter(|view| view.meta().exists())?;
        let standby = context.member.followers(&self.id.task).into_iter().next();
        let (applied, durable, stream_time, is_flushing, is_cold) = {
            let state = holding.state();
            let is_cold = standby
                .as_ref()
                .is_some_and(|at| state.followers.get(at).is_none_or(|it| !it.caught_up));
            let (applied, durable) = (state.ledger.applied(), state.ledger.durable());
            let stream_time = (applied.settings.retention_ms != 0).then_some(applied.stream_time);
            let is_flushing = state.schedule.flushing_bytes.is_some();
            (applied.offset, durable.offset, stream_time, is_flushing, is_cold)
        };
        let (now, mut signs) = (context.env.now(), self.vitals.signs.lock());
        signs.cold_since = since(signs.cold_since, is_cold, now);
        let same_flush = signs.flushing.filter(|(from, _)| *from == durable);
        signs.flushing = is_flushing.then(|| same_flush.unwrap_or((durable, now)));
        let backlog = signs.backlog(now).unwrap_or_default();
        let lag = backlog.committed.0.saturating_sub(applied.0);
        let age_ms = |since: Option<Instant>| Some((now - since?).as_millis().max(1) as u64);
        let health = wire::Health {
            partitions: 1,
            applied: applied.0,
            durable: durable.0,
            lag,
            max_runs: view.runs() as u32,
            stored_bytes: view.stored_bytes(),
            warm_standbys: (standby.is_some() && !is_cold).into(),
            cold_standbys: is_cold.into(),
            full_tails: backlog.blocked_since.is_some().into(),
            write_stall_ms: age_ms(backlog.refused_since.filter(|_| lag > 0)).unwrap_or(0),
            blocked_ms: age_ms(backlog.blocked_since).unwrap_or(0),
            flushing_ms: age_ms(signs.flushing.map(|(_, since)| since)).unwrap_or(0),
            cold_ms: age_ms(signs.cold_since).unwrap_or(0),
            stream_time_ms: stream_time.unwrap_or_default().0,
        };
        Some(wire::PartitionReport {
            partition: None,
            epoch: view.meta().epoch.0,
            standby: standby.unwrap_or_default(),
            health: Some(health),
        })
    }
}
