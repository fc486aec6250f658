use std::fs::{self, File};
use std::path::PathBuf;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tempfile::{TempDir, tempdir};
use tidemark_tree::FileHint;

use super::*;

const WAYS: [ReadMethod; 3] = [ReadMethod::Inline, ReadMethod::Pool, ReadMethod::FOR_A_DISK];
const PAGE: u64 = 4096;

fn open(folder: &TempDir, capacity_bytes: u64, method: ReadMethod) -> DiskCache {
    let path = folder.path();
    DiskCache::start(Folder::lock(path).unwrap(), path, capacity_bytes, method).unwrap()
}

fn contents(size_bytes: u64) -> Bytes {
    let mut random = fastrand::Rng::with_seed(size_bytes);
    (0..size_bytes).map(|_| random.u8(..)).collect()
}

fn files(folder: &TempDir) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|item| item.unwrap().path()).collect()
}

/// A busy machine may make a write overdue, but it still happens. The file is left closed, so that
/// a read finds whatever a test puts in its place.
async fn insert(cache: &DiskCache, path: &str, size_bytes: u64) -> Bytes {
    let bytes = contents(size_bytes);
    cache.insert(path, bytes.clone()).await;
    until(async || cache.contains(path)).await;
    cache.shared.folder.close_files();
    bytes
}

/// A busy machine may make a read overdue too. A wrong answer is never asked again.
async fn read(cache: &DiskCache, path: &str, range: Range<u64>) -> Option<Bytes> {
    let mut answer = None;
    until(async || {
        answer = cache.read(path, range.clone()).await;
        answer.is_some() || !cache.contains(path)
    })
    .await;
    answer
}

