//! A list of a job's objects in a backup's bucket, as text: a checksum, and a path on each line.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidemark_client::Error;
use xxhash_rust::xxh3::xxh3_64;

use crate::bucket::{BackupBucket, corrupt};

pub(crate) struct ObjectList(pub(crate) BTreeSet<String>);

impl ObjectList {
    /// Empty if there is none.
    pub(crate) async fn read(bucket: &BackupBucket, path: &str) -> Result<Self, Error> {
        let Some(bytes) = bucket.get(path).await? else { return Ok(Self(BTreeSet::new())) };
        let text = String::from_utf8_lossy(&bytes);
        let list = Self(text.lines().skip(1).map(String::from).collect());
        if list.bytes() == bytes { Ok(list) } else { Err(corrupt(path, "it is malformed")) }
    }

    pub(crate) fn bytes(&self) -> Bytes {
        format!("Tidemark objects, checksum {:016x}\n{}", self.checksum(), self.lines()).into()
    }

    pub(crate) fn checksum(&self) -> u64 {
        xxh3_64(self.lines().as_bytes())
    }

    fn lines(&self) -> String {
        self.0.iter().flat_map(|path| [path, "\n"]).collect()
    }
}
