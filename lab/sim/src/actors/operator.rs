//! The operator, who verifies, drops and rebuilds stores, and the external readers.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use tidemark_client::{Answer, Client, Error, Query, Range, Reader, Store};
use tidemark_protocol::Offset;

use crate::actors::{backup_operator, snapshot_keeper, workers, workload};
use crate::constants::READERS;
use crate::machine::{Host, LogClient, Process};
use crate::oracle::allowed_errors;
use crate::plan::Partition;
use crate::world::World;

#[derive(Default)]
pub(crate) struct Operator(Mutex<Option<(Process, Client)>>);

impl Operator {
    /// Asks once. Whatever the answer, the store may be dropped, now or later.
    pub(crate) async fn drop_store(&self, world: &World, partition: Partition) {
        world.note(format_args!("the operator drops {}", partition.id()));
        world.facts.of(partition).dropped = true;
        match self.desk().1.drop_store(&partition.id()).await {
            Ok(()) => world.trace.count("store dropped"),
            Err(error) => allowed_errors::check(world, [partition], &error),
        }
    }

    /// Drops a store and fills it from the log, unless an owner takes that over.
    pub(crate) async fn rebuild(&self, world: &Arc<World>, partition: Partition) {
        world.note(format_args!("the operator rebuilds {}", partition.id()));
        world.facts.of(partition).dropped = true;
        let ((process, client), settings) =
            (self.desk(), world.plan.stores[partition.store].clone());
        let log = LogClient::new(world.clone(), process);
        match client.rebuild(&partition.id(), &log, Some(settings), None).await {
            Ok(_) if world.log.start(partition) > Offset::ZERO => {
                world.trace.count("store rebuilt from a trimmed log")
            }
            Ok(_) => world.trace.count("store rebuilt"),
            Err(error) if allowed_errors::is_trimmed_replay(world, partition, &error) => {}
            Err(error) if allowed_errors::is_broken_rebuild(world, partition, &error) => {}
            Err(error) => allowed_errors::check(world, [partition], &error),
        }
    }

    /// Drops a store that has fallen behind what its log still has.
    pub(crate) async fn start_over(&self, world: &World, partition: Partition) {
        let intact_from = world.log.task(partition.task).stores[partition.store].intact_from;
        if world.facts.of(partition).durable() < intact_from {
            world.trace.count("rebuild started over");
            self.drop_store(world, partition).await;
        }
    }

    /// Whether a reader that names the log's end gets an answer within `limit`.
    pub(crate) async fn reads_at_the_end(
        &self,
        world: &World,
        partition: Partition,
        limit: Duration,
    ) -> bool {
        let client = self.desk().1;
        let insist = async {
            while read(world, &client, partition, world.log.end(partition)).await.is_err() {
                world.sleep(Duration::from_secs(1)).await;
            }
        };
        world.simulator.env().timeout(limit, insist).await.is_ok()
    }

    pub(crate) fn close(&self) {
        if let Some((process, _)) = self.0.lock().take() {
            process.kill();
        }
    }

    fn desk(&self) -> (Process, Client) {
        self.0.lock().clone().expect("the operator is running")
    }
}

pub(super) fn start(world: &Arc<World>) {
    let process = world.start(Host::Operator);
    let client = workers::connect(world, &process);
    for _ in 0..READERS {
        process.detach(keep_reading(world.clone(), process.clone(), client.clone()));
    }
    if world.plan.takes_snapshots {
        process.detach(snapshot_keeper::run(world.clone(), process.clone(), client.clone()));
    }
    if world.plan.makes_backups {
        process.detach(backup_operator::run(world.clone(), process.clone(), client.clone()));
    }
    *world.operator.0.lock() = Some((process, client));
}

async fn keep_reading(world: Arc<World>, operator: Process, client: Client) {
    let rng = &world.rng;
    loop {
        world.sleep(rng.up_to(world.plan.pace * 20)).await;
        let partition = world.plan.any_partition(rng);
        let end = world.log.end(partition).0;
        let at_least = Offset(rng.pick(&[0, rng.within(0..end + 1), end, end, end + 1]));
        let never_opened = world.facts.of(partition).epochs.is_empty();
        let before = world.facts.of(partition).incarnation();
        let outcome = if rng.one_in(20) {
            verify(&world, &operator, &client, partition).await
        } else {
            read(&world, &client, partition, at_least).await
        };
        let was_gone = {
            let facts = world.facts.of(partition);
            facts.dropped && (before.is_none() || before != facts.incarnation())
        };
        match outcome {
            Err(Error::Invalid(_)) if never_opened || was_gone => {}
            Err(error) => allowed_errors::check(&world, [partition], &error),
            Ok(()) => {}
        }
    }
}

async fn verify(
    world: &Arc<World>,
    operator: &Process,
    client: &Client,
    partition: Partition,
) -> Result<(), Error> {
    let log = LogClient::new(world.clone(), operator.clone());
    client.verify(&partition.id(), &log, world.rng.pick(&[8 << 10, 1 << 20])).await?;
    world.trace.count("store verified");
    Ok(())
}

async fn read(
    world: &World,
    client: &Client,
    partition: Partition,
    at_least: Offset,
) -> Result<(), Error> {
    let (rng, store) = (&world.rng, Store(partition.store));
    let reader = client.reader(partition.id(), at_least, rng.millis(0..2_000));
    let (offset, results) = random_read(world, &reader, store.0).await?;
    world.trace.count("external read");
    let (id, settings) = (partition.id(), world.plan.stores[store.0].clone());
    if offset < at_least || offset > world.log.end(partition) {
        world.violate("external read at a wrong offset", format!("{id}: {offset} for {at_least}"));
    }
    let state = world.log.task(partition.task).stores[store.0].history.state(offset, settings);
    if let Some(mismatch) = results.iter().find_map(|(query, answer)| state.mismatch(query, answer))
    {
        world.violate("wrong external read", format!("{id} at {offset}: {mismatch}"));
    }
    Ok(())
}

/// A scan or some gets, as queries of the store at index `store`. With the offset that they were read at.
pub(super) async fn random_read(
    world: &World,
    reader: &Reader,
    store: usize,
) -> Result<(Offset, Vec<(Query, Answer)>), Error> {
    let (rng, store) = (&world.rng, Store(store));
    Ok(if rng.one_in(2) {
        let range = if rng.one_in(3) { Range::all() } else { workload::range(world) };
        let (offset, answer) = scan(world, reader, range.clone()).await?;
        (offset, vec![(Query::Range(store, range), answer)])
    } else {
        let keys: Vec<_> = (0..=rng.below(6)).map(|_| workload::key(world)).collect();
        let values = reader.multi_get(&keys).await?;
        assert_eq!(values.value.len(), keys.len(), "each key has an answer");
        let queries = keys.into_iter().map(|key| Query::Get(store, key));
        (values.offset, queries.zip(values.value.into_iter().map(Answer::Get)).collect())
    })
}

/// Pauses between rows, so that the partition changes under the scan.
async fn scan(world: &World, reader: &Reader, range: Range) -> Result<(Offset, Answer), Error> {
    let (mut scan, mut rows) = (reader.scan(range).await?, Vec::new());
    while let Some(row) = scan.value.next().await {
        rows.push(row?);
        if world.rng.one_in(100) {
            world.sleep(world.rng.millis(0..3_000)).await;
        }
    }
    Ok((scan.offset, Answer::Range(rows.into())))
}