async fn until(mut holds: impl AsyncFnMut() -> bool) {
    for _ in 0..3000 {
        if holds().await {
            return;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    panic!("it never came to hold");
}

#[tokio::test]
async fn any_range_reads_back_in_every_way() {
    for method in WAYS {
        let folder = tempdir().unwrap();
        let cache = &open(&folder, 1 << 30, method);
        for size in [0, 1, 511, PAGE, 70_001, (2 << 20) + 13] {
            let path = &format!("{}/{size}", "long".repeat(200));
            let bytes = &insert(cache, path, size).await;
            assert_eq!(read(cache, path, 0..size).await.as_ref(), Some(bytes));
            assert_eq!(cache.read(path, 0..size + 1).await, None);
            // More at once than a ring holds.
            let reads = (0..700).map(|seed| async move {
                let mut random = fastrand::Rng::with_seed(seed);
                let start = random.u64(..=size);
                let end = random.u64(start..=size.min(start + 9000));
                let expected = bytes.slice(start as usize..end as usize);
                assert_eq!(read(cache, path, start..end).await, Some(expected));
            });
            join_all(reads).await;
        }
        assert_eq!(cache.read("another", 0..1).await, None);
    }
}

#[tokio::test]
async fn a_stream_of_unread_files_evicts_no_hot_one_and_stays_within_the_size() {
    let folder = tempdir().unwrap();
    let cache = open(&folder, 100 * PAGE, ReadMethod::Inline);
    let hot: Vec<_> = (0..20).map(|number| format!("hot/{number}")).collect();
    for path in &hot {
        insert(&cache, path, PAGE).await;
    }
    for number in 0..400 {
        for path in hot.iter().filter(|_| number % 4 == 0) {
            assert!(cache.read(path, 0..1).await.is_some(), "{path} was evicted");
        }
        insert(&cache, &format!("cold/{number}"), PAGE).await;
        assert!(files(&folder).len() <= 100);
    }
    assert_eq!((files(&folder).len(), cache.free_bytes()), (100, 0));
    cache.insert("too large", contents(101 * PAGE)).await;
    assert_eq!((files(&folder).len(), cache.contains("too large")), (100, false));
}

#[tokio::test]
async fn a_restart_keeps_whole_files_and_deletes_only_its_own() {
    let folder = tempdir().unwrap();
    let cache = open(&folder, 1 << 20, ReadMethod::Inline);
    insert(&cache, "torn", 9000).await;
    File::options().write(true).open(&files(&folder)[0]).unwrap().set_len(PAGE).unwrap();
    let whole = insert(&cache, "whole", 5000).await;
    insert(&cache, "removed", 5000).await;
    cache.remove("removed");
    let foreign = ["0-0-1.tidemark", "notes.txt"].map(|name| folder.path().join(name));
    foreign.iter().for_each(|path| fs::write(path, "x").unwrap());
    until(async || files(&folder).len() == 4).await;
    drop(cache);

    let cache = DiskCache::open(folder.path(), 1 << 20).unwrap();
    assert_eq!(read(&cache, "whole", 0..5000).await, Some(whole));
    assert!(!cache.contains("torn") && !cache.contains("removed"));
    for path in ["torn", "whole", "removed"] {
        cache.set_wanted(path, true);
    }
    assert_eq!(cache.free_bytes(), (1 << 20) - 2 * PAGE);
    drop(cache);

    let _smaller = DiskCache::open(folder.path(), PAGE).unwrap();
    assert!(files(&folder).len() == 2 && foreign.iter().all(|path| path.exists()));
}

#[tokio::test]
async fn a_new_file_is_read_without_being_opened_again() {
    for method in WAYS {
        let (folder, bytes) = (tempdir().unwrap(), contents(9000));
        let cache = open(&folder, 1 << 20, method);
        cache.insert("file", bytes.clone()).await;
        until(async || cache.contains("file")).await;
        fs::remove_file(&files(&folder)[0]).unwrap();
        assert_eq!(read(&cache, "file", 0..9000).await, Some(bytes));
    }
}

#[test]
fn two_caches_never_share_a_folder() {
    let folder = tempdir().unwrap();
    let _first = open(&folder, PAGE, ReadMethod::Inline);
    assert!(matches!(DiskCache::open(folder.path(), PAGE), Err(OpenError::InUse)));
}

#[tokio::test]
async fn a_file_that_is_cut_short_or_gone_is_a_miss_and_can_be_cached_again() {
    for method in WAYS {
        let folder = tempdir().unwrap();
        let cache = open(&folder, 1 << 20, method);
        let cut = |path| File::options().write(true).open(path).unwrap().set_len(100).unwrap();
        let harms: [&dyn Fn(PathBuf); 2] = [&cut, &|path| fs::remove_file(path).unwrap()];
        for harm in harms {
            insert(&cache, "file", 9000).await;
            harm(files(&folder).remove(0));
            assert_eq!(read(&cache, "file", 50..5000).await, None);
        }
        let bytes = insert(&cache, "file", 9000).await;
        assert_eq!(read(&cache, "file", 0..9000).await, Some(bytes));
    }
}

#[tokio::test]
async fn a_folder_that_cannot_be_written_declines_files_and_shows_no_room() {
    let folder = tempdir().unwrap();
    let cache = open(&folder, 1 << 20, ReadMethod::FOR_A_DISK);
    fs::remove_dir(&folder).unwrap();
    fs::create_dir(&folder).unwrap();
    cache.insert("file", contents(100)).await;
    until(async || cache.free_bytes() == 0).await;
    assert!(!cache.contains("file") && files(&folder).is_empty());
}

#[tokio::test]
async fn a_hung_read_is_a_miss_and_later_reads_do_not_wait_for_it() {
    for method in [ReadMethod::Pool, ReadMethod::FOR_A_DISK] {
        let folder = tempdir().unwrap();
        let cache = open(&folder, 1 << 20, method);
        insert(&cache, "hangs", 100).await;
        // Opening a pipe blocks until it has a writer.
        let pipe = files(&folder).remove(0);
        fs::remove_file(&pipe).unwrap();
        assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        let sound = insert(&cache, "sound", 100).await;
        assert_eq!(cache.read("hangs", 0..100).await, None);
        assert_eq!(cache.read("sound", 0..100).now_or_never(), Some(None));
        let _writer = File::options().read(true).write(true).open(&pipe).unwrap();
        assert_eq!(read(&cache, "sound", 0..100).await, Some(sound));
    }
}

#[tokio::test]
async fn files_that_no_tree_wants_count_as_room_and_go_first() {
    let folder = tempdir().unwrap();
    let cache = open(&folder, 3 * PAGE, ReadMethod::Inline);
    for path in ["kept", "left behind", "let go"] {
        insert(&cache, path, PAGE).await;
    }
    drop(cache);
    let cache = open(&folder, 3 * PAGE, ReadMethod::Inline);
    assert_eq!(cache.free_bytes(), 3 * PAGE);
    cache.set_wanted("kept", true);
    cache.set_wanted("let go", true);
    read(&cache, "let go", 0..1).await;
    cache.set_wanted("let go", false);
    assert_eq!(cache.free_bytes(), 2 * PAGE);
    insert(&cache, "new", 2 * PAGE).await;
    assert!(cache.contains("kept") && !cache.contains("left behind") && !cache.contains("let go"));
}

#[tokio::test]
async fn a_small_file_that_was_never_read_goes_before_a_large_one_that_was() {
    let folder = tempdir().unwrap();
    let cache = open(&folder, 30 * PAGE, ReadMethod::Inline);
    insert(&cache, "held", 20 * PAGE).await;
    read(&cache, "held", 0..1).await.unwrap();
    for (path, pages) in [("stood by for", 1), ("young", 9), ("new", 1)] {
        insert(&cache, path, pages * PAGE).await;
    }
    assert!(cache.contains("held") && !cache.contains("stood by for"));
}

#[tokio::test]
async fn nodes_that_ask_for_the_same_folder_on_a_shared_disk_get_one_each() {
    let parent = tempfile::tempdir_in("/var/tmp").unwrap();
    let open = || DiskCache::open_on_shared_disk(parent.path(), "node", 100 * PAGE).unwrap();
    let first = open();
    let bytes = insert(&first, "a", PAGE).await;
    let (second, third) = (open(), open());
    assert!(!second.contains("a") && !third.contains("a"));
    assert_eq!(files(&parent).len(), 3);
    assert_eq!(read(&first, "a", 0..PAGE).await, Some(bytes));
}

#[cfg(target_os = "linux")]
#[test]
fn a_shared_disk_may_not_be_a_tmpfs() {
    let parent = tempfile::tempdir_in("/dev/shm").unwrap();
    let error = DiskCache::open_on_shared_disk(parent.path(), "node", PAGE).err().unwrap();
    assert!(error.to_string().contains("tmpfs") && files(&parent).is_empty());
}

#[tokio::test]
async fn a_cache_gives_its_space_up_to_the_reserve() {
    let folder = tempdir().unwrap();
    insert(&open(&folder, 100 * PAGE, ReadMethod::Pool), "a", PAGE).await;
    let mut locked = Folder::lock(folder.path()).unwrap();
    // No disk has this much free.
    locked.reserve_bytes = u64::MAX;
    let cache = DiskCache::start(locked, folder.path(), 100 * PAGE, ReadMethod::Pool).unwrap();
    cache.insert("b", contents(PAGE)).await;
    assert_eq!((cache.capacity_bytes(), cache.free_bytes(), files(&folder)), (0, 0, vec![]));
}

#[tokio::test]
async fn batches_read_back_in_every_way_and_a_hint_does_not_outlive_its_file() {
    for method in WAYS {
        let folder = tempdir().unwrap();
        let cache = &open(&folder, 1 << 30, method);
        let (paths, hints) = (["a", "gone", "b"], &[(); 3].map(|()| FileHint::default()));
        for size in [30_000, 20_000] {
            let mut files = Vec::new();
            for (number, path) in paths.into_iter().enumerate() {
                cache.remove(path);
                files.push(insert(cache, path, size + number as u64).await);
            }
            cache.remove("gone");
            // More at once than a ring holds.
            let batch = async |seed: u64| {
                let wanted = |number: usize| {
                    let (file, start) = (number % 3, seed * 31 + number as u64 * 300);
                    let (path, hint, buffer) = (paths[file], &hints[file], vec![7; number * 100]);
                    FileRead { path, hint, range: start..start + 2000, buffer, found: None }
                };
                let reads = cache.read_batch((0..40).map(wanted).collect()).await;
                reads.into_iter().enumerate().all(
                    |(number, FileRead { range, buffer, found, .. })| {
                        let expected = &files[number % 3][range.start as usize..range.end as usize];
                        assert!(
                            found
                                .clone()
                                .is_none_or(|it| number % 3 != 1 && buffer[it] == *expected)
                        );
                        found.is_some() || number % 3 == 1
                    },
                )
            };
            join_all((0..20).map(|seed| until(async move || batch(seed).await))).await;
        }
    }
}

#[tokio::test]
async fn reads_that_have_given_up_on_a_hung_disk_do_not_pile_up() {
    let folder = tempdir().unwrap();
    let cache = open(&folder, 1 << 20, ReadMethod::Pool);
    insert(&cache, "file", 2 * PAGE).await;
    // Opening a named pipe blocks until somebody writes to it.
    let file = files(&folder).remove(0);
    fs::remove_file(&file).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&file).status().unwrap().success());
    let entry = cache.shared.index.read().get(Key::of("file")).unwrap().clone();
    let before = Arc::strong_count(&entry);
    let reads = join_all((0..2000).map(|_| cache.read("file", 0..PAGE))).await;
    assert!(reads.iter().all(Option::is_none));
    // Each read that is still queued holds the file's entry, as it does its buffer.
    let left = Arc::strong_count(&entry) - before;
    assert!(left <= crate::constants::MAX_CONCURRENT_READS, "{left} reads are still queued");
    assert!(!cache.is_busy());
}

