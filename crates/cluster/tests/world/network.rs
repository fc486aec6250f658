//! Carries the members' probes of each other, and fails as told.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_cluster::{Member, ProbeOutcome};
use tidemark_env::Env;
use tidemark_protocol::wire::Probe;
use tidemark_storage::Uploads;

use super::pause::Gate;

/// What is wrong with the node at one address, other than with its lease's storage.
#[derive(Clone, Copy, Default)]
pub struct Ailments {
    /// No probe gets to it.
    pub unreachable: bool,
    /// It does not accept the other nodes' token.
    pub denies: bool,
    /// Probes pass only between nodes of one side.
    pub side: u32,
    /// Each answer takes up to this much longer.
    pub answer_delay: Duration,
    pub disk_delay: Duration,
    pub uploads: Uploads,
    /// It is not warm.
    pub reads_files: bool,
    /// It keeps asking for a file that nobody can read.
    pub reads_bad_file: bool,
    pub is_filling_for_reads: bool,
    pub refused_segments: u64,
    /// It is of a release that sends no probes, and refuses them.
    pub is_old: bool,
}

type Listener = (Weak<Member>, Gate);

#[derive(Default)]
pub struct Network {
    listeners: Mutex<BTreeMap<String, Listener>>,
    pub ailments: Mutex<BTreeMap<String, Ailments>>,
}

impl Network {
    /// The first live node at an address keeps it.
    pub fn listen(&self, address: &str, member: &Arc<Member>, gate: Gate) {
        let mut listeners = self.listeners.lock();
        if listeners.get(address).is_none_or(|(member, _)| member.strong_count() == 0) {
            listeners.insert(address.into(), (Arc::downgrade(member), gate));
        }
    }

    pub fn ailments(&self, address: &str) -> Ailments {
        self.ailments.lock().get(address).copied().unwrap_or_default()
    }

    /// Never completes if the probe is lost.
    pub async fn carry(&self, env: &Env, to: &str, probe: Probe) -> ProbeOutcome {
        let (sender, receiver) = (self.ailments(&probe.address), self.ailments(to));
        if sender.is_old {
            return ProbeOutcome::Refused;
        }
        if receiver.unreachable || sender.side != receiver.side {
            return std::future::pending().await;
        }
        if receiver.denies {
            return ProbeOutcome::Denied;
        }
        let (member, gate) = self.listeners.lock()[to].clone();
        let delay = receiver.disk_delay + env.jitter(receiver.answer_delay);
        if !delay.is_zero() {
            env.sleep(delay).await;
        }
        let is_running = poll_fn(|context| gate.poll(context)).await;
        match member.upgrade().filter(|_| is_running) {
            None => ProbeOutcome::Unanswered,
            Some(_) if receiver.is_old => ProbeOutcome::Refused,
            Some(member) => {
                ProbeOutcome::Answered(member.answer_probe(probe, Some(receiver.disk_delay)).into())
            }
        }
    }
}
