//! A member's bundles, overwritten under a reader.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_bundle::{Assignment, Author, BundleId, Bundles, Error, Roster, register};
use tidemark_env::Env;
use tidemark_protocol::PartitionId;
use xxhash_rust::xxh3::xxh3_64;

use crate::memory_bucket::MemoryBucket;
use crate::{Round, mutation, protobuf_mutation};

const PARTITIONS: u32 = 4;

/// Each partition's manifest, and then its pieces.
type Contents = Vec<Option<Bytes>>;

/// Whatever becomes of one copy, a reader gets what was committed.
pub async fn run(round: &mut Round) {
    let (env, bucket, committed) = commit(round).await;
    let sound = bucket.0.lock().clone();
    while round.wants_input() {
        let (path, object) = round.random.choice(&sound).expect("it has committed");
        let mut bytes = object.to_vec();
        mutation::mutate(&mut round.random, &mut bytes);
        *bucket.0.lock() = sound.clone();
        bucket.0.lock().insert(path.clone(), bytes.into());
        assert_eq!(read(&env, &bucket).await.as_ref(), Ok(&committed));
        round.note(true);
    }
}

/// An index with a valid checksum may say anything, but must not crash a reader.
pub async fn checksummed(round: &mut Round) {
    let (env, bucket, _) = commit(round).await;
    let sound = bucket.0.lock().clone();
    while round.wants_input() {
        let (path, object) = round.random.choice(&sound).expect("it has committed");
        let (body, trailer) = object.split_last_chunk::<12>().unwrap();
        let start = body.len() - u32::from_le_bytes(*trailer.first_chunk().unwrap()) as usize;
        let mut index = body[start..].to_vec();
        protobuf_mutation::mutate(&mut round.random, &mut index);
        index.extend((index.len() as u32).to_le_bytes());
        index.extend(xxh3_64(&index).to_le_bytes());
        let forged = Bytes::from([&body[..start], &index].concat());
        let id = |path: &str| BundleId::of_path(path).map(|(id, _)| id);
        let replace = |(other, bytes): (&String, &Bytes)| {
            (other.clone(), if id(other) == id(path) { forged.clone() } else { bytes.clone() })
        };
        *bucket.0.lock() = sound.iter().map(replace).collect();
        round.note(read(&env, &bucket).await.is_ok());
    }
}

fn partition(task: u32) -> PartitionId {
    PartitionId::new("job", "store", task).unwrap()
}

async fn commit(round: &mut Round) -> (Env, MemoryBucket, Contents) {
    let (env, bucket) = (Env::seeded(round.random.u64(..)), MemoryBucket::default());
    let (storage, primary) = (bucket.storage(&env), Author { born: 1, random: 2 });
    let bundles = Bundles::new(env.clone(), &storage);
    register(&storage, primary).await.unwrap();
    bundles.start(primary);
    let slots = vec![Assignment { primary, term: 3, is_releasing: false }; 3];
    bundles.follow(Roster { slots, ..Roster::default() });
    let mut committed = Vec::new();
    for id in (0..PARTITIONS).map(partition) {
        let [manifest, file] =
            [(); 2].map(|()| Bytes::from(mutation::noise(&mut round.random, 200)));
        let (claim, _) = bundles.claim(&id).await.unwrap();
        let pieces = BTreeMap::from([((1, 1), bundles.stage(&id.task, &file, ()).unwrap())]);
        claim.commit(manifest.clone(), [(1, 1)].into(), pieces).unwrap().confirmed().await.unwrap();
        committed.extend([Some(manifest), Some(file)]);
    }
    (env, bucket, committed)
}

async fn read(env: &Env, bucket: &MemoryBucket) -> Result<Contents, Error> {
    let (storage, mut contents) = (&bucket.storage(env), Vec::new());
    let bundles = Bundles::for_tool(env.clone(), storage);
    for id in (0..PARTITIONS).map(partition) {
        let entry = bundles.read(&id).await?.entry.unwrap_or_default();
        contents.push(Some(entry.manifest.clone()));
        for (_, piece) in &entry.pieces {
            contents
                .push(piece.read(storage, |path, range| bundles.get_shared(path, range)).await?);
        }
    }
    Ok(contents)
}
