//! The largest input that is allowed, and input that is not.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use tidemark_client::{
    Answer, Client, Config, Direction, Error, Offset, Query, Range, ReadBatch, Store, StoreSpec,
    Timestamp,
};
use tidemark_protocol::{MAX_KEY_BYTES, MAX_READS_PER_REQUEST, MAX_VALUE_BYTES, Name};

use crate::{JOB, World, partition, reader, task_id};

const STORE: Store = Store(0);
const NOW: Timestamp = Timestamp::ZERO;

/// Bytes that do not compress.
fn noise(seed: u32, len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed.into()).fill(&mut bytes);
    bytes.into()
}

#[tokio::test]
async fn the_largest_rows_come_back_by_every_kind_of_read() {
    let world = World::start(1, "").await;
    let client = Client::new(world.config());
    let mut task = world.open(&client, &[StoreSpec::new("large")]).await;
    let keys: Vec<Bytes> = (0..3).map(|byte| vec![byte; MAX_KEY_BYTES].into()).collect();
    let values: Vec<_> = (0..3).map(|seed| noise(seed, MAX_VALUE_BYTES)).collect();
    for (key, value) in keys.iter().zip(&values) {
        task.put(STORE, key, value, NOW).unwrap();
    }
    task.commit(1).await.unwrap();
    let mut task = world.open(&client, &[StoreSpec::new("large")]).await;
    task.flush().await.unwrap();
    let queries: Vec<_> = keys.iter().map(|key| Query::Get(STORE, key.clone())).collect();
    let expected = values.iter().map(|value| Answer::Get(Some(value.clone())));
    assert!(task.read(&queries).await.unwrap().into_iter().eq(expected));
    let rows = task.range(STORE, Range::all().reverse()).await.unwrap();
    assert!(rows.iter().rev().map(|row| &row.value).eq(&values));

    let reader = reader(&client, "large", task.offsets(STORE).committed);
    assert!(reader.multi_get(&keys).await.unwrap().value.iter().flatten().eq(&values));
    // A scan stays at its offset, whatever is committed while it runs.
    let scan = reader.scan(Range::all()).await.unwrap();
    task.delete(STORE, &keys[2], NOW).unwrap();
    task.commit(2).await.unwrap();
    task.flush().await.unwrap();
    let rows: Vec<_> = scan.value.try_collect().await.unwrap();
    assert!(rows.iter().map(|row| &row.value).eq(&values));
}

/// The second is in memory, so it has filled the reply by the time that the first is read.
#[tokio::test]
async fn two_of_the_largest_rows_never_share_a_reply() {
    let world = World::start(1, "--cache-dir {dir} --cache-size 1GiB --flush-age 1h").await;
    let client = Client::new(world.config());
    let mut task = world.open(&client, &[StoreSpec::new("large")]).await;
    let keys = ["flushed", "unflushed"].map(Bytes::from);
    let values = [0, 1].map(|seed| noise(seed, MAX_VALUE_BYTES));
    task.put(STORE, &keys[0], &values[0], NOW).unwrap();
    task.commit(1).await.unwrap();
    task.flush().await.unwrap();
    task.put(STORE, &keys[1], &values[1], NOW).unwrap();
    task.commit(2).await.unwrap();
    let reader = reader(&client, "large", task.offsets(STORE).committed);
    assert!(reader.multi_get(&keys).await.unwrap().value.iter().flatten().eq(&values));
}

/// Empty results let the waves grow, and each range then holds a block of every run.
#[tokio::test]
async fn one_read_of_many_ranges_keeps_a_node_within_its_memory() {
    let world = World::start(1, "--memory 128MiB --cache-dir {dir} --cache-size 1GiB").await;
    let client = Client::new(Config { cache_bytes: 0, ..world.config() });
    let mut task = world.open(&client, &[StoreSpec::new("rows")]).await;
    for run in 0..5 {
        for number in (0..200_000_u32).step_by(4_usize.pow(run)) {
            let key = [number, run].map(u32::to_be_bytes).concat();
            task.put(STORE, &key, &noise(number, 200), NOW).unwrap();
        }
        task.commit(0).await.unwrap();
        task.flush().await.unwrap();
    }
    let mut task = world.open(&client, &[StoreSpec::new("rows")]).await;
    let mut batch = ReadBatch::default();
    for number in 0..MAX_READS_PER_REQUEST as u32 {
        match number.checked_sub(1344) {
            None => batch.get(STORE, &(u32::MAX - number).to_be_bytes()),
            Some(at) => {
                batch.range(STORE, (&(70 * at).to_be_bytes(), None), Direction::Forward, 70)
            }
        };
    }
    task.read_batch(&mut batch).await.unwrap();
    let peak_bytes = world.cluster.nodes[0].usage().peak_rss_bytes;
    assert!(peak_bytes <= 128 << 20, "the node took {} MiB", peak_bytes >> 20);
}

