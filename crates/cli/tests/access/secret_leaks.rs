//! Keys, values and tokens are planted, and then looked for in all that a node or a client says.

use std::fmt::Write;

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use tempfile::TempDir;
use tidemark_access::Credentials;
use tidemark_client::{Offset, Range, Timestamp};
use tidemark_harness::{BUCKET, ClusterSpec};
use tidemark_protocol::wire::{self, request};
use tidemark_protocol::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use tidemark_rpc::Lane;
use tokio::process::Command;

use crate::raw_frames::{self, MESSAGE, frame};
use crate::raw_grpc::{Connection, EXCHANGE, header};
use crate::{BINARY, STORE, TIMEOUT, Transport, World, partition, peers, read, write};

const KEY: &str = "4111kkkk1111";
const VALUE: &str = "5500vvvv0004";
const WRONG_TOKEN: &str = "6011tttt9424";

/// The ways in which bytes get printed.
fn forms(secret: &str) -> [String; 5] {
    let bytes = &secret.as_bytes()[secret.len() - 12..];
    let hex: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
    let list = format!("{bytes:?}").trim_matches(['[', ']']).into();
    let text = String::from_utf8_lossy(bytes).into();
    [text, hex.to_uppercase(), hex, list, BASE64_STANDARD_NO_PAD.encode(bytes)]
}

/// Requests that fail with the secrets in hand.
fn bad_requests(epoch: u64) -> Vec<request::Body> {
    let partition = Some(partition("job").to_wire());
    let key = |key: String, at_least| wire::StoreRead {
        keys: vec![key.into()],
        at_least,
        ..Default::default()
    };
    let range =
        wire::Range { start: KEY.repeat(2000).into(), end: Some(KEY.into()), ..Default::default() };
    let records = format!("\x0c\x7f\0{KEY}{VALUE}");
    let checksum = crc_fast::crc32_iscsi(records.as_bytes());
    let append = wire::Append { partition, epoch, records: records.into(), ..Default::default() };
    vec![
        read("job", key(KEY.repeat(MAX_KEY_BYTES), 0), 0),
        read("job", key(KEY.into(), u64::MAX), 0),
        read("job", wire::StoreRead { view: 1, ranges: vec![range], ..Default::default() }, 0),
        read("other", key(KEY.into(), 0), 0),
        request::Body::Append(append.clone()),
        request::Body::Append(wire::Append { checksum, ..append }),
    ]
}

impl World {
    /// All that a command prints.
    async fn printed(&self, args: &str, credentials: &Credentials) -> String {
        let mut command = Command::new(BINARY);
        command.args(args.split(' ')).args(["--nodes", &self.address()]);
        command.args(["--logs", &self.cluster.logs[0].address().to_string()]);
        command.envs(tidemark_harness::variables(credentials)).env("TIDEMARK_LOG", "trace");
        let output = command.output().await.unwrap();
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into()
    }

    async fn pages(&self, credentials: &Credentials) -> [String; 2] {
        let url = self.cluster.pages().await.unwrap().remove(0);
        let port =
            Connection::open(url["https://".len()..].trim_end_matches('/'), credentials).await;
        [port.page("/metrics").await, port.page("/status.json").await]
    }

    async fn corrupt_files(&self) {
        let storage = self.cluster.storage();
        self.cluster.nodes[0].kill().await;
        let objects = self.cluster.control().list(BUCKET).await.unwrap();
        for object in objects.iter().filter(|object| object.key.starts_with("files/")) {
            let mut bytes = storage.get(&object.key).await.unwrap().bytes.to_vec();
            bytes[1] ^= 1;
            storage.put(&object.key, bytes.into()).await.unwrap();
        }
        self.cluster.nodes[0].restart().await.unwrap();
    }
}

#[tokio::test]
async fn no_key_value_or_token_appears_in_a_log_a_metric_or_an_error() {
    let dir = TempDir::new().unwrap();
    // The libraries' most detailed logs too.
    let env = vec![("TIDEMARK_LOG".into(), "trace".into())];
    let node_args = vec!["--piece-size=0".into()];
    let world =
        World::of(ClusterSpec { env, node_args, ..ClusterSpec::new(BINARY, dir.path()) }, dir)
            .await;
    let token = world.token("workers", "job", "admin").await.current_token().unwrap().unwrap();
    let (good, wrong) = (world.showing(Some(token.reveal())), world.showing(Some(WRONG_TOKEN)));
    let (address, client, mut said) = (world.address(), world.client(&good), format!("{good:?}"));
    let mut note = |what: &dyn std::fmt::Debug| writeln!(said, "{what:?}").unwrap();

    let mut task = world.open(&good, "job").await;
    write(&mut task, KEY.as_bytes(), VALUE.as_bytes()).await;
    let (key, value) = (KEY.repeat(MAX_KEY_BYTES), VALUE.repeat(MAX_VALUE_BYTES / 10));
    note(&task.put(STORE, key.as_bytes(), VALUE.as_bytes(), Timestamp::ZERO).unwrap_err());
    note(&task.put(STORE, KEY.as_bytes(), value.as_bytes(), Timestamp::ZERO).unwrap_err());
    note(&task.get(STORE, key.as_bytes()).await.unwrap_err());
    note(&task.range(STORE, Range::prefix(key.as_bytes())).await.err());
    for credentials in [&good, &wrong] {
        for body in bad_requests(task.epoch(STORE).0) {
            for peers in Transport::ALL.map(|transport| transport.peers(credentials)) {
                note(&peers.call(&address, Lane::Bulk, body.clone(), TIMEOUT).await.unwrap_err());
            }
        }
        note(&world.printed("verify job", credentials).await);
    }
    let connection = Connection::open(&address, &good).await;
    let mut call = connection.start(EXCHANGE).await;
    call.send([&header(24)[..], KEY.as_bytes(), VALUE.as_bytes()].concat().into());
    note(&call.next::<wire::Replies>().await.unwrap_err());
    let mut frames = raw_frames::Connection::open(&address, &good).await;
    frames.admitted().await.unwrap();
    frames.send(frame(MESSAGE, format!("{KEY}{VALUE}").as_bytes()));
    while let Ok((_, payload)) = frames.frame().await {
        note(&String::from_utf8_lossy(&payload));
    }

    world.corrupt_files().await;
    let reader = client.reader(partition("job"), Offset(0), TIMEOUT);
    note(&reader.get(KEY.as_bytes()).await.unwrap_err());
    note(&world.printed("verify job", &good).await);
    let report = wire::Report { partitions: true, history: true, ..Default::default() };
    let report = request::Body::Report(report);
    note(&peers(&world.admin()).call(&address, Lane::Bulk, report, TIMEOUT).await.unwrap());
    note(&(world.metrics().await, client.metrics(), world.pages(&wrong).await));
    note(&world.pages(&world.admin()).await);

    said += &world.logs();
    let signs =
        ["TRACE", "is denied", "not know the token", "checksum", "FAILED", "# TYPE", "served_by"];
    for sign in signs {
        assert!(said.contains(sign), "nothing says {sign:?}");
    }
    let own = std::fs::read_to_string(world.secrets.path("node.token")).unwrap();
    for form in [KEY, VALUE, WRONG_TOKEN, token.reveal(), &own].into_iter().flat_map(forms) {
        let leak = said.lines().find(|line| line.contains(&form));
        assert_eq!(leak, None);
    }
}
