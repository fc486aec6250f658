//! Holds both directions to `vectors/packed-reads.txt`.

use std::fmt::Write;

use super::*;
use crate::records::tests::from_hex;
use crate::{Direction, QueryRef, ResultRef};

/// The payloads of the vectors of this kind, each with its lines of text.
fn vectors(kind: &str) -> Vec<(Vec<u8>, String)> {
    let blocks = include_str!("../../vectors/packed-reads.txt").split("\n\n");
    let parse = |block: &str| {
        let (first, lines) = block.trim().split_once('\n').unwrap_or((block.trim(), ""));
        let payload = first.strip_prefix(kind)?.split(' ').nth(1)?;
        Some((from_hex(payload)?, lines.to_owned()))
    };
    let found: Vec<_> = blocks.filter_map(parse).collect();
    assert!(!found.is_empty());
    found
}

fn hex(bytes: Option<&[u8]>) -> String {
    match bytes {
        None => "none".into(),
        Some([]) => "empty".into(),
        Some(bytes) => bytes.iter().map(|byte| format!("{byte:02x}")).collect(),
    }
}

fn show_read(read: ReadRef<'_>, text: &mut String) -> std::fmt::Result {
    let ReadHeader { id, cluster, skip_cold, max_dead_rows, is_cut_off } = read.header;
    let cut_off = if is_cut_off { " cut-off" } else { "" };
    writeln!(text, "read {id} {cluster} {skip_cold} {max_dead_rows}{cut_off}")?;
    for (Handle(handle), OwnerFloor { incarnation, at_least, stream_time }) in read.stores() {
        writeln!(text, "store {handle} {incarnation} {at_least} {stream_time}")?;
    }
    QueryRef::all(read.queries).try_for_each(|query| match query {
        QueryRef::Get(store, key) => writeln!(text, "get {store} {}", hex(Some(key))),
        QueryRef::Range(store, range) => {
            let (start, end) = (hex(Some(range.keys.start)), hex(range.keys.end));
            let (reverse, limit) =
                (range.direction == Direction::Reverse, range.limit % usize::MAX);
            writeln!(text, "range {store} {start} {end} {reverse} {limit}")
        }
    })
}

fn show_answer(answer: AnswerRef<'_>, text: &mut String) -> std::fmt::Result {
    let NodeTimes { node_us, disk_us, storage_us } = answer.times;
    writeln!(text, "answer {} {node_us} {disk_us} {storage_us}", answer.id)?;
    answer.stores().try_for_each(|at| writeln!(text, "store {} {}", at.offset, at.epoch))?;
    let mut results = answer.results;
    while let Some(result) = ResultRef::take(&mut results) {
        writeln!(text, "result {} {}", result.query, result.more)?;
        for row in result.records() {
            writeln!(text, "row {} {} {}", hex(Some(row.key)), hex(row.value), row.timestamp)?;
        }
    }
    Ok(())
}

#[test]
fn entries_are_read_and_packed_as_the_shared_vectors_say() {
    for (payload, expected) in vectors("entries") {
        Entry::check_all(&payload).unwrap();
        let (mut text, mut packed) = (String::new(), Vec::new());
        for entry in Entry::all(&payload) {
            match entry {
                Entry::Bind(handle, PartitionRef { job, store, task }) => {
                    handle.pack_bind(&PartitionId::new(job, store, task).unwrap(), &mut packed);
                    writeln!(text, "bind {} {job} {store} {task}", handle.0)
                }
                Entry::Free(handle) => {
                    handle.pack_free(&mut packed);
                    writeln!(text, "free {}", handle.0)
                }
                Entry::Read(read) => {
                    read.header.pack(read.stores(), read.queries, &mut packed);
                    show_read(read, &mut text)
                }
            }
            .unwrap();
        }
        assert_eq!((text.trim(), packed), (&*expected, payload));
    }
}

#[test]
fn answers_are_read_and_packed_as_the_shared_vectors_say() {
    for (payload, expected) in vectors("answers") {
        let (mut text, mut packed) = (String::new(), Vec::new());
        for answer in AnswerRef::all(&payload) {
            answer.pack(&mut packed);
            show_answer(answer, &mut text).unwrap();
        }
        assert_eq!((text.trim(), packed), (&*expected, payload));
    }
}

#[test]
fn the_malformed_payloads_of_the_shared_vectors_are_refused() {
    for (payload, why) in vectors("bad-entries") {
        assert!(Entry::check_all(&payload).is_err(), "{why}");
    }
    for (payload, why) in vectors("bad-answers") {
        assert_eq!(AnswerRef::take(&mut &payload[..]), None, "{why}");
    }
}

#[test]
fn a_frame_of_too_many_entries_is_refused() {
    let mut free = Vec::new();
    Handle(0).pack_free(&mut free);
    assert!(Entry::check_all(&free.repeat(MAX_ENTRIES_PER_MESSAGE)).is_ok());
    assert!(Entry::check_all(&free.repeat(MAX_ENTRIES_PER_MESSAGE + 1)).is_err());
}
