//! The audit log: a line for each administrative act, and for each caller that is turned away.
//!
//! The lines name tokens, jobs and stores, and nothing else that a caller has sent. Anyone can cause a
//! refusal, so those have a budget, beyond which they are only counted. Acts have none.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::IpAddr;

use parking_lot::Mutex;
use tidemark_env::Env;
use tidemark_protocol::wire::{self, add_snapshot, open, request::Body, take_snapshot};
use tidemark_protocol::{Name, PartitionId, Refusal};
use tokio::sync::watch;
use tracing::field::display;

use crate::Keyring;
use crate::constants::{AUDIT_CALLERS, AUDIT_LINES_PER_CALLER, AUDIT_PERIOD, AUDITED_SNAPSHOTS};

/// The target of the audit log's lines. Acts have the level `info`, and refusals `warn`.
pub const AUDIT_TARGET: &str = "tidemark::audit";

/// Who has made a request.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Caller {
    pub(crate) host: IpAddr,
    /// The name of its token.
    pub(crate) token: Option<Name>,
}

/// An administrative act that has begun.
pub struct Act {
    caller: Caller,
    name: &'static str,
    partition: Option<PartitionId>,
    detail: Option<String>,
}

impl Act {
    /// Logs `request` if it is an act. Call it first, so that no crash leaves an act without a line.
    pub fn begin(request: &Body, caller: impl FnOnce() -> Caller) -> Option<Self> {
        let (name, partition, detail) = describe(request)?;
        let partition = PartitionId::from_wire(partition.as_ref()).ok();
        let act = Self { caller: caller(), name, partition, detail };
        act.log("act", None);
        Some(act)
    }

    /// Logs that it has ended in `refusal`.
    pub fn fail(self, refusal: &Refusal) {
        self.log("act failed", Some(refusal.reason().as_str_name()));
    }

    fn log(&self, message: &str, reason: Option<&str>) {
        let Self { caller: Caller { host, token }, name: act, partition, detail } = self;
        let (token, partition) =
            (token.as_ref().map(Name::as_str), partition.as_ref().map(display));
        tracing::info!(target: AUDIT_TARGET, act, partition, detail, token, from = %host, reason, "{message}");
    }
}

/// What a job does by itself, such as opening its tasks or releasing its checkpoints, is no act.
fn describe(request: &Body) -> Option<(&'static str, &Option<wire::Partition>, Option<String>)> {
    let snapshot = |id: u64| Some(format!("snapshot {id}"));
    Some(match request {
        Body::DropStore(it) => {
            let with_snapshots = it.releases_snapshots.then_some("with its snapshots");
            let detail = it.log_start.map(|_| "for a replay").or(with_snapshots);
            ("drop", &it.partition, detail.map(String::from))
        }
        Body::Open(it) => (open_act(it)?, &it.partition, None),
        Body::Relay(relay) if !relay.is_passed_on => match relay.body.as_ref()? {
            wire::relay::Body::Open(it) => (open_act(it)?, &it.partition, None),
            _ => return None,
        },
        Body::TakeSnapshot(it) => match it.step.as_ref()? {
            take_snapshot::Step::Complete(_) => {
                ("complete-snapshot", &it.partition, snapshot(it.id))
            }
            _ => ("take-snapshot", &it.partition, snapshot(it.id)),
        },
        Body::UpdateSnapshots(it)
            if !it.release.is_empty() && (it.by_operator || !it.only_without_log) =>
        {
            let (count, first) = (it.release.len(), it.release.iter().take(AUDITED_SNAPSHOTS));
            (
                "delete-snapshots",
                &it.partition,
                Some(format!("{count}: {:?}", Vec::from_iter(first))),
            )
        }
        Body::ReadSnapshot(it) if it.file.is_none() => {
            ("copy-snapshot", &it.partition, snapshot(it.id))
        }
        Body::AddSnapshot(it) if matches!(it.step, Some(add_snapshot::Step::Offer(_))) => {
            ("add-snapshot", &it.partition, snapshot(it.id))
        }
        Body::Restore(it) => ("restore", &it.partition, snapshot(it.id)),
        Body::Verify(it) => ("verify", &it.partition, None),
        Body::Drain(_) => ("drain", &None, None),
        Body::LimitCompactions(it) => {
            ("limit-compactions", &None, it.bytes_per_s.map(|it| format!("{it} bytes a second")))
        }
        _ => return None,
    })
}

