//! The log stand-in's frames, both ways, and its files.

use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use tidemark_log::message::{
    Answer, Batch, Change, Outcome, Piece, Query, Reply, Request, ShardId, ShardList, WalPosition,
    Write,
};
use tidemark_log::state::ShardState;
use tidemark_log::wal_format::{GROUP_HEADER_BYTES, Stamp};
use tidemark_log::{History, frame, recovery};
use tidemark_protocol::{LogEpoch, MAX_MESSAGE_BYTES, Name, Offset, PartitionId, TaskId};

use super::segment;
use crate::Round;
use crate::mutation::mutate;

const SHARD: ShardId = ShardId(7);
const TASKS: u32 = 2;
const ALL: Offset = Offset(u64::MAX);
const NOWHERE: WalPosition = WalPosition { file: 0, byte: 0 };

/// A frame before its lengths are put in front of it.
#[derive(Clone)]
struct Frame {
    message: Vec<u8>,
    payload: Vec<u8>,
}

impl Frame {
    /// From a frame's head, as `frame::parts` gives it.
    fn new(head: &[u8], payload: &[u8]) -> Self {
        Self { message: head[8..].to_vec(), payload: payload.to_vec() }
    }

    fn mutate(&mut self, random: &mut Rng) {
        let in_payload = random.u32(..8) == 0;
        mutate(random, if in_payload { &mut self.payload } else { &mut self.message });
    }

    fn bytes(&self) -> Vec<u8> {
        let lengths = [&self.message, &self.payload].map(|part| (part.len() as u32).to_le_bytes());
        [lengths.as_flattened(), &self.message, &self.payload].concat()
    }

    /// As it might come off a socket, now and then with wrong lengths.
    fn mutated_bytes(mut self, random: &mut Rng) -> Vec<u8> {
        if random.u32(..16) > 0 {
            self.mutate(random);
            return self.bytes();
        }
        let mut bytes = self.bytes();
        mutate(random, &mut bytes);
        bytes
    }
}

fn stores() -> Vec<Name> {
    ["a", "b"].map(|name| Name::new(name).unwrap()).into()
}

fn task(index: u32) -> TaskId {
    TaskId::new("job", index).unwrap()
}

/// Makes requests that mostly succeed, from what it has seen succeed.
#[derive(Default)]
struct Caller {
    /// The epoch and the last sequence number of each task.
    owners: [(LogEpoch, u64); TASKS as usize],
}

impl Caller {
    fn request(&self, random: &mut Rng) -> (Request, Vec<u8>) {
        let task = task(random.u32(..TASKS));
        let partition = task.partition(stores().swap_remove(random.usize(..2)));
        let ((epoch, sequence), mut payload) = (self.owners[task.index as usize], Vec::new());
        let [from, until] = [random.u64(..8), random.u64(..40)].map(Offset);
        let request = match random.u32(..40) {
            0 => Request::Change(Change::Join {
                shard_list: ShardList(vec![SHARD, ShardId(9)]),
                index: 0,
            }),
            1 => Request::Change(Change::Expire(task)),
            2 => Request::Change(Change::Delete(task.job)),
            3..10 => Request::Change(Change::Fence { task, stores: stores() }),
            10..13 => Request::Change(Change::Trim { partition, below: from }),
            13 => Request::Query(Query::Confirm { task, epoch }),
            14 => Request::Query(Query::Partitions(task.job)),
            15..20 => Request::Query(Query::Read { partition, from, until, max_bytes: 100 }),
            _ => {
                let mut batches = Vec::new();
                for _ in 0..random.u32(..3) {
                    let records = segment::sample(random);
                    batches.push((random.usize(..2), Batch::of(&records)));
                    payload.extend_from_slice(records.bytes());
                }
                let commit = Some(Outcome::Commit { position: random.u64(..1000) });
                let outcome = random.choice([None, Some(Outcome::Abort), commit, commit]).unwrap();
                let sequence = sequence + 1;
                Request::Change(Change::Write(Write { task, epoch, sequence, batches, outcome }))
            }
        };
        (request, payload)
    }

