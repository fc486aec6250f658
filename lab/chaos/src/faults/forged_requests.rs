//! Forged requests, which must be refused. Their records are in no log, so the checker would see
//! any that was applied.

use anyhow::{Result, ensure};
use tidemark_checker::{Forgery, NodeCall, Reply};
use tidemark_protocol::wire::{self, open::Proof, request};
use tidemark_protocol::{Record, RecordsBuilder, Timestamp};

use super::Injection;
use crate::clock::until;
use crate::constants::FAULT_WAIT;
use crate::row_encoding::{self, STORES};
use crate::worker::reply_of;
use crate::worker_protocol::Presence;

const FORGERIES: [Forgery; 6] = [
    Forgery::OldEpoch,
    Forgery::FutureEpoch,
    Forgery::Overlap,
    Forgery::Gap,
    Forgery::LateOpen,
    Forgery::LateImport,
];

/// The owner is idle meanwhile, so that the applied offset does not move.
pub(super) async fn forge(mut injection: Injection<'_>) -> Result<()> {
    let (pool, (task, _lock)) = (&injection.context.pool, injection.task()?);
    let store = injection.rng.usize(..STORES.len());
    injection.note(injection.context.partition(task, store)).await;
    pool.set_idle(task, true);
    until(FAULT_WAIT, || {
        pool.on_worker(task, pool.task_state(task).worker).presence == Presence::Idle
    })
    .await;
    let result = send_each(&injection, task, store).await;
    pool.set_idle(task, false);
    result
}

async fn send_each(
    Injection { context, .. }: &Injection<'_>,
    task: u32,
    store: usize,
) -> Result<()> {
    for forgery in FORGERIES {
        let (before, primary) =
            (context.describe(task, store).await?, context.primary(task).await?);
        ensure!(before.durable > 0, "nothing is durable yet");
        let body = request(forgery, context.partition(task, store).to_wire(), &before);
        let sent = context.clock.now();
        let reply = reply_of(&context.call(&primary, body).await);
        let Some(reply) = reply.filter(|&reply| reply != Reply::NotPrimary) else {
            anyhow::bail!("the primary did not answer");
        };
        context.record_call(task, store, sent, NodeCall::Forged(forgery, reply)).await;
        if forgery == Forgery::OldEpoch
            && context.describe(task, store).await?.applied == before.applied
        {
            context.reach("forged_stale_segment_at_the_right_offset");
        }
    }
    Ok(())
}

pub(super) fn request(
    forgery: Forgery,
    partition: wire::Partition,
    now: &wire::Description,
) -> request::Body {
    let open = |proof| {
        request::Body::Open(wire::Open {
            partition: Some(partition.clone()),
            settings: now.settings.clone(),
            changelog_id: now.changelog_id.clone(),
            log_end: now.applied,
            proof: Some(proof),
            ceiling: None,
            ..wire::Open::default()
        })
    };
    let (epoch, start) = match forgery {
        Forgery::LateOpen => return open(Proof::AfterEpoch(now.epoch - 1)),
        Forgery::LateImport => return open(Proof::Import(wire::Done {})),
        Forgery::OldEpoch => (now.epoch - 1, now.applied),
        Forgery::FutureEpoch => (now.epoch + 1000, now.applied),
        Forgery::Overlap => (now.epoch, now.durable - 1),
        // No nearer, or the log might get there first and make it right.
        Forgery::Gap => (now.epoch, now.applied + (1 << 30)),
    };
    let mut records = RecordsBuilder::default();
    let record = Record {
        key: &row_encoding::key_bytes(0),
        value: Some(b"forged"),
        timestamp: Timestamp::ZERO,
    };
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
