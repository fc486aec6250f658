//! Torn, corrupt, missing and trimmed files.

use std::fs;

use tidemark_client::{Changelog, LogError};
use tidemark_log::Server;
use tidemark_protocol::Offset;

use crate::{ALL, Log, committed, own, partition, records, task};

/// Commits one record to each store, `count` times. Gives the newest file's size before each
/// commit and after the last.
async fn fill(log: &Log, count: u64, value_bytes: usize) -> Vec<usize> {
    let size = || fs::metadata(log.files().last().unwrap()).map_or(0, |it| it.len() as usize);
    let mut producer = own(&log.client(), 0).await.producer;
    let mut sizes = vec![size()];
    for id in 0..count {
        for store in 0..2 {
            producer.send(store, records(id..id + 1, value_bytes)).await.unwrap();
        }
        producer.commit(id).await.unwrap();
        // The log starts a new file after it has answered a commit, and before its next answer.
        producer.confirm().await.unwrap();
        sizes.push(size());
    }
    sizes
}

async fn assert_holds(log: &Log, commits: u64) {
    let client = log.client();
    assert_eq!(client.position(&task(0)).await, Ok(commits.checked_sub(1)));
    for store in 0..2 {
        assert_eq!(committed(&client, &partition(0, store)).await, Vec::from_iter(0..commits));
    }
}

#[tokio::test]
async fn a_tail_torn_at_any_byte_loses_only_whole_unconfirmed_transactions() {
    let mut log = Log::start(|_| ()).await;
    let sizes = fill(&log, 2, 1).await;
    let file = log.files().remove(0);
    let whole = fs::read(&file).unwrap();
    for (commits, group) in (0..).zip(sizes.windows(2)) {
        for byte in group[0]..group[1] {
            // A disk may keep the start of a write, with or without its length, or only its end.
            let cut = whole[..byte].to_vec();
            let padded = [&cut[..], &vec![0xff; group[1] - byte]].concat();
            let mut holed = whole[..group[1]].to_vec();
            holed[group[0]..=byte].fill(0);
            for torn in [cut, padded, holed].into_iter().filter(|it| *it != whole[..group[1]]) {
                log.stop().await;
                fs::write(&file, torn).unwrap();
                log.restart().await.unwrap();
                assert_eq!(fs::read(&file).unwrap(), whole[..group[0]]);
                assert_holds(&log, commits).await;
            }
        }
    }
    log.restart().await.unwrap();
    assert_holds(&log, 1).await;
}

#[tokio::test]
async fn corruption_of_any_byte_before_the_last_group_is_an_error_that_names_the_file() {
    let mut log = Log::start(|config| config.file_bytes = 400).await;
    let sizes = fill(&log, 6, 1).await;
    log.stop().await;
    let files = log.files();
    assert!(files.len() > 1 && sizes[4..].is_sorted(), "the last file holds two commits");
    for file in &files {
        let whole = fs::read(file).unwrap();
        for byte in 0..if Some(file) == files.last() { sizes[5] } else { whole.len() } {
            let mut corrupt = whole.clone();
            corrupt[byte] ^= 1 << (byte % 8);
            fs::write(file, &corrupt).unwrap();
            let error = log.restart().await.unwrap_err().to_string();
            assert!(error.contains(file.to_str().unwrap()), "{error}");
            assert_eq!(fs::read(file).unwrap(), corrupt);
        }
        fs::write(file, whole).unwrap();
    }
    log.restart().await.unwrap();
    assert_holds(&log, 6).await;
}

#[tokio::test]
async fn a_missing_file_is_an_error() {
    let mut log = Log::start(|config| config.file_bytes = 1000).await;
    fill(&log, 4, 500).await;
    log.stop().await;
    for file in &log.files()[..4] {
        let whole = fs::read(file).unwrap();
        fs::remove_file(file).unwrap();
        assert!(log.restart().await.unwrap_err().to_string().contains("missing"));
        fs::write(file, whole).unwrap();
    }
}

#[tokio::test]
async fn records_corrupt_while_the_log_runs_are_never_served() {
    let log = Log::start(|_| ()).await;
    let end = fill(&log, 1, 100).await[1];
    let file = log.files().remove(0);
    let mut bytes = fs::read(&file).unwrap();
    bytes[end - 1] ^= 1;
    fs::write(&file, bytes).unwrap();
    let read = log.client().read(&partition(0, 1), Offset::ZERO, ALL, 1000).await;
    assert!(matches!(read, Err(LogError::Lost(why)) if why.contains(file.to_str().unwrap())));
}

#[tokio::test]
async fn trimming_frees_every_file_that_no_other_partition_needs() {
    let mut log = Log::start(|config| config.file_bytes = 1000).await;
    let client = log.client();
    let mut quiet = own(&client, 1).await.producer;
    quiet.send(0, records(0..1, 1)).await.unwrap();
    quiet.commit(0).await.unwrap();
    fill(&log, 20, 500).await;
    for store in 0..2 {
        client.trim(&partition(0, store), Offset(40)).await.unwrap();
    }
    log.restart().await.unwrap();
    assert_eq!(log.files().len(), 2);
    assert_eq!(committed(&client, &partition(1, 0)).await, [0]);
    let owned = own(&client, 0).await;
    assert_eq!((owned.position, owned.extents[0].intact_from), (Some(19), Offset(40)));

    client.delete(&task(0).job).await.unwrap();
    log.stop().await;
    assert_eq!(log.files().len(), 1);
}

#[tokio::test]
async fn two_servers_cannot_share_a_folder() {
    let log = Log::start(|_| ()).await;
    assert!(Server::start(log.config.clone(), ([127, 0, 0, 1], 0).into()).await.is_err());
}
