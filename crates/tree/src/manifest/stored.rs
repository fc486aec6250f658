//! Reads a partition's last manifest from [bundles](tidemark_bundle).

use bytes::Bytes;
use futures::future::join_all;

use super::decoding::Decoding;
use crate::error::Error;
use crate::format::{Manifest, Paths, live_files, partition_of};
use crate::resources::{Charge, Resources};

/// `None` if the partition has never had one. A large one comes with a charge, to be kept until it is decoded.
pub async fn load_manifest(
    resources: &Resources,
    paths: &Paths,
    decoding: Decoding,
) -> Result<Option<(Bytes, Option<Charge>)>, Error> {
    let Some(entry) = resources.bundles.read(&paths.partition).await?.entry else {
        return Ok(None);
    };
    Ok(Some((entry.manifest.clone(), decoding.charge(resources, &entry.manifest).await?)))
}

/// As [`load_manifest`], and parsed, for a caller that soon drops it. A lack of memory is `Unavailable`.
pub async fn read_manifest(
    resources: &Resources,
    paths: &Paths,
) -> Result<Option<Manifest>, Error> {
    match load_manifest(resources, paths, Decoding::Whole).await {
        Err(Error::NoRoom) => Err(Error::Unavailable("no memory to read a manifest".into())),
        found => found?.map(|(bytes, _charge)| paths.parse_manifest(&bytes)).transpose(),
    }
}

/// For each of `objects`, which are in order, whether a stored manifest names it. One that cannot exist is left out.
pub async fn are_live(
    resources: &Resources,
    objects: &[String],
) -> Vec<(String, Result<bool, Error>)> {
    let check = async |objects: &[String]| {
        let paths =
            Paths::new(partition_of(&objects[0]).expect("a file is in its partition's folder"));
        let entry = resources.bundles.read_nearby(&paths.partition).await;
        let live = match entry.map(Option::unwrap_or_default) {
            Ok(entry) if !entry.has_objects => return Vec::new(),
            Ok(entry) => paths.parse_manifest(&entry.manifest).map(|it| live_files(&it)),
            Err(error) => Err(error.into()),
        };
        let is_live = |object: &String| {
            let live = live.as_ref().map_err(Error::clone)?;
            Ok(paths.file_id(object).is_some_and(|id| live.contains(&id)))
        };
        Vec::from_iter(objects.iter().map(|object| (object.clone(), is_live(object))))
    };
    let partitions = objects.chunk_by(|a, b| partition_of(a) == partition_of(b));
    join_all(partitions.map(check)).await.concat()
}
