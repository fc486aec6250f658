//! Verifies, rebuilds and replays that race with an owner, with trimming and with log compaction.
//! None may report corruption, or leave the store behind its log.

#[path = "repair_races/dropped_snapshots.rs"]
mod dropped_snapshots;
#[expect(dead_code, reason = "these tests bring a log of their own")]
mod fixture;
#[path = "repair_races/forgotten_deletes.rs"]
mod forgotten_deletes;
#[path = "repair_races/long_transactions.rs"]
mod long_transactions;
#[path = "repair_races/open_bugs.rs"]
mod open_bugs;
#[path = "repair_races/owners_snapshots.rs"]
mod owners_snapshots;
#[path = "repair_races/restores.rs"]
mod restores;
#[path = "repair_races/revoked_tokens.rs"]
mod revoked_tokens;
#[path = "repair_races/short_of_gets.rs"]
mod short_of_gets;
#[path = "repair_races/slow_puts.rs"]
mod slow_puts;
#[path = "repair_races/trimmed_replays.rs"]
mod trimmed_replays;
#[path = "repair_races/unanswered_drops.rs"]
mod unanswered_drops;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidemark_bundle::Bundles;
use tidemark_client::{
    Changelog, Client, Config, Error, Extent, LogError, Ownership, Producer, Store, StoreSpec,
    Task, Verified,
};
use tidemark_env::{Env, Instant};
use tidemark_protocol::wire::{Replies, Requests};
use tidemark_protocol::{
    Ceiling, ChangelogId, LogEpoch, Name, Offset, PartitionId, Records, RecordsBuilder, Segment,
    Settings, TaskId, Timestamp,
};
use tidemark_rpc::{Broken, Network};
use tidemark_storage::{Bucket, Cloud, Storage};
use tidemark_tree::lost_manifest;

use self::fixture::PerfectNetwork;
use self::slow_puts::SlowPuts;

const NODE: &str = "node";
const SLOW: Duration = Duration::from_secs(1);
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(60);

/// One caller's way to a log that has one record at each offset, and gives one at a time.
#[derive(Clone)]
struct Log {
    env: Env,
    /// How long its answer about the extent takes to arrive.
    delay: Duration,
    state: Arc<Mutex<State>>,
    /// As a producer.
    epoch: u64,
}

#[derive(Default)]
struct State {
    records: Vec<Records>,
    intact_from: Offset,
    is_trimmed: bool,
    /// A replay may begin at its start, as in a changelog of Kafka Streams.
    expires: bool,
    keeps_deletes: bool,
    id: u8,
    hides_epochs: bool,
    is_away: bool,
    /// An outage begins as soon as a producer asks whether it is the owner.
    goes_away_at_confirm: bool,
    /// A producer that has met an outage is of no more use, as in Kafka.
    failed_epoch: Option<u64>,
    /// Unless it was retired before, as in the log's stand-in.
    spares_retired: bool,
    retired_epoch: Option<u64>,
    epoch: u64,
    /// In place of [`TRANSACTION_TIMEOUT`].
    transaction_timeout: Option<Duration>,
    /// How long a producer takes over each batch, and how long it needs to empty its full queue.
    send_delay: Duration,
    drain_delay: Duration,
    /// The batches sent since the queue was last flushed. Until then it counts as full.
    unflushed_batches: Option<u32>,
    commit_delay: Duration,
    loses_commits_answer: bool,
    /// When the open transaction began, and its records.
    open: Option<(Instant, Vec<Records>)>,
}

impl State {
    fn extent(&self) -> Extent {
        Extent {
            id: ChangelogId::new(&[self.id]).unwrap(),
            intact_from: self.intact_from,
            replay_from: match self.expires {
                true => Some(self.intact_from),
                false => (!self.is_trimmed).then_some(Offset::ZERO),
            },
            end: Offset(self.records.len() as u64),
        }
    }

    /// As in Kafka, a transaction that times out fences its producer.
    fn check_owner(&mut self, epoch: u64, now: Instant) -> Result<(), LogError> {
        let timeout = self.transaction_timeout.unwrap_or(TRANSACTION_TIMEOUT);
        self.epoch += u64::from(self.open.take_if(|(began, _)| now - *began > timeout).is_some());
        if self.epoch == epoch { Ok(()) } else { Err(LogError::Fenced) }
    }

