//! What the model leaves out: time, sizes and the producer's buffer.

use std::time::Duration;

use futures::FutureExt;
use tidemark_client::{Changelog, LogError};
use tidemark_protocol::{MAX_VALUE_BYTES, Offset};

use crate::{Log, committed, own, partition, records, stores, task};

#[tokio::test]
async fn a_transaction_that_times_out_is_aborted_and_only_its_owner_is_fenced() {
    let mut log = Log::start(|_| ()).await;
    let client = log.client().with_buffer_bytes(0);
    let (mut slow, mut idle) = (own(&client, 0).await.producer, own(&client, 1).await.producer);
    slow.send(0, records(0..3, 1)).await.unwrap();
    log.config.transaction_timeout = Duration::from_millis(1);
    log.restart().await.unwrap();
    while client.extent(&partition(0, 0)).await.unwrap().end != Offset(4) {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(slow.commit(1).await, Err(LogError::Fenced));
    assert_eq!(committed(&client, &partition(0, 0)).await, []);
    assert_eq!(idle.commit(1).await, Ok(vec![Offset::ZERO; 2]));
}

#[tokio::test]
async fn a_transaction_may_be_larger_than_any_frame() {
    let log = Log::start(|_| ()).await;
    let client = log.client();
    let mut producer = own(&client, 0).await.producer;
    producer.send(0, records(0..3, MAX_VALUE_BYTES)).await.unwrap();
    for id in 3..3000 {
        producer.send(0, records(id..id + 1, 0)).await.unwrap();
    }
    assert_eq!(committed(&client, &partition(0, 0)).await, []);
    assert_eq!(producer.commit(1).await, Ok(vec![Offset(3001), Offset(0)]));
    assert_eq!(committed(&client, &partition(0, 0)).await, Vec::from_iter(0..3000));
}

#[tokio::test]
async fn only_what_left_the_buffer_takes_offsets_when_an_owner_vanishes() {
    let log = Log::start(|_| ()).await;
    let client = log.client();
    let mut producer = own(&client, 0).await.producer;
    producer.send(0, records(0..2, 1 << 20)).await.unwrap();
    producer.send(1, records(0..2, 1)).await.unwrap();
    let move_target = own(&client.without_epochs(), 0).await;
    assert_eq!(move_target.epoch, None);
    assert_eq!([move_target.extents[0].end, move_target.extents[1].end], [Offset(3), Offset(0)]);
    assert_eq!(producer.confirm().await, Err(LogError::Fenced));
}

#[tokio::test]
async fn a_producer_that_lost_part_of_a_transaction_commits_nothing() {
    let log = Log::start(|_| ()).await;
    let client = log.client().with_buffer_bytes(0);
    let mut interrupted = own(&client, 0).await.producer;
    assert!(interrupted.send(0, records(0..1, 1)).now_or_never().is_none());
    assert!(matches!(interrupted.commit(1).await, Err(LogError::Unavailable(_))));

    let mut mistaken = own(&client, 0).await.producer;
    assert!(matches!(mistaken.send(2, records(0..1, 1)).await, Err(LogError::Invalid(_))));
    assert!(mistaken.commit(1).await.is_err());
    assert_eq!(client.position(&task(0)).await, Ok(None));
}

#[tokio::test]
async fn a_refused_fence_leaves_the_owner_alone() {
    let log = Log::start(|_| ()).await;
    let mut producer = own(&log.client(), 0).await.producer;
    let twice = [stores(), stores()].concat();
    assert!(matches!(log.client().fence(&task(0), &twice).await, Err(LogError::Invalid(_))));
    assert_eq!(producer.confirm().await, Ok(()));
}
