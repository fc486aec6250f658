//! Objects that an earlier version wrote must stay readable. A new format gets a folder of its own
//! under `fixtures`; the old ones are never changed.

use std::path::Path;

use tidemark_protocol::{
    ChangelogId, Direction, Epoch, Incarnation, KeyRange, LogEpoch, Offset, Prefix, Settings,
    Timestamp,
};
use tidemark_tree::{Config, PartitionMeta};

use crate::world::{MANIFEST, World, all_rows, key};

fn head() -> PartitionMeta {
    PartitionMeta {
        store_id: 7,
        incarnation: Incarnation(2),
        dropped: false,
        epoch: Epoch(3),
        log_epoch: Some(LogEpoch(4)),
        owned: true,
        changelog: ChangelogId::new(b"log").unwrap(),
        settings: Settings { retention_ms: 280, prefix: Prefix::Bytes(7) },
        offset: Offset(500),
        stream_time: Timestamp(300),
        ready_at: Offset(6),
        ceiling: None,
    }
}

/// Row `n` is written at time `n`, and every tenth is deleted by a second run.
fn row(number: u64) -> (Vec<u8>, Vec<u8>) {
    let repeats = if number < 150 { 5 } else { 1 };
    (
        key(number * 16).into(),
        number.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes().repeat(repeats),
    )
}

#[tokio::test(start_paused = true)]
async fn objects_of_format_1_can_be_read() {
    let world = World::new(1);
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/1");
    for entry in folder.read_dir().unwrap().map(Result::unwrap) {
        let path = match entry.file_name().to_str().unwrap() {
            "manifest" => MANIFEST.into(),
            name => format!("files/b4f/job/store/1/{name}"),
        };
        world.write(&path, std::fs::read(entry.path()).unwrap()).await;
    }
    let view = world.node(&Config::default(), None).refresh().await;
    assert_eq!((view.meta(), view.runs()), (&head(), 2));
    assert_eq!(view.verify().await.map(|it| it.files), Ok(world.files().await.len() as u64));

    let rows = all_rows(&view).await.unwrap();
    let read = rows.iter().map(|row| (row.written.0, (row.key.to_vec(), row.value.to_vec())));
    assert!(
        read.eq((21..300).filter(|number| number % 10 > 0).map(|number| (number, row(number))))
    );
    assert_eq!(view.get(&rows[99].key).await.unwrap().as_ref(), Some(&rows[99]));
    let range = KeyRange::prefix(&rows[99].key[..7]);
    assert_eq!(view.page(&range, Direction::Reverse, 99, 9999).await.unwrap().rows.len(), 14);
}
