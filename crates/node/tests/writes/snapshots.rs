//! Snapshots, and partitions without a log.

use std::sync::Arc;
use std::time::Duration;

use tidemark_env::Env;
use tidemark_protocol::wire::open::{Proof, Start};
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{MAX_SNAPSHOTS, Reason, Record, RecordsBuilder, Refusal, Timestamp};
use tidemark_storage::{Cloud, Storage};

use crate::{Rig, SlowManifests, keys, partition, reason, segment};

pub(super) const EMPTY: Start = Start::Empty(wire::Done {});

/// An owner without a log, which counts its own offsets.
pub(super) struct Owner<'a> {
    rig: &'a Rig,
    pub opened: wire::Description,
    pub end: u64,
    last_snapshot: u64,
}

impl Rig {
    pub(super) async fn with_slow_manifests() -> Self {
        let env = Env::seeded(1);
        let bucket = Arc::new(SlowManifests(env.clone(), Cloud::in_memory(env.clone())));
        Self::start(env.clone(), Storage::new(env, bucket)).await
    }

    pub(super) async fn open_at(
        &self,
        start: Start,
        retention_ms: u64,
    ) -> Result<Owner<'_>, Refusal> {
        self.open_as(start, wire::Settings { retention_ms, ..Default::default() }).await
    }

    pub(super) async fn open_as(
        &self,
        start: Start,
        settings: wire::Settings,
    ) -> Result<Owner<'_>, Refusal> {
        let open = wire::Open {
            partition: partition(),
            settings: Some(wire::Settings { without_log: true, ..settings }),
            proof: Some(Proof::AfterEpoch(self.describe().await?.epoch)),
            start: Some(start),
            ..Default::default()
        };
        let opened = self.description(request::Body::Open(open)).await?;
        Ok(Owner { rig: self, end: opened.applied, last_snapshot: opened.last_snapshot, opened })
    }

    pub(super) async fn update(&self, update: wire::UpdateSnapshots) -> Option<Reason> {
        let update = wire::UpdateSnapshots { partition: partition(), ..update };
        reason(self.call(request::Body::UpdateSnapshots(update)).await)
    }

    pub(super) async fn release(&self, id: u64, flush: bool) {
        let update = wire::UpdateSnapshots { release: vec![id], flush, ..Default::default() };
        assert_eq!(self.update(update).await, None);
    }

    pub(super) async fn stored_snapshots(&self) -> Vec<wire::Snapshot> {
        let peek = wire::Peek { partition: partition(), snapshots: true };
        self.description(request::Body::Peek(peek)).await.unwrap().snapshots
    }

    pub(super) async fn stored_ids(&self) -> Vec<u64> {
        self.stored_snapshots().await.iter().map(|snapshot| snapshot.id).collect()
    }

    /// Its keys, joined. 0 names no snapshot.
    pub(super) async fn keys_at(&self, snapshot: u64) -> Result<String, Reason> {
        let answer = self.read("", wire::StoreRead { snapshot, ..Default::default() }).await;
        answer.map(|answer| keys(&answer).concat()).map_err(|refusal| refusal.reason())
    }

    pub(super) async fn file_paths(&self) -> Vec<String> {
        self.storage.list("files").await.unwrap().into_iter().map(|file| file.path).collect()
    }

    pub(super) async fn sleep(&self, seconds: u64) {
        self.env.sleep(Duration::from_secs(seconds)).await;
    }
}

