//! A token is sent without TLS only to a loopback address, unless the caller says `insecure`.
//!
//! 0.0.0.0 plays the address beyond loopback: it is not a loopback address, yet a connection to it
//! reaches this machine's own listener on 127.0.0.1, so nothing can leave the machine.

use std::sync::Arc;

use tempfile::TempDir;
use tidemark_access::{Credentials, Token};
use tidemark_client::{Client, Config, Error, StoreSpec, TaskId};
use tidemark_harness::{Cluster, ClusterSpec, Port, Process};
use tidemark_log::LogClient;
use tidemark_protocol::Reason;
use tidemark_protocol::wire::request;
use tidemark_rpc::Lane;
use tokio::process::Command;

use crate::{BINARY, TIMEOUT, Transport, eventually, on_each_transport, reason};

const REFUSAL: &str = "refusing to send the token unencrypted";

fn with_token() -> Credentials {
    Credentials { token: Some(Token::generate().unwrap()), ..Credentials::default() }
}

/// One node without TLS that listens on loopback, and advertises the same port on 0.0.0.0.
async fn start() -> (TempDir, Cluster, u16) {
    let (dir, reserved) = (TempDir::new().unwrap(), Port::reserve().unwrap());
    let spec = ClusterSpec { node_count: 0, ..ClusterSpec::new(BINARY, dir.path()) };
    let mut cluster = Cluster::start(spec).await.unwrap();
    let (port, url) = (reserved.address.port(), cluster.storage_url());
    let args = format!("node --storage={url} --listen=127.0.0.1:{port} --advertise=0.0.0.0:{port}");
    let node = Process::start(cluster.spec.process("node", args.split(' '))).await.unwrap();
    eventually("the node has joined", async || node.log_end().contains("listening on")).await;
    cluster.nodes.push(node);
    (dir, cluster, port)
}

async fn a_call_with_a_token_is_refused_before_it_connects(transport: Transport) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = format!("0.0.0.0:{}", listener.local_addr().unwrap().port());
    let (peers, status) =
        (transport.peers(&with_token()), request::Body::Status(Default::default()));
    let reply = peers.call(&address, Lane::Quick, status, TIMEOUT).await;
    assert!(listener.accept().is_err(), "it has connected");
    assert_eq!(reason(&reply), Some(Reason::Denied));
}

on_each_transport! {
    a_call_with_a_token_is_refused_before_it_connects,
}

#[tokio::test]
async fn a_task_refuses_an_address_that_a_route_names_unless_it_has_no_token_or_is_insecure() {
    let (_dir, cluster, port) = start().await;
    let log = Arc::new(LogClient::new([cluster.logs[0].address().to_string()]));
    let open = async |credentials| {
        let seeds = [format!("localhost:{port}")];
        let client = Client::new(Config { credentials, timeout: TIMEOUT, ..Config::new(seeds) });
        let (task, stores) = (TaskId::new("job", 0).unwrap(), [StoreSpec::new("rows")]);
        client.open(task, log.clone(), &stores).await.map(drop)
    };
    let refused = open(with_token()).await;
    let named = format!("0.0.0.0:{port}: {REFUSAL}");
    assert!(matches!(&refused, Err(Error::Denied(why)) if why.contains(&named)), "{refused:?}");
    assert_eq!(open(Credentials::default()).await, Ok(()));
    assert_eq!(open(Credentials { insecure: true, ..with_token() }).await, Ok(()));
}

#[tokio::test]
async fn a_command_refuses_unless_it_is_told_insecure() {
    let (_dir, _cluster, port) = start().await;
    for (flags, code) in [(&[][..], 6), (&["--insecure"], 0)] {
        let mut stores = Command::new(BINARY);
        stores.args(["stores", "--nodes", &format!("0.0.0.0:{port}")]).args(flags);
        stores.env("TIDEMARK_TOKEN", Token::generate().unwrap().reveal());
        let output = stores.output().await.unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!((output.status.code(), said.contains(REFUSAL)), (Some(code), code == 6));
    }
}

#[tokio::test]
async fn a_node_does_not_start_if_its_peers_would_send_it_their_token_unencrypted() {
    let mut node = Command::new(BINARY);
    node.args(["node", "--storage=http://127.0.0.1:1/bucket", "--listen=127.0.0.1:0"]);
    node.args(["--advertise=0.0.0.0:1", "--keyring=absent.toml"]);
    let said = String::from_utf8(node.output().await.unwrap().stderr).unwrap();
    assert!(said.contains("would reach 0.0.0.0:1 unencrypted"), "{said}");
}