    fn send(&mut self, state: &mut ShardState, request: &Request, place: WalPosition) -> Answer {
        let change = match request {
            Request::Query(query) => return state.answer(query),
            Request::Change(change) => change,
        };
        let reply = state.apply(change, place)?;
        let (task, owner) = match (change, &reply) {
            (Change::Fence { task, .. }, Reply::Owned { epoch, .. }) => (task, (*epoch, 0)),
            (Change::Write(write), _) => (&write.task, (write.epoch, write.sequence)),
            _ => return Ok(reply),
        };
        if let Some(known) = self.owners.get_mut(task.index as usize) {
            *known = owner;
        }
        Ok(reply)
    }
}

/// No request may leave the shard with inconsistent offsets.
pub async fn requests(round: &mut Round) {
    let (mut state, mut caller) = (ShardState::new(SHARD), Caller::default());
    while round.wants_input() {
        let (good, _) = caller.request(&mut round.random);
        let _ = caller.send(&mut state, &good, NOWHERE);
        let (request, payload) = caller.request(&mut round.random);
        let frame = Frame::new(&frame::parts(&(1u64, request), &[])[0], &payload);
        let bytes = frame.mutated_bytes(&mut round.random);
        let read = frame::read::<(u64, Request)>(&mut &bytes[..], frame::MAX_REQUEST_BYTES).await;
        if let Ok(((_, request), payload)) = read
            && request.check(&payload).is_ok()
        {
            round.note(true);
            let _ = caller.send(&mut state, &request, NOWHERE);
            assert_eq!(state.first_gap(), None);
        }
    }
}

/// Three files, each of them groups of frames, of which the first is the snapshot.
#[derive(Clone)]
struct Files(Vec<Vec<Vec<Frame>>>);

/// What readers can learn: of each partition, its task's position, its pieces and their records.
type Contents = Vec<(PartitionId, Answer, Offset, Vec<(Offset, Piece)>, Vec<u8>)>;

impl Files {
    /// Also gives the contents after each group of the last file.
    fn sample(random: &mut Rng) -> (Self, Vec<Contents>) {
        let (mut state, mut caller) = (ShardState::new(SHARD), Caller::default());
        let (mut files, mut states) = (Self(Vec::new()), Vec::new());
        for file in 0..3 {
            files.0.push(vec![vec![Frame::new(&frame::parts(&state, &[])[0], &[])]]);
            states = vec![contents(&state, &files.bytes())];
            for _ in 0..4 {
                files.0[file].push(Vec::new());
                for _ in 0..4 {
                    let (request, payload) = caller.request(random);
                    let frame = Frame::new(&frame::parts(&request, &[])[0], &payload);
                    let byte = files.bytes()[file].len() + frame.bytes().len() - payload.len();
                    let place = WalPosition { file: file as u64, byte: byte as u64 };
                    let answer = caller.send(&mut state, &request, place);
                    if let (Ok(_), Request::Change(_)) = (answer, request) {
                        files.0[file].last_mut().unwrap().push(frame);
                    }
                }
                states.push(contents(&state, &files.bytes()));
            }
        }
        (files, states)
    }

    fn bytes(&self) -> Vec<Bytes> {
        let seal = |(file, groups): (u64, &Vec<Vec<Frame>>)| {
            let stamp = Stamp { file, salt: 0x5a17 };
            let mut bytes = stamp.header();
            for frames in groups {
                let start = bytes.len();
                bytes.extend([0; GROUP_HEADER_BYTES]);
                frames.iter().for_each(|frame| bytes.extend(frame.bytes()));
                stamp.seal(&mut bytes[start..], start as u64);
            }
            bytes.into()
        };
        (0..).zip(&self.0).map(seal).collect()
    }
}

fn recover(files: &[Bytes]) -> Option<ShardState> {
    files.iter().enumerate().try_fold(None, |earlier, (file, bytes)| {
        let recovered = recovery::replay(earlier, file as u64, bytes, file + 1 == files.len());
        Some(Some(recovered.ok()?.state))
    })?
}

