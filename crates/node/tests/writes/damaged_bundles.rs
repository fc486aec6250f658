//! Bundles that have one copy corrupt or missing, or both.

use std::cell::Cell;

use tidemark_bundle::{Assessment, BundleId, assess};
use tidemark_cluster::stored_roster;
use tidemark_node::Config;
use tidemark_protocol::Reason;
use tidemark_protocol::wire::open::Start;
use tidemark_protocol::wire::{self, request::Body};
use tidemark_tree::lost_manifest;

use super::snapshots::EMPTY;
use crate::bucket::empty_storage;
use crate::{Rig, partition, reason, segment};

impl Rig {
    pub(super) async fn with_pieces() -> Self {
        let (env, storage) = empty_storage();
        Self::start_as(Config::new("node".into()), env, storage, None).await
    }

    /// Makes one more record durable.
    async fn save(&self, key: &str) {
        let wire::Description { epoch, durable, .. } = self.describe().await.unwrap();
        assert_eq!(self.append(segment(epoch, durable, durable + 1, &[key], 1)).await, None);
        self.open(durable + 2, durable + 1).await;
    }

    /// Its one row is in a piece, and it has nothing left to tidy up.
    async fn with_a_row() -> Self {
        let rig = Self::with_pieces().await;
        rig.open(1, 0).await;
        rig.save("a").await;
        rig.sleep(120).await;
        assert_eq!(rig.file_paths().await, [""; 0]);
        rig
    }

    /// Changes a byte of each bundle's first piece, and of its index.
    async fn damage_all(&self, copy: usize, is_deleted: bool) {
        for path in self.bundle_paths(copy).await {
            let mut bytes = self.storage.get(&path).await.unwrap().bytes.to_vec();
            bytes[0] ^= 1;
            *bytes.last_mut().unwrap() ^= 1;
            match is_deleted {
                true => self.storage.delete(&[path]).await.unwrap(),
                false => _ = self.storage.put(&path, bytes.into()).await.unwrap(),
            }
        }
    }