#[tokio::test]
async fn long_reads_that_have_given_up_on_a_slow_disk_do_not_pile_up() {
    const SIZE_BYTES: u64 = 2 << 20;
    let folder = tempdir().unwrap();
    let cache = open(&folder, 1 << 30, ReadMethod::Pool);
    insert(&cache, "slow", SIZE_BYTES).await;
    let pipe = files(&folder).remove(0);
    fs::remove_file(&pipe).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let sound = insert(&cache, "sound", SIZE_BYTES).await;
    let entry = cache.shared.index.read().get(Key::of("slow")).unwrap().clone();
    let before = Arc::strong_count(&entry);
    for _ in 0..4 {
        // Short reads go on, so the disk does not count as hung.
        let reads =
            tokio::join!(biased; cache.read("slow", 0..SIZE_BYTES), read(&cache, "sound", 0..9));
        assert_eq!(reads, (None, Some(sound.slice(..9))));
    }
    let left = Arc::strong_count(&entry) - before;
    assert!(left <= 1, "the disk still has {left} reads");
    let _writer = File::options().read(true).write(true).open(&pipe).unwrap();
    assert_eq!(read(&cache, "sound", 0..SIZE_BYTES).await, Some(sound));
}

#[tokio::test]
async fn a_disk_has_room_for_spare_reads_until_many_are_in_flight_and_memory_never_has() {
    let folder = tempdir().unwrap();
    assert!(!open(&folder, 1 << 20, ReadMethod::Inline).has_room());
    let folder = tempdir().unwrap();
    let cache = open(&folder, 1 << 20, ReadMethod::Pool);
    insert(&cache, "file", PAGE).await;
    assert!(cache.has_room());
    let pipe = files(&folder).remove(0);
    fs::remove_file(&pipe).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let count = crate::constants::MAX_READS_WITH_ROOM;
    join_all((0..count).map(|_| cache.read("file", 0..PAGE))).await;
    assert!(!cache.has_room());
}