impl Owner<'_> {
    /// A segment with each letter of `keys` as a key. A capital deletes its letter.
    pub(super) fn segment(&mut self, keys: &str, time: u64, snapshot: u64) -> wire::Append {
        let mut records = RecordsBuilder::default();
        for letter in keys.bytes() {
            let (key, value) = (&[letter.to_ascii_lowercase()], letter.is_ascii_lowercase());
            let value = value.then_some(&b"value"[..]);
            records.push(Record { key, value, timestamp: Timestamp(time) }).unwrap();
        }
        let (records, start, previous_snapshot) = (records.finish(), self.end, self.last_snapshot);
        self.end += keys.len() as u64;
        self.last_snapshot = if snapshot == 0 { previous_snapshot } else { snapshot };
        let (checksum, records) = (records.checksum(), records.bytes().clone());
        let empty = segment(self.opened.epoch, start, self.end, &[], 0);
        wire::Append { records, checksum, snapshot, previous_snapshot, ..empty }
    }

    pub(super) async fn write(&mut self, keys: &str, time: u64, snapshot: u64) {
        let append = self.segment(keys, time, snapshot);
        assert_eq!(self.rig.append(append).await, None);
    }

    /// Waits until the snapshot is durable.
    pub(super) async fn snapshot(&mut self, keys: &str, time: u64, id: u64) {
        self.write(keys, time, 0).await;
        self.write("", time, id).await;
    }

    pub(super) async fn keys(&self) -> Result<String, Reason> {
        let incarnation = self.opened.incarnation;
        let answer = self.rig.read("", wire::StoreRead { incarnation, ..Default::default() }).await;
        answer.map(|answer| keys(&answer).concat()).map_err(|refusal| refusal.reason())
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_ends_with_its_segment_though_later_ones_are_applied_before_its_flush() {
    let rig = Rig::with_slow_manifests().await;
    let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
    for (keys, id) in [("a", 1), ("b", 0), ("c", 2), ("Ad", 3), ("e", 0)] {
        owner.write(keys, 1, id).await;
    }
    assert_eq!(rig.keys_at(2).await, Err(Reason::Unavailable));
    rig.sleep(5).await;
    let found = [rig.keys_at(1).await, rig.keys_at(2).await, rig.keys_at(3).await];
    assert_eq!(found.map(Result::unwrap), ["a", "abc", "bcd"]);
    let now = rig.describe().await.unwrap();
    assert_eq!((now.durable, now.applied, now.last_snapshot), (5, 6, 3));
}

#[tokio::test(start_paused = true)]
async fn a_watch_ends_as_soon_as_a_snapshot_is_durable() {
    let rig = Rig::with_slow_manifests().await;
    let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
    owner.write("a", 1, 7).await;
    let (began, epoch) = (rig.env.now(), owner.opened.epoch);
    let watch = wire::Watch {
        partition: partition(),
        epoch,
        applied: 1,
        floor: u64::MAX,
        wait_ms: 30_000,
        last_snapshot: Some(0),
        ..Default::default()
    };
    let Ok(reply::Body::Progress(progress)) = rig.call(request::Body::Watch(watch)).await else {
        panic!()
    };
    // One bundle allows the partition's first object, and the next has the snapshot.
    assert_eq!((progress.last_snapshot, (rig.env.now() - began).as_secs()), (7, 2));
}

#[tokio::test(start_paused = true)]
async fn snapshots_in_a_row_do_not_wait_for_the_nodes_usual_pace() {
    let rig = Rig::with_pieces().await;
    let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
    rig.sleep(5).await;
    let began = rig.env.now();
    for id in 1..=100 {
        owner.snapshot("a", 1, id).await;
    }
    let took = rig.env.now() - began;
    assert!(took.as_secs() <= 10, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn an_open_at_a_snapshot_discards_later_rows_and_keeps_every_snapshot() {
    let rig = Rig::new().await;
    let mut old = rig.open_at(EMPTY, 0).await.unwrap();
    old.snapshot("ab", 10, 1).await;
    old.snapshot("Ac", 20, 2).await;
    assert_eq!(old.keys().await.unwrap(), "bc");
    old.write("d", 30, 0).await;

    let new = rig.open_at(Start::Snapshot(1), 0).await.unwrap();
    let opened = &new.opened;
    assert_eq!((opened.durable, opened.stream_time_ms, opened.opened_at_snapshot), (5, 10, 1));
    assert_eq!((new.keys().await.unwrap(), old.keys().await), ("ab".into(), Err(Reason::Fenced)));
    assert_eq!(rig.append(old.segment("e", 30, 3)).await, Some(Reason::Fenced));
    assert_eq!(rig.open_at(EMPTY, 0).await.unwrap().keys().await.unwrap(), "");
    let rig = rig.crash().await;
    assert_eq!(rig.open_at(Start::Snapshot(2), 0).await.unwrap().keys().await.unwrap(), "bc");
}

#[tokio::test(start_paused = true)]
async fn an_open_at_an_unknown_or_released_snapshot_is_refused_and_fences_nobody() {
    let rig = Rig::new().await;
    let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
    owner.snapshot("a", 1, 1).await;
    rig.release(1, false).await;
    for (id, why) in
        [(0, Reason::Invalid), (1, Reason::UnknownSnapshot), (2, Reason::UnknownSnapshot)]
    {
        assert_eq!(reason(rig.open_at(Start::Snapshot(id), 0).await), Some(why));
    }
    owner.snapshot("b", 1, 3).await;
    assert_eq!(owner.keys().await.unwrap(), "ab");
}

#[tokio::test(start_paused = true)]
async fn a_longer_retention_brings_back_no_row_that_has_expired_in_the_snapshot() {
    let rig = Rig::new().await;
    let mut owner = rig.open_at(EMPTY, 100).await.unwrap();
    owner.write("a", 10, 0).await;
    owner.snapshot("b", 11, 1).await;
    owner.snapshot("c", 110, 2).await;
    let mut owner = rig.open_at(Start::Snapshot(2), 0).await.unwrap();
    owner.snapshot("d", 9000, 3).await;
    assert_eq!(owner.keys().await.unwrap(), "bcd");
    let keys_at = async |id, retention_ms| {
        rig.open_at(Start::Snapshot(id), retention_ms).await.unwrap().keys().await.unwrap()
    };
    assert_eq!(
        [keys_at(3, 99_999).await, keys_at(3, 5).await, keys_at(1, 0).await],
        ["bcd", "d", "ab"]
    );
}

#[tokio::test(start_paused = true)]
async fn without_a_log_external_readers_get_the_last_complete_snapshot() {
    let rig = Rig::new().await;
    let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
    for (keys, id) in [("a", 1), ("b", 2), ("c", 3)] {
        owner.snapshot(keys, 1, id).await;
    }
    assert_eq!(rig.keys_at(0).await, Err(Reason::Behind));
    let update =
        wire::UpdateSnapshots { complete: vec![2, 1, 99], flush: true, ..Default::default() };
    assert_eq!(rig.update(update).await, None);
    assert_eq!(
        (rig.keys_at(0).await.unwrap(), rig.read_at(0).await.unwrap().snapshot),
        ("ab".into(), 2)
    );
    rig.release(2, true).await;
    assert_eq!(rig.keys_at(0).await.unwrap(), "a");
}

#[tokio::test(start_paused = true)]
async fn a_release_goes_with_the_next_flush_or_within_a_minute() {
    let rig = Rig::with_slow_manifests().await;
    let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
    owner.snapshot("a", 1, 1).await;
    rig.release(1, false).await;
    rig.sleep(10).await;
    assert_eq!(rig.stored_ids().await, [1]);
    owner.snapshot("b", 1, 2).await;
    assert_eq!(rig.stored_ids().await, [2]);

    let manifest = rig.manifest().await;
    rig.release(1, true).await;
    rig.sleep(120).await;
    assert_eq!(rig.manifest().await, manifest, "it was written for nothing");
    rig.release(2, false).await;
    rig.sleep(60).await;
    assert_eq!(rig.stored_ids().await, [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_its_request_does_not_take_a_released_snapshot_again() {
    let rig = Rig::new().await;
    let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
    owner.write("a", 1, 0).await;
    let (first, second) = (owner.segment("", 1, 1), owner.segment("", 1, 2));
    for (append, id) in [(&first, 1), (&second, 2)] {
        assert_eq!(rig.append(append.clone()).await, None);
        rig.release(id, true).await;
    }
    assert_eq!([rig.append(first).await, rig.append(second).await], [Some(Reason::Fenced), None]);
    assert_eq!(rig.stored_ids().await, [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn an_id_that_is_in_use_and_a_snapshot_beyond_the_limit_are_refused() {
    let rig = Rig::new().await;
    let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
    let refusal = async |owner: &Owner<'_>, snapshot| {
        let empty = segment(owner.opened.epoch, owner.end, owner.end, &[], 0);
        rig.append(wire::Append { snapshot, previous_snapshot: owner.last_snapshot, ..empty }).await
    };
    for id in 1..=MAX_SNAPSHOTS as u64 {
        if id == 3 {
            assert_eq!(
                [refusal(&owner, 1).await, refusal(&owner, 2).await],
                [Some(Reason::Invalid); 2]
            );
        }
        owner.write("", 1, id).await;
    }
    assert_eq!(refusal(&owner, 9999).await, Some(Reason::Invalid));
    rig.release(1, true).await;
    assert_eq!(refusal(&owner, 9999).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_snapshots_files_outlive_a_drop_and_a_restart_and_go_with_its_release() {
    let rig = Rig::new().await;
    let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
    owner.snapshot("ab", 1, 1).await;
    let (incarnation, files) = (owner.opened.incarnation, rig.file_paths().await);
    assert_eq!(rig.stored_snapshots().await[0].own_bytes, 0);
    rig.drop_store(incarnation).await;
    let rig = rig.crash().await;
    rig.sleep(3600).await;
    let listed = rig.stored_snapshots().await.remove(0);
    assert!(listed.own_bytes > 0 && listed.own_bytes == listed.stored_bytes);
    assert_eq!((rig.file_paths().await, rig.keys_at(1).await.unwrap()), (files, "ab".into()));
    rig.release(1, true).await;
    rig.sleep(600).await;
    assert_eq!(
        (rig.file_paths().await, rig.keys_at(1).await),
        (vec![], Err(Reason::UnknownSnapshot))
    );
}

#[tokio::test(start_paused = true)]
async fn a_missing_file_of_a_snapshot_is_named_by_verify_a_read_and_an_open() {
    let rig = Rig::new().await;
    rig.open_at(EMPTY, 0).await.unwrap().snapshot("ab", 1, 1).await;
    let files = rig.file_paths().await;
    rig.open_at(EMPTY, 0).await.unwrap();
    rig.storage.delete(&files).await.unwrap();
    let rig = rig.crash().await;
    let verify = request::Body::Verify(wire::Verify { partition: partition(), cache_only: false });
    let refusal = rig.call(verify).await.unwrap_err();
    assert!(refusal.message.contains("Snapshot 0000000000000001 needs it"), "{refusal}");
    let report = rig.call(request::Body::Report(wire::Report::default())).await;
    let Ok(reply::Body::Report(report)) = report else { panic!("{report:?}") };
    assert_eq!(report.corrupt_snapshots[&files[0]], "0000000000000001");
    let read =
        rig.read("", wire::StoreRead { snapshot: 1, ..Default::default() }).await.unwrap_err();
    for refusal in [refusal, read, rig.open_at(Start::Snapshot(1), 0).await.err().unwrap()] {
        assert!(
            refusal.reason() == Reason::Corrupt && refusal.message.contains(&files[0]),
            "{refusal}"
        );
    }
    assert_eq!(rig.open_at(EMPTY, 0).await.unwrap().keys().await.unwrap(), "");
}

#[tokio::test(start_paused = true)]
async fn a_partition_without_a_log_refuses_a_log_an_import_and_a_drop_for_a_replay() {
    let rig = Rig::new().await;
    let wire::Description { epoch, incarnation, .. } = rig.open_at(EMPTY, 0).await.unwrap().opened;
    for proof in [Proof::AfterEpoch(epoch), Proof::LogEpoch(9), Proof::Import(wire::Done {})] {
        let open = wire::Open { partition: partition(), proof: Some(proof), ..Default::default() };
        let refusal = rig.call(request::Body::Open(open)).await.unwrap_err();
        assert_eq!(refusal.reason(), Reason::Mismatch);
        assert!(refusal.message.starts_with("job/store/0: "), "{refusal}");
    }
    let drop = wire::DropStore {
        partition: partition(),
        incarnation,
        log_start: Some(0),
        ..Default::default()
    };
    assert_eq!(reason(rig.call(request::Body::DropStore(drop)).await), Some(Reason::Mismatch));
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_of_a_partition_with_a_log_is_not_for_an_owner_to_open_or_release() {
    let rig = Rig::new().await;
    let opened = rig.open(1, 2).await;
    let take =
        |end, snapshot| wire::Append { snapshot, ..segment(opened.epoch, 0, end, &["a"], 1) };
    assert_eq!(rig.append(take(1, 1)).await, Some(Reason::Invalid), "it is half replayed");
    assert_eq!(rig.append(take(2, 1)).await, None);
    rig.sleep(1).await;
    let release =
        wire::UpdateSnapshots { release: vec![1], only_without_log: true, ..Default::default() };
    assert_eq!(rig.update(release.clone()).await, Some(Reason::Denied));
    let as_admin =
        wire::UpdateSnapshots { partition: partition(), only_without_log: false, ..release };
    let relay = wire::Relay {
        body: Some(wire::relay::Body::UpdateSnapshots(as_admin)),
        is_passed_on: true,
    };
    assert_eq!(reason(rig.call(request::Body::Relay(relay.into())).await), Some(Reason::Denied));
    assert_eq!(reason(rig.open_at(EMPTY, 0).await), Some(Reason::Mismatch));
    rig.drop_store(opened.incarnation).await;
    assert_eq!(reason(rig.open_at(Start::Snapshot(1), 0).await), Some(Reason::Mismatch));
    assert_eq!(rig.keys_at(1).await.unwrap(), "a");
}

#[tokio::test(start_paused = true)]
async fn external_readers_get_no_snapshot_of_a_dropped_store_unless_it_is_opened_there() {
    let rig = Rig::new().await;
    let mut dropped = rig.open_at(EMPTY, 0).await.unwrap();
    dropped.snapshot("abc", 1, 1).await;
    rig.mark_complete(1).await;
    rig.drop_store(dropped.opened.incarnation).await;
    for (start, keys) in [(EMPTY, Err(Reason::Behind)), (Start::Snapshot(1), Ok("abc".into()))] {
        let mut owner = rig.open_at(start, 0).await.unwrap();
        owner.write("d", 1, 0).await;
        let commit = owner.end;
        // Enough to pass the dropped store's offset, even if the new one began at 0.
        owner.snapshot("efg", 1, 100 + commit).await;
        assert_eq!(reason(rig.read_at(commit).await), Some(Reason::Behind));
        assert_eq!(rig.keys_at(0).await, keys);
    }
    rig.open_at(EMPTY, 0).await.unwrap().snapshot("", 1, 2).await;
    rig.open_at(Start::Snapshot(2), 0).await.unwrap();
    assert_eq!(rig.keys_at(0).await, Ok("abc".into()));
    rig.mark_complete(2).await;
    assert_eq!(rig.keys_at(0).await, Ok("".into()));
}

#[tokio::test(start_paused = true)]
async fn snapshots_that_come_faster_than_their_flushes_are_held_up_and_not_refused_for_good() {
    let rig = Rig::with_slow_manifests().await;
    let (mut owner, mut id) = (rig.open_at(EMPTY, 0).await.unwrap(), 0);
    let refusal = loop {
        id += 1;
        if let Some(refusal) = rig.append(owner.segment("a", 1, id)).await {
            break refusal;
        }
    };
    assert_eq!((refusal, id), (Reason::Busy, 33));
}
