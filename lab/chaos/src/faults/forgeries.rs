//! Requests that must be refused. Their records are in no log, so any that got in would show.

use anyhow::{Result, ensure};
use tidemark_checker::{Forgery, Reply, Sighting};
use tidemark_protocol::wire::{self, open::Claim, request};
use tidemark_protocol::{Record, RecordsBuilder, Timestamp};

use super::{Strike, WAIT};
use crate::clock::until;
use crate::message::Presence;
use crate::rows::{self, STORES};
use crate::worker::reply_of;

const FORGERIES: [Forgery; 6] = [
    Forgery::OldEpoch,
    Forgery::FutureEpoch,
    Forgery::Overlap,
    Forgery::Gap,
    Forgery::LateOpen,
    Forgery::LateImport,
];

/// The owner is idle meanwhile, so that the applied offset holds still.
pub(super) async fn forge(mut strike: Strike<'_>) -> Result<()> {
    let (crew, (task, _claim)) = (&strike.stage.crew, strike.task()?);
    let store = strike.rng.usize(..STORES.len());
    strike.remark(strike.stage.partition(task, store)).await;
    crew.set_idle(task, true);
    until(WAIT, || crew.seat(task, crew.post(task).worker).presence == Presence::Idle).await;
    let result = send_each(&strike, task, store).await;
    crew.set_idle(task, false);
    result
}

async fn send_each(Strike { stage, .. }: &Strike<'_>, task: u32, store: usize) -> Result<()> {
    for forgery in FORGERIES {
        let (before, primary) = (stage.describe(task, store).await?, stage.primary(task).await?);
        ensure!(before.durable > 0, "nothing is durable yet");
        let body = request(forgery, stage.partition(task, store).to_wire(), &before);
        let sent = stage.clock.now();
        let reply = reply_of(&stage.call(&primary, body).await);
        let Some(reply) = reply.filter(|&reply| reply != Reply::NotPrimary) else {
            anyhow::bail!("the primary did not answer");
        };
        stage.sight(task, store, sent, Sighting::Forged(forgery, reply)).await;
        if forgery == Forgery::OldEpoch
            && stage.describe(task, store).await?.applied == before.applied
        {
            stage.reach("forged_stale_segment_at_the_right_offset");
        }
    }
    Ok(())
}

pub(super) fn request(
    forgery: Forgery,
    partition: wire::Partition,
    now: &wire::Description,
) -> request::Body {
    let open = |claim| {
        request::Body::Open(wire::Open {
            partition: Some(partition.clone()),
            settings: now.settings,
            changelog_id: now.changelog_id.clone(),
            log_end: now.applied,
            claim: Some(claim),
            ceiling: None,
        })
    };
    let (epoch, start) = match forgery {
        Forgery::LateOpen => return open(Claim::AfterEpoch(now.epoch - 1)),
        Forgery::LateImport => return open(Claim::Import(wire::Done {})),
        Forgery::OldEpoch => (now.epoch - 1, now.applied),
        Forgery::FutureEpoch => (now.epoch + 1000, now.applied),
        Forgery::Overlap => (now.epoch, now.durable - 1),
        // No nearer, or the log might get there first and make it right.
        Forgery::Gap => (now.epoch, now.applied + (1 << 30)),
    };
    let mut records = RecordsBuilder::default();
    let record =
        Record { key: &rows::key_bytes(0), value: Some(b"forged"), timestamp: Timestamp::ZERO };
    records.push(record).expect("the row is small");
    let records = records.finish();
    request::Body::Append(wire::Append {
        partition: Some(partition),
        epoch,
        start,
        end: start.max(now.applied) + 2,
        checksum: records.checksum(),
        records: records.bytes().clone(),
        ..wire::Append::default()
    })
}
