//! Who may do what. The lists of methods and requests come from the schema, so none is forgotten.

use std::collections::BTreeSet;

use prost::Message;
use prost_types::{FileDescriptorProto, FileDescriptorSet};
use tidemark_access::{ClientTls, Credentials};
use tidemark_client::{Error, Offset, Range};
use tidemark_harness::{BUCKET, Secrets};
use tidemark_protocol::wire::{self, Reply, Request, reply, request};
use tidemark_protocol::{Reason, SCHEMA};
use tidemark_rpc::{CallError, Lane};
use tonic::Code;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use tonic_reflection::pb::v1::server_reflection_response::MessageResponse;
use tonic_reflection::pb::v1::{ServerReflectionRequest, ServerReflectionResponse};

use crate::raw_grpc::{CALL, Connection};
use crate::{
    STORE, TIMEOUT, Transport, World, eventually, on_each_transport, partition, peers, read,
    reason, write,
};

/// Each token is named for its right, with `-all` if it is for all jobs and not just for `job`.
const TOKENS: &str = "monitor read write admin monitor-all read-all write-all node-all admin-all";
const ANYONE: &str = TOKENS;
const READERS: &str = "read write admin read-all write-all admin-all";
const READERS_AND_NODES: &str = "read write admin read-all write-all node-all admin-all";
const WRITERS: &str = "write admin write-all admin-all";
const ADMINS: &str = "admin admin-all";
const FOR_ALL_JOBS: &str = "monitor-all read-all write-all node-all admin-all";

/// Every kind of request about `job`, and who may send it.
fn requests(job: &str, store: &str) -> Vec<(request::Body, &'static str)> {
    use request::Body::*;
    let partition = || Some(wire::Partition { job: job.into(), store: store.into(), task: 0 });
    let read = |incarnations: &[u64]| {
        let read = |&incarnation| wire::StoreRead { store: store.into(), incarnation, ..none() };
        Read(wire::Read {
            job: job.into(),
            stores: incarnations.iter().map(read).collect(),
            ..none()
        })
    };
    let update_snapshots = |release: &[u64], only_without_log| {
        let update = wire::UpdateSnapshots { partition: partition(), complete: vec![1], ..none() };
        let release = release.into();
        UpdateSnapshots(wire::UpdateSnapshots { release, only_without_log, ..update })
    };
    let drop_store = |unless_owned| {
        DropStore(wire::DropStore {
            partition: partition(),
            incarnation: 1,
            unless_owned,
            ..none()
        })
    };
    let relay = |is_passed_on| {
        let append = wire::Append { partition: partition(), ..none() };
        Relay(wire::Relay { body: Some(wire::relay::Body::Append(append)), is_passed_on }.into())
    };
    let proof = Some(wire::open::Proof::LogEpoch(u64::MAX));
    let check = CheckObject(wire::CheckObject { partition: partition(), ..none() });
    vec![
        (read(&[0]), READERS),
        (read(&[0, 1]), WRITERS),
        (Describe(wire::Describe { partition: partition(), refresh: true, ..none() }), READERS),
        (Locate(wire::Locate { job: job.into(), task: 0 }), ANYONE),
        (Peek(wire::Peek { partition: partition(), snapshots: true }), ANYONE),
        (update_snapshots(&[], false), WRITERS),
        (update_snapshots(&[1], true), WRITERS),
        (update_snapshots(&[1], false), ADMINS),
        (TakeSnapshot(wire::TakeSnapshot { partition: partition(), ..none() }.into()), ADMINS),
        (ReadSnapshot(wire::ReadSnapshot { partition: partition(), ..none() }), READERS),
        (AddSnapshot(wire::AddSnapshot { partition: partition(), ..none() }.into()), ADMINS),
        (Restore(wire::Restore { partition: partition(), ..none() }), ADMINS),
        (List(wire::List { job: job.into() }), ANYONE),
        (Report(wire::Report { job: job.into(), ..none() }), ANYONE),
        (Open(wire::Open { partition: partition(), proof, ..none() }), WRITERS),
        (Append(wire::Append { partition: partition(), ..none() }), WRITERS),
        (ReportReads(wire::ReportReads { job: job.into(), ..Default::default() }), WRITERS),
        (LockJob(wire::LockJob { job: job.into(), ..none() }), WRITERS),
        (Watch(wire::Watch { partition: partition(), ..none() }), WRITERS),
        (WatchReaders(wire::WatchReaders { partition: partition(), ..none() }), WRITERS),
        (ListFilters(wire::ListFilters { partition: partition(), ..none() }), WRITERS),
        (ReadFilter(wire::ReadFilter { partition: partition(), ..none() }), WRITERS),
        (Verify(wire::Verify { partition: partition(), cache_only: false }), ADMINS),
        (check, READERS_AND_NODES),
        (drop_store(true), WRITERS),
        (drop_store(false), ADMINS),
        (
            DropStore(wire::DropStore {
                partition: partition(),
                unless_owned: true,
                owner_epoch: Some(0),
                ..none()
            }),
            ADMINS,
        ),
        (Follow(wire::Follow { partition: partition(), ..none() }), "node-all"),
        (relay(false), WRITERS),
        (relay(true), "node-all"),
        (ScanForOrphans(wire::ScanForOrphans { partition: partition() }), "node-all"),
    ]
}

