use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tempfile::{TempDir, tempdir};
use tidemark_tree::{ChunkMap, FileKey};

use super::*;
use crate::entry::Location;
use crate::file_name::Name;

const WAYS: [ReadMethod; 3] = [ReadMethod::Inline, ReadMethod::Pool, ReadMethod::FOR_A_DISK];
const PAGE: u64 = 4096;
const CHUNK: u64 = CHUNK_BYTES;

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

fn catalog(folder: &TempDir) -> PathBuf {
    folder.path().join(Name::CATALOG.to_string())
}

fn slabs(folder: &TempDir) -> Vec<PathBuf> {
    files(folder).into_iter().filter(|path| *path != catalog(folder)).collect()
}

/// What the slabs take on the disk.
fn allocated_bytes(folder: &TempDir) -> u64 {
    slabs(folder).iter().flat_map(fs::metadata).map(|found| found.blocks() * 512).sum()
}

fn entry(cache: &DiskCache, path: &str, size_bytes: u64) -> Entry {
    cache.index().open(path, size_bytes, Rank::Served)
}

fn part(entry: &Entry, range: Range<u64>) -> Bytes {
    contents(entry.chunks.size_bytes()).slice(range.start as usize..range.end as usize)
}

/// A busy machine may make a write overdue, but it still happens.
async fn write(cache: &DiskCache, entry: &Entry, range: Range<u64>) {
    cache.write(FileWrite::new(entry, range.start, part(entry, range.clone()))).await;
    until(async || entry.chunks.has(&range)).await;
}

async fn insert(cache: &DiskCache, path: &str, size_bytes: u64) -> (Entry, Bytes) {
    let entry = entry(cache, path, size_bytes);
    write(cache, &entry, 0..size_bytes).await;
    (entry, contents(size_bytes))
}

/// The pool's reads of the file block until the result is dropped.
async fn make_it_hang(entry: &Entry) -> impl Sized {
    Location::of(entry).gate.write().await
}

