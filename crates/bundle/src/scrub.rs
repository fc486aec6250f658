//! Finds the bundles of a member that have a copy which is corrupt or missing.
//!
//! It mends none. [`Retention`](crate::retention::Retention) treats such a bundle as a wasteful one: a base takes the
//! place of its manifests, its live pieces are copied from whichever copy has them, and it is deleted.

use std::collections::BTreeSet;

use tidemark_env::Env;
use tidemark_storage::{Error as StorageError, Storage};
use xxhash_rust::xxh3::Xxh3;

use crate::constants::{SCRUB_LISTING_INTERVAL, SCRUB_READ_BYTES, SCRUB_SHARED_FOR, TIDY_INTERVAL};
use crate::entry::Entry;
use crate::error::Error;
use crate::folder::Folder;
use crate::ledger::Ledger;
use crate::names::{Author, BundleId};
use crate::retention::Written;

pub(crate) struct Scrubber<'a> {
    pub env: &'a Env,
    pub storage: &'a Storage,
    pub author: Author,
    pub ledger: &'a parking_lot::Mutex<Ledger>,
}

impl Scrubber<'_> {
    /// Reads one bundle at a time. A listing finds a missing copy much sooner.
    pub async fn run(&self) {
        let mut listed_at = self.env.now();
        loop {
            self.env.sleep(TIDY_INTERVAL).await;
            let now = self.env.now();
            if now - listed_at >= SCRUB_LISTING_INTERVAL && self.list().await.is_ok() {
                listed_at = now;
            }
            let due = self.ledger.lock().retention.next_to_read(now);
            if let Some(number) = due {
                let _ = self.read(number).await;
            }
        }
    }

    async fn list(&self) -> Result<(), Error> {
        let expected = self.ledger.lock().retention.in_use();
        let folder = Folder::list(self.env, self.storage, self.author).await?;
        for (number, written) in expected {
            if let Some(copy) = folder.copy_without_size(number, written.size_bytes) {
                self.condemn(number, copy);
            }
        }
        Ok(())
    }

    /// Reads the base and the bundles with the pieces of `entry`, unless they have just been read.
    pub async fn read_those_of(&self, entry: &Entry) -> Result<(), Error> {
        let places = entry.pieces.iter().filter_map(|(_, piece)| piece.place());
        let own = places.filter(|it| it.bundle.author == self.author).map(|it| it.bundle.number);
        let base = self.ledger.lock().base.0;
        for number in BTreeSet::from_iter(own.chain([base])) {
            let read_at = self.ledger.lock().retention.read_at(number);
            if read_at.is_none_or(|at| self.env.now() - at >= SCRUB_SHARED_FOR) {
                self.read(number).await?;
            }
        }
        Ok(())
    }

    /// Reads both copies of a bundle, if that is in use.
    async fn read(&self, number: u64) -> Result<(), Error> {
        let Some(written) = self.ledger.lock().retention.written(number) else { return Ok(()) };
        for copy in 0..2 {
            if !self.is_sound(&self.path(number, copy), written).await? {
                self.condemn(number, copy);
            }
        }
        self.ledger.lock().retention.note_read(number, self.env.now());
        Ok(())
    }

    async fn is_sound(&self, path: &str, written: Written) -> Result<bool, StorageError> {
        let mut hasher = Xxh3::new();
        for start in (0..written.size_bytes).step_by(SCRUB_READ_BYTES as usize) {
            // A byte more shows a copy that is too long.
            let range = start..(start + SCRUB_READ_BYTES).min(written.size_bytes + 1);
            match self.storage.get_range(path, range, || async { true }).await {
                Err(StorageError::NotFound) => return Ok(false),
                bytes => hasher.update(&bytes?),
            }
        }
        Ok(hasher.digest() == written.checksum)
    }

    fn condemn(&self, number: u64, copy: usize) {
        if self.ledger.lock().retention.condemn(number) {
            let object = self.path(number, copy);
            tracing::error!(object, "a copy of a bundle is corrupt or missing; replacing both");
        }
    }

    fn path(&self, number: u64, copy: usize) -> String {
        BundleId { author: self.author, number }.path(self.storage, copy)
    }
}