    /// The queue has room for eight batches.
    fn queue_delay(&self) -> Duration {
        self.drain_delay * self.unflushed_batches.map_or(8, |batches| batches.min(8)) / 8
    }

    /// Every key is deleted in the end, so log compaction leaves nothing.
    fn compact(&mut self) {
        self.records.fill(Records::default());
        self.intact_from = self.extent().end;
    }

    fn trim(&mut self) {
        self.compact();
        self.is_trimmed = true;
    }

    fn trim_to(&mut self, start: u64) {
        (self.intact_from, self.is_trimmed) = (Offset(start), true);
    }
}

#[async_trait]
impl Changelog for Log {
    async fn fence(&self, _: &TaskId, _: &[Name]) -> Result<Ownership, LogError> {
        let mut state = self.state.lock();
        state.epoch += 1;
        state.open = None;
        let producer = Box::new(Self { epoch: state.epoch, ..self.clone() });
        let (epoch, extents) =
            ((!state.hides_epochs).then_some(LogEpoch(state.epoch)), vec![state.extent()]);
        Ok(Ownership { producer, epoch, position: None, extents })
    }

    async fn extent(&self, _: &PartitionId) -> Result<Extent, LogError> {
        if self.state.lock().is_away {
            return Err(LogError::Unavailable("it is away".into()));
        }
        let extent = self.state.lock().extent();
        self.env.sleep(self.delay).await;
        Ok(extent)
    }

    async fn read(
        &self,
        _: &PartitionId,
        from: Offset,
        _: Offset,
        _: usize,
    ) -> Result<Segment, LogError> {
        let records = {
            let state = self.state.lock();
            if state.is_trimmed && from < state.intact_from {
                return Err(LogError::Lost("they were trimmed".into()));
            }
            state.records[from.0 as usize].clone()
        };
        self.env.sleep(self.delay).await;
        Ok(Segment { start: from, end: Offset(from.0 + 1), records })
    }
}

impl Log {
    async fn pause(&self, delay: fn(&State) -> Duration) {
        let delay = delay(&self.state.lock());
        if !delay.is_zero() {
            self.env.sleep(delay).await;
        }
    }
}

#[async_trait]
impl Producer for Log {
    async fn send(&mut self, _: usize, records: Records) -> Result<(), LogError> {
        self.pause(|state| state.send_delay).await;
        let mut state = self.state.lock();
        state.unflushed_batches = state.unflushed_batches.map(|batches| batches + 1);
        let (_, open) = state.open.get_or_insert((self.env.now(), Vec::new()));
        for record in records.iter() {
            let mut one = RecordsBuilder::default();
            one.push(record).unwrap();
            open.push(one.finish());
        }
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), LogError> {
        self.pause(State::queue_delay).await;
        self.state.lock().unflushed_batches = Some(0);
        Ok(())
    }

    async fn commit(&mut self, _: u64) -> Result<Vec<Offset>, LogError> {
        self.pause(|state| state.commit_delay).await;
        let mut state = self.state.lock();
        state.check_owner(self.epoch, self.env.now())?;
        if let Some((_, records)) = state.open.take() {
            state.records.extend(records);
        }
        if state.loses_commits_answer {
            return Err(LogError::Unavailable("its answer was lost".into()));
        }
        Ok(vec![state.extent().end])
    }

    async fn abort(&mut self) -> Result<Vec<Offset>, LogError> {
        self.pause(State::queue_delay).await;
        let mut state = self.state.lock();
        if state.is_away {
            return Err(LogError::Unavailable("it is away".into()));
        }
        state.check_owner(self.epoch, self.env.now())?;
        let (_, records) = state.open.take().expect("a transaction is open");
        state.records.extend(records.iter().map(|_| Records::default()));
        Ok(vec![state.extent().end])
    }

    async fn confirm(&mut self) -> Result<(), LogError> {
        let mut state = self.state.lock();
        state.is_away |= std::mem::take(&mut state.goes_away_at_confirm);
        if state.is_away || state.failed_epoch == Some(self.epoch) {
            if !state.spares_retired || state.retired_epoch != Some(self.epoch) {
                state.failed_epoch = Some(self.epoch);
            }
            return Err(LogError::Unavailable("it was away".into()));
        }
        state.check_owner(self.epoch, self.env.now())
    }

    fn transaction_timeout(&self) -> Option<Duration> {
        self.state.lock().transaction_timeout
    }

