//! A proxy in front of the S3 stand-in, which gives it the traits of other servers and networks.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tempfile::TempDir;
use tidemark_harness::{BUCKET, Cluster, ClusterSpec, ProcessSpec};
use tokio::io::{self, AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::BINARY;

/// Sees each request's head, and may change it. Gives the answer, unless the stand-in shall.
type Intercept = dyn Fn(&mut String) -> Option<String> + Send + Sync;

pub struct Front {
    pub address: SocketAddr,
    /// The stand-ins, and no node.
    pub cluster: Cluster,
    /// How many connections have been accepted.
    pub connections: AtomicU64,
    /// Connections with a lower number pass nothing more, and are not closed.
    forgotten_below: AtomicU64,
    intercept: Box<Intercept>,
    pub dir: TempDir,
}

impl Front {
    pub async fn start(
        intercept: impl Fn(&mut String) -> Option<String> + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (dir, listener) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").await);
        let spec = ClusterSpec { node_count: 0, ..ClusterSpec::new(BINARY, dir.path()) };
        let (cluster, listener) = (Cluster::start(spec).await.unwrap(), listener.unwrap());
        let (address, intercept) = (listener.local_addr().unwrap(), Box::new(intercept));
        let [connections, forgotten_below] = Default::default();
        let front =
            Arc::new(Self { address, cluster, connections, forgotten_below, intercept, dir });
        let shared = front.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(shared.clone().serve(stream, shared.connections.fetch_add(1, SeqCst)));
            }
        });
        front
    }

    pub fn url(&self) -> String {
        format!("http://{}/{BUCKET}", self.address)
    }

    /// A node with dummy keys, and `variables` as `NAME=VALUE` between spaces. Every provider's
    /// endpoint is this proxy, and so is `{here}`.
    pub fn node(&self, index: usize, url: &str, variables: &str) -> ProcessSpec {
        let variables = format!(
            "HOME={} AWS_ACCESS_KEY_ID=dummy AWS_SECRET_ACCESS_KEY=s3cret AWS_REGION= \
             AWS_DEFAULT_REGION= AWS_ENDPOINT_URL=http://{{here}} AWS_METADATA_ENDPOINT=http://{{here}} \
             GOOGLE_BASE_URL=http://{{here}} GOOGLE_SKIP_SIGNATURE=true \
             GCE_METADATA_HOST={{here}} GCE_METADATA_IP={{here}} AZURE_STORAGE_ACCOUNT_NAME=account \
             AZURE_STORAGE_ACCOUNT_KEY=ZHVtbXk= AZURE_STORAGE_ENDPOINT=http://{{here}} {variables}",
            self.dir.path().display()
        );
        let here = |text: &str| text.replace("{here}", &self.address.to_string());
        let pairs = variables.split(' ').filter_map(|pair| pair.split_once('='));
        let env = pairs.map(|(name, value)| (name.into(), here(value))).collect();
        ClusterSpec { env, ..self.cluster.spec.clone() }.node(index, &here(url))
    }

    /// As a NAT gateway does that loses its table.
    pub fn forget_connections(&self) {
        self.forgotten_below.store(self.connections.load(SeqCst), SeqCst);
    }

    async fn serve(self: Arc<Self>, caller: TcpStream, number: u64) -> io::Result<()> {
        let server = TcpStream::connect(self.cluster.s3[0].address()).await?;
        caller.set_nodelay(true).and(server.set_nodelay(true))?;
        let (mut caller, mut server) = (BufReader::new(caller), BufReader::new(server));
        loop {
            let (mut head, body) = read_message(&mut caller).await?;
            if number < self.forgotten_below.load(SeqCst) {
                continue;
            }
            let (head, body) = match (self.intercept)(&mut head) {
                Some(answer) => (answer, Vec::new()),
                None => {
                    server.write_all(&[head.as_bytes(), &body].concat()).await?;
                    read_message(&mut server).await?
                }
            };
            caller.write_all(&[head.as_bytes(), &body].concat()).await?;
        }
    }
}

/// A request or a response, as its head and its body.
async fn read_message(from: &mut BufReader<TcpStream>) -> io::Result<(String, Vec<u8>)> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if from.read_line(&mut head).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let mut body = vec![0; header(&head, "content-length").map_or(0, |it| it.parse().unwrap())];
    from.read_exact(&mut body).await?;
    Ok((head, body))
}

pub fn header<'a>(head: &'a str, name: &str) -> Option<&'a str> {
    head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
}

/// Each of `headers` ends with a line break.
pub fn answer(status: u16, headers: &str, body: &str) -> Option<String> {
    Some(format!("HTTP/1.1 {status} -\r\n{headers}content-length: {}\r\n\r\n{body}", body.len()))
}

/// An error as S3 words it.
pub fn refusal(status: u16, code: &str) -> Option<String> {
    answer(status, "", &format!("<Error><Code>{code}</Code></Error>"))
}
