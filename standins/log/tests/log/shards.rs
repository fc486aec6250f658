//! A log of several processes, and wrong lists of their addresses.

use tidemark_client::{Changelog, LogError};
use tidemark_log::LogClient;

use crate::{Log, own, partition, task};

fn client(logs: &[&Log]) -> LogClient {
    LogClient::new(logs.iter().map(|log| log.address.to_string()))
}

async fn three() -> [Log; 3] {
    [Log::start(|_| ()).await, Log::start(|_| ()).await, Log::start(|_| ()).await]
}

#[tokio::test]
async fn a_job_spans_the_shards_and_one_works_without_the_other() {
    let [first, mut second, _] = three().await;
    let both = client(&[&first, &second]);
    for index in 0..4 {
        own(&both, index).await.producer.commit(index.into()).await.unwrap();
    }
    let listed = both.partitions(&task(0).job).await.unwrap().into_iter().map(|(id, _)| id);
    assert!(listed.eq((0..4).flat_map(|index| [partition(index, 0), partition(index, 1)])));
    second.stop().await;
    assert_eq!(client(&[&first, &second]).position(&task(2)).await, Ok(Some(2)));
}

#[tokio::test]
async fn any_list_but_the_first_is_refused() {
    let [a, b, stranger] = &three().await;
    own(&client(&[a, b]), 0).await;
    let lists: [&[&Log]; 9] = [
        &[],
        &[a],
        &[b],
        &[b, a],
        &[a, a],
        &[a, stranger],
        &[stranger, b],
        &[a, b, stranger],
        &[stranger, stranger],
    ];
    for list in lists {
        let extent = client(list).extent(&partition(0, 0)).await;
        assert!(matches!(extent, Err(LogError::Invalid(_))), "{extent:?}");
    }
}

#[tokio::test]
async fn a_shard_that_comes_back_empty_is_refused() {
    let [first, mut second, _] = three().await;
    let old = client(&[&first, &second]);
    own(&old, 1).await;
    second.stop().await;
    std::fs::remove_dir_all(&second.config.dir).unwrap();
    second.restart().await.unwrap();
    for client in [old, client(&[&first, &second])] {
        assert!(matches!(client.extent(&partition(1, 0)).await, Err(LogError::Invalid(_))));
    }
}
