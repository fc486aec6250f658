//! What a bundle has of one partition.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_protocol::PartitionId;

use crate::piece::Piece;

/// A file's name within its partition: its generation and its nonce.
pub type FileId = (u64, u64);

/// Those of one slot. None is ever removed: a dropped partition has a tombstone for its manifest.
pub(crate) type Entries = BTreeMap<PartitionId, Arc<Entry>>;

/// A partition as of one commit.
#[derive(Clone, Debug, Default)]
pub struct Entry {
    /// As the tree has encoded it.
    pub manifest: Bytes,
    /// Whether a file of it has ever had an object of its own. If not, its folder is not worth a listing.
    pub has_objects: bool,
    /// Those of the manifest's files that are in bundles, in order.
    pub pieces: Vec<(FileId, Arc<Piece>)>,
}

impl Entry {
    /// `None` if the file has an object of its own, or the manifest does not name it.
    pub fn piece(&self, file: FileId) -> Option<&Arc<Piece>> {
        let index = self.pieces.binary_search_by_key(&file, |(id, _)| *id).ok()?;
        Some(&self.pieces[index].1)
    }

    /// With handles of its own, for a member that is going to move them.
    pub(crate) fn detached(&self) -> Self {
        let pieces = self.pieces.iter().filter_map(|(id, it)| Some((*id, Piece::at(it.place()?))));
        Self { pieces: pieces.collect(), ..self.clone() }
    }
}
