//! A log that is compacted as Kafka's is: by the clock, and without a trace in its extent.

use tidemark_client::Checkpoint;

use super::*;

const RETENTION: Duration = Duration::from_secs(1000);

#[derive(Clone)]
struct SilentLog {
    log: Log,
    checkpoints: Arc<Mutex<Vec<Checkpoint>>>,
    /// How long it takes to tell its retention.
    settings_delay: Duration,
    /// How much longer a read takes.
    read_delay: Duration,
    retention: Arc<Mutex<Duration>>,
    /// The leader takes a transaction for open from here on, whatever earlier leaders have done.
    hangs_at: Arc<Mutex<Option<Offset>>>,
    /// The end that a deposed leader gives.
    old_end: Arc<Mutex<Option<Offset>>>,
}

#[async_trait]
impl Changelog for SilentLog {
    async fn fence(&self, task: &TaskId, stores: &[Name]) -> Result<Ownership, LogError> {
        let ownership = self.log.fence(task, stores).await?;
        let extents = ownership.extents.into_iter().map(|it| self.decided(it)).collect();
        Ok(Ownership { epoch: None, extents, ..ownership })
    }

    async fn extent(&self, partition: &PartitionId) -> Result<Extent, LogError> {
        Ok(self.decided(self.log.extent(partition).await?))
    }

    async fn written_end(&self, _: &PartitionId) -> Result<Option<Offset>, LogError> {
        Ok(self.old_end.lock().or(Some(self.log.state.lock().extent().end)))
    }

    async fn delete_retention(&self, _: &PartitionId) -> Result<Option<Duration>, LogError> {
        self.log.env.sleep(self.settings_delay).await;
        Ok((!self.log.state.lock().keeps_deletes).then_some(*self.retention.lock()))
    }

    async fn checkpoint(&self, partition: &PartitionId) -> Result<Option<Checkpoint>, LogError> {
        Ok(self.checkpoints(partition).await?.pop())
    }

    async fn checkpoints(&self, _: &PartitionId) -> Result<Vec<Checkpoint>, LogError> {
        self.log.env.sleep(self.log.delay).await;
        Ok(self.checkpoints.lock().clone())
    }

    async fn save_checkpoint(&self, _: &PartitionId, saved: Checkpoint) -> Result<(), LogError> {
        let mut checkpoints = self.checkpoints.lock();
        *checkpoints = saved.saved_after(&checkpoints);
        Ok(())
    }

    async fn read(
        &self,
        partition: &PartitionId,
        from: Offset,
        until: Offset,
        max_bytes: usize,
    ) -> Result<Segment, LogError> {
        self.log.env.sleep(self.read_delay).await;
        self.log.read(partition, from, until, max_bytes).await
    }
}

impl SilentLog {
    fn new(world: &World) -> Self {
        let (log, checkpoints) = (world.log.clone(), Arc::default());
        let retention = Arc::new(RETENTION.into());
        Self {
            log,
            checkpoints,
            retention,
            settings_delay: Duration::ZERO,
            read_delay: Duration::ZERO,
            hangs_at: Arc::default(),
            old_end: Arc::default(),
        }
    }

    fn decided(&self, extent: Extent) -> Extent {
        Extent { end: self.hangs_at.lock().unwrap_or(extent.end), ..extent }
    }

    fn with_delay(&self, delay: Duration) -> Self {
        Self { log: Log { delay, ..self.log.clone() }, ..self.clone() }
    }

    async fn open(&self, world: &World) -> Result<Task, Error> {
        let (task, log) = (world.partition.task.clone(), Arc::new(self.clone()));
        world.client.open(task, log, &[StoreSpec::new("store")]).await
    }

    /// Rows last for 60 ms.
    async fn open_with_retention(&self, client: &Client) -> Task {
        let spec = StoreSpec::new("store").retention(Duration::from_millis(60));
        client.open(TaskId::new("job", 0).unwrap(), Arc::new(self.clone()), &[spec]).await.unwrap()
    }

