//! Only storage's own answer confirms a request, whatever status a proxy gives its page.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tidemark_env::Env;
use tidemark_storage::{Bucket, Cloud, Condition, Error, Tag};

use crate::storage_front::{Front, answer};

const PAGES: [(&str, &str); 5] = [
    ("content-type: text/html\r\netag: \"1\"\r\n", "<html><body>Back soon</body></html>"),
    ("content-type: text/html\r\netag: \"1\"\r\n", ""),
    ("content-type: application/json\r\netag: \"1\"\r\n", "{}"),
    ("content-type: application/xml\r\n", "<Error><Code>InternalError</Code></Error>"),
    ("", "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"),
];

/// Makes the `request` once for each page, and then with storage's own answer.
async fn assert_no_page_confirms(request: impl AsyncFn(&Cloud) -> Result<(), Error>) {
    let page = Arc::new(Mutex::new(None));
    let shown = page.clone();
    let front = Front::start(move |_| shown.lock().unwrap().clone()).await;
    let bucket = Cloud::open(&front.url(), Env::system()).unwrap();
    bucket.put("a/b", Bytes::from("row"), Condition::None).await.unwrap();
    for (headers, body) in PAGES {
        *page.lock().unwrap() = answer(200, headers, body);
        let result = request(&bucket).await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{headers}{body}: {result:?}");
    }
    *page.lock().unwrap() = None;
    assert_eq!(request(&bucket).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proxys_page_confirms_no_upload_and_no_swap() {
    for condition in [Condition::None, Condition::Absent] {
        let put = async |it: &Cloud| it.put("a/c", Bytes::from("row"), condition).await.map(drop);
        assert_no_page_confirms(put).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proxys_page_is_no_object() {
    assert_no_page_confirms(async |it: &Cloud| it.get("a/b", None).await.map(drop)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proxys_page_ends_no_listing() {
    assert_no_page_confirms(async |it: &Cloud| it.list("a").await.map(drop)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proxys_page_confirms_no_delete() {
    assert_no_page_confirms(async |it: &Cloud| it.delete(&["a/b".into()]).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_304_says_that_an_object_is_unchanged() {
    let status = |head: &mut String| answer(if head.contains("/409 ") { 409 } else { 412 }, "", "");
    let front = Front::start(status).await;
    let bucket = Cloud::open(&front.url(), Env::system()).unwrap();
    let known = Tag { etag: Some("\"1\"".into()), version: None };
    for path in ["409", "412"] {
        let result = bucket.get(path, Some(&known)).await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{path}: {result:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_object_that_a_tool_has_put_back_with_a_type_is_read() {
    for kind in ["application/x-www-form-urlencoded", "text/plain"] {
        let add_type = move |head: &mut String| {
            *head = head.replacen("\r\n", &format!("\r\ncontent-type: {kind}\r\n"), 1);
            None
        };
        let front = Front::start(add_type).await;
        let bucket = Cloud::open(&front.url(), Env::system()).unwrap();
        bucket.put("a", Bytes::from("row"), Condition::None).await.unwrap();
        assert_eq!(bucket.get("a", None).await.unwrap().bytes, "row");
    }
}
