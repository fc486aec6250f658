//! Which of its own bundles a member deletes, and from which it first copies the live pieces. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use tidemark_env::Instant;

use crate::constants::{COPIED_BYTES, DEAD_PIECE_KEPT, DELETE_GRACE, MOST_KEPT_BUNDLES};
use crate::names::{Author, BundleId};
use crate::piece::Piece;

pub(crate) struct Retention {
    author: Author,
    /// Every confirmed bundle that has yet to be deleted.
    bundles: BTreeMap<u64, Stored>,
}

#[derive(Default)]
struct Stored {
    /// They may have died or moved since.
    pieces: Vec<Weak<Piece>>,
    piece_bytes: u64,
    /// What a copy of all its pieces would leave behind. Only a base's index counts, since a copy has one too.
    spare_bytes: u64,
    has_dead_piece_since: Option<Instant>,
    unused_since: Option<Instant>,
}

/// What is to be done with the bundles below the base.
#[derive(Default)]
pub(crate) struct Verdict {
    pub dead: BTreeSet<u64>,
    /// Their live pieces are to be copied.
    pub wasteful: BTreeSet<u64>,
}

impl Retention {
    pub fn new(author: Author) -> Self {
        Self { author, bundles: [(0, Stored::default())].into() }
    }

    pub fn add(&mut self, number: u64, piece_bytes: u64, spare_bytes: u64) {
        let stored = Stored { piece_bytes, spare_bytes, ..Stored::default() };
        self.bundles.insert(number, stored);
    }

    /// Keeps the bundle of `piece`, if it is this member's, for as long as that handle points to it.
    pub fn pin(&mut self, piece: &Arc<Piece>) {
        let own = piece.place().filter(|place| place.bundle.author == self.author);
        if let Some(stored) = own.and_then(|place| self.bundles.get_mut(&place.bundle.number)) {
            stored.pieces.push(Arc::downgrade(piece));
        }
    }

    /// For slots that are another member's by now. A replica here may keep its handles for ever, and has to ask where
    /// those pieces are.
    pub fn unpin(&mut self, slots: &BTreeSet<u32>) {
        let stays = |piece: &Weak<Piece>| {
            piece.upgrade().is_some_and(|it| !slots.contains(&it.lock().slot))
        };
        self.bundles
            .values_mut()
            .filter(|_| !slots.is_empty())
            .for_each(|stored| stored.pieces.retain(stays));
    }

    /// `KeepFromBase`: it judges only those below the confirmed `base`.
    pub fn judge(&mut self, base: u64, now: Instant) -> Verdict {
        let (mut verdict, mut kept) = (Verdict::default(), Vec::new());
        for (&number, stored) in self.bundles.range_mut(..base) {
            let live_bytes = stored.live_bytes(BundleId { author: self.author, number });
            if stored.pieces.is_empty() {
                if now - *stored.unused_since.get_or_insert(now) >= DELETE_GRACE {
                    verdict.dead.insert(number);
                }
                continue;
            }
            let has_old_waste = (live_bytes < stored.piece_bytes || stored.spare_bytes > 0)
                && now - *stored.has_dead_piece_since.get_or_insert(now) >= DEAD_PIECE_KEPT;
            if 2 * live_bytes < stored.piece_bytes + stored.spare_bytes || has_old_waste {
                verdict.wasteful.insert(number);
            } else if live_bytes < COPIED_BYTES / 4 {
                kept.push((live_bytes, number));
            }
        }
        if kept.len() > MOST_KEPT_BUNDLES {
            kept.sort_unstable();
            verdict.wasteful.extend(kept[..kept.len() / 2].iter().map(|&(_, number)| number));
        }
        verdict
    }

    pub fn forget(&mut self, deleted: &BTreeSet<u64>) {
        self.bundles.retain(|number, _| !deleted.contains(number));
    }

    /// Whether a bundle below the base has yet to be deleted.
    pub fn has(&self, number: u64) -> bool {
        self.bundles.contains_key(&number)
    }
}

impl Stored {
    /// It forgets the pieces that have died, or have left the bundle `id`.
    fn live_bytes(&mut self, id: BundleId) -> u64 {
        let mut live_bytes = 0;
        self.pieces.retain(|piece| {
            let place = piece.upgrade().and_then(|it| it.place()).filter(|it| it.bundle == id);
            place.inspect(|place| live_bytes += u64::from(place.size_bytes)).is_some()
        });
        live_bytes
    }
}
