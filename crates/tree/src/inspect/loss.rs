//! What an operator who gives up a bundle needs to know of trees.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_protocol::PartitionId;
use tidemark_storage::{Error, Storage};

use crate::format::{Manifest, PartitionMeta, partition_of};

/// Those that have a file which is an object of its own.
pub async fn partitions_with_objects(storage: &Storage) -> Result<BTreeSet<PartitionId>, Error> {
    let partitions = Arc::new(Mutex::new(BTreeSet::new()));
    let found = partitions.clone();
    storage.walk("files", Arc::new(move |path| found.lock().extend(partition_of(path)))).await?;
    Ok(std::mem::take(&mut *partitions.lock()))
}

/// Stands for a partition's last manifest, which is lost. It reads as corrupt until the partition is dropped. Of an
/// `earlier` one it keeps what outlasts a drop, so that no rebuild takes another log for its own.
pub fn lost_manifest(partition: &PartitionId, earlier: Option<&[u8]>) -> Bytes {
    let parse =
        |bytes| Manifest::parse(bytes, partition).ok().or_else(|| Manifest::parse_lost(bytes));
    let Manifest { generation, meta, .. } = earlier.and_then(parse).unwrap_or_default();
    let meta =
        meta.map(|PartitionMeta { epoch, log_epoch, changelog, compacted_until, .. }| {
            PartitionMeta {
                epoch,
                log_epoch,
                changelog,
                compacted_until,
                ..PartitionMeta::default()
            }
        });
    Manifest { generation, meta, ..Manifest::default() }.encode_lost(partition)
}
