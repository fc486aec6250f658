//! What thousands of callers send during an outage, and what one that has given up sends.

use std::io::{self, Read};
use std::net::TcpListener;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use tidemark_env::Env;
use tidemark_storage::{Bucket, Cloud, Condition, Error, Listed, Object, Storage, Tag};

/// Never answers a request that was sent during its outage.
#[derive(Default)]
struct Silent {
    is_back: AtomicBool,
    requests: AtomicU32,
}

impl Silent {
    async fn answer<T>(&self, answer: Result<T, Error>) -> Result<T, Error> {
        self.requests.fetch_add(1, SeqCst);
        if self.is_back.load(SeqCst) { answer } else { std::future::pending().await }
    }
}

#[async_trait]
impl Bucket for Silent {
    async fn put(&self, _: &str, _: Bytes, _: Condition<'_>) -> Result<Tag, Error> {
        self.answer(Ok(Tag::default())).await
    }

    async fn get(&self, _: &str, _: Option<&Tag>) -> Result<Object, Error> {
        self.answer(Err(Error::NotFound)).await
    }

    async fn get_range(&self, _: &str, _: Range<u64>) -> Result<Bytes, Error> {
        self.answer(Err(Error::NotFound)).await
    }

    async fn list(&self, _: &str) -> Result<Vec<Listed>, Error> {
        self.answer(Ok(Vec::new())).await
    }

    async fn delete(&self, _: &[String]) -> Result<(), Error> {
        self.answer(Ok(())).await
    }
}

#[tokio::test(start_paused = true)]
async fn few_writes_are_sent_in_an_outage_and_all_go_through_after_it() {
    let (env, bucket) = (Env::seeded(1), Arc::new(Silent::default()));
    let storage = Storage::new(env.clone(), bucket.clone());
    let guarded = storage.with_limiter();
    let put = async |_| while guarded.put("file", Bytes::new()).await.is_err() {};
    let outage = async {
        env.sleep(Duration::from_secs(60)).await;
        let sent = bucket.requests.load(SeqCst);
        assert!((512..800).contains(&sent), "{sent}");
        bucket.is_back.store(true, SeqCst);
        assert_eq!(storage.get("lease").await, Err(Error::NotFound));
    };
    tokio::join!(join_all((0..5000).map(put)), outage);
}

#[tokio::test]
async fn a_put_that_is_abandoned_stops_sending() {
    const SIZE_BYTES: usize = 256 << 20;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/bucket", listener.local_addr().unwrap());
    let cloud = Cloud::open(&url, Env::system()).unwrap();
    let begun = tokio::task::spawn_blocking(move || {
        let mut connection = listener.accept().unwrap().0;
        connection.read_exact(&mut [0; 4096]).unwrap();
        connection
    });
    let put = cloud.put("file", vec![0; SIZE_BYTES].into(), Condition::None);
    let mut connection = tokio::select! {
        biased;
        connection = begun => connection.unwrap(),
        answer = put => panic!("{answer:?}"),
    };
    let rest = tokio::task::spawn_blocking(move || io::copy(&mut connection, &mut io::sink()));
    // What the two sockets' buffers held still comes.
    let rest_bytes = rest.await.unwrap().unwrap();
    assert!(rest_bytes < SIZE_BYTES as u64 / 2, "{rest_bytes}");
}
