//! Reads a partition's manifest from object storage.

use tidemark_storage::{Error as StorageError, Object, TooLarge};

use crate::error::Error;
use crate::format::{Manifest, Paths};
use crate::manifest::decoding::Decoding;
use crate::manifest::missing_files::list_files;
use crate::manifest::store::Loaded;
use crate::resources::{ManifestGets, Priority, Resources};
use crate::sst::PartitionIo;

/// `None` if the partition has never had one. If it has files or a spare, but no manifest, it is corrupt.
///
/// It takes a turn at `limit`, unless it has no more than the `counted_bytes` that the caller has room for.
pub async fn fetch_manifest(
    resources: &Resources,
    paths: &Paths,
    priority: Priority,
    limit: (&ManifestGets, u64),
    decoding: Decoding,
) -> Result<Option<Loaded>, Error> {
    // The manifest comes before its spare, but may have been written just now.
    for _ in 0..2 {
        let found = fetch_unless_empty(resources, paths, priority, limit, decoding).await?;
        if found.is_some() || fetch_spare(resources, paths, priority, limit).await?.is_none() {
            return Ok(found);
        }
    }
    Err(Error::missing(&paths.manifest))
}

/// `None` if there is neither a manifest nor a file.
async fn fetch_unless_empty(
    resources: &Resources,
    paths: &Paths,
    priority: Priority,
    limit: (&ManifestGets, u64),
    decoding: Decoding,
) -> Result<Option<Loaded>, Error> {
    resources.gets.acquire(&paths.partition.task.job, priority).await?;
    let get = || get_within_limit(resources, (paths, &paths.manifest), priority, limit, decoding);
    let fetched = match get().await? {
        Err(StorageError::NotFound) if list_files(resources, paths).await?.is_empty() => {
            return Ok(None);
        }
        // No file is uploaded before there is a manifest, so it has just been written, or is lost.
        Err(StorageError::NotFound) => get().await?,
        other => other,
    };
    fetched.map(Some).map_err(|error| Error::from_storage(&paths.manifest, error))
}

/// As [`fetch_manifest`], for its [spare](super::spare).
pub async fn fetch_spare(
    resources: &Resources,
    paths: &Paths,
    priority: Priority,
    limit: (&ManifestGets, u64),
) -> Result<Option<Object>, Error> {
    resources.gets.acquire(&paths.partition.task.job, priority).await?;
    match get_within_limit(resources, (paths, &paths.spare()), priority, limit, Decoding::Outline)
        .await?
    {
        Ok((object, _charge)) => Ok(Some(object)),
        Err(StorageError::NotFound) => Ok(None),
        Err(error) => Err(Error::Unavailable(error.to_string())),
    }
}

/// The caller has a permit for one GET. A manifest that is larger than expected takes another.
async fn get_within_limit(
    resources: &Resources,
    (paths, path): (&Paths, &str),
    priority: Priority,
    (limit, counted_bytes): (&ManifestGets, u64),
    decoding: Decoding,
) -> Result<Result<Loaded, StorageError>, Error> {
    let (job, mut known_bytes) = (&paths.partition.task.job, 0);
    let permit = || async { resources.gets.acquire(job, priority).await.is_ok() };
    let get = |max_bytes| resources.storage.get_within(path, max_bytes, permit);
    if counted_bytes > 0 {
        match get(counted_bytes).await {
            Ok(Ok(object)) => return Ok(Ok((object, None))),
            Err(error) => return Ok(Err(error)),
            Ok(Err(TooLarge { size_bytes })) => known_bytes = size_bytes,
        }
    }
    loop {
        if known_bytes > 0 {
            resources.gets.acquire(job, priority).await?;
        }
        let (_turn, covered_bytes) = limit.turn(job, known_bytes).await?;
        // With room for it to have grown, or the GETs of a busy partition's might never catch up.
        let (max_bytes, charge) = match known_bytes > covered_bytes {
            true => {
                (2 * known_bytes, Some(resources.manifests.charge(2 * known_bytes, true).await?))
            }
            false => (covered_bytes, None),
        };
        let object = match get(max_bytes).await {
            Ok(Ok(object)) => object,
            Err(error) => {
                limit.note_size(0);
                return Ok(Err(error));
            }
            Ok(Err(TooLarge { size_bytes })) => {
                known_bytes = size_bytes;
                limit.note_size(size_bytes);
                continue;
            }
        };
        limit.note_size(object.bytes.len() as u64);
        drop(charge);
        // Still within the turn. Otherwise any number could be waiting for memory, or for a core.
        let charge = decoding.charge(resources, &object.bytes).await?;
        return Ok(Ok((object, charge)));
    }
}

/// As [`fetch_unless_empty`], and parsed, for a caller that soon drops it. A lack of memory is `Unavailable`.
pub async fn read_manifest(
    resources: &Resources,
    paths: &Paths,
    priority: Priority,
) -> Result<Option<Manifest>, Error> {
    let limit = (&resources.manifests.checks, 0);
    match fetch_unless_empty(resources, paths, priority, limit, Decoding::Whole).await {
        Err(Error::NoRoom) => Err(Error::Unavailable("no memory to read a manifest".into())),
        fetched => {
            fetched?.map(|(object, _charge)| paths.parse_manifest(&object.bytes)).transpose()
        }
    }
}

/// As [`read_manifest`], but it outlasts an outage. `None` if it is corrupt, too.
pub(super) async fn read_manifest_with_retries(io: &PartitionIo) -> Option<Manifest> {
    let read = || read_manifest(&io.resources, &io.paths, Priority::Read);
    io.retry_until_available(read).await.ok().flatten()
}