    /// A record that no node sees.
    fn append(&self, key: &[u8], value: Option<&[u8]>) {
        let mut record = RecordsBuilder::default();
        record.push(tidemark_protocol::Record { key, value, timestamp: Timestamp(1) }).unwrap();
        self.log.state.lock().records.push(record.finish());
    }

    fn forget(&self, offsets: &[usize]) {
        offsets.iter().for_each(|&at| self.log.state.lock().records[at] = Records::default());
    }
}

/// The store has `gone` and `kept` from offsets 0 and 1. Its owner has run for `uptime`, and then
/// crashed before it could send the delete of `gone` at offset 2.
async fn crashed(uptime: Duration) -> (World, SilentLog) {
    let world = World::new().await;
    let log = SilentLog::new(&world);
    crash(&world, &log, uptime).await;
    (world, log)
}

async fn crash(world: &World, log: &SilentLog, uptime: Duration) {
    let mut task = log.open(world).await.unwrap();
    for key in [b"gone", b"kept"] {
        task.put(Store(0), key, b"value", Timestamp(1)).unwrap();
    }
    task.commit(0).await.unwrap();
    task.flush().await.unwrap();
    world.env.sleep(uptime).await;
    log.append(b"gone", None);
}

async fn assert_right(task: &mut Task) {
    assert_eq!(task.get(Store(0), b"gone").await, Ok(None));
    assert!(task.get(Store(0), b"kept").await.unwrap().is_some());
}