/// Those that are about no one job. The last ends the node.
fn requests_of_no_job() -> Vec<(request::Body, &'static str)> {
    use request::Body::*;
    vec![
        (Status(none()), FOR_ALL_JOBS),
        (List(none()), FOR_ALL_JOBS),
        (Report(none()), FOR_ALL_JOBS),
        (Probe(none()), "node-all"),
        (LimitCompactions(none()), "admin-all"),
        (Drain(none()), "admin-all"),
    ]
}

fn none<T: Default>() -> T {
    T::default()
}

fn unpin() -> request::Body {
    request::Body::Unpin(none())
}

fn schema(bytes: &[u8]) -> FileDescriptorProto {
    FileDescriptorSet::decode(bytes).unwrap().file.pop().unwrap()
}

#[test]
fn the_tables_here_have_every_kind_of_request_in_the_schema() {
    let schema = schema(SCHEMA);
    let request = schema.message_type.iter().find(|message| message.name() == "Request").unwrap();
    let kinds = request.field.iter().filter(|field| field.oneof_index.is_some());
    let tag = |body| {
        let bytes = Request { id: 0, cluster: 0, body: Some(body) }.encode_to_vec();
        prost::encoding::decode_key(&mut &bytes[..]).unwrap().0 as i32
    };
    let tested = requests("job", "rows").into_iter().chain(requests_of_no_job());
    let tested: BTreeSet<_> = tested.map(|(body, _)| body).chain([unpin()]).map(tag).collect();
    assert_eq!(tested, kinds.map(|field| field.number()).collect());
}

/// Whether the request is denied, which must be the same on either kind of stream and in a single call.
async fn is_denied(world: &World, credentials: &Credentials, body: &request::Body) -> bool {
    let address = world.address();
    let single = Connection::open(&address, credentials).await;
    let single =
        single.call::<Reply>(CALL, Request { id: 0, cluster: 0, body: Some(body.clone()) }).await;
    let denied = match single.map(|reply| reply.body) {
        Ok(Some(reply::Body::Refusal(refusal))) => refusal.reason() == Reason::Denied,
        Err(Code::Unauthenticated) => true,
        // The node may be gone before it has answered.
        _ if matches!(body, request::Body::Drain(_)) => return false,
        other => other.map(|_| false).unwrap(),
    };
    for peers in Transport::ALL.map(|transport| transport.peers(credentials)) {
        let streamed = peers.call(&address, Lane::Bulk, body.clone(), TIMEOUT).await;
        assert!(matches!(streamed, Ok(_) | Err(CallError::Refused(_))), "{streamed:?}");
        assert_eq!(reason(&streamed) == Some(Reason::Denied), denied, "{body:?}");
    }
    denied
}

#[tokio::test]
async fn each_request_is_for_those_in_the_table_and_nobody_else() {
    let world = World::start(1, "").await;
    let mut tokens = Vec::new();
    for name in TOKENS.split(' ') {
        let (right, job) = name.strip_suffix("-all").map_or((name, "job"), |right| (right, "*"));
        tokens.push((name, world.make_token(&format!("the-{name}"), job, right).await));
    }
    let mut readers = vec![world.showing(None), world.showing(Some("wrong"))];
    // Jobs whose names are nearly the same.
    for job in ["jo", "job2", "JOB"] {
        readers.push(world.token(job, job, "admin").await);
    }

    let mut owner = world.open(&tokens[2].1, "job").await;
    write(&mut owner, b"key", b"value").await;
    let table = [requests("job", "rows"), requests_of_no_job()].concat();
    for (body, allowed) in &table {
        let others = tokens.iter().filter(|(name, _)| !allowed.split(' ').any(|it| it == *name));
        for credentials in others.map(|(_, credentials)| credentials).chain(&readers) {
            assert!(is_denied(&world, credentials, body).await, "{credentials:?} sent {body:?}");
        }
    }
    assert!(is_denied(&world, &readers[0], &unpin()).await);
    assert!(is_denied(&world, &readers[1], &unpin()).await);
    // None of that has fenced the owner, dropped its store or drained the node.
    write(&mut owner, b"other", b"value").await;
    assert_eq!(owner.range(STORE, Range::all()).await.unwrap().len(), 2);

    for (body, allowed) in &table {
        for (name, credentials) in
            tokens.iter().filter(|it| allowed.split(' ').any(|name| name == it.0))
        {
            assert!(!is_denied(&world, credentials, body).await, "{name} may not send {body:?}");
        }
    }
}