fn contents(state: &ShardState, files: &[Bytes]) -> Contents {
    let listed = state.answer(&Query::Partitions(task(0).job));
    let Ok(Reply::Partitions(partitions)) = listed else { panic!("no list") };
    let read = |(partition, from): (PartitionId, Offset)| {
        let query =
            Query::Read { partition: partition.clone(), from, until: ALL, max_bytes: 1 << 20 };
        let Ok(Reply::Pieces(pieces)) = state.answer(&query) else { panic!("no pieces") };
        let mut payload = Vec::new();
        for (_, piece) in &pieces {
            if let Piece::Committed(batch, WalPosition { file, byte }) = *piece {
                payload.extend(&files[file as usize][byte as usize..][..batch.len_bytes as usize]);
            }
        }
        assert!(History::cut(&pieces, payload.clone().into(), from..ALL, usize::MAX).is_some());
        let position = state.answer(&Query::Position(partition.task.clone()));
        (partition, position, from, pieces, payload)
    };
    partitions.into_iter().map(|(partition, bounds)| read((partition, bounds.start))).collect()
}

/// Recovery fails or loses nothing, but for groups at the very end, which a crash could have torn.
pub async fn files(round: &mut Round) {
    let (sample, states) = Files::sample(&mut round.random);
    let whole = sample.bytes();
    assert_eq!(recover(&whole).map(|state| contents(&state, &whole)).as_ref(), states.last());
    let last_group = sample.0[2][4].iter().map(|frame| frame.bytes().len()).sum::<usize>();
    let last_group = whole[2].len() - last_group - GROUP_HEADER_BYTES..whole[2].len();
    while round.wants_input() {
        let (mut files, file) = (whole.clone(), round.random.usize(..whole.len()));
        let mut bytes = files[file].to_vec();
        mutate(&mut round.random, &mut bytes);
        files[file] = bytes.into();
        let Some(state) = recover(&files) else { continue };
        round.note(true);
        let ends_well = files[2].get(last_group.clone()) == whole[2].get(last_group.clone());
        let allowed = if ends_well { &states[states.len() - 1..] } else { &states[..] };
        assert!(allowed.contains(&contents(&state, &files)), "a state that never was, or a loss");
    }
}

/// Whatever recovery accepts can be read, and written to.
pub async fn checksummed_files(round: &mut Round) {
    let (sample, _) = Files::sample(&mut round.random);
    while round.wants_input() {
        let (mut files, random) = (sample.clone(), &mut round.random);
        let groups = &mut files.0[random.usize(..3)];
        let group = if random.bool() { 0 } else { random.usize(..groups.len()) };
        random.choice(&mut groups[group]).into_iter().for_each(|frame| frame.mutate(random));
        let files = files.bytes();
        let Some(mut state) = recover(&files) else { continue };
        contents(&state, &files);
        let mut caller = Caller::default();
        for _ in 0..8 {
            let _ = caller.send(&mut state, &caller.request(random).0, NOWHERE);
        }
        state.overdue(Duration::ZERO, Duration::ZERO);
        assert_eq!(state.first_gap(), None);
        round.note(true);
    }
}

/// A client gives no more than was asked for, whatever the log sends it.
pub async fn answers(round: &mut Round) {
    let mut reads = Contents::new();
    while reads.is_empty() {
        reads = Files::sample(&mut round.random).1.concat();
    }
    while round.wants_input() {
        let (_, _, from, pieces, payload) = round.random.choice(&reads).unwrap();
        let answer: Answer = Ok(Reply::Pieces(pieces.clone()));
        let frame = Frame::new(&frame::parts(&(1u64, answer), &[])[0], payload);
        let bytes = frame.mutated_bytes(&mut round.random);
        let read = frame::read::<(u64, Answer)>(&mut &bytes[..], MAX_MESSAGE_BYTES).await;
        let Ok(((_, Ok(Reply::Pieces(pieces))), payload)) = read else { continue };
        let (from, until) = (Offset(from.0 + round.random.u64(..2)), Offset(from.0 + 100));
        let Some(history) = History::cut(&pieces, payload, from..until, 60) else { continue };
        round.note(true);
        let segment = history.segment();
        assert!(segment.start == from && segment.end <= until);
        assert!(segment.records.len() as u64 <= segment.end.0 - from.0);
    }
}
