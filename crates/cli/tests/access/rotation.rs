//! Tokens and certificates change under running nodes and clients.

use std::fs;

use tidemark_access::{ClientTls, Credentials};
use tidemark_client::{Error, Timestamp};
use tidemark_protocol::wire::{self, Replies, Reply, Request, request};
use tidemark_rpc::{CallError, Lane};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tonic::Code;

use crate::raw_grpc::{CALL, Connection, EXCHANGE, framed};
use crate::raw_stream::Stream;
use crate::{STORE, TIMEOUT, Transport, World, eventually, on_each_transport, partition, write};

impl World {
    /// Which shows that the nodes can call each other.
    pub async fn until_standbys_are_warm(&self) {
        let client = self.client(&self.admin());
        eventually("every replica is loaded, and every standby warm", async || {
            let (mut primaries, mut loaded, mut cold) = (0, 0, 0);
            for node in self.cluster.node_addresses() {
                let metrics = client.status(&node.to_string()).await.unwrap().metrics;
                primaries += metrics["primary_partitions"];
                loaded += metrics["loaded_partitions"];
                cold += metrics["cold_standby_partitions"];
            }
            primaries > 0 && loaded == 2 * primaries && cold == 0
        })
        .await;
    }
}

#[tokio::test]
async fn a_job_and_the_nodes_go_on_while_their_tokens_are_replaced() {
    let world = World::start(2, "").await;
    let job = world.token("old", "job", "write").await;
    let mut task = world.open(&job, "job").await;
    write(&mut task, b"before", b"value").await;

    let node = Credentials { token_file: Some(world.secrets.path("node.token")), ..world.admin() };
    for (name, user, job, right) in [("old", &job, "job", "write"), ("node", &node, "*", "node")] {
        let old = world.showing(user.current_token().unwrap().as_ref().map(|it| it.reveal()));
        let new = world.token(&format!("after-{name}"), job, right).await;
        fs::rename(new.token_file.unwrap(), user.token_file.as_ref().unwrap()).unwrap();
        world.token_command(&["revoke", name]).await;
        world.until_known(&old, false).await;
        write(&mut task, name.as_bytes(), b"value").await;
    }
    world.expect_served(&world.admin(), "another").await;
    world.until_standbys_are_warm().await;
}

#[tokio::test]
async fn a_node_that_wakes_knows_a_token_that_was_added_during_its_pause() {
    let world = World::start(1, "").await;
    world.cluster.nodes[0].pause();
    assert_admits_on_waking(&world, &world.make_token("late", "job", "write").await).await;
}

#[tokio::test]
async fn a_node_that_wakes_shows_the_certificate_that_it_got_during_its_pause() {
    let world = World::start(1, "").await;
    world.cluster.nodes[0].pause();
    world.secrets.renew_certificates().unwrap();
    assert_admits_on_waking(&world, &world.admin()).await;
}

async fn assert_admits_on_waking(world: &World, caller: &Credentials) {
    let wake = async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        world.cluster.nodes[0].resume();
    };
    let address = world.address();
    let (mut stream, ()) = tokio::join!(Stream::open(Transport::Frames, &address, caller), wake);
    stream.admitted().await.unwrap();
}

#[tokio::test]
async fn a_revoked_token_stops_working_on_calls_that_are_open_already() {
    let world = World::start(1, "").await;
    let doomed = world.token("doomed", "job", "admin").await;
    let mut task = world.open(&doomed, "job").await;
    write(&mut task, b"key", b"value").await;
    // These connections outlive the token, since they showed another first.
    let mut connection = Connection::open(&world.address(), &world.admin()).await;
    let mut bystander = connection.start(EXCHANGE).await;
    bystander.admitted().await.unwrap();
    connection.token = doomed.current_token().unwrap();
    let (mut held_back, mut stream) =
        (connection.start(CALL).await, connection.start(EXCHANGE).await);
    stream.admitted().await.unwrap();
    let own = Connection::open(&world.address(), &doomed).await;
    own.start(EXCHANGE).await.admitted().await.unwrap();
    let mut frames = Stream::open(Transport::Frames, &world.address(), &doomed).await;
    frames.admitted().await.unwrap();

    world.token_command(&["revoke", "doomed"]).await;
    world.until_known(&doomed, false).await;
    let (partition_id, partition) = (partition("job"), Some(partition("job").to_wire()));
    let drop = wire::DropStore { partition, incarnation: 1, ..Default::default() };
    let drop = request::Body::DropStore(drop);
    assert_eq!(stream.next::<Replies>().await, Err(Code::Unauthenticated));
    frames.send_all([drop.clone()]);
    assert_eq!(frames.next().await, Err(Code::Unauthenticated));
    assert_eq!(frames.next().await, Err(Code::Unavailable));
    let late = framed(&Request { id: 1, cluster: 0, body: Some(drop) });
    held_back.sending.send_data(late, true).unwrap();
    assert_eq!(held_back.next::<Reply>().await, Err(Code::Unauthenticated));
    tokio::time::timeout(TIMEOUT, own.ended).await.expect("the node kept the connection");

    bystander.send_all([request::Body::Status(wire::Status {})]);
    bystander.next::<Replies>().await.unwrap();
    assert!(world.client(&world.admin()).describe(&partition_id).await.unwrap().exists);
    // What the task commits is saved in the log, and the next owner finds it.
    task.put(STORE, b"late", b"value", Timestamp::ZERO).unwrap();
    task.commit(1).await.unwrap();
    assert!(matches!(task.flush().await, Err(Error::Denied(_))));
    let mut next = world.open(&world.admin(), "job").await;
    assert_eq!(next.get(STORE, b"late").await, Ok(Some("value".into())));
}

