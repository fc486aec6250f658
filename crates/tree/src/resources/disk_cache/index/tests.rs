use bytes::Bytes;

use super::super::MemoryCache;
use super::*;

/// Each file has ten chunks of one byte.
const FILE_BYTES: u64 = 10;

fn cache(files: u64) -> MemoryCache {
    MemoryCache::with_files(files * FILE_BYTES, 1, Arc::default())
}

fn write(cache: &MemoryCache, file: &Arc<CachedFile>, range: Range<u64>) {
    let bytes = Bytes::from(vec![1; (range.end - range.start) as usize]);
    cache.write_now(FileWrite::new(file, range.start, bytes));
}

/// Opens and writes `count` files, whose first `hot_bytes` are hot.
fn add(
    cache: &MemoryCache,
    name: &str,
    rank: Rank,
    count: u64,
    hot_bytes: u64,
) -> Vec<Arc<CachedFile>> {
    let add = |number| {
        let file = cache.index.open(&format!("{name}/{number}"), FILE_BYTES, rank);
        file.chunks.expect(&(0..hot_bytes));
        write(cache, &file, 0..FILE_BYTES);
        file
    };
    (0..count).map(add).collect()
}

fn all_have(files: &[Arc<CachedFile>], range: Range<u64>) -> bool {
    files.iter().all(|file| file.chunks.has(&range))
}

#[test]
fn a_stream_of_unread_files_evicts_no_hot_chunk_and_its_newest_stay_whole() {
    let cache = cache(40);
    let read = add(&cache, "read", Rank::Served, 100, 3);
    let unread = add(&cache, "unread", Rank::Served, 1000, 0);
    assert!(all_have(&read, 0..3) && all_have(&unread[995..], 0..FILE_BYTES));
    assert!(cache.index.cached_bytes() <= 40 * FILE_BYTES);
}

#[test]
fn chunks_that_are_no_longer_read_make_way_for_those_that_are_missed() {
    let cache = cache(25);
    let files = add(&cache, "file", Rank::Served, 100, 2);
    for _ in 0..4 {
        for (number, file) in files.iter().enumerate() {
            files[number % 10..].iter().step_by(10).for_each(|it| it.chunks.note_read(&(0..1)));
            file.chunks.note_read(&(5..6));
            write(&cache, file, 5..6);
            write(&cache, file, 0..1);
        }
    }
    assert!(all_have(&files, 0..1) && all_have(&files, 5..6));
}

#[test]
fn unused_files_go_first_and_then_a_standbys_cold_chunks_and_then_its_hot_ones() {
    let cache = cache(30);
    let served = add(&cache, "served", Rank::Served, 10, 0);
    let standby = add(&cache, "standby", Rank::Standby, 10, 2);
    add(&cache, "unused", Rank::Served, 10, 10).iter().for_each(|it| cache.index.close(it.key));
    add(&cache, "first", Rank::Served, 10, 0);
    assert!(all_have(&standby, 0..FILE_BYTES));
    add(&cache, "second", Rank::Served, 7, 0);
    assert!(all_have(&standby, 0..2));
    add(&cache, "third", Rank::Served, 3, 0);
    let late = add(&cache, "late", Rank::Standby, 1, 10);
    assert!(standby.iter().chain(&late).all(|file| file.chunks.is_empty()));
    assert!(all_have(&served, 0..FILE_BYTES));
}

#[test]
fn where_served_files_do_not_fit_a_standby_takes_room_from_their_cold_chunks_only() {
    let cache = cache(100);
    let served = add(&cache, "served", Rank::Served, 200, 3);
    let standby = add(&cache, "standby", Rank::Standby, 200, 1);
    assert!(all_have(&served, 0..3) && all_have(&standby, 0..1));
    add(&cache, "greedy", Rank::Standby, 200, 10);
    assert!(all_have(&served, 0..3));
}

#[test]
fn a_standbys_hot_chunks_keep_their_room_however_many_cold_files_come() {
    let cache = cache(100);
    add(&cache, "served", Rank::Served, 200, 1);
    let standby = add(&cache, "standby", Rank::Standby, 100, 2);
    add(&cache, "rival", Rank::Standby, 1000, 0);
    add(&cache, "new", Rank::Served, 1000, 0);
    assert!(all_have(&standby, 0..2));
}

#[test]
fn a_spill_is_never_evicted() {
    let cache = cache(4);
    let spills = add(&cache, "spill", Rank::Spill, 1, 0);
    add(&cache, "served", Rank::Served, 100, 10);
    cache.index.set_capacity_bytes(0);
    assert!(all_have(&spills, 0..FILE_BYTES) && cache.index.cached_bytes() == FILE_BYTES);
}

#[test]
fn chunks_that_were_written_while_their_file_was_removed_do_not_count() {
    let cache = cache(4);
    let file = cache.index.open("file", FILE_BYTES, Rank::Served);
    write(&cache, &file, 0..2);
    let mut late = FileWrite::new(&file, 5, Bytes::from_static(&[1]));
    let removals = cache.index.make_room(&mut late).unwrap();
    cache.index.remove(file.key);
    cache.index.commit(&late, removals);
    assert!(file.chunks.is_empty() && cache.index.cached_bytes() == 0);
}

#[test]
fn after_any_history_the_index_counts_exactly_the_bytes_that_are_stored() {
    let (cache, mut random) = (cache(8), fastrand::Rng::with_seed(1));
    let mut open: Vec<Arc<CachedFile>> = Vec::new();
    for _ in 0..20_000 {
        let rank = [Rank::Standby, Rank::Served][random.usize(..2)];
        if open.len() < 20 {
            open.push(cache.index.open(&random.u8(..40).to_string(), FILE_BYTES, rank));
        }
        let (position, start) = (random.usize(..open.len()), random.u64(..FILE_BYTES));
        let (file, range) = (&open[position], start..random.u64(start + 1..=FILE_BYTES));
        match random.u8(..10) {
            0 => cache.index.close(open.swap_remove(position).key),
            1 => cache.index.remove(file.key),
            2 => cache.index.set_rank(file.key, rank),
            3..6 => file.chunks.note_read(&range),
            _ => write(&cache, file, range),
        }
        let stored_bytes: u64 = cache.files().values().flatten().map(|&it| u64::from(it)).sum();
        assert!(stored_bytes == cache.index.cached_bytes() && stored_bytes <= 8 * FILE_BYTES);
    }
    open.iter().for_each(|file| cache.index.close(file.key));
    cache.index.set_capacity_bytes(0);
    assert!(cache.files().is_empty() && cache.index.state.lock().entries.is_empty());
}
