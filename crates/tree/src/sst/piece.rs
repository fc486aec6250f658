//! A small file that is kept in a bundle, and has no object of its own.
//!
//! No manifest says which files those are, or where: pieces are copied from bundle to bundle, also while no tree has
//! them open. A handle learns it from the node's bundles, from its primary, or by asking once it finds no object.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_bundle::{Bundles, Piece, StoredPiece};
use tidemark_storage::Error as StorageError;

use super::Sst;
use super::hedged_get::get_range;
use crate::constants::MAX_PIECE_BYTES;
use crate::error::Error;
use crate::resources::Priority;

impl Sst {
    /// Whether it is known to be one.
    pub fn is_piece(&self) -> bool {
        self.piece.load().is_some()
    }

    pub fn piece(&self) -> Option<Arc<Piece>> {
        self.piece.load_full()
    }

    /// What a standby needs to find it.
    pub fn stored_piece(&self) -> Option<StoredPiece> {
        Some(StoredPiece::new(self.meta.id().into(), self.piece()?.place()?))
    }

    pub fn set_piece(&self, piece: Arc<Piece>) {
        self.piece.store(Some(piece));
    }

    /// Takes the handle that the node's bundles have. On the primary, that keeps the piece for as long as this is open.
    pub fn pin_piece(&self) {
        let at_hand = |it: &Bundles| {
            it.at_hand(&self.io.paths.partition)?.piece(self.meta.id().into()).cloned()
        };
        self.bundles().and_then(at_hand).into_iter().for_each(|piece| self.set_piece(piece));
    }

    /// `None` if it cannot be a piece.
    pub(super) fn bundles(&self) -> Option<&Bundles> {
        Some(&self.io.resources.bundles).filter(|_| self.meta.size_bytes() <= MAX_PIECE_BYTES)
    }

    /// False if the caller is to upload it as an object.
    pub(super) async fn stage_as_piece(&self, bytes: &[u8]) -> Result<bool, Error> {
        let (resources, partition) = (&self.io.resources, &self.io.paths.partition);
        let small = self.bundles().filter(|_| bytes.len() <= resources.config.piece_bytes);
        let stage = |bundles: &Bundles| {
            // The piece is one copy, and its bundle another.
            let charge = resources.memory.try_charge_buffers(2 * bytes.len() as u64)?;
            let filled = resources.memory.filled(bytes.len() as u64);
            bundles.stage(&partition.task, bytes, (filled, charge))
        };
        if let Some(piece) = small.and_then(stage) {
            self.set_piece(piece);
        } else {
            resources.bundles.allow_objects(partition).await?;
        }
        Ok(self.is_piece())
    }

    /// As [`Sst::fetch`], for a file that may be a piece.
    pub(super) async fn fetch_small(
        &self,
        bundles: &Bundles,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes, Error> {
        if !self.is_piece() {
            self.pin_piece();
        }
        let mut piece = self.piece();
        loop {
            let tried = piece.as_ref().and_then(|it| it.place());
            match &piece {
                Some(piece) => {
                    if let Some(whole) = self.read_piece(bundles, piece, priority).await? {
                        let within = |at: u64| whole.len().min(at as usize);
                        return Ok(whole.slice(within(range.start)..within(range.end)));
                    }
                }
                None => match self.fetch_object(range.clone(), priority).await {
                    Err(error) if error.is_missing() => {}
                    outcome => return outcome,
                },
            }
            let entry = bundles.read(&self.io.paths.partition).await?.entry;
            let named = entry.and_then(|it| it.piece(self.meta.id().into()).cloned());
            let moved = named.ok_or_else(|| Error::missing(&self.path))?;
            if moved.place() == tried {
                return Err(self.corrupt("neither copy of its bundle has it sound"));
            }
            self.set_piece(piece.insert(moved).clone());
        }
    }

    async fn read_piece(
        &self,
        bundles: &Bundles,
        piece: &Piece,
        priority: Priority,
    ) -> Result<Option<Bytes>, Error> {
        let get = |path: String, range: Range<u64>| async move {
            if !self.shares_gets(priority) {
                return get_range(&self.io, &path, range, priority).await;
            }
            if !bundles.has_shared(&path, range.start) {
                let permit = self.io.get_permit(priority).await;
                permit.map_err(|error| StorageError::Unavailable(error.to_string()))?;
            }
            bundles.get_shared(path, range).await
        };
        Ok(piece.read(&self.io.resources.storage, get).await?)
    }

    /// Whether it is read together with its neighbours, and so needs a GET permit only if it is the first of them.
    pub(super) fn shares_gets(&self, priority: Priority) -> bool {
        // Its neighbours would take the memory of rows, and are merged at other times.
        let is_alone = self.io.resources.disk.is_none() && self.io.stats.demand.is_served();
        self.is_piece() && !priority.is_read() && !is_alone
    }
}
