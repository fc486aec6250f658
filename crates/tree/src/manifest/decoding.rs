//! The memory that it takes to decode a manifest.

use crate::constants::{DECODED_UPDATE_BYTES, OUTLINED_ENTRY_BYTES, SMALL_UPDATE_BYTES};
use crate::error::Error;
use crate::format::Manifest;
use crate::resources::{Charge, Resources};

/// How much of a manifest its caller decodes, and so needs memory for.
#[derive(Clone, Copy)]
pub enum Decoding {
    Whole,
    /// Its outline.
    Outline,
    /// Its outline, and all of it if it has snapshots, since those share the lists of its runs.
    Snapshots,
}

impl Decoding {
    pub fn is_whole(self, manifest: &[u8]) -> bool {
        match self {
            Self::Whole => true,
            Self::Outline => false,
            Self::Snapshots => Manifest::has_snapshots(manifest),
        }
    }

    /// The memory that it takes, unless that is little.
    pub async fn charge(
        self,
        resources: &Resources,
        manifest: &[u8],
    ) -> Result<Option<Charge>, Error> {
        let entries = Manifest::count_entries(manifest).unwrap_or(0);
        let bytes = match self.is_whole(manifest) {
            true => decoded_bytes(entries, manifest),
            false => entries as u64 * OUTLINED_ENTRY_BYTES + manifest.len() as u64,
        };
        match bytes {
            ..=SMALL_UPDATE_BYTES => Ok(None),
            bytes => resources.manifests.charge(bytes, true).await.map(Some),
        }
    }
}

/// The most that it takes to decode a manifest or an update with so many entries.
pub fn decoded_bytes(entries: usize, encoded: &[u8]) -> u64 {
    let (for_entry, for_byte) = DECODED_UPDATE_BYTES;
    entries as u64 * for_entry + encoded.len() as u64 * for_byte
}