/// A busy machine may make a read overdue too. A wrong answer is never asked again.
async fn read(cache: &DiskCache, entry: &Entry, range: Range<u64>) -> Option<Bytes> {
    let mut answer = None;
    until(async || {
        answer = cache.read(entry, range.clone()).await;
        answer.is_some() || !entry.chunks.has(&range)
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
        for size in [1, 511, PAGE, 70_001, (2 << 20) + 13] {
            let path = &format!("{}/{size}", "long".repeat(200));
            let (file, bytes) = &insert(cache, path, size).await;
            assert_eq!(read(cache, file, 0..size).await.as_ref(), Some(bytes));
            assert_eq!(cache.read(file, 0..size + 1).await, None);
            // More at once than a ring holds.
            let reads = (0..700).map(|seed| async move {
                let mut random = fastrand::Rng::with_seed(seed);
                let start = random.u64(..=size);
                let end = random.u64(start..=size.min(start + 9000));
                let expected = bytes.slice(start as usize..end as usize);
                assert_eq!(read(cache, file, start..end).await, Some(expected));
            });
            join_all(reads).await;
        }
        assert_eq!(cache.read(&entry(cache, "another", 1), 0..1).await, None);
    }
}

#[tokio::test]
async fn only_ranges_whose_chunks_were_all_written_read_back() {
    for method in WAYS {
        let folder = tempdir().unwrap();
        let cache = open(&folder, 1 << 20, method);
        let file = entry(&cache, "file", 9 * CHUNK + 100);
        for range in [9 * CHUNK..9 * CHUNK + 100, CHUNK..2 * CHUNK, 2 * CHUNK..3 * CHUNK] {
            write(&cache, &file, range).await;
        }
        for range in [CHUNK + 5..3 * CHUNK, 9 * CHUNK + 1..9 * CHUNK + 100] {
            assert_eq!(read(&cache, &file, range.clone()).await, Some(part(&file, range)));
        }
        for range in [0..1, CHUNK - 1..CHUNK + 1, CHUNK..3 * CHUNK + 1] {
            assert_eq!(cache.read(&file, range).await, None);
        }
    }
}

#[tokio::test]
async fn a_stream_of_unread_files_evicts_no_hot_chunk_and_stays_within_the_size() {
    let folder = tempdir().unwrap();
    let (cache, mut hot) = (open(&folder, 100 * CHUNK, ReadMethod::Inline), Vec::new());
    for number in 0..100 {
        let (file, bytes) = insert(&cache, &number.to_string(), 8 * CHUNK - 5).await;
        if number < 40 {
            file.chunks.note_read(&(CHUNK..CHUNK + 1));
            hot.push((file, bytes.slice(CHUNK as usize..2 * CHUNK as usize)));
        }
        assert!(allocated_bytes(&folder) <= 100 * CHUNK);
    }
    for (file, bytes) in hot {
        assert_eq!(cache.read(&file, CHUNK..2 * CHUNK).await, Some(bytes));
    }
    let too_large = entry(&cache, "too large", 101 * CHUNK);
    cache.write(FileWrite::new(&too_large, 0, contents(101 * CHUNK))).await;
    assert!(too_large.chunks.is_empty() && allocated_bytes(&folder) > 90 * CHUNK);
}

#[tokio::test]
async fn a_chunk_that_is_evicted_during_its_read_is_a_miss_and_not_zeros() {
    for method in WAYS {
        let folder = tempdir().unwrap();
        let cache = open(&folder, 3 * CHUNK, method);
        let (file, _) = insert(&cache, "file", 2 * CHUNK).await;
        file.chunks.note_read(&(CHUNK..CHUNK + 1));
        let late = Read::new(file.clone(), 0..100).unwrap();
        insert(&cache, "new", 2 * CHUNK).await;
        assert!(cache.reader.read(late).await.is_none_or(|read| read.found.is_none()));
        assert!(file.chunks.has(&(CHUNK..2 * CHUNK)));
    }
}

#[tokio::test]
async fn a_burst_of_new_files_reaches_the_disk_whole() {
    let folder = tempdir().unwrap();
    let (cache, bytes) = (open(&folder, 1 << 30, ReadMethod::Inline), contents(100));
    let entries = Vec::from_iter((0..3000).map(|number| entry(&cache, &number.to_string(), 100)));
    join_all(entries.iter().map(|it| cache.write(FileWrite::new(it, 0, bytes.clone())))).await;
    until(async || entries.iter().all(|entry| entry.chunks.is_whole())).await;
}

#[tokio::test]
async fn a_restart_keeps_the_chunks_that_are_all_there_and_deletes_only_its_own_files() {
    let folder = tempdir().unwrap();
    let cache = open(&folder, 1 << 20, ReadMethod::Inline);
    insert(&cache, "torn", 3 * CHUNK).await;
    File::options().write(true).open(&slabs(&folder)[0]).unwrap().set_len(CHUNK + PAGE).unwrap();
    let (_, bytes) = insert(&cache, "whole", 5000).await;
    cache.index().remove(insert(&cache, "removed", 5000).await.0.key);
    write(&cache, &entry(&cache, "sparse", 9 * CHUNK), 4 * CHUNK..6 * CHUNK).await;
    let foreign = ["0-0-1.tidemark", "notes.txt"].map(|name| folder.path().join(name));
    foreign.iter().for_each(|path| fs::write(path, "x").unwrap());
    drop(cache);

    let cache = DiskCache::open(folder.path(), 1 << 20).unwrap();
    assert_eq!(read(&cache, &entry(&cache, "whole", 5000), 0..5000).await, Some(bytes));
    for (path, chunks, kept) in [("torn", 3, 0..CHUNK), ("sparse", 9, 4 * CHUNK..6 * CHUNK)] {
        let file = entry(&cache, path, chunks * CHUNK);
        assert_eq!(read(&cache, &file, kept.clone()).await, Some(part(&file, kept)));
    }
    assert_eq!(cache.index().cached_bytes(), 3 * CHUNK + 2 * PAGE);
    drop(cache);

    let _smaller = DiskCache::open(folder.path(), PAGE).unwrap();
    foreign.iter().for_each(|path| fs::remove_file(path).unwrap());
    assert_eq!(allocated_bytes(&folder), 0);
}

/// That release wrote whole files, padded to a page, and left a short one if it was stopped.
#[tokio::test]
async fn a_folder_of_the_first_release_is_taken_over() {
    let (folder, bytes) = (tempdir().unwrap(), contents(70_001));
    let name = "06b05ab6733a618578af5f94892f3950-0badcafe-70001.tidemark";
    let file = File::create(folder.path().join(name)).unwrap();
    file.write_all_at(&bytes, 0).and(file.set_len(18 * PAGE)).unwrap();
    let short = format!("{:032x}-00000001-70001.tidemark", FileKey::of("short").0);
    fs::write(folder.path().join(short), &bytes[..PAGE as usize]).unwrap();

    let cache = DiskCache::open(folder.path(), 1 << 20).unwrap();
    let old = entry(&cache, "abc", 70_001);
    assert_eq!(read(&cache, &old, 0..70_001).await, Some(bytes.clone()));
    assert!(entry(&cache, "short", 70_001).chunks.is_empty() && files(&folder).len() == 1);

    cache.index().remove(old.key);
    write(&cache, &old, 0..70_001).await;
    assert_eq!(read(&cache, &old, 0..70_001).await, Some(bytes));
    assert!(!folder.path().join(name).exists() && file.metadata().unwrap().len() == 0);
}

/// It deletes a file whose name has the right form, and another size than the file.
#[tokio::test]
async fn the_first_release_would_delete_all_files_of_this_one() {
    let folder = tempdir().unwrap();
    insert(&open(&folder, 1 << 20, ReadMethod::Inline), "file", 100).await;
    let mut names =
        Vec::from_iter(files(&folder).iter().map(|it| it.file_name().unwrap().to_owned()));
    names.sort();
    assert_eq!(
        names,
        ["0000001f", "ffffffff"]
            .map(|it| format!("{:032}-{it}-0.tidemark", 0))
            .each_ref()
            .map(String::as_str)
    );
}

/// Files come whole or in chunks, and go by eviction or removal. The cache restarts now and then.
#[tokio::test]
async fn reused_extents_never_give_the_bytes_of_another_file() {
    const CAPACITY_BYTES: u64 = 300 * CHUNK;
    let (folder, mut random) = (tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let size_of = |number: u64| 1 + number * 2711;
    let (mut cached_bytes, all) = (0, Vec::from_iter((0..80).map(size_of).map(contents)));
    for method in WAYS.repeat(2) {
        let cache = open(&folder, CAPACITY_BYTES, method);
        assert_eq!(cache.index().cached_bytes(), cached_bytes);
        let entries = Vec::from_iter((0..80).map(|it| entry(&cache, &it.to_string(), size_of(it))));
        for step in (0..200).rev() {
            let number = random.usize(..entries.len());
            let (file, bytes) = (&entries[number], &all[number]);
            for range in file.chunks.ranges(&file.chunks.cached(), 0) {
                let expected = bytes.slice(range.start as usize..range.end as usize);
                assert_eq!(read(&cache, file, range).await, Some(expected));
            }
            let start = random.u64(..bytes.len() as u64) / CHUNK * CHUNK * random.u64(0..2);
            file.chunks.note_read(&(start..start + 1));
            if step == 0 || random.bool() {
                cache.index().remove(file.key);
            }
            // Room for the missing chunks may be made by evicting the file's others.
            until(async || {
                cache.write(FileWrite::new(file, start, bytes.slice(start as usize..))).await;
                file.chunks.has(&(start..bytes.len() as u64))
            })
            .await;
        }
        cached_bytes = cache.index().cached_bytes();
    }
}

#[tokio::test]
async fn a_read_that_outlasts_its_files_removal_is_a_miss_though_the_file_is_back() {
    let folder = tempdir().unwrap();
    let cache = open(&folder, 1 << 20, ReadMethod::Inline);
    let (file, _) = insert(&cache, "file", CHUNK).await;
    let late = Read::new(file.clone(), 0..100).unwrap();
    cache.index().remove(file.key);
    write(&cache, &file, 0..CHUNK).await;
    assert_eq!(cache.reader.read(late).await.unwrap().found, None);
}

#[tokio::test]
async fn a_new_file_takes_the_place_of_a_removed_one_and_unused_room_is_given_back() {
    let folder = tempdir().unwrap();
    let (cache, mut entries) = (open(&folder, 1 << 30, ReadMethod::Inline), Vec::new());
    for number in 0..200 {
        entries.push(insert(&cache, &number.to_string(), CHUNK).await.0);
        if number >= 20 {
            cache.index().remove(entries.remove(0).key);
        }
    }
    let lengths = slabs(&folder).into_iter().map(|slab| slab.metadata().unwrap().len());
    assert_eq!(lengths.sum::<u64>(), 21 * CHUNK);
    entries.iter().for_each(|entry| cache.index().remove(entry.key));
    until(async || allocated_bytes(&folder) == 0).await;
}

/// As after a power cut, or with a disk that has gone bad.
#[tokio::test]
async fn a_catalog_with_damaged_and_overlapping_records_gives_no_extent_twice() {
    let folder = tempdir().unwrap();
    insert(&open(&folder, 1 << 20, ReadMethod::Inline), "gone", 2 * CHUNK).await;
    let stale = fs::read(catalog(&folder)).unwrap();
    fs::remove_file(catalog(&folder)).unwrap();
    let cache = open(&folder, 1 << 20, ReadMethod::Inline);
    assert_eq!(allocated_bytes(&folder), 0);
    let (_, bytes) = insert(&cache, "file", CHUNK).await;
    drop(cache);
    let records = [&[7; 32], &fs::read(catalog(&folder)).unwrap()[..], &stale, &[7; 5]].concat();
    fs::write(catalog(&folder), records).unwrap();

    let cache = open(&folder, 1 << 20, ReadMethod::Inline);
    assert_eq!(cache.index().cached_bytes(), CHUNK);
    insert(&cache, "new", 3 * CHUNK).await;
    assert_eq!(read(&cache, &entry(&cache, "file", CHUNK), 0..CHUNK).await, Some(bytes));
}

#[tokio::test]
async fn a_new_file_is_read_without_being_opened_again() {
    for method in WAYS {
        let (folder, bytes) = (tempdir().unwrap(), contents(9000));
        let cache = open(&folder, 1 << 20, method);
        let file = entry(&cache, "file", 9000);
        cache.write(FileWrite::new(&file, 0, bytes.clone())).await;
        until(async || file.chunks.is_whole()).await;
        fs::remove_file(&slabs(&folder)[0]).unwrap();
        assert_eq!(read(&cache, &file, 0..9000).await, Some(bytes));
    }
}

#[test]
fn two_caches_never_share_a_folder() {
    let folder = tempdir().unwrap();
    let _first = open(&folder, PAGE, ReadMethod::Inline);
    assert!(matches!(DiskCache::open(folder.path(), PAGE), Err(OpenError::InUse)));
}

#[tokio::test]
async fn a_file_that_is_cut_short_is_a_miss_and_can_be_cached_again() {
    for method in WAYS {
        let folder = tempdir().unwrap();
        let cache = open(&folder, 1 << 20, method);
        let cut = |path| File::options().write(true).open(path).unwrap().set_len(100).unwrap();
        let (file, _) = insert(&cache, "file", 9000).await;
        cut(slabs(&folder).remove(0));
        assert_eq!(read(&cache, &file, 50..5000).await, None);
        let (file, bytes) = insert(&cache, "file", 9000).await;
        assert_eq!(read(&cache, &file, 0..9000).await, Some(bytes));
    }
}

#[tokio::test]
async fn a_folder_that_cannot_be_written_declines_files_and_shows_no_room() {
    let folder = tempdir().unwrap();
    let cache = open(&folder, 1 << 20, ReadMethod::FOR_A_DISK);
    fs::remove_dir(&folder).unwrap();
    fs::create_dir(&folder).unwrap();
    let file = entry(&cache, "file", 100);
    cache.write(FileWrite::new(&file, 0, contents(100))).await;
    until(async || cache.index().capacity_bytes() == 0).await;
    assert!(file.chunks.is_empty() && files(&folder).is_empty());
}

#[tokio::test]
async fn a_hung_read_is_a_miss_and_later_reads_do_not_wait_for_it() {
    for method in [ReadMethod::Pool, ReadMethod::FOR_A_DISK] {
        let folder = tempdir().unwrap();
        let cache = open(&folder, 1 << 20, method);
        // A ring waits for an empty pipe as it would for a hung disk.
        let (pipe, writer) = std::io::pipe().unwrap();
        let own = (Name::slab(99), File::from(OwnedFd::from(pipe)));
        let hangs = new_entry(FileKey(1), ChunkMap::new(100, CHUNK), Some(own));
        cache.index().add_found(hangs.clone(), &hangs.chunks.within(0..100));
        let hang = (make_it_hang(&hangs).await, writer);
        let (sound, bytes) = insert(&cache, "sound", 100).await;
        assert_eq!(cache.read(&hangs, 0..100).await, None);
        assert_eq!(cache.read(&sound, 0..100).now_or_never(), Some(None));
        drop(hang);
        assert_eq!(read(&cache, &sound, 0..100).await, Some(bytes));
    }
}

#[tokio::test]
async fn a_hung_disk_fails_its_trial_although_it_has_no_file_left() {
    let folder = tempdir().unwrap();
    let cache = open(&folder, 1 << 20, ReadMethod::FOR_A_DISK);
    assert_eq!(cache.try_read().await, None);
    let (hang, file) = (cache.writer.hang().await, entry(&cache, "file", 100));
    until(async || {
        cache.write(FileWrite::new(&file, 0, contents(100))).await;
        cache.declines_writes(Rank::Served)
    })
    .await;
    assert_eq!(cache.try_read().await, Some(false));
    drop(hang);
    until(async || cache.try_read().await == Some(true)).await;
}

#[tokio::test]
async fn nodes_that_ask_for_the_same_folder_on_a_shared_disk_get_one_each() {
    let parent = tempfile::tempdir_in("/var/tmp").unwrap();
    let open = || DiskCache::open_on_shared_disk(parent.path(), "node", 100 * PAGE).unwrap();
    let first = open();
    let (file, bytes) = insert(&first, "a", PAGE).await;
    let (second, third) = (open(), open());
    assert!([second, third].iter().all(|cache| entry(cache, "a", PAGE).chunks.is_empty()));
    assert_eq!(files(&parent).len(), 3);
    assert_eq!(read(&first, &file, 0..PAGE).await, Some(bytes));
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
    cache.write(FileWrite::new(&entry(&cache, "b", PAGE), 0, contents(PAGE))).await;
    assert_eq!((cache.index().capacity_bytes(), allocated_bytes(&folder)), (0, 0));
}

#[tokio::test]
async fn batches_read_back_in_every_way_and_miss_a_file_that_was_removed() {
    for method in WAYS {
        let folder = tempdir().unwrap();
        let cache = &open(&folder, 1 << 30, method);
        for size in [30_000, 20_000] {
            let mut files = Vec::new();
            for (number, path) in (0..).zip(["a", "gone", "b"]) {
                files.push(insert(cache, path, size + number).await);
            }
            cache.index().remove(files[1].0.key);
            // More at once than a ring holds.
            let batch = async |seed: u64| {
                let wanted = |number: usize| {
                    let (file, start) = (number % 3, seed * 31 + number as u64 * 300);
                    let (file, buffer) = (&files[file].0, vec![7; number * 100]);
                    FileRead { file, range: start..start + 2000, buffer, found: None }
                };
                let reads = cache.read_batch((0..40).map(wanted).collect()).await;
                reads.into_iter().enumerate().all(
                    |(number, FileRead { range, buffer, found, .. })| {
                        let expected =
                            &files[number % 3].1[range.start as usize..range.end as usize];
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
    let (entry, _) = insert(&cache, "file", 2 * PAGE).await;
    let _hang = make_it_hang(&entry).await;
    let before = Arc::strong_count(&entry);
    let reads = join_all((0..2000).map(|_| cache.read(&entry, 0..PAGE))).await;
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
    let (entry, _) = insert(&cache, "slow", SIZE_BYTES).await;
    let hang = make_it_hang(&entry).await;
    let (other, sound) = insert(&cache, "sound", SIZE_BYTES).await;
    let before = Arc::strong_count(&entry);
    for _ in 0..4 {
        // Short reads go on, so the disk does not count as hung.
        let reads =
            tokio::join!(biased; cache.read(&entry, 0..SIZE_BYTES), read(&cache, &other, 0..9));
        assert_eq!(reads, (None, Some(sound.slice(..9))));
    }
    let left = Arc::strong_count(&entry) - before;
    assert!(left <= 1, "the disk still has {left} reads");
    drop(hang);
    assert_eq!(read(&cache, &other, 0..SIZE_BYTES).await, Some(sound));
}

#[tokio::test]
async fn a_disk_has_room_for_spare_reads_until_many_are_in_flight_and_memory_never_has() {
    let folder = tempdir().unwrap();
    assert!(!open(&folder, 1 << 20, ReadMethod::Inline).has_room());
    let folder = tempdir().unwrap();
    let cache = open(&folder, 1 << 20, ReadMethod::Pool);
    let (entry, _) = insert(&cache, "file", PAGE).await;
    assert!(cache.has_room());
    let _hang = make_it_hang(&entry).await;
    let count = crate::constants::MAX_READS_WITH_ROOM;
    join_all((0..count).map(|_| cache.read(&entry, 0..PAGE))).await;
    assert!(!cache.has_room());
}