#[tokio::test]
async fn a_transaction_can_be_larger_than_the_tail_and_the_memory_of_the_node() {
    const ROWS: u32 = 48_000;
    let world = World::start(1, "--memory 128MiB").await;
    let client = Client::new(Config { tail_bytes: 1 << 20, ..world.config() });
    let mut task = world.open(&client, &[StoreSpec::new("bulk")]).await;
    for number in 0..ROWS {
        task.put(STORE, &number.to_be_bytes(), &noise(number, 4000), NOW).unwrap();
    }
    task.commit(1).await.unwrap();
    task.flush().await.unwrap();
    let check = async |number: u32, row: tidemark_client::Row| {
        assert!(row.key == number.to_be_bytes()[..] && row.value == noise(number, 4000));
        Ok(number + 1)
    };
    assert_eq!(task.scan(STORE, Range::all()).try_fold(0, check).await, Ok(ROWS));
    let numbers = 0..2 * MAX_READS_PER_REQUEST as u32;
    let query = |number: u32| Query::Get(STORE, number.to_be_bytes().to_vec().into());
    let answers = task.read(&numbers.clone().map(query).collect::<Vec<_>>()).await.unwrap();
    assert!(answers.into_iter().eq(numbers.map(|number| Answer::Get(Some(noise(number, 4000))))));
}

/// The rows are five times the node's memory. Half of them compress, so that neither the keys that
/// come first nor a block's size in its file tells how much a read will take.
#[tokio::test]
async fn reads_of_many_large_rows_keep_a_node_within_its_memory() {
    const ROWS: u32 = 80;
    const MEMORY_BYTES: u64 = 128 << 20;
    let mut world = World::start(1, "").await;
    let key = |number: u32| Bytes::from(number.to_be_bytes().to_vec());
    let value = |number: u32| match number % 2 {
        0 => noise(number, MAX_VALUE_BYTES),
        _ => vec![number as u8; MAX_VALUE_BYTES].into(),
    };
    let mut task = world.open(&Client::new(world.config()), &[StoreSpec::new("large")]).await;
    for number in 0..ROWS {
        task.put(STORE, &key(number), &value(number), NOW).unwrap();
        task.commit(1).await.unwrap();
    }
    task.flush().await.unwrap();
    world.cluster.nodes[0].kill().await;
    world.cluster.spec.node_args = vec![format!("--memory={MEMORY_BYTES}")];
    let node = world.cluster.add_node().await.unwrap();
    let client = Client::new(world.config());
    let mut task = world.open(&client, &[StoreSpec::new("large")]).await;

    let numbers = || (ROWS..ROWS + 320).chain(0..ROWS);
    let gets: Vec<_> = numbers().map(|number| Query::Get(STORE, key(number))).collect();
    let found = |number| Answer::Get((number < ROWS).then(|| value(number)));
    assert!(task.read(&gets).await.unwrap().into_iter().eq(numbers().map(found)));
    let range = |number| Query::Range(STORE, Range::prefix(&key(number)));
    let answers = task.read(&numbers().map(range).collect::<Vec<_>>()).await.unwrap();
    for (number, answer) in numbers().zip(answers) {
        let Answer::Range(rows) = answer else { panic!("a range has rows") };
        assert!(rows.iter().map(|row| row.1).eq((number < ROWS).then(|| value(number))));
    }
    let reader = reader(&client, "large", Offset::ZERO);
    let read = async |number| {
        assert!(reader.get(&key(number)).await.unwrap().value == Some(value(number)));
    };
    futures::future::join_all((0..ROWS).map(read)).await;
    let peak_bytes = node.usage().peak_rss_bytes;
    assert!(peak_bytes <= MEMORY_BYTES, "the node took {} MiB", peak_bytes >> 20);
}

#[track_caller]
fn assert_invalid<T>(outcome: Result<T, Error>) {
    assert!(matches!(outcome, Err(Error::Invalid(_))), "{:?}", outcome.err());
}