#[tokio::test]
async fn a_broken_or_missing_file_leaves_in_force_what_was_before() {
    let world = World::start(1, "").await;
    for name in ["keyring.toml", "node.pem"] {
        let (path, good) = (world.secrets.path(name), fs::read(world.secrets.path(name)).unwrap());
        for bad in [Some(&good[..good.len() - 40]), Some(&[]), None] {
            bad.map_or_else(|| fs::remove_file(&path), |bad| fs::write(&path, bad)).unwrap();
            eventually("it is noticed", async || world.metric("unusable_access_files").await == 1)
                .await;
            world.until_known(&world.showing(None), false).await;
            fs::write(&path, &good).unwrap();
            eventually("it is mended", async || world.metric("unusable_access_files").await == 0)
                .await;
        }
    }
}

#[tokio::test]
async fn a_broken_token_or_authority_of_the_node_itself_is_reported_too() {
    let world = World::start(1, "").await;
    // It has read the authority already, and keeps that.
    let (client, address) = (world.client(&world.admin()), world.address());
    let unusable = async || client.status(&address).await.unwrap().metrics["unusable_access_files"];
    assert_eq!(unusable().await, 0);
    for (name, kept_bytes) in [("node.token", 0), ("node.token", 40), ("ca.pem", 0)] {
        let (path, good) = (world.secrets.path(name), fs::read(world.secrets.path(name)).unwrap());
        fs::write(&path, &good[..kept_bytes]).unwrap();
        eventually("it is noticed", async || unusable().await == 1).await;
        fs::write(&path, &good).unwrap();
        eventually("it is mended", async || unusable().await == 0).await;
    }
}

async fn certificates_and_their_authority_are_replaced_with_no_restart(transport: Transport) {
    let world = World::start(2, "--tls-client-ca {secrets}/ca.pem").await;
    let (address, old_ca) = (world.address(), world.dir.path().join("old-ca.pem"));
    fs::copy(world.secrets.path("ca.pem"), &old_ca).unwrap();
    let mut task = world.open(&world.admin(), "job").await;
    write(&mut task, b"before", b"value").await;
    let status = || request::Body::Status(wire::Status {});
    let veteran = transport.peers(&world.admin());
    veteran.call(&address, Lane::Quick, status(), TIMEOUT).await.unwrap();

    world.secrets.renew_certificates().unwrap();
    world.until_known(&world.admin(), true).await;
    let tls = world.admin().tls.map(|tls| ClientTls { ca: old_ca, ..tls });
    let behind = transport.peers(&Credentials { tls, ..world.admin() });
    assert!(behind.call(&address, Lane::Quick, status(), TIMEOUT).await.is_err());
    // The other lane is a new connection.
    veteran.call(&address, Lane::Bulk, status(), TIMEOUT).await.unwrap();
    write(&mut task, b"after", b"value").await;

    // The node that stays must call the one that comes back with its new certificate.
    world.cluster.nodes[1].restart().await.unwrap();
    write(&mut task, b"later", b"value").await;
    world.until_standbys_are_warm().await;
}

async fn a_token_that_is_replaced_while_a_connection_stalls_is_not_denied(transport: Transport) {
    let (world, proxy) =
        (World::start(1, "").await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (old, new) =
        (world.token("old", "job", "read").await, world.token("new", "job", "read").await);
    let (peers, address) = (transport.peers(&old), proxy.local_addr().unwrap().to_string());
    world.token_command(&["revoke", "old"]).await;
    world.until_known(&old, false).await;
    let node = world.address();
    tokio::spawn(async move {
        let (mut caller, _) = proxy.accept().await.unwrap();
        fs::rename(new.token_file.unwrap(), old.token_file.unwrap()).unwrap();
        _ = copy_bidirectional(&mut caller, &mut TcpStream::connect(node).await.unwrap()).await;
    });
    let status = request::Body::Status(wire::Status {});
    let failed = peers.call(&address, Lane::Quick, status, TIMEOUT).await;
    assert!(
        matches!(&failed, Err(CallError::Unreachable(why)) if why.contains("token")),
        "{failed:?}"
    );
}

on_each_transport! {
    a_token_that_is_replaced_while_a_connection_stalls_is_not_denied,
    certificates_and_their_authority_are_replaced_with_no_restart,
}
