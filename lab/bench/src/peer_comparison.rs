//! Which rate Tidemark and an embedded engine both sustain, and how they compare at it.

use anyhow::{Result, bail, ensure};
use tidemark_peers::Peer;

use crate::constants::{LEAST_RATE_HELD, MOST_STEPS_DOWN, STEP_DOWN};
use crate::progress::Progress;
use crate::report::{Report, Round};
use crate::scenario::PeerConfig;
use crate::{Launch, Scenario, run};

/// Whom to compare Tidemark with.
#[derive(Clone, Debug)]
pub struct PeerComparison {
    /// The engine.
    pub peer: Peer,
    /// In the form of [`Peer::settings`].
    pub settings: String,
    /// The share of the peer's memory that goes to a row cache in the job, if it has one.
    pub row_cache_share: Option<f64>,
    /// How many times each side runs.
    pub rounds: u32,
}

impl PeerComparison {
    /// Starts at the scenario's rate. Whenever a side does not hold it, all rounds start again at a
    /// lower one. Each round has the next seed. A report of Tidemark's wrong answers ends it early.
    pub async fn run(
        &self,
        scenario: &Scenario,
        seed: u64,
        launch: &Launch,
        on_progress: &(dyn Fn(Progress) + Sync),
    ) -> Result<Report> {
        Peer::check_built()?;
        ensure!(scenario.events.is_empty(), "a peer cannot run a scenario that has events");
        ensure!(matches!(launch, Launch::Local(_)), "a peer runs only on this machine");
        ensure!(self.rounds > 0, "there must be a round");
        let leaves_memory = self.row_cache_share.is_none_or(|share| share > 0.0 && share < 1.0);
        ensure!(leaves_memory, "the row cache's share must be above 0 and below 1");
        let (mut scenario, mut rounds, mut failures) = (scenario.clone(), Vec::new(), Vec::new());
        while rounds.len() < self.rounds as usize {
            let (number, seed) = (rounds.len() + 1, seed.wrapping_add(rounds.len() as u64));
            let announce = |side: &str| {
                on_progress(Progress::Step(format!("Round {number} of {}: {side}.", self.rounds)));
            };
            announce("tidemark");
            let ours = run(&scenario, seed, launch, on_progress).await?;
            if !ours.is_correct() {
                return Ok(ours);
            }
            let mut failure = shortfall("tidemark", &ours);
            if failure.is_none() {
                announce(&self.peer.to_string());
                let peer = run(&self.embedded(&scenario, &ours), seed, launch, on_progress).await?;
                ensure!(peer.is_correct(), "{} was wrong:\n{}", self.peer, peer.brief());
                failure = shortfall(&self.peer.to_string(), &peer);
                rounds.push(Round { ours, peer });
            }
            if let Some((held, note)) = failure {
                on_progress(Progress::Outcome(note.clone()));
                failures.push(note);
                if failures.len() > MOST_STEPS_DOWN || held == 0.0 {
                    bail!("there is no rate that both hold. {}", failures.join(" "));
                }
                scenario.load *= held * STEP_DOWN;
                rounds.clear();
            }
        }
        let mut notes = failures;
        if self.settings != self.peer.settings() {
            notes.push("The peer did not have the published settings.".into());
        }
        if let Some(share) = self.row_cache_share {
            notes.push(format!("The job kept {share} of the peer's memory as a row cache."));
        }
        Ok(Report::of_rounds(self.peer, rounds, notes))
    }

    /// The peer gets all that Tidemark's nodes and caches were allowed, and what its tails took.
    fn embedded(&self, scenario: &Scenario, ours: &Report) -> Scenario {
        let nodes_bytes = scenario.node_memory_bytes() * u64::from(scenario.nodes.count);
        let tail_bytes = ours.number("peak_tail_bytes").unwrap_or(0.0) as u64;
        let memory_bytes = nodes_bytes + scenario.workers.cache.0 + tail_bytes;
        let Self { peer, settings, row_cache_share, .. } = self.clone();
        let embedding = PeerConfig { peer, settings, memory_bytes, row_cache_share };
        Scenario { embedding: Some(embedding), ..scenario.clone() }
    }
}

/// If the side did not hold the rate, the share that it held, and that as a sentence.
fn shortfall(side: &str, report: &Report) -> Option<(f64, String)> {
    let [held, committed, offered] = ["rate_held", "payments_per_s", "offered_payments_per_s"]
        .map(|name| report.number(name).unwrap_or(0.0));
    let note = format!("Of {offered:.0} payments a second, {side} held only {committed:.0}.");
    (held < LEAST_RATE_HELD).then_some((held, note))
}