    async fn verify(&self) -> Option<Reason> {
        let verify = wire::Verify { partition: partition(), ..Default::default() };
        reason(self.call(Body::Verify(verify)).await)
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_without_a_log_goes_on_from_its_snapshot_though_a_copy_of_each_bundle_is_lost() {
    for (copy, is_deleted) in [(0, false), (0, true), (1, false), (1, true)] {
        let rig = Rig::with_pieces().await;
        let mut owner = rig.open_at(EMPTY, 0).await.unwrap();
        owner.snapshot("a", 1, 1).await;
        owner.snapshot("b", 1, 2).await;
        rig.release(1, true).await;
        rig.damage_all(copy, is_deleted).await;
        let rig = rig.crash().await;
        assert_eq!(rig.stored_ids().await, [2]);
        assert_eq!(rig.open_at(Start::Snapshot(2), 0).await.unwrap().keys().await.unwrap(), "ab");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_is_copied_as_documented_while_its_node_writes_has_all_earlier_rows() {
    const KEYS: &str = "abcdefghijklmnopqrstuvwxyz";
    for rig in [Rig::with_pieces().await, Rig::new().await] {
        let ((env, copy), saved) = (empty_storage(), Cell::new(0));
        rig.open(1, 0).await;
        let write = async {
            for key in KEYS.split_inclusive(|_| true) {
                rig.save(key).await;
                saved.set(saved.get() + 1);
                rig.sleep(4).await;
            }
        };
        let sync = async |folder, pause| {
            let paths = rig.storage.list(folder).await.unwrap().into_iter().map(|it| it.path);
            let paths = Vec::from_iter(paths);
            rig.sleep(pause).await;
            for path in paths.iter().filter(|it| !it.starts_with("cluster/")) {
                if let Ok(object) = rig.storage.get(path).await
                    && !path.starts_with("twins/")
                {
                    copy.put(path, object.bytes).await.unwrap();
                }
            }
        };
        let copy_all = async {
            rig.sleep(20).await;
            sync("", 50).await;
            let before = saved.get();
            sync("bundles", 5).await;
            sync("files", 4).await;
            before
        };
        let before = tokio::join!(write, copy_all).1;
        let keys = Rig::start(env, copy).await.keys_at(0).await.unwrap();
        assert!(KEYS.starts_with(&keys) && (before..KEYS.len()).contains(&keys.len()), "{keys}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_fault_loses_nothing_eleven_minutes_after_a_copy_has_gone() {
    for copy in 0..2 {
        let rig = Rig::with_a_row().await;
        rig.damage_all(copy, true).await;
        rig.sleep(11 * 60).await;
        rig.damage_all(1 - copy, true).await;
        assert_eq!(rig.crash().await.keys_at(0).await.as_deref(), Ok("a"));
    }
}

#[tokio::test(start_paused = true)]
async fn nor_half_a_minute_after_verify() {
    for (copy, is_deleted) in [(0, false), (0, true), (1, false), (1, true)] {
        let rig = Rig::with_a_row().await;
        rig.damage_all(copy, is_deleted).await;
        assert_eq!(rig.verify().await, None);
        rig.sleep(30).await;
        rig.damage_all(1 - copy, true).await;
        assert_eq!(rig.crash().await.keys_at(0).await.as_deref(), Ok("a"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_running_node_replaces_the_manifests_of_bundles_that_are_all_lost() {
    let rig = Rig::new().await;
    rig.open(1, 0).await;
    rig.save("a").await;
    rig.sleep(120).await;
    rig.damage_all(0, true).await;
    rig.damage_all(1, true).await;
    rig.sleep(11 * 60).await;
    assert_eq!(rig.crash().await.keys_at(0).await.as_deref(), Ok("a"));
}

#[tokio::test(start_paused = true)]
async fn a_piece_without_a_sound_copy_stops_trims_until_it_is_put_back_or_its_store_is_dropped() {
    for is_put_back in [true, false] {
        let rig = Rig::with_a_row().await;
        let paths = [rig.bundle_paths(0).await.remove(0), rig.bundle_paths(1).await.remove(0)];
        let bytes = rig.storage.get(&paths[0]).await.unwrap().bytes;
        // Its index stays sound, since it may be the base.
        for path in &paths {
            rig.damage(path, false).await;
        }
        // Nobody reads the row.
        let rig = rig.crash().await;
        rig.sleep(60).await;
        assert_eq!(rig.offset_by_peek().await, 0);
        assert_eq!(rig.offsets_to_trim_to().await, [0, 0]);
        assert_eq!(rig.keys_at(0).await, Err(Reason::Corrupt));
        if is_put_back {
            rig.storage.put(&paths[1], bytes).await.unwrap();
            rig.sleep(60).await;
            assert_eq!((rig.verify().await, rig.offsets_to_trim_to().await), (None, [1, 1]));
        } else {
            rig.drop_store(1).await;
        }
        rig.sleep(120).await;
        assert!(!rig.bundle_paths(0).await.contains(&paths[0]), "the damaged bundle stays");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bundle_that_is_given_up_costs_only_the_partitions_that_it_may_have_changed() {
    for (is_head, is_deleted) in [(false, false), (false, true), (true, false), (true, true)] {
        let rig = Rig::with_pieces().await;
        let named = |store| Some(wire::Partition { job: "job".into(), store, task: 0 });
        let open = async |store: String, log_epoch| {
            let proof = Some(wire::open::Proof::LogEpoch(log_epoch));
            let open = wire::Open { partition: named(store), proof, ..Default::default() };
            rig.description(Body::Open(open)).await.unwrap();
        };
        // So many that no base follows at once.
        futures::future::join_all((0..20).map(|it| open(format!("idle{it}"), 1))).await;
        let old = rig.open(1, 0).await;
        rig.save("a").await;
        let lost = [0, 1].map(async |copy| rig.bundle_paths(copy).await.pop().unwrap());
        let lost = futures::future::join_all(lost).await;
        if !is_head {
            open("later".into(), 1).await;
        }
        // Its lease tells of the head.
        rig.sleep(2).await;
        let Rig { env, storage, node, session, .. } = rig;
        drop((node, session));
        for path in &lost {
            storage.put(path, "corrupt".into()).await.unwrap();
        }
        storage.delete(&lost[..2 * usize::from(is_deleted)]).await.unwrap();
        let author = BundleId::of_path(&lost[0]).unwrap().0.author;
        let assess = async || {
            let roster = stored_roster(&storage).await.unwrap();
            assess(&env, &storage, author, &roster, []).await.unwrap()
        };

        let start = Rig::start_as(Config::new("node".into()), env.clone(), storage.clone(), None);
        let give_up = async {
            assert!(!matches!(assess().await, Assessment::Lost(_)), "it has no seal");
            env.sleep(std::time::Duration::from_secs(30)).await;
            let Assessment::Lost(loss) = assess().await else { panic!("nothing is lost") };
            assert_eq!(loss.partitions.len(), 21);
            loss.give_up(&storage, lost_manifest).await.unwrap();
            assert!(matches!(assess().await, Assessment::Sound));
        };
        let (rig, ()) = tokio::join!(biased; start, give_up);
        rig.sleep(60).await;
        assert_eq!(rig.keys_at(0).await, Err(Reason::Corrupt));
        let later = wire::Peek { partition: named("later".into()), snapshots: false };
        assert_eq!(rig.description(Body::Peek(later)).await.unwrap().exists, !is_head);
        rig.drop_store(0).await;
        assert!(rig.open(9, 0).await.epoch > old.epoch + 1);
    }
}

/// The other job's piece keeps the bundle more than half full.
#[tokio::test(start_paused = true)]
async fn no_byte_of_a_dropped_store_is_in_the_bucket_after_65_minutes() {
    const KEY: &str = "a key of the dropped store";
    for value_bytes in [1, 400 << 10] {
        let rig = Rig::with_pieces().await;
        let other = Some(wire::Partition { job: "other".into(), store: "store".into(), task: 0 });
        let proof = Some(wire::open::Proof::LogEpoch(1));
        let open = wire::Open { partition: other.clone(), proof, ..Default::default() };
        rig.description(Body::Open(open)).await.unwrap();
        let incarnation = rig.open(1, 0).await.incarnation;
        let row = |key, size_bytes| super::shared_link::random_row(&rig.env, key, 0..1, size_bytes);
        let (kept, bulk) =
            (wire::Append { partition: other, ..row(0, 100_000) }, row(0, value_bytes));
        rig.append(bulk).await;
        rig.append(wire::Append { flush: true, ..kept }).await;
        rig.append(wire::Append { flush: true, ..segment(1, 1, 2, &[KEY], 0) }).await;
        rig.sleep(600).await;
        let has_key = async || {
            let mut has_key = false;
            for folder in ["bundles", "twins", "files"] {
                for object in rig.storage.list(folder).await.unwrap() {
                    let bytes = rig.storage.get(&object.path).await.unwrap().bytes;
                    has_key |= bytes.windows(KEY.len()).any(|it| it == KEY.as_bytes());
                }
            }
            has_key
        };
        assert!(has_key().await);
        rig.drop_store(incarnation).await;
        rig.sleep(65 * 60).await;
        assert!(!has_key().await, "with values of {value_bytes} bytes");
    }
}