    fn retire(&mut self) {
        self.state.lock().retired_epoch = Some(self.epoch);
    }
}

/// Holds each message up on its way to the node.
struct SlowNetwork(Env, Arc<PerfectNetwork>);

impl Network for SlowNetwork {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        let env = self.0.clone();
        let late = requests.then(move |message| env.sleep(SLOW / 10).map(|()| message));
        self.1.connect(address, late.boxed())
    }
}

struct World {
    env: Env,
    network: Arc<PerfectNetwork>,
    storage: Storage,
    client: Client,
    log: Log,
    slow_log: Log,
    partition: PartitionId,
}

impl World {
    async fn manifest(&self) -> bytes::Bytes {
        let found = Bundles::for_tool(self.env.clone(), &self.storage).read(&self.partition).await;
        found.unwrap().entry.unwrap().manifest.clone()
    }

    /// The nodes restart on a bucket in which this is the partition's last, as they would on an earlier copy.
    async fn put_back(&self, manifest: bytes::Bytes) {
        let addresses = self.network.stop_all();
        let bundles = Bundles::standalone(self.env.clone(), &self.storage);
        bundles.plant(&self.partition, manifest).await.unwrap();
        drop(bundles);
        join_all(addresses.iter().map(|it| self.network.start(it, &self.storage))).await;
    }

    /// As `tidemark give-up-bundle` leaves it.
    async fn lose_manifest(&self) {
        self.put_back(lost_manifest(&self.partition, Some(&self.manifest().await))).await;
    }

    async fn new() -> Self {
        let env = Env::seeded(1);
        Self::on(env.clone(), Arc::new(Cloud::in_memory(env))).await
    }

    async fn with_put_delay(delay: Duration) -> Self {
        let env = Env::seeded(1);
        let cloud = Cloud::in_memory(env.clone());
        Self::on(env.clone(), Arc::new(SlowPuts { env, delay, cloud })).await
    }

    async fn on(env: Env, bucket: Arc<dyn Bucket>) -> Self {
        let network = PerfectNetwork::without_pieces(&env, 1);
        let storage = Storage::new(env.clone(), bucket);
        network.start(NODE, &storage).await;
        let client = Client::on(env.clone(), network.clone(), Config::new([NODE]));
        let log = Log { env: env.clone(), delay: Duration::ZERO, state: Arc::default(), epoch: 0 };
        let slow_log = Log { delay: SLOW, ..log.clone() };
        let partition = PartitionId::new("job", "store", 0).unwrap();
        Self { env, network, storage, client, log, slow_log, partition }
    }

    fn slow_client(&self) -> Client {
        let network = Arc::new(SlowNetwork(self.env.clone(), self.network.clone()));
        Client::on(self.env.clone(), network, Config::new([NODE]))
    }

    async fn open(&self, log: &Log) -> Result<Task, Error> {
        let (task, log) = (self.partition.task.clone(), Arc::new(log.clone()));
        self.client.open(task, log, &[StoreSpec::new("store")]).await
    }

    /// A new owner writes three keys and deletes them again. All of that is then durable.
    async fn write(&self) {
        let mut task = self.open(&self.log).await.unwrap();
        (0..3).for_each(|key| task.put(Store(0), &[key], b"value", Timestamp(1)).unwrap());
        (0..3).for_each(|key| task.delete(Store(0), &[key], Timestamp(1)).unwrap());
        task.commit(0).await.unwrap();
        task.flush().await.unwrap();
    }

    /// Does `action`, and `other` once `delay` has passed.
    async fn race<T>(
        &self,
        action: impl Future<Output = T>,
        delay: Duration,
        other: impl AsyncFnOnce(),
    ) -> T {
        tokio::join!(biased; action, self.env.sleep(delay).then(|()| other())).0
    }

    async fn verify(&self) -> Result<Verified, Error> {
        self.client.verify(&self.partition, &self.slow_log, 1 << 20).await
    }

    async fn rebuild(&self) -> Result<Offset, Error> {
        self.client.rebuild(&self.partition, &self.slow_log, Some(Settings::default()), None).await
    }
}