fn open_act(open: &wire::Open) -> Option<&'static str> {
    match open.proof.as_ref()? {
        _ if open.renews_store_id => Some("keep-rows"),
        open::Proof::Import(_) => Some("import"),
        open::Proof::Accept(_) => Some("upgrade"),
        open::Proof::LogEpoch(_) | open::Proof::AfterEpoch(_) => None,
    }
}

/// Logs each token that enters or leaves the keyring. One that changes does both.
pub(crate) async fn log_token_changes(mut keyring: watch::Receiver<Keyring>) {
    let mut before = keyring.borrow().clone();
    while keyring.changed().await.is_ok() {
        let now = keyring.borrow_and_update().clone();
        for (act, with, without) in [("revoke-token", &before, &now), ("add-token", &now, &before)]
        {
            for (name, grant) in with.grants_beyond(without) {
                tracing::info!(target: AUDIT_TARGET, act, detail = format!("{name}: {grant}"), "act");
            }
        }
        before = now;
    }
}

/// How often each caller was turned away in this period. `None` stands for all that came too late for a place.
#[derive(Default)]
pub(crate) struct RefusalLog(Mutex<BTreeMap<Option<Caller>, u64>>);

impl RefusalLog {
    pub fn note(&self, caller: &Caller, message: &str, why: &dyn Display) {
        if self.count(caller) {
            let token = caller.token.as_ref().map(Name::as_str);
            tracing::warn!(target: AUDIT_TARGET, token, from = %caller.host, "{message}: {why}");
        }
    }

    /// Ends each period with a line for each caller that had refusals without one.
    pub async fn summary_loop(&self, env: &Env) {
        loop {
            env.sleep(AUDIT_PERIOD).await;
            for (caller, count) in self.take_unlogged() {
                let from = caller.as_ref().map(|it| display(it.host));
                let token = caller.as_ref().and_then(|it| it.token.as_ref()).map(Name::as_str);
                tracing::warn!(target: AUDIT_TARGET, count, token, from, "more logins failed or requests were denied");
            }
        }
    }

    /// Says whether this refusal gets a line.
    fn count(&self, caller: &Caller) -> bool {
        let (mut counts, mut place) = (self.0.lock(), Some(caller.clone()));
        if counts.len() >= AUDIT_CALLERS && !counts.contains_key(&place) {
            place = None;
        }
        let (lines, count) = (lines_for(&place), counts.entry(place).or_default());
        *count += 1;
        *count <= lines
    }

    fn take_unlogged(&self) -> impl Iterator<Item = (Option<Caller>, u64)> {
        let counts = std::mem::take(&mut *self.0.lock()).into_iter();
        counts.filter_map(|(place, count)| {
            let unlogged = count.saturating_sub(lines_for(&place));
            (unlogged > 0).then_some((place, unlogged))
        })
    }
}

fn lines_for(place: &Option<Caller>) -> u64 {
    if place.is_some() { AUDIT_LINES_PER_CALLER } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_open_that_keeps_rows_is_an_act() {
        let act = |renews_store_id| {
            let proof = Some(open::Proof::AfterEpoch(1));
            open_act(&wire::Open { proof, renews_store_id, ..Default::default() })
        };
        assert_eq!([act(false), act(true)], [None, Some("keep-rows")]);
    }

    #[test]
    fn a_flood_of_refusals_gets_few_lines_and_every_one_is_counted() {
        let log = RefusalLog::default();
        let lines = |hosts: std::ops::Range<u32>, each| {
            let callers = hosts.map(|it| Caller { host: it.to_be_bytes().into(), token: None });
            callers.flat_map(|it| vec![it; each]).filter(|it| log.count(it)).count()
        };
        assert_eq!([lines(0..1, 5000), lines(1..2, 1), lines(2..1002, 20)], [10, 1, 140]);
        let summaries = Vec::from_iter(log.take_unlogged().map(|(_, count)| count));
        assert_eq!((summaries.len(), summaries.iter().sum()), (16, 25_001 - 151u64));
        assert_eq!(lines(0..1, 1), 1, "each period has its own budget");
    }
}