#[tokio::test]
async fn without_a_good_token_no_method_answers_but_those_of_health() {
    let world = World::start(1, "").await;
    let admin = Connection::open(&world.address(), &world.admin()).await;
    let reflect = async |ask| {
        let ask = ServerReflectionRequest { host: none(), message_request: Some(ask) };
        let path = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
        admin.call::<ServerReflectionResponse>(path, ask).await.unwrap().message_response.unwrap()
    };
    let listed = reflect(MessageRequest::ListServices(none())).await;
    let MessageResponse::ListServicesResponse(listed) = listed else { panic!("{listed:?}") };
    let mut paths = vec!["/".to_owned(), "/grpc.health.v1.HealthX/Check".into()];
    for service in listed.service {
        let found = reflect(MessageRequest::FileContainingSymbol(service.name.clone())).await;
        let MessageResponse::FileDescriptorResponse(found) = found else { panic!("{found:?}") };
        let file = FileDescriptorProto::decode(&found.file_descriptor_proto[0][..]).unwrap();
        let methods = file.service.iter().flat_map(|service| &service.method);
        paths.extend(methods.map(|method| format!("/{}/{}", service.name, method.name())));
    }
    assert!(paths.iter().any(|path| path == CALL), "{paths:?}");

    for path in paths {
        let ask = async |token| {
            let connection = Connection::open(&world.address(), &world.showing(token)).await;
            let health =
                connection.call::<HealthCheckResponse>(&path, HealthCheckRequest::default());
            health.await.map(|health| health.status())
        };
        let is_open = path.starts_with("/grpc.health.v1.Health/");
        let expected =
            if is_open { Ok(ServingStatus::Serving) } else { Err(Code::Unauthenticated) };
        assert_eq!(ask(None).await, expected, "{path}");
        assert_eq!(ask(Some("wrong")).await, Err(Code::Unauthenticated), "{path}");
    }
}

#[tokio::test]
async fn no_name_climbs_out_of_its_prefix() {
    let world = World::start(1, "").await;
    let node = Credentials { token_file: Some(world.secrets.path("node.token")), ..world.admin() };
    let (admin, node, address) = (peers(&world.admin()), peers(&node), world.address());
    for name in ["..", ".", "../other", "a/b", "/", "a\\b", "%2e%2e", "a\0", "*"] {
        let of_store = requests("job", name).into_iter();
        let of_store = of_store.filter(|(body, _)| format!("{body:?}").contains("store: "));
        for (body, allowed) in requests(name, "rows").into_iter().chain(of_store) {
            let peers = if allowed == "node-all" { &node } else { &admin };
            let reply = peers.call(&address, Lane::Bulk, body.clone(), TIMEOUT).await;
            assert_eq!(reason(&reply), Some(Reason::Invalid), "{body:?}");
        }
    }
    let objects = world.cluster.control().list(BUCKET).await.unwrap();
    assert!(!objects.iter().any(|it| it.key.contains("job") || it.key.contains("rows")));
}

async fn a_job_sees_neither_the_views_nor_the_name_of_another(transport: Transport) {
    let world = World::start(1, "").await;
    let mut task = world.open(&world.admin(), "jobsecret").await;
    for key in [b"a", b"b", b"c"] {
        write(&mut task, key, &[7; 700_000]).await;
    }
    let (spy, address) = (world.token("spy", "job", "admin").await, world.address());
    world.expect_served(&spy, "job").await;
    let (spy, victim) = (transport.peers(&spy), transport.peers(&world.admin()));
    let scan = |job, view| {
        read(job, wire::StoreRead { ranges: vec![none()], pin: true, view, ..none() }, 0)
    };
    let first = victim.call(&address, Lane::Bulk, scan("jobsecret", 0), TIMEOUT).await.unwrap();
    let reply::Body::Answers(first) = first else { panic!("not an answer") };
    let view = first.stores[0].view;

    let ask = async |body| spy.call(&address, Lane::Bulk, body, TIMEOUT).await;
    assert_eq!(reason(&ask(scan("job", view)).await), Some(Reason::ViewLost));
    assert_eq!(reason(&ask(scan("jobsecret", view)).await), Some(Reason::Denied));
    ask(request::Body::Unpin(wire::Unpin { view })).await.unwrap();
    victim.call(&address, Lane::Bulk, scan("jobsecret", view), TIMEOUT).await.unwrap();

    let report = wire::Report { job: "job".into(), partitions: true, history: true };
    for body in
        [request::Body::Report(report), request::Body::List(wire::List { job: "job".into() })]
    {
        let reply = format!("{:?}", ask(body).await.unwrap());
        assert!(reply.contains("rows") && !reply.contains("secret"), "{reply}");
    }
}

