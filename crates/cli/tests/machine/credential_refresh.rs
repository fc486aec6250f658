//! Keys that are still valid stay in use while the endpoint that issues them fails.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::json;
use tempfile::TempDir;
use tidemark_harness::{BUCKET, Cluster, ClusterSpec, Process, ProcessSpec};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::{BINARY, eventually, job};

/// Short enough that every provider's library wants new keys at once.
const KEYS_LAST: Duration = Duration::from_secs(230);
const KEY: &str = "the-first-key";

#[derive(Clone, Copy)]
enum Failure {
    Error,
    Hang,
}

/// Issues keys once, in the form of every provider, and then fails. It also stands in for a bucket
/// that is down, and counts the requests to that which carry the keys.
struct Endpoint {
    address: SocketAddr,
    failure: Failure,
    asked_for_keys: AtomicU64,
    signed_requests: AtomicU64,
}

impl Endpoint {
    async fn start(failure: Failure) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, [asked_for_keys, signed_requests]) =
            (listener.local_addr().unwrap(), Default::default());
        let endpoint = Arc::new(Self { address, failure, asked_for_keys, signed_requests });
        let shared = endpoint.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(shared.clone().serve(stream));
            }
        });
        endpoint
    }

    async fn serve(self: Arc<Self>, stream: TcpStream) -> std::io::Result<()> {
        let (mut stream, mut head) = (BufReader::new(stream), String::new());
        while !head.ends_with("\r\n\r\n") && stream.read_line(&mut head).await? > 0 {}
        let (status, body) = self.answer(&head).await;
        let length = body.len();
        let headers = format!("content-length: {length}\r\nconnection: close");
        stream.write_all(format!("HTTP/1.1 {status} -\r\n{headers}\r\n\r\n{body}").as_bytes()).await
    }

    async fn answer(&self, head: &str) -> (u16, String) {
        let path = head.split(' ').nth(1).unwrap_or_default();
        if path.contains(BUCKET) {
            self.signed_requests.fetch_add(head.contains(KEY).into(), SeqCst);
            // `object_store` itself reuses keys for 100 ms after it has fetched them.
            tokio::time::sleep(Duration::from_millis(200)).await;
            return (503, String::new());
        }
        if path.ends_with("/api/token") || path.ends_with("/security-credentials/") {
            return (200, "role".into());
        }
        match (self.asked_for_keys.fetch_add(1, SeqCst), self.failure) {
            (0, _) => (200, keys()),
            (_, Failure::Error) => (500, String::new()),
            (_, Failure::Hang) => std::future::pending().await,
        }
    }

    /// A node that gets its keys from here, as `variables` say.
    fn node(&self, dir: &TempDir, url: &str, variables: &str) -> ProcessSpec {
        let (home, address) = (dir.path().display(), self.address);
        std::fs::write(dir.path().join("token"), "token").unwrap();
        let variables = format!("HOME={home} {variables}").replace("{here}", &address.to_string());
        let variables = variables.replace("{home}", &home.to_string());
        let pairs = variables.split_whitespace().filter_map(|pair| pair.split_once('='));
        let env = pairs.map(|(name, value)| (name.into(), value.into())).collect();
        ClusterSpec { env, ..ClusterSpec::new(BINARY, dir.path()) }.node(0, url)
    }
}

fn keys() -> String {
    let expiry = SystemTime::now() + KEYS_LAST;
    let expiry_s = expiry.duration_since(UNIX_EPOCH).unwrap().as_secs();
    let keys = json!({
        "AccessKeyId": KEY, "SecretAccessKey": "s3cret", "Token": "session",
        "Expiration": humantime::format_rfc3339_seconds(expiry).to_string(),
        "access_token": KEY, "expires_in": KEYS_LAST.as_secs(), "expires_on": expiry_s.to_string(),
    });
    keys.to_string()
}

#[tokio::test]
async fn a_job_goes_on_while_the_endpoint_for_keys_fails_or_hangs() {
    for failure in [Failure::Error, Failure::Hang] {
        let (dir, endpoint) = (TempDir::new().unwrap(), Endpoint::start(failure).await);
        let spec = ClusterSpec { node_count: 0, ..ClusterSpec::new(BINARY, dir.path()) };
        let cluster = Cluster::start(spec).await.unwrap();
        let variables = format!(
            "AWS_METADATA_ENDPOINT=http://{{here}} AWS_ENDPOINT_URL=http://{} AWS_ALLOW_HTTP=true",
            cluster.s3[0].address()
        );
        let spec = endpoint.node(&dir, &format!("s3://{BUCKET}"), &variables);
        let node = Process::start(spec.clone()).await.unwrap();
        eventually("a refresh fails", async || endpoint.asked_for_keys.load(SeqCst) > 1).await;
        let (address, log) = (node.address().to_string(), cluster.logs[0].address().to_string());
        let end = job::write(&address, &log, 0..1000).await;
        job::check(&address, end, 1000).await;
        let log = || std::fs::read_to_string(&spec.log).unwrap();
        if let Failure::Error = failure {
            eventually("it is logged", async || log().contains("cannot refresh credentials")).await;
        }
        assert!(!log().contains("s3cret"));
    }
}

#[tokio::test]
async fn every_provider_keeps_its_keys_when_a_refresh_fails() {
    let sources = [
        ("s3", "AWS_METADATA_ENDPOINT=http://{here}"),
        (
            "s3",
            "AWS_CONTAINER_CREDENTIALS_FULL_URI=http://{here}/keys \
             AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE={home}/token",
        ),
        ("gs", "GCE_METADATA_HOST={here} GCE_METADATA_IP={here}"),
        ("az", "IDENTITY_ENDPOINT=http://{here}/keys"),
    ];
    let buckets = "AWS_ENDPOINT_URL=http://{here} AWS_ALLOW_HTTP=true \
        GOOGLE_BASE_URL=http://{here} GOOGLE_ALLOW_HTTP=true AZURE_STORAGE_ACCOUNT_NAME=account \
        AZURE_STORAGE_ENDPOINT=http://{here} AZURE_ALLOW_HTTP=true";
    for (scheme, source) in sources {
        let (dir, endpoint) = (TempDir::new().unwrap(), Endpoint::start(Failure::Error).await);
        let (url, variables) = (format!("{scheme}://{BUCKET}"), format!("{source} {buckets}"));
        let go_on = async {
            eventually("a refresh fails", async || endpoint.asked_for_keys.load(SeqCst) > 1).await;
            let wanted = endpoint.signed_requests.load(SeqCst) + 3;
            eventually(source, async || endpoint.signed_requests.load(SeqCst) >= wanted).await;
        };
        tokio::select! {
            () = go_on => {}
            ended = Process::start(endpoint.node(&dir, &url, &variables)) => {
                panic!("{source}: {:?}", ended.err())
            }
        }
    }
}