#[tokio::test(start_paused = true)]
async fn verify_does_not_take_a_store_that_is_opened_meanwhile_for_another_logs() {
    let (mut unknown, mut sound) = (0, 0);
    for step in 0..8 {
        let world = World::new().await;
        let client = world.slow_client();
        let verify = client.verify(&world.partition, &world.log, 1 << 20);
        match world.race(verify, SLOW * (2 * step + 1) / 20, async || world.write().await).await {
            Err(Error::Invalid(_)) => unknown += 1,
            verified => sound += u32::from(verified.unwrap().compared),
        }
    }
    assert!(unknown > 0 && sound > 0 && unknown + sound == 8);
}

#[tokio::test(start_paused = true)]
async fn verify_does_not_report_corruption_if_the_store_and_its_log_are_made_anew_under_it() {
    let mut retries = 0;
    for step in 0..8 {
        let world = World::new().await;
        world.write().await;
        let client = world.slow_client();
        let start_over = async || {
            world.client.drop_store(&world.partition).await.unwrap();
            *world.log.state.lock() = State { id: 1, epoch: 1, ..State::default() };
            world.write().await;
        };
        let verify = client.verify(&world.partition, &world.log, 1 << 20);
        match world.race(verify, SLOW * (2 * step + 1) / 20, start_over).await {
            Err(Error::Retry(_)) => retries += 1,
            verified => assert!(verified.unwrap().compared),
        }
    }
    assert!(retries > 0);
}

/// By then a verify has asked for the extent and read the first put, but no delete.
const MID_VERIFY: Duration = Duration::from_millis(1500);

#[tokio::test(start_paused = true)]
async fn verify_compares_no_rows_if_the_log_forgets_records_under_it() {
    for forget in [State::compact, State::trim] {
        let world = World::new().await;
        world.write().await;
        assert!(world.verify().await.unwrap().compared);
        let go_on = async || {
            world.write().await;
            forget(&mut world.log.state.lock());
        };
        assert!(!world.race(world.verify(), MID_VERIFY, go_on).await.unwrap().compared);
    }
}

#[tokio::test(start_paused = true)]
async fn verify_compares_no_rows_if_the_log_is_compacted_to_exactly_its_offset() {
    let world = World::new().await;
    world.write().await;
    let compact = async || world.log.state.lock().compact();
    let verified = world.race(world.verify(), MID_VERIFY, compact).await.unwrap();
    assert_eq!((verified.offset, verified.compared), (Offset(6), false));
}

