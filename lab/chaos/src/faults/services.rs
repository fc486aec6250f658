//! Faults of what the store relies on: the log, object storage and the time.

use std::time::Duration;

use anyhow::{Result, ensure};
use tidemark_harness::Process;
use tidemark_s3::{Counts, Faults, Latency, Outage};

use super::Strike;
use crate::claims::{Claim, Thing};
use crate::clock::eventually;
use crate::shim::{Dial, Dials};
use crate::site::Site;

/// Within and beyond a lease, and far beyond any grace period.
const JUMPS_S: [i64; 6] = [-400 * 86_400, -3600, -3, 3, 3600, 400 * 86_400];

impl<'a> Strike<'a> {
    fn service(&self, thing: Thing) -> Result<(&'a Process, Claim<'a>)> {
        let site = self.stage.site()?;
        let server = if thing == Thing::Log { &site.log } else { &site.storage };
        Ok((&server.process, self.stage.claims.take([thing])?))
    }

    /// Has storage misbehave for a while. `victims` counts the requests that felt it.
    async fn misbehave(mut self, faults: Faults, victims: fn(Counts) -> u64) -> Result<()> {
        let _claim = self.stage.claims.take([Thing::Storage])?;
        let (control, healthy) = (self.stage.site()?.control(), Site::healthy_storage());
        let before = control.counts().await?;
        self.remark("now").await;
        let set = control.set_faults(&faults).await;
        self.linger(8).await;
        eventually(self.stage.options.timeout, || control.set_faults(&healthy)).await?;
        set?;
        ensure!(victims(control.counts().await?.since(&before)) > 0, "no request felt it");
        Ok(())
    }
}

pub(super) async fn kill(mut strike: Strike<'_>, thing: Thing) -> Result<()> {
    let (process, _claim) = strike.service(thing)?;
    strike.remark("now").await;
    strike.stage.kill(process).await;
    strike.linger(4).await;
    strike.stage.restart(process).await;
    Ok(())
}

pub(super) async fn stop(mut strike: Strike<'_>, thing: Thing) -> Result<()> {
    let (process, _claim) = strike.service(thing)?;
    strike.stop_for_a_while(process, 8).await;
    Ok(())
}

pub(super) async fn slow(mut strike: Strike<'_>) -> Result<()> {
    let max = Duration::from_millis([200, 1000, 4000][strike.rng.usize(..3)]);
    let latency = Latency { min: Duration::from_millis(20), max };
    let faults = Faults { latency, bytes_per_s: Some(2 << 20), ..Faults::default() };
    strike.misbehave(faults, |counts| counts.put.requests).await
}

pub(super) async fn down(mut strike: Strike<'_>) -> Result<()> {
    let outage = Some(if strike.rng.bool() { Outage::Refuse } else { Outage::Hang });
    let faults = Faults { outage, ..Site::healthy_storage() };
    strike.misbehave(faults, |counts| counts.put.requests + counts.failed).await
}

pub(super) async fn throttle(strike: Strike<'_>) -> Result<()> {
    let (prefix_reads_per_s, prefix_writes_per_s) = (Some(5), Some(2));
    let faults = Faults { prefix_reads_per_s, prefix_writes_per_s, ..Site::healthy_storage() };
    strike.misbehave(faults, |counts| counts.throttled).await
}

pub(super) async fn fail(mut strike: Strike<'_>) -> Result<()> {
    let faults = Faults { error_rate: 0.1 + 0.5 * strike.rng.f64(), ..Site::healthy_storage() };
    strike.misbehave(faults, |counts| counts.failed).await
}

pub(super) async fn lose_answers(mut strike: Strike<'_>) -> Result<()> {
    let lost_answer_rate = 0.2 + 0.7 * strike.rng.f64();
    let faults = Faults { lost_answer_rate, ..Site::healthy_storage() };
    strike.misbehave(faults, |counts| counts.failed).await
}

pub(super) async fn apply_late(mut strike: Strike<'_>) -> Result<()> {
    let (late_put_rate, late_put_delay) = (0.1 + 0.5 * strike.rng.f64(), Duration::from_secs(6));
    let faults = Faults { late_put_rate, late_put_delay, ..Site::healthy_storage() };
    strike.misbehave(faults, |counts| counts.failed).await
}

/// Every process jumps by an amount of its own, and later back.
pub(super) async fn jump_clocks(mut strike: Strike<'_>) -> Result<()> {
    let (stage, site) = (strike.stage, strike.stage.site()?);
    let _claim = stage.claims.take([Thing::Clocks])?;
    let nodes: Vec<&Dials> = site.nodes.iter().map(|node| &node.server.dials).collect();
    let others = stage.crew.members.iter().map(|member| &member.dials);
    let all: Vec<&Dials> =
        others.chain([&site.log.dials, &site.storage.dials]).chain(nodes.clone()).collect();
    let skewed_reads =
        |of: &[&Dials]| of.iter().map(|dials| dials.get(Dial::SkewedReads)).sum::<Result<i64, _>>();
    let (before, nodes_before) = (skewed_reads(&all)?, skewed_reads(&nodes)?);
    strike.remark("now").await;
    for dials in &all {
        dials.set(Dial::SkewS, JUMPS_S[strike.rng.usize(..JUMPS_S.len())])?;
    }
    strike.linger(12).await;
    all.iter().try_for_each(|dials| dials.set(Dial::SkewS, 0))?;
    ensure!(skewed_reads(&all)? > before, "no process read its wall clock");
    if skewed_reads(&nodes)? > nodes_before {
        stage.reach("node_read_a_wall_clock_that_had_jumped");
    }
    Ok(())
}
