//! `get` and `scan` of a whole store, whose rows are laid out as the Kafka Streams client does.

use serde_json::json;
use tidemark_client::{Changelog, Client, PartitionId, Store, Timestamp};
use tidemark_log::LogClient;
use tidemark_protocol::Settings;

use crate::{TIMEOUT, World};

/// 2027-01-15T08:00:00Z.
const NOW_MS: i64 = 1_800_000_000_000;
/// No open says that this store is of Kafka Streams. So it may be a Rust job's, whose values begin with a date.
const UNMARKED: &str = "unmarked";

/// Each row is a partition's number, a key, and a value that gets the timestamp `time_ms`.
async fn write(world: &World, store: &str, time_ms: i64, rows: &[(u32, &[u8], &[u8])]) {
    let client = Client::new(world.config());
    let log = LogClient::new([world.cluster.logs[0].address().to_string()]).with_timeout(TIMEOUT);
    for index in 0..3 {
        if store != UNMARKED {
            let partition = PartitionId::new("app", store, index).unwrap();
            let extent = log.extent(&partition).await.unwrap();
            client
                .import_with(&partition, Settings::default(), &extent, None, None, true)
                .await
                .unwrap();
        }
        let mut task = world.open(&client, "app", index, &[store]).await;
        for (_, key, value) in rows.iter().filter(|row| row.0 == index) {
            let value = [&time_ms.to_be_bytes(), *value].concat();
            task.put(Store(0), key, &value, Timestamp::ZERO).unwrap();
        }
        task.commit(1).await.unwrap();
        task.flush().await.unwrap();
    }
}

/// Each case is arguments, an exit code, and all the output of a success or a part of an error.
async fn check(world: &World, cases: &[(&str, i32, &str)]) {
    for &(args, code, text) in cases {
        let ran = world.run(args).await;
        let fits = if code == 0 { ran.out == text } else { ran.err.contains(text) };
        assert!(ran.code == code && fits, "{args}: {ran:?}");
    }
}

#[tokio::test]
async fn a_key_is_found_in_whichever_partitions_have_it_and_printed_without_its_timestamp() {
    let world = World::start(2, "").await;
    let count = &7i64.to_be_bytes();
    let rows: [(_, &[u8], &[u8]); _] =
        [(2, b"a", b"one"), (0, b"b", b"x"), (1, b"b", b"y"), (1, b"n", count)];
    write(&world, "cards", NOW_MS, &rows).await;
    write(&world, "odd.window.kv", NOW_MS, &rows).await;
    write(&world, "early", 5, &rows).await;
    write(&world, UNMARKED, NOW_MS, &rows).await;
    check(
        &world,
        &[
            ("get app/cards a", 0, "one\n"),
            ("get app/cards b", 0, "x\ny\n"),
            ("get app/cards n --value-serde long", 0, "7\n"),
            ("get app/cards a --value-serde long", 2, "a value has 3 bytes"),
            ("get app/cards/2 61 --hex", 0, "000001a3185c50006f6e65\n"),
            ("get app/cards/2 a --layout key-value --at-least 1", 0, "one\n"),
            ("get app/cards a --at-least 1", 2, "needs JOB/STORE/NUMBER"),
            ("get app/cards z", 3, "no such key in 3 partitions"),
            ("get app/card a", 3, "has no store card"),
            ("get app/odd.window a", 0, "one\n"),
            ("get app/early a", 0, "one\n"),
            ("get app/unmarked a", 2, "cannot tell which client"),
            ("get app/unmarked a --layout key-value", 0, "one\n"),
            ("scan app/cards --to c", 0, "b\tx\nb\ty\na\tone\n"),
            ("scan app/cards --limit 2", 0, "b\tx\nb\ty\n"),
        ],
    )
    .await;
    let row = world.json("get app/cards a").await;
    let offset = &world.json("get app/cards/2 a").await["offset"];
    assert_eq!(
        row,
        json!({"partition": 2, "offset": offset, "key": "a", "value": "one", "timestamp_ms": NOW_MS})
    );
    assert_eq!(world.json("scan app/cards --prefix a").await, row);
}

#[tokio::test]
async fn a_key_is_not_called_absent_if_its_serde_is_unknown_or_a_partition_is_missing() {
    let world = World::start(1, "").await;
    write(&world, "longs", NOW_MS, &[(1, &42i64.to_be_bytes(), b"v")]).await;
    write(&world, "json", NOW_MS, &[(1, b"\"a\"", b"v")]).await;
    write(&world, "avro", NOW_MS, &[(1, b"\0\0\0\0\x01\x02a", b"v")]).await;
    check(
        &world,
        &[
            ("get app/longs 42", 2, "--key-serde long"),
            ("get app/longs 42 --key-serde long", 0, "v\n"),
            ("get app/longs 43 --key-serde long", 3, "no such key"),
            ("scan app/longs --key-serde long", 0, "42\tv\n"),
            ("get app/json a", 2, "look like JSON"),
            ("get app/json \"a\"", 0, "v\n"),
            ("get app/avro a", 2, "--hex"),
            ("get app/avro 00000000010262 --hex", 3, "no such key"),
        ],
    )
    .await;
    world.run("drop app/longs/1 --yes").await.expect(0, "");
    check(
        &world,
        &[("get app/longs 42 --key-serde long", 1, "partition 1 was never opened or was dropped")],
    )
    .await;
}

#[tokio::test]
async fn windows_and_sessions_are_shown_by_their_keys_with_their_times() {
    let world = World::start(1, "").await;
    let [now, later] = [NOW_MS, NOW_MS + 1500].map(i64::to_be_bytes);
    let window = |prefix: &[u8], start: &[u8]| [prefix, b"\0\x01", start, &[0; 4]].concat();
    let [first, second, other] =
        [window(b"a", &now), window(b"a", &later), window(b"a\0\xff", &now)];
    let rows: [(_, &[u8], &[u8]); _] =
        [(1, &first, b"1"), (1, &second, b"2"), (1, &other, b"3"), (1, b"\0\0index", b"")];
    write(&world, "sums.window", NOW_MS, &rows).await;
    write(
        &world,
        "visits.session",
        NOW_MS,
        &[(0, &[&b"a\0\x01"[..], &later, &now].concat(), b"4")],
    )
    .await;
    let [now, later] = ["2027-01-15T08:00:00.000Z", "2027-01-15T08:00:01.500Z"];
    check(
        &world,
        &[
            ("get app/sums a", 0, &format!("{now}\t1\n{later}\t2\n")),
            ("get app/sums.window a\\x00", 0, &format!("{now}\t3\n")),
            ("get app/sums b --key-serde string", 3, "no such key"),
            ("scan app/sums", 0, &format!("a\t{now}\t1\na\t{later}\t2\na\\x00\t{now}\t3\n")),
            ("scan app/sums --prefix a\\x00", 0, &format!("a\\x00\t{now}\t3\n")),
            ("get app/visits a", 0, &format!("{now}\t{later}\t4\n")),
        ],
    )
    .await;
    write(&world, "sums", NOW_MS, &[(0, b"a", b"5")]).await;
    check(
        &world,
        &[
            ("get app/sums a", 2, "has both sums and sums.window"),
            ("get app/sums a --layout key-value", 0, "5\n"),
        ],
    )
    .await;
}