#[tokio::test(start_paused = true)]
async fn an_old_owner_whose_replay_is_trimmed_away_behind_a_new_one_is_fenced() {
    let world = World::new().await;
    world.write().await;
    world.client.drop_store(&world.partition).await.unwrap();
    let take_over = async || {
        world.write().await;
        world.log.state.lock().trim();
    };
    let opened = world.race(world.open(&world.slow_log), SLOW / 2, take_over).await;
    assert!(matches!(opened, Err(Error::Fenced(_))), "{:?}", opened.err());
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_whose_replay_is_trimmed_away_behind_an_owner_is_fenced() {
    let world = World::new().await;
    world.write().await;
    let take_over = async || {
        world.write().await;
        world.log.state.lock().trim();
    };
    // It has asked for the extent twice, and is reading its first record.
    let rebuilt = world.race(world.rebuild(), SLOW * 5 / 2, take_over).await;
    assert!(matches!(rebuilt, Err(Error::Fenced(_))), "{rebuilt:?}");
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_goes_by_the_log_as_it_is_after_the_drop() {
    let world = World::new().await;
    world.write().await;
    let go_on = async || {
        world.write().await;
        world.log.state.lock().compact();
    };
    assert_eq!(world.race(world.rebuild(), SLOW / 2, go_on).await, Ok(Offset(12)));
}

const HOUR: Duration = Duration::from_secs(3600);

impl World {
    /// With an owner that has made 100 rows durable.
    async fn with_owner(hides_epochs: bool) -> (Self, Task) {
        let world = Self::new().await;
        world.log.state.lock().hides_epochs = hides_epochs;
        let mut task = world.open(&world.log).await.unwrap();
        (0..100).for_each(|key| task.put(Store(0), &[key], b"value", Timestamp(1)).unwrap());
        task.commit(0).await.unwrap();
        task.flush().await.unwrap();
        (world, task)
    }

    async fn assert_catches_up(&self) {
        self.env.sleep(HOUR).await;
        let durable = Offset(self.client.describe(&self.partition).await.unwrap().durable);
        assert_eq!(durable, self.log.state.lock().extent().end, "the store stays behind");
        assert!(self.client.verify(&self.partition, &self.log, 1 << 20).await.unwrap().compared);
    }
}

async fn commit_a_row(task: &mut Task) {
    task.put(Store(0), b"last", b"value", Timestamp(1)).unwrap();
    task.commit(1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_last_commit_of_an_idle_owner_reaches_a_store_that_is_rebuilt() {
    // Just after the drop, during the replay, and after it.
    for (hides_epochs, step) in
        [false, true].into_iter().flat_map(|it| [3, 9, 900].map(|step| (it, step)))
    {
        let (world, mut task) = World::with_owner(hides_epochs).await;
        let commit = async || commit_a_row(&mut task).await;
        let rebuilt = world.race(world.rebuild(), SLOW * step / 2, commit).await;
        // An owner may take the replay over, as a second import may not.
        assert!(rebuilt.is_ok() || hides_epochs && matches!(rebuilt, Err(Error::Fenced(_))));
        world.assert_catches_up().await;
        assert!(matches!(task.commit(2).await, Err(Error::Fenced(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_commit_of_an_idle_owner_reaches_a_store_that_is_restored() {
    for hides_epochs in [false, true] {
        let (world, mut task) = World::with_owner(hides_epochs).await;
        let backup = world.manifest().await;
        commit_a_row(&mut task).await;
        task.flush().await.unwrap();
        world.put_back(backup).await;
        commit_a_row(&mut task).await;
        world.assert_catches_up().await;
    }
}

#[tokio::test(start_paused = true)]
async fn so_it_does_if_the_manifest_was_corrupt_for_an_hour_before_that() {
    for hides_epochs in [false, true] {
        let (world, mut task) = World::with_owner(hides_epochs).await;
        let backup = world.manifest().await;
        world.lose_manifest().await;
        commit_a_row(&mut task).await;
        world.network.start(NODE, &world.storage).await;
        world.env.sleep(HOUR).await;
        world.put_back(backup).await;
        world.client.verify(&world.partition, &world.log, 1 << 20).await.unwrap();
        world.assert_catches_up().await;
        assert!(matches!(task.commit(2).await, Err(Error::Corrupt(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn so_it_does_if_the_store_was_dropped_for_an_hour_before_that() {
    for hides_epochs in [false, true] {
        let (world, mut task) = World::with_owner(hides_epochs).await;
        let (backup, mut files) = (world.manifest().await, Vec::new());
        for file in world.storage.list("files").await.unwrap() {
            files.push((world.storage.get(&file.path).await.unwrap().bytes, file.path));
        }
        world.client.drop_store(&world.partition).await.unwrap();
        commit_a_row(&mut task).await;
        world.env.sleep(HOUR).await;
        for (bytes, path) in files {
            world.storage.put(&path, bytes).await.unwrap();
        }
        world.put_back(backup).await;
        world.client.verify(&world.partition, &world.log, 1 << 20).await.unwrap();
        world.assert_catches_up().await;
    }
}

#[tokio::test(start_paused = true)]
async fn so_it_does_if_the_log_was_away_meanwhile() {
    // The store is mended during the outage, or at its end.
    for (hides_epochs, away) in [(false, HOUR), (true, HOUR), (true, Duration::ZERO)] {
        let (world, mut task) = World::with_owner(hides_epochs).await;
        let backup = world.manifest().await;
        world.lose_manifest().await;
        commit_a_row(&mut task).await;
        world.network.start(NODE, &world.storage).await;
        world.log.state.lock().is_away = true;
        world.env.sleep(HOUR).await;
        world.put_back(backup).await;
        world.client.refresh(&world.partition).await.unwrap();
        world.env.sleep(away).await;
        world.log.state.lock().is_away = false;
        world.assert_catches_up().await;
    }
}

#[tokio::test(start_paused = true)]
async fn and_if_it_goes_away_just_as_the_owner_asks_whether_it_still_is() {
    for hides_epochs in [false, true] {
        let (world, mut task) = World::with_owner(hides_epochs).await;
        world.rebuild().await.unwrap();
        world.log.state.lock().spares_retired = true;
        world.log.state.lock().goes_away_at_confirm = true;
        commit_a_row(&mut task).await;
        world.env.sleep(HOUR).await;
        assert!(std::mem::take(&mut world.log.state.lock().is_away));
        world.assert_catches_up().await;
    }
}

#[tokio::test(start_paused = true)]
async fn even_if_its_producer_never_works_again() {
    for hides_epochs in [false, true] {
        let (world, mut task) = World::with_owner(hides_epochs).await;
        world.rebuild().await.unwrap();
        world.log.state.lock().goes_away_at_confirm = true;
        commit_a_row(&mut task).await;
        world.env.sleep(HOUR).await;
        assert!(std::mem::take(&mut world.log.state.lock().is_away));
        world.assert_catches_up().await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_owner_undoes_no_drop_and_fences_no_newer_owner() {
    for hides_epochs in [false, true] {
        let (world, mut old) = World::with_owner(hides_epochs).await;
        world.client.drop_store(&world.partition).await.unwrap();
        commit_a_row(&mut old).await;
        world.env.sleep(HOUR).await;
        assert!(!world.client.describe(&world.partition).await.unwrap().exists);

        let mut old = world.open(&world.log).await.unwrap();
        commit_a_row(&mut old).await;
        let mut new = world.open(&world.log).await.unwrap();
        world.env.sleep(HOUR).await;
        commit_a_row(&mut new).await;
        new.flush().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_owner_undoes_no_drop_that_comes_while_it_catches_up() {
    // In that second it waits for the log's extent, after which it would open the store or import.
    for (hides_epochs, second) in [(true, 10), (false, 20)] {
        let world = World::new().await;
        world.log.state.lock().hides_epochs = hides_epochs;
        let mut task = world.open(&world.slow_log).await.unwrap();
        world.rebuild().await.unwrap();
        commit_a_row(&mut task).await;
        world.env.sleep(SLOW * second + SLOW / 2).await;
        assert_eq!(world.client.describe(&world.partition).await.unwrap().applied, 0);
        world.client.drop_store(&world.partition).await.unwrap();
        world.env.sleep(SLOW * 100).await;
        let exists = world.client.describe(&world.partition).await.unwrap().exists;
        assert!(!exists, "it is back after a drop at {second} s");
    }
}

#[tokio::test(start_paused = true)]
async fn nor_one_that_comes_between_its_last_look_and_its_import() {
    // Its messages take a tenth of a second each, and its import begins after about 20 s.
    for step in 0..8 {
        let world = World::new().await;
        let (id, log) = (world.partition.task.clone(), Arc::new(world.log.clone()));
        let mut task = world.slow_client().open(id, log, &[StoreSpec::new("store")]).await.unwrap();
        world.rebuild().await.unwrap();
        commit_a_row(&mut task).await;
        world.env.sleep(SLOW * 20 + SLOW * (2 * step + 1) / 20).await;
        world.client.drop_store(&world.partition).await.unwrap();
        world.env.sleep(SLOW * 100).await;
        let exists = world.client.describe(&world.partition).await.unwrap().exists;
        assert!(!exists, "it is back after a drop at step {step}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_ceiling_of_now_misdates_no_record_that_is_committed_during_the_rebuild() {
    for step in 0..8 {
        let world = World::new().await;
        let (log, task) = (Arc::new(world.log.clone()), world.partition.task.clone());
        let specs = [StoreSpec::new("store").retention(SLOW / 4)];
        let mut task = world.client.open(task, log, &specs).await.unwrap();
        task.put(Store(0), b"old", b"value", Timestamp(1)).unwrap();
        task.commit(0).await.unwrap();
        drop(task);
        let time = Mutex::new(Timestamp::ZERO);
        let commit = async || {
            let (mut record, timestamp) =
                (RecordsBuilder::default(), Timestamp(world.env.wall_clock_ms()));
            record.push(tidemark_protocol::Record { key: b"new", value: None, timestamp }).unwrap();
            world.log.state.lock().records.push(record.finish());
            *time.lock() = timestamp;
        };
        let (partition, log) = (&world.partition, &world.slow_log);
        let rebuild = world.client.rebuild(partition, log, None, Some(Ceiling::NOW));
        world.race(rebuild, SLOW * step + SLOW / 2, commit).await.unwrap();
        let ceiling = world.client.describe(partition).await.unwrap().ceiling.unwrap();
        assert!(ceiling.end < 2 || ceiling.max_timestamp_ms >= time.lock().0, "at step {step}");
        assert!(ceiling.max_timestamp_ms <= world.env.wall_clock_ms());
    }
}