async fn incarnation(world: &World) -> u64 {
    world.client.describe(&world.partition).await.unwrap().incarnation
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_the_log_has_forgotten_brings_no_row_back() {
    let (world, log) = crashed(Duration::ZERO).await;
    world.env.sleep(RETENTION).await;
    log.forget(&[0, 2]);
    assert_right(&mut log.open(&world).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn nor_does_it_if_log_compaction_is_turned_off_and_the_checkpoint_has_expired() {
    for has_expired in [false, true] {
        let (world, log) = crashed(Duration::ZERO).await;
        world.env.sleep(RETENTION).await;
        log.forget(&[0, 2]);
        world.log.state.lock().keeps_deletes = true;
        log.checkpoints.lock().retain(|_| !has_expired);
        assert!(!world.client.verify(&world.partition, &log, 1).await.unwrap().compared);
        assert_right(&mut log.open(&world).await.unwrap()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_has_caught_up_since_log_compaction_was_turned_off_needs_no_checkpoint() {
    let (world, log) = crashed(Duration::ZERO).await;
    world.log.state.lock().keeps_deletes = true;
    log.open(&world).await.unwrap().flush().await.unwrap();
    log.append(b"later", Some(b"value"));
    log.checkpoints.lock().clear();
    assert_right(&mut log.open(&world).await.unwrap()).await;
    assert_eq!(incarnation(&world).await, 1);
}

#[tokio::test(start_paused = true)]
async fn an_owner_goes_on_renewing_its_checkpoint_once_log_compaction_is_turned_off() {
    let (world, log) = crashed(Duration::ZERO).await;
    let _task = log.open(&world).await.unwrap();
    world.log.state.lock().keeps_deletes = true;
    for _ in 0..2 {
        log.checkpoints.lock().clear();
        world.env.sleep(HOUR + RETENTION).await;
        assert_eq!(log.checkpoints.lock().last().unwrap().delete_retention, None);
    }
}

#[tokio::test(start_paused = true)]
async fn an_open_puts_its_store_back_if_the_log_is_trimmed_before_its_replay_is_done() {
    // From before the drop until the last record.
    for step in 0..12 {
        let (world, log) = crashed(Duration::ZERO).await;
        log.checkpoints.lock().clear();
        let trim = async || world.log.state.lock().trim_to(2);
        let slow_log = log.with_delay(SLOW);
        if let Ok(mut task) = world.race(slow_log.open(&world), SLOW * step + SLOW / 2, trim).await
        {
            assert_right(&mut task).await;
            task.flush().await.unwrap();
        }
        if let Err(stopped) = log.open(&world).await {
            assert!(stopped.to_string().contains("--keep-rows"), "at step {step}: {stopped}");
            world.client.keep_rows(&world.partition, &log).await.unwrap();
        }
        assert_right(&mut log.open(&world).await.unwrap()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_operators_word_counts_for_no_copy_of_the_store() {
    let (world, log) = crashed(Duration::ZERO).await;
    world.env.sleep(RETENTION).await;
    log.forget(&[0, 2]);
    let copy = world.manifest().await;
    world.client.keep_rows(&world.partition, &log).await.unwrap();
    world.put_back(copy).await;
    world.client.refresh(&world.partition).await.unwrap();
    assert_right(&mut log.open(&world).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn an_operators_word_keeps_the_rows_from_before_a_restore_that_cannot_be_finished() {
    let (world, log) = restored_to_before_a_forgotten_delete().await;
    world.client.keep_rows(&world.partition, &log).await.unwrap();
    assert_right(&mut log.open(&world).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_an_open_by_itself() {
    let (world, log) = restored_to_before_a_forgotten_delete().await;
    assert_right(&mut log.open(&world).await.unwrap()).await;
}

async fn restored_to_before_a_forgotten_delete() -> (World, SilentLog) {
    let (world, log) = crashed(Duration::ZERO).await;
    let (id, delete) =
        (tidemark_protocol::SnapshotId::new(1).unwrap(), world.log.state.lock().records.pop());
    log.open(&world).await.unwrap().snapshot(0, id).await.unwrap();
    world.log.state.lock().records.extend(delete);
    log.open(&world).await.unwrap().flush().await.unwrap();
    world.env.sleep(RETENTION).await;
    log.forget(&[2]);
    world.log.state.lock().trim_to(2);

    world.client.restore(&world.partition, id).await.unwrap();
    (world, log)
}

/// Expected to fail: see docs/known-issues.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the deleted row is back")]
async fn an_operators_word_brings_no_deleted_row_back() {
    let (world, log) = crashed(Duration::ZERO).await;
    world.env.sleep(RETENTION).await;
    log.forget(&[2]);
    world.log.state.lock().trim_to(2);
    world.client.keep_rows(&world.partition, &log).await.unwrap();
    let found = log.open(&world).await.unwrap().get(Store(0), b"gone").await.unwrap();
    assert_eq!(found, None, "the deleted row is back");
}

#[tokio::test(start_paused = true)]
async fn a_recent_backup_is_taken_up_although_it_is_behind_the_checkpoint() {
    let (world, log) = crashed(Duration::ZERO).await;
    let backup = world.manifest().await;
    for _ in 0..2 {
        log.open(&world).await.unwrap().flush().await.unwrap();
    }
    world.log.state.lock().is_trimmed = true;
    world.log.state.lock().intact_from = Offset(2);
    world.put_back(backup).await;
    world.client.refresh(&world.partition).await.unwrap();
    assert_right(&mut log.open(&world).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_one_is_not() {
    let (world, log) = crashed(Duration::ZERO).await;
    let backup = world.manifest().await;
    let mut task = log.open(&world).await.unwrap();
    task.flush().await.unwrap();
    world.env.sleep(RETENTION).await;
    drop(task);
    log.forget(&[0, 2]);
    world.put_back(backup).await;
    world.client.refresh(&world.partition).await.unwrap();
    assert_right(&mut log.open(&world).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn nor_if_its_owner_has_run_on_beside_a_hanging_transaction() {
    let (world, log) = crashed(Duration::ZERO).await;
    let backup = world.manifest().await;
    let mut task = log.open(&world).await.unwrap();
    task.flush().await.unwrap();
    *log.hangs_at.lock() = Some(Offset::ZERO);
    world.env.sleep(RETENTION).await;
    drop(task);
    log.forget(&[0, 2]);
    *log.hangs_at.lock() = None;
    world.put_back(backup).await;
    world.client.refresh(&world.partition).await.unwrap();
    assert_right(&mut log.open(&world).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn an_open_waits_if_a_hanging_transaction_hides_how_far_its_store_is_behind() {
    // At the store's offset, and below it. A recent checkpoint does not bring the delete either.
    for (hangs_at, downtime) in [(2, RETENTION), (0, RETENTION), (2, Duration::ZERO)] {
        let (world, log) = crashed(Duration::ZERO).await;
        world.env.sleep(downtime).await;
        if downtime == RETENTION {
            log.forget(&[0, 2]);
        }
        *log.hangs_at.lock() = Some(Offset(hangs_at));
        let refusal = log.open(&world).await.err();
        let expected = format!("an open transaction at offset {hangs_at}");
        assert!(
            matches!(&refusal, Some(Error::Retry(it)) if it.contains(&expected)),
            "{refusal:?}"
        );
        *log.hangs_at.lock() = None;
        assert_right(&mut log.open(&world).await.unwrap()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn so_does_an_owner_that_brings_a_restored_store_up_to_its_last_commit() {
    let (world, log) = crashed(Duration::ZERO).await;
    let backup = world.manifest().await;
    let mut task = log.open(&world).await.unwrap();
    task.flush().await.unwrap();
    world.env.sleep(RETENTION).await;
    log.forget(&[0, 2]);
    *log.hangs_at.lock() = Some(Offset(2));
    world.put_back(backup).await;
    world.client.refresh(&world.partition).await.unwrap();
    task.put(Store(0), b"later", b"value", Timestamp(1)).unwrap();
    task.commit(1).await.unwrap();
    world.env.sleep(RETENTION / 10).await;
    *log.hangs_at.lock() = None;
    assert_right(&mut log.open(&world).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_put_back_goes_by_its_own_checkpoint_and_not_by_its_replays() {
    for is_stale in [false, true] {
        let (world, log) = crashed(Duration::ZERO).await;
        world.env.sleep(RETENTION * u32::from(is_stale)).await;
        world.client.drop_for_rebuild(&world.partition, &log, None, None).await.unwrap();
        let slow_log = SilentLog { read_delay: HOUR, ..log.clone() };
        assert!(world.env.timeout(10 * SLOW, slow_log.open(&world)).await.is_err());
        assert_eq!(log.checkpoints.lock().last().unwrap().offset, Offset::ZERO);
        world.log.state.lock().is_trimmed = true;
        world.log.state.lock().trim_to(2);
        match log.open(&world).await {
            Ok(mut task) if !is_stale => assert_right(&mut task).await,
            opened => {
                assert!(is_stale && opened.err().unwrap().to_string().contains("--keep-rows"))
            }
        }
        assert!(world.client.describe(&world.partition).await.unwrap().is_put_back);
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_row_outlives_the_record_that_had_moved_stream_time() {
    let world = World::new().await;
    let log = SilentLog::new(&world);
    let open = async || log.open_with_retention(&world.client).await;
    let mut task = open().await;
    for (key, time) in [(&b"hot"[..], 50), (b"late", 40), (b"hot", 105)] {
        task.put(Store(0), key, b"value", Timestamp(time)).unwrap();
    }
    task.commit(0).await.unwrap();
    task.flush().await.unwrap();
    drop(task);
    log.forget(&[0]);
    world.verify().await.unwrap();
    world.client.rebuild(&world.partition, &log, None, None).await.unwrap();
    assert!(open().await.get(Store(0), b"late").await.unwrap().is_some());
    // It would misdate all that has followed a bad timestamp.
    let capped = world.client.rebuild(&world.partition, &log, None, Some(Timestamp(45))).await;
    assert!(matches!(&capped, Err(Error::Invalid(why)) if why.contains("compacted")), "{capped:?}");
}

#[tokio::test(start_paused = true)]
async fn that_a_log_was_compacted_outlasts_a_drop_and_a_corrupt_manifest() {
    let world = World::new().await;
    let log = SilentLog::new(&world);
    let mut task = log.open_with_retention(&world.client).await;
    for (key, time) in [(&b"bad"[..], 50), (b"good", 40)] {
        task.put(Store(0), key, b"value", Timestamp(time)).unwrap();
    }
    task.commit(0).await.unwrap();
    drop(task);
    world.log.state.lock().keeps_deletes = true;
    let settings = world.client.describe(&world.partition).await.unwrap().settings.map(Into::into);
    let rebuild = async |max| {
        world.client.rebuild(&world.partition, &log, Option::clone(&settings), max).await
    };
    for is_corrupt in [false, true] {
        if is_corrupt {
            world.lose_manifest().await;
        } else {
            world.client.drop_store(&world.partition).await.unwrap();
        }
        for _ in 0..2 {
            let capped = rebuild(Some(Timestamp(45))).await;
            assert!(matches!(&capped, Err(Error::Invalid(why)) if why.contains("compacted")));
            rebuild(None).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_store_knows_of_log_compaction_that_was_turned_on_and_off_after_its_snapshot() {
    let (world, id) = (World::new().await, tidemark_protocol::SnapshotId::new(1).unwrap());
    let log = SilentLog::new(&world);
    world.log.state.lock().keeps_deletes = true;
    crash(&world, &log, Duration::ZERO).await;
    let delete = world.log.state.lock().records.pop();
    log.open(&world).await.unwrap().snapshot(0, id).await.unwrap();
    world.log.state.lock().records.extend(delete);
    for keeps_deletes in [false, true] {
        world.log.state.lock().keeps_deletes = keeps_deletes;
        log.open(&world).await.unwrap().flush().await.unwrap();
    }
    log.forget(&[0, 2]);
    world.client.restore(&world.partition, id).await.unwrap();
    world.network.start(NODE, &world.storage).await;
    assert_right(&mut log.open(&world).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_timestamp_that_is_far_ahead_is_not_repeated_and_can_be_capped() {
    let world = World::new().await;
    let log = SilentLog::new(&world);
    let config = Config { max_timestamp_ahead: Duration::MAX, ..Config::new([NODE]) };
    let lenient = Client::on(world.env.clone(), world.network.clone(), config);
    let mut task = log.open_with_retention(&lenient).await;
    let in_microseconds = world.env.wall_clock_ms() * 1000;
    for (key, time) in [(&b"bad"[..], in_microseconds), (b"good", 100), (b"last", 130)] {
        task.put(Store(0), key, b"value", Timestamp(time)).unwrap();
    }
    task.commit(0).await.unwrap();
    drop(task);
    world.client.rebuild(&world.partition, &log, None, Some(Ceiling::NOW)).await.unwrap();
    let mut task = log.open_with_retention(&world.client).await;
    task.put(Store(0), b"next", b"value", Timestamp(140)).unwrap();
    assert!(task.get(Store(0), b"good").await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn an_owner_renews_its_checkpoint_so_that_a_crash_costs_no_full_replay() {
    let (world, log) = crashed(RETENTION).await;
    assert_right(&mut log.open(&world).await.unwrap()).await;
    assert_eq!(incarnation(&world).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_may_lack_a_delete_is_neither_opened_nor_dropped_if_its_log_was_trimmed() {
    let (world, log) = crashed(Duration::ZERO).await;
    world.env.sleep(RETENTION).await;
    world.log.state.lock().is_trimmed = true;
    world.log.state.lock().intact_from = Offset(2);
    let opened = log.open(&world).await.err();
    assert!(matches!(&opened, Some(Error::Corrupt(why)) if why.contains("no longer covers")));
    assert_eq!(world.client.describe(&world.partition).await.unwrap().durable, 2);
}

#[tokio::test(start_paused = true)]
async fn a_replay_that_outlasts_the_logs_deletes_stops() {
    let (world, log) = crashed(Duration::ZERO).await;
    let opened = log.with_delay(RETENTION * 2 / 5).open(&world).await.err();
    assert!(matches!(&opened, Some(Error::Corrupt(why)) if why.contains("delete.retention.ms")));
}

#[tokio::test(start_paused = true)]
async fn so_does_one_under_which_log_compaction_is_turned_on() {
    let world = World::new().await;
    let log = SilentLog::new(&world);
    world.log.state.lock().keeps_deletes = true;
    crash(&world, &log, Duration::ZERO).await;
    let slow_log = SilentLog { read_delay: RETENTION * 2, ..log.clone() };
    let compact = async || {
        world.log.state.lock().keeps_deletes = false;
        world.env.sleep(RETENTION).await;
        log.forget(&[0, 2]);
    };
    assert!(world.race(slow_log.open(&world), RETENTION / 2, compact).await.is_err());
    assert_right(&mut log.open(&world).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_retention_that_has_stopped_a_replay_counts_after_it_is_raised_again() {
    let (world, log) = crashed(Duration::ZERO).await;
    let slow_log = SilentLog { read_delay: RETENTION / 10, ..log.clone() };
    let lower = async || {
        *log.retention.lock() = RETENTION / 100;
        world.env.sleep(RETENTION / 50).await;
        log.forget(&[0, 2]);
    };
    assert!(world.race(slow_log.open(&world), RETENTION / 20, lower).await.is_err());
    *log.retention.lock() = RETENTION;
    assert_right(&mut log.open(&world).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_has_stopped_an_open() {
    for saved_retention in [Some(RETENTION), None] {
        let (world, log) = crashed(Duration::ZERO).await;
        log.checkpoints.lock().iter_mut().for_each(|it| it.delete_retention = saved_retention);
        world.log.state.lock().is_trimmed = true;
        world.log.state.lock().intact_from = Offset(2);
        *log.retention.lock() = RETENTION / 100;
        world.env.sleep(RETENTION / 50).await;
        log.forget(&[2]);
        assert!(log.open(&world).await.is_err());
        *log.retention.lock() = RETENTION;
        world.log.state.lock().keeps_deletes = saved_retention.is_none();
        let opened = log.open(&world).await.err();
        assert!(matches!(&opened, Some(Error::Corrupt(why)) if why.contains("--keep-rows")));
    }
}

#[tokio::test(start_paused = true)]
async fn log_compaction_that_has_stopped_a_replay_counts_after_it_is_turned_off_again() {
    let world = World::new().await;
    let log = SilentLog::new(&world);
    world.log.state.lock().keeps_deletes = true;
    crash(&world, &log, Duration::ZERO).await;
    let slow_log = SilentLog { read_delay: RETENTION * 2, ..log.clone() };
    let compact = async || {
        world.log.state.lock().keeps_deletes = false;
        world.env.sleep(RETENTION).await;
        log.forget(&[0, 2]);
    };
    assert!(world.race(slow_log.open(&world), RETENTION / 2, compact).await.is_err());
    world.log.state.lock().keeps_deletes = true;
    assert_right(&mut log.open(&world).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_zombie_that_finds_the_new_owners_checkpoint_drops_nothing() {
    let (world, log) = crashed(Duration::ZERO).await;
    let take_over = async || {
        log.open(&world).await.unwrap().flush().await.unwrap();
        log.open(&world).await.unwrap();
        log.checkpoints.lock().retain(|saved| saved.offset == Offset(3));
    };
    let zombie = world.race(log.with_delay(60 * SLOW).open(&world), 5 * SLOW, take_over).await;
    assert!(matches!(zombie, Err(Error::Fenced(_))));
    assert_eq!(world.client.describe(&world.partition).await.unwrap().durable, 3);
}

#[tokio::test(start_paused = true)]
async fn a_zombie_that_found_the_store_empty_long_ago_does_not_vouch_for_it() {
    let world = World::new().await;
    let log = SilentLog::new(&world);
    let take_over = async || {
        assert!(world.client.describe(&world.partition).await.unwrap().owned);
        crash(&world, &log, Duration::ZERO).await;
    };
    // It is frozen once before it opens the store, and once after.
    let zombie = SilentLog { settings_delay: RETENTION, ..log.clone() };
    _ = world.race(zombie.open(&world), RETENTION + SLOW, take_over).await;
    log.forget(&[0, 2]);
    assert_right(&mut log.open(&world).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn verify_calls_a_row_without_a_record_wrong_only_while_the_log_has_all_later_deletes() {
    let (world, log) = crashed(Duration::ZERO).await;
    let verify = async || world.client.verify(&world.partition, &log, 1).await;
    log.forget(&[0]);
    assert!(!verify().await.unwrap().compared, "the delete has replaced it");
    log.forget(&[2]);
    assert!(matches!(verify().await, Err(Error::Corrupt(_))), "it is too early for that");
    world.env.sleep(RETENTION).await;
    assert!(!verify().await.unwrap().compared);
}

/// A changelog of Kafka Streams that starts at offset 1, until its record there has been read.
struct TrimmedLog {
    log: Log,
    start: Mutex<Offset>,
}

#[async_trait]
impl Changelog for TrimmedLog {
    async fn fence(&self, task: &TaskId, stores: &[Name]) -> Result<Ownership, LogError> {
        self.log.fence(task, stores).await
    }

    async fn extent(&self, partition: &PartitionId) -> Result<Extent, LogError> {
        let (extent, start) = (self.log.extent(partition).await?, *self.start.lock());
        Ok(Extent { intact_from: start, replay_from: Some(start), ..extent })
    }

    async fn read(
        &self,
        partition: &PartitionId,
        from: Offset,
        until: Offset,
        max_bytes: usize,
    ) -> Result<Segment, LogError> {
        *self.start.lock() = Offset(2);
        self.log.read(partition, from, until, max_bytes).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_drops_nothing_if_the_log_is_trimmed_while_its_coverage_is_checked() {
    let (world, log) = crashed(Duration::ZERO).await;
    log.open(&world).await.unwrap().flush().await.unwrap();
    let log = TrimmedLog { log: log.log, start: Mutex::new(Offset(1)) };
    let rebuild = async || world.client.rebuild(&world.partition, &log, None, None).await;
    assert!(matches!(rebuild().await, Err(Error::Retry(_))));
    assert!(
        matches!(rebuild().await, Err(Error::Invalid(why)) if why.contains("no longer covers"))
    );
    assert_eq!(incarnation(&world).await, 1);
}

/// Its producer is of no more use, so it can only import. A rebuild on Kafka leaves a checkpoint, as `keep_rows` does.
#[tokio::test(start_paused = true)]
async fn an_idle_owner_imports_its_last_commit_only_while_no_delete_can_be_forgotten() {
    for (away, catches_up) in [(RETENTION / 10, true), (RETENTION * 2, false)] {
        let world = World::new().await;
        let log = SilentLog::new(&world);
        let mut task = log.open(&world).await.unwrap();
        commit_a_row(&mut task).await;
        task.flush().await.unwrap();
        world.client.rebuild(&world.partition, &log, None, None).await.unwrap();
        world.client.keep_rows(&world.partition, &log).await.unwrap();
        world.log.state.lock().goes_away_at_confirm = true;
        commit_a_row(&mut task).await;
        world.env.sleep(away).await;
        assert!(std::mem::take(&mut world.log.state.lock().is_away));
        world.env.sleep(100 * SLOW).await;
        let durable = world.client.describe(&world.partition).await.unwrap().durable;
        assert_eq!(durable, 1 + u64::from(catches_up));
    }
}

/// A backup from that offset would pass for one that has every delete until now.
#[tokio::test(start_paused = true)]
async fn no_checkpoint_is_renewed_for_the_end_that_a_deposed_leader_gives() {
    let world = World::new().await;
    let log = SilentLog::new(&world);
    let mut task = log.open(&world).await.unwrap();
    *log.old_end.lock() = Some(Offset::ZERO);
    commit_a_row(&mut task).await;
    world.env.sleep(RETENTION).await;
    assert_eq!(log.checkpoints.lock().last().unwrap().offset, Offset(1));
}
