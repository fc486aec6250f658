//! A small file that is kept in a bundle.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tidemark_storage::{Error as StorageError, Storage};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::Error;
use crate::names::BundleId;

/// Where a piece's bytes are.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Place {
    /// In both its copies.
    #[prost(message, required, tag = 1)]
    pub bundle: BundleId,
    /// From the bundle's start.
    #[prost(uint32, tag = 2)]
    pub offset: u32,
    /// Their length.
    #[prost(uint32, tag = 3)]
    pub size_bytes: u32,
    /// It tells a reader whether to try the other copy.
    #[prost(fixed32, tag = 4)]
    pub checksum: u32,
}

impl Place {
    pub(crate) fn new(bundle: BundleId, offset: usize, bytes: &[u8]) -> Self {
        let (offset, size_bytes) = (offset as u32, bytes.len() as u32);
        Self { bundle, offset, size_bytes, checksum: xxh3_64(bytes) as u32 }
    }

    /// In its bundle.
    pub fn range(&self) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + u64::from(self.size_bytes)
    }
}

/// A handle to a piece. The member that wrote its bundle keeps that for as long as it has such a handle, and moves the
/// handle along when it copies the piece.
#[derive(Debug)]
pub struct Piece(Mutex<Whereabouts>);

/// It has `bytes`, a `place`, or both.
#[derive(Debug, Default)]
pub(crate) struct Whereabouts {
    /// Until the next bundle is confirmed.
    pub bytes: Option<Bytes>,
    pub place: Option<Place>,
    /// In the bundle that is on its way.
    pub next_place: Option<Place>,
    /// Of its partition, if this member keeps it.
    pub slot: u32,
    /// A read has found one copy corrupt or missing, and the scrub has yet to hear of that.
    pub has_bad_copy: bool,
    /// Where the last read has found neither sound.
    lost_at: Option<Place>,
}

impl Piece {
    /// One that is stored.
    pub fn at(place: Place) -> Arc<Self> {
        Arc::new(Self(Whereabouts { place: Some(place), ..Whereabouts::default() }.into()))
    }

    pub(crate) fn in_memory(bytes: Bytes) -> Arc<Self> {
        Arc::new(Self(Whereabouts { bytes: Some(bytes), ..Whereabouts::default() }.into()))
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, Whereabouts> {
        self.0.lock()
    }

    /// `None` until its first bundle is confirmed.
    pub fn place(&self) -> Option<Place> {
        self.lock().place
    }

    /// Whether the last read has found no sound copy.
    pub fn is_lost(&self) -> bool {
        let at = self.lock();
        at.bytes.is_none() && at.lost_at == at.place
    }

    /// All its bytes, from the first copy in which `get` finds them sound. `None` if neither has them.
    pub async fn read<F: Future<Output = Result<Bytes, StorageError>>>(
        &self,
        storage: &Storage,
        get: impl Fn(String, Range<u64>) -> F,
    ) -> Result<Option<Bytes>, Error> {
        let place = match &*self.lock() {
            Whereabouts { bytes: Some(bytes), .. } => return Ok(Some(bytes.clone())),
            stored => stored.place.expect("it is stored if it is not in memory"),
        };
        let mut outcome = Ok(None);
        for copy in 0..2 {
            match get(place.bundle.path(storage, copy), place.range()).await {
                Ok(bytes) if xxh3_64(&bytes) as u32 == place.checksum => {
                    self.lock().lost_at = None;
                    return Ok(Some(bytes));
                }
                Ok(_) | Err(StorageError::NotFound) => self.lock().has_bad_copy = true,
                Err(error) => outcome = Err(error.into()),
            }
        }
        if outcome.is_ok() {
            self.lock().lost_at = Some(place);
        }
        outcome
    }
}