#[tokio::test]
async fn bad_input_gets_an_error_and_loses_nothing() {
    let world = World::start(1, "").await;
    let client = Client::new(world.config());
    let stores = [StoreSpec::new("store")];
    let open = async |stores: &[StoreSpec]| {
        client.open(task_id(), Arc::new(world.log.clone()), stores).await
    };
    let mut task = open(&stores).await.unwrap();
    task.put(STORE, b"key", b"value", NOW).unwrap();
    let too_long = vec![0; MAX_VALUE_BYTES + 1];
    assert_invalid(task.put(STORE, b"key", &too_long, NOW));
    assert_invalid(task.delete(STORE, &too_long[..=MAX_KEY_BYTES], NOW));
    assert_invalid(task.get(STORE, &too_long).await);
    assert_invalid(task.range(STORE, Range::prefix(&too_long)).await);
    assert_invalid(task.put(Store(1), b"key", b"value", NOW));
    assert_invalid(task.get(Store(1), b"key").await);
    assert_invalid(task.scan(Store(1), Range::all()).try_next().await);
    task.prefetch(&[Query::Get(Store(1), "key".into())]);
    assert_invalid(open(&[]).await);
    assert_invalid(open(&[StoreSpec::new("../up")]).await);
    assert_invalid(open(&[StoreSpec::new("twice"), StoreSpec::new("twice")]).await);
    assert_invalid(reader(&client, "unknown", Offset::ZERO).get(b"key").await);
    task.commit(1).await.unwrap();

    let too_fresh = client.reader(partition("store"), Offset(1000), Duration::from_millis(50));
    assert!(matches!(too_fresh.get(b"key").await, Err(Error::Retry(_))));
    let other_settings = [StoreSpec::new("store").retention(Duration::from_secs(1))];
    assert!(matches!(open(&other_settings).await, Err(Error::Corrupt(_))));
    assert_eq!(open(&stores).await.unwrap().get(STORE, b"key").await, Ok(Some("value".into())));
    world.log.delete(&Name::new(JOB).unwrap()).await.unwrap();
    assert!(matches!(open(&stores).await, Err(Error::Corrupt(_))), "it is another log");
}

#[tokio::test]
async fn dropping_a_store_fences_its_owner_and_the_next_one_replays_the_log() {
    let world = World::start(1, "").await;
    // An owner learns of a drop when it next needs a node.
    let client = Client::new(Config { cache_bytes: 0, ..world.config() });
    let mut task = world.open(&client, &[StoreSpec::new("store")]).await;
    task.put(STORE, b"key", b"value", NOW).unwrap();
    task.commit(1).await.unwrap();
    task.flush().await.unwrap();
    client.drop_store(&partition("store")).await.unwrap();
    assert!(matches!(task.get(STORE, b"key").await, Err(Error::Fenced(_))));
    assert_invalid(reader(&client, "store", Offset::ZERO).get(b"key").await);
    let mut task = world.open(&client, &[StoreSpec::new("store")]).await;
    assert_eq!(task.get(STORE, b"key").await, Ok(Some("value".into())));
}

#[tokio::test]
async fn an_owner_that_reads_from_its_cache_after_a_drop_is_fenced_when_it_next_writes() {
    let world = World::start(1, "").await;
    let client = Client::new(world.config());
    let mut task = world.open(&client, &[StoreSpec::new("store")]).await;
    task.put(STORE, b"key", b"value", NOW).unwrap();
    task.commit(1).await.unwrap();
    task.flush().await.unwrap();
    client.drop_store(&partition("store")).await.unwrap();
    assert_eq!(task.get(STORE, b"key").await, Ok(Some("value".into())));
    task.put(STORE, b"key", b"later", NOW).unwrap();
    let saved = async {
        task.commit(2).await?;
        task.flush().await
    };
    assert!(matches!(saved.await, Err(Error::Fenced(_))));
    assert!(matches!(task.get(STORE, b"key").await, Err(Error::Fenced(_))));
    assert_invalid(reader(&client, "store", Offset::ZERO).get(b"key").await);
    let mut task = world.open(&client, &[StoreSpec::new("store")]).await;
    assert_eq!(task.get(STORE, b"key").await, Ok(Some("later".into())));
}

#[tokio::test]
async fn a_task_reads_from_more_stores_than_one_request_may_name() {
    let world = World::start(1, "").await;
    let client = Client::new(Config { cache_bytes: 0, ..world.config() });
    let specs = Vec::from_iter((0..257).map(|store| StoreSpec::new(&format!("store-{store}"))));
    let mut task = world.open(&client, &specs).await;
    let queries = Vec::from_iter((0..specs.len()).map(|it| Query::Get(Store(it), "key".into())));
    assert_eq!(task.read(&queries).await.unwrap(), vec![Answer::Get(None); specs.len()]);
}

#[tokio::test]
async fn an_external_reader_gets_more_keys_than_fit_one_request_at_one_offset() {
    let world = World::start(1, "").await;
    let client = Client::new(world.config());
    let mut task = world.open(&client, &[StoreSpec::new("long")]).await;
    let keys = Vec::from_iter((0..MAX_READS_PER_REQUEST as u32).map(|seed| noise(seed, 4000)));
    let mut write = async |number: u64| {
        for key in [&keys[0], &keys[keys.len() - 1]] {
            task.put(STORE, key, &number.to_be_bytes(), NOW).unwrap();
        }
        task.commit(number).await.unwrap();
        task.offsets(STORE).committed
    };
    let reader = reader(&client, "long", write(0).await);
    let writes = async {
        for number in 1.. {
            write(number).await;
        }
    };
    let found = tokio::select! {
        found = reader.multi_get(&keys) => found.unwrap().value,
        () = writes => unreachable!("they have no end"),
    };
    assert_eq!((found.len(), found.iter().flatten().count()), (keys.len(), 2));
    assert_eq!(found.first(), found.last());
}
