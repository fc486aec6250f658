//! A token's rights and a node's limits hold for handles as they do for names.

use prost::Message;
use tidemark_access::Credentials;
use tidemark_protocol::wire::{Replies, reply};
use tidemark_protocol::{
    AnswerRef, Handle, Incarnation, OwnerFloor, PartitionId, QueryRef, ReadHeader, Reason,
};
use tonic::Code;

use crate::raw_frames::{Connection, PACKED, frame};
use crate::{World, eventually, partition, write};

/// A connection whose handle 0 stands for the rows of `job`.
async fn bound(world: &World, credentials: &Credentials, job: &str) -> Connection {
    let mut connection = Connection::open(&world.address(), credentials).await;
    connection.admitted().await.unwrap();
    send(&connection, |entries| Handle(0).pack_bind(&partition(job), entries));
    connection
}

fn send(connection: &Connection, pack: impl FnOnce(&mut Vec<u8>)) {
    let mut entries = Vec::new();
    pack(&mut entries);
    connection.send(frame(PACKED, &entries));
}

fn send_read(connection: &Connection) {
    let floor = OwnerFloor { incarnation: Incarnation(1), ..Default::default() };
    let (stores, mut queries) = ([(Handle(0), floor)].into_iter(), Vec::new());
    QueryRef::Get(0, b"key").pack(&mut queries);
    send(connection, |entries| ReadHeader::default().pack(stores, &queries, entries));
}

async fn read_is_refused_as(connection: &mut Connection) -> Reason {
    send_read(connection);
    let mut replies = Replies::decode(&connection.message().await.unwrap()[..]).unwrap().replies;
    let Some(reply::Body::Refusal(refusal)) = replies.remove(0).body else { panic!("no refusal") };
    refusal.reason()
}

#[tokio::test]
async fn a_handle_reads_only_with_a_token_that_may_write_its_job_and_only_until_that_is_revoked() {
    let world = World::start(1, "").await;
    write(&mut world.open(&world.admin(), "job").await, b"key", b"value").await;
    let reader = world.make_token("reader", "job", "read").await;
    let stranger = world.make_token("stranger", "other", "admin").await;
    let writer = world.token("writer", "job", "write").await;
    for credentials in [reader, stranger] {
        let mut connection = bound(&world, &credentials, "job").await;
        assert_eq!(read_is_refused_as(&mut connection).await, Reason::Denied);
    }

    let mut connection = bound(&world, &writer, "job").await;
    send_read(&connection);
    let answers = connection.payload(PACKED).await.unwrap();
    assert!(AnswerRef::all(&answers).next().unwrap().results.ends_with(b"value"));

    world.token_command(&["revoke", "writer"]).await;
    world.until_known(&writer, false).await;
    assert_eq!(connection.payload(PACKED).await, Err(Code::Unauthenticated));
}

#[tokio::test]
async fn handles_count_as_their_connections_memory_until_they_are_freed() {
    let world = World::start(1, "--memory 2GiB").await;
    let mut connection = bound(&world, &world.admin(), "job").await;
    let (all, id) = (|| (0..=u16::MAX).map(Handle), PartitionId::new("job", "rows", 1).unwrap());
    let buffer_mib = async || world.metric("connection_buffer_bytes").await >> 20;
    send(&connection, |entries| all().for_each(|handle| handle.pack_bind(&id, entries)));
    eventually("the handles are counted", async || buffer_mib().await >= 32).await;
    send(&connection, |entries| all().for_each(|handle| handle.pack_free(entries)));
    assert_eq!(read_is_refused_as(&mut connection).await, Reason::Invalid);
    assert!(buffer_mib().await < 2);
}