#[tokio::test]
async fn a_client_that_is_denied_says_so_and_does_not_try_again() {
    let world = World::start(1, "").await;
    let other = world.token("other", "other", "admin").await;
    let before = world.metrics().await;
    for credentials in [world.showing(None), world.showing(Some("wrong")), other] {
        let reader = world.client(&credentials).reader(partition("job"), Offset(0), TIMEOUT);
        assert!(matches!(reader.get(b"key").await, Err(Error::Denied(_))));
    }
    let after = world.metrics().await;
    let more = ["unauthenticated_calls", "denied_requests"].map(|name| after[name] - before[name]);
    assert_eq!(more, [2, 1]);
}

async fn tls_keeps_out_plain_text_foreign_certificates_and_foreign_nodes(transport: Transport) {
    let world = World::start(2, "--tls-client-ca {secrets}/ca.pem").await;
    let foreign =
        Secrets::make(world.dir.path().join("foreign")).unwrap().credentials().tls.unwrap();
    let own = || world.admin().tls.unwrap();
    for (tls, is_let_in) in [
        (None, false),
        (Some(ClientTls { identity: None, ..own() }), false),
        (Some(ClientTls { identity: foreign.identity, ..own() }), false),
        (Some(ClientTls { ca: foreign.ca, ..own() }), false),
        (Some(ClientTls { server_name: Some("example.com".into()), ..own() }), false),
        (Some(ClientTls { server_name: Some("localhost".into()), ..own() }), true),
    ] {
        let peers = transport.peers(&Credentials { tls: tls.clone(), ..world.admin() });
        let reply = peers.call(&world.address(), Lane::Quick, unpin(), TIMEOUT).await;
        assert_eq!(reply.is_ok(), is_let_in, "{tls:?}: {reply:?}");
    }
    world.expect_served(&world.admin(), "job").await;
    world.until_standbys_are_warm().await;
}

async fn a_mistake_with_tls_is_named(transport: Transport) {
    let world = World::start(1, "--tls-server-name example.com").await;
    let is_named = async || world.logs().contains("not valid for name \"example.com\"");
    eventually("the node says what is wrong with its certificate", is_named).await;
    let plain = transport.peers(&Credentials { tls: None, ..world.admin() });
    let error = plain.call(&world.address(), Lane::Quick, unpin(), TIMEOUT).await.unwrap_err();
    assert!(error.to_string().contains("if it uses TLS"), "{error}");
}

#[tokio::test]
async fn a_node_listens_beyond_loopback_only_with_tls_and_authentication_or_if_told_to() {
    let world = World::start(0, "").await;
    let keyring = "--keyring keyring.toml --token-file node.token";
    let tls = "--tls-ca ca.pem --tls-cert node.pem --tls-key node.key";
    // The port is taken on loopback, so a node that passes the check fails to listen.
    let everywhere = format!("0.0.0.0:{}", world.cluster.logs[0].address().port());
    for (flags, error) in [
        ("--threads 1", "could read and change"),
        (tls, "could read and change"),
        (keyring, "unencrypted"),
        ("--insecure", "cannot listen"),
        (&format!("{tls} {keyring}"), "cannot listen"),
        (&format!("{tls} --tls-client-ca ca.pem"), "give --keyring"),
        (&format!("{tls} --tls-client-ca ca.pem {keyring}"), "cannot listen"),
        (&format!("{tls} --keyring keyring.toml"), "the right `node`"),
        (&format!("{tls} --keyring keyring.toml --token-file admin.token"), "the right `node`"),
        (
            &format!("{keyring} --tls-ca ca.pem --tls-cert node.pem --tls-key client.key"),
            "does not go with",
        ),
    ] {
        let mut node = tokio::process::Command::new(crate::BINARY);
        node.args([
            "node",
            "--storage",
            &world.cluster.storage_url(),
            "--listen",
            &everywhere,
            "--advertise",
            "host:1",
        ]);
        let output = node.args(flags.split(' ')).current_dir(world.secrets.path("")).output();
        let printed = String::from_utf8(output.await.unwrap().stderr).unwrap();
        assert!(printed.contains(error), "{flags}: {printed}");
    }
}

on_each_transport! {
    a_job_sees_neither_the_views_nor_the_name_of_another,
    tls_keeps_out_plain_text_foreign_certificates_and_foreign_nodes,
    a_mistake_with_tls_is_named,
}
