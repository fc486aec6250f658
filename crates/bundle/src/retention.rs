//! Which of its own bundles a member deletes, from which it first copies the live pieces, and which it reads again.
//! No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use tidemark_env::Instant;

use crate::constants::{
    COPIED_BYTES, DEAD_PIECE_KEPT, DELETE_GRACE, MOST_KEPT_BUNDLES, SCRUB_READ_INTERVAL,
};
use crate::names::{Author, BundleId};
use crate::piece::Piece;

pub(crate) struct Retention {
    author: Author,
    /// Every confirmed bundle that has yet to be deleted.
    bundles: BTreeMap<u64, Stored>,
}

/// What a bundle was when it was confirmed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Written {
    pub size_bytes: u64,
    pub checksum: u64,
    pub piece_bytes: u64,
    pub is_base: bool,
    /// It has the manifest of a partition without a piece in it. That has keys, and no dead piece will show its drop.
    pub has_bare_manifest: bool,
}

#[derive(Default)]
struct Stored {
    written: Written,
    /// They may have died or moved since.
    pieces: Vec<Weak<Piece>>,
    has_waste_since: Option<Instant>,
    unused_since: Option<Instant>,
    /// When it was written, or last read whole. `None` if a reader of a piece has met damage since.
    read_at: Option<Instant>,
    is_damaged: bool,
    /// Some are of slots that have left, so their partitions may be dropped elsewhere.
    has_stale_manifests: bool,
}

/// What is to be done with a member's bundles.
#[derive(Default)]
pub(crate) struct Verdict {
    pub dead: BTreeSet<u64>,
    /// Their live pieces are to be copied.
    pub wasteful: BTreeSet<u64>,
    /// One is to go that a successor would read.
    pub wants_base: bool,
}

impl Retention {
    pub fn new(author: Author) -> Self {
        Self { author, bundles: [(0, Stored::default())].into() }
    }

    pub fn add(&mut self, number: u64, written: Written, now: Instant) {
        self.bundles.insert(number, Stored { written, read_at: Some(now), ..Stored::default() });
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

    /// `KeepFromBase`: it gives up only those below the confirmed `base`.
    pub fn judge(&mut self, base: u64, now: Instant) -> Verdict {
        let (mut verdict, mut kept) = (Verdict::default(), Vec::new());
        for (&number, stored) in &mut self.bundles {
            let live_bytes = stored.live_bytes(BundleId { author: self.author, number });
            let Written { size_bytes, piece_bytes, is_base, has_bare_manifest, .. } =
                stored.written;
            let has_waste = live_bytes < piece_bytes
                || has_bare_manifest && number < base
                || stored.has_stale_manifests;
            let must_go = stored.is_damaged
                || has_waste && now - *stored.has_waste_since.get_or_insert(now) >= DEAD_PIECE_KEPT;
            if number >= base {
                verdict.wants_base |= must_go;
            } else if stored.pieces.is_empty() {
                if now - *stored.unused_since.get_or_insert(now) >= DELETE_GRACE {
                    verdict.dead.insert(number);
                }
            // Only a base's index counts as waste, since a copy has one too.
            } else if must_go || 2 * live_bytes < if is_base { size_bytes } else { piece_bytes } {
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

    pub fn note_stale_manifests(&mut self, base: u64) {
        self.bundles.entry(base).and_modify(|stored| stored.has_stale_manifests = true);
    }

    pub fn forget(&mut self, deleted: &BTreeSet<u64>) {
        self.bundles.retain(|number, _| !deleted.contains(number));
    }

    /// Whether a bundle below the base has yet to be deleted.
    pub fn has(&self, number: u64) -> bool {
        self.bundles.contains_key(&number)
    }

    /// `None` unless the bundle is in use, and not known to be damaged. Nobody reads the empty one.
    pub fn written(&self, number: u64) -> Option<Written> {
        let stored = self.bundles.get(&number).filter(|_| number > 0)?;
        (stored.unused_since.is_none() && !stored.is_damaged).then_some(stored.written)
    }

    /// All for which [`Retention::written`] has an answer.
    pub fn in_use(&self) -> Vec<(u64, Written)> {
        self.bundles.keys().filter_map(|&it| Some((it, self.written(it)?))).collect()
    }

    /// The one of those that is most overdue for the scrub, if any is.
    pub fn next_to_read(&self, now: Instant) -> Option<u64> {
        let in_use = self.bundles.iter().filter(|&(&number, _)| self.written(number).is_some());
        let (read_at, &number) = in_use.map(|(number, it)| (it.read_at, number)).min()?;
        read_at.is_none_or(|at| now - at >= SCRUB_READ_INTERVAL).then_some(number)
    }

    pub fn read_at(&self, number: u64) -> Option<Instant> {
        self.bundles.get(&number)?.read_at
    }

    pub fn note_read(&mut self, number: u64, now: Instant) {
        self.bundles.entry(number).and_modify(|stored| stored.read_at = Some(now));
    }

    /// A copy is corrupt or missing. False if that is known, or is for a delete that has begun meanwhile.
    pub fn condemn(&mut self, number: u64) -> bool {
        let is_news = self.written(number).is_some();
        self.bundles.entry(number).and_modify(|stored| stored.is_damaged |= is_news);
        is_news
    }
}

impl Stored {
    /// It forgets the pieces that have died, or have left the bundle `id`, and notes the damage that readers have met.
    fn live_bytes(&mut self, id: BundleId) -> u64 {
        let mut live_bytes = 0;
        self.pieces.retain(|piece| {
            let Some(piece) = piece.upgrade() else { return false };
            let mut at = piece.lock();
            let Some(place) = at.place.filter(|it| it.bundle == id) else { return false };
            if std::mem::take(&mut at.has_bad_copy) {
                self.read_at = None;
            }
            live_bytes += u64::from(place.size_bytes);
            true
        });
        live_bytes
    }
}
