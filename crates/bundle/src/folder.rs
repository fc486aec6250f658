//! One member's bundles in the bucket: lists them, finds the head, and reads from whichever copy is sound.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;
use tidemark_env::Env;
use tidemark_storage::{Error as StorageError, Listed, Storage};

use crate::constants::{FIRST_READ_BYTES, LONGEST_LISTING};
use crate::error::Error;
use crate::index::Index;
use crate::memory::{Charge, Memory};
use crate::names::{Author, BundleId, FOLDERS};

pub(crate) const MISSING: &str = "both its copies are missing";

/// A listing of a member's two folders.
pub(crate) struct Folder<'a> {
    storage: &'a Storage,
    author: Author,
    /// The size of each copy of each bundle.
    sizes: BTreeMap<u64, [Option<u64>; 2]>,
}

/// A member's highest bundle.
#[derive(Clone, Debug)]
pub struct Head {
    /// 0 if it has never had a slot.
    pub number: u64,
    /// What it says.
    pub index: Index,
}

/// What can be known of the slots that a member has had.
#[derive(Clone, Debug, Default)]
pub struct Outline {
    /// Without its entries. For a head that is `unreadable` it is the bundle just before, if that can be read.
    pub head: Option<Head>,
    /// The number of its highest bundle, and what is wrong, if the head has no sound copy.
    pub unreadable: Option<(u64, Error)>,
}

impl<'a> Folder<'a> {
    pub async fn list(env: &Env, storage: &'a Storage, author: Author) -> Result<Self, Error> {
        let began = env.now();
        let listed = list_copies(storage, author).await?;
        if env.now() - began > LONGEST_LISTING {
            return Err(Error::Unavailable(format!(
                "the listing of {} took too long",
                author.folder(0)
            )));
        }
        let mut sizes = BTreeMap::<_, [_; 2]>::new();
        for object in listed {
            if let Some((id, copy)) = BundleId::of_path(&object.path) {
                sizes.entry(id.number).or_default()[copy] = Some(object.size_bytes);
            }
        }
        Ok(Self { storage, author, sizes })
    }

    pub fn numbers(&self) -> BTreeSet<u64> {
        self.sizes.keys().copied().collect()
    }

    pub fn highest(&self) -> Option<u64> {
        self.sizes.keys().next_back().copied()
    }

    pub fn has_both_copies(&self, number: u64) -> bool {
        self.sizes.get(&number).is_some_and(|sizes| !sizes.contains(&None))
    }

    /// One of the bundle that is missing, or has another size.
    pub fn copy_without_size(&self, number: u64, size_bytes: u64) -> Option<usize> {
        let sizes = self.sizes.get(&number).copied().unwrap_or_default();
        sizes.iter().position(|&it| it != Some(size_bytes))
    }

    /// `NoPointer`: the highest that can be read. One with a single copy, which is corrupt, was never confirmed.
    /// If it `mends`, the head has both copies afterwards.
    pub async fn head(&self, mends: bool, memory: &Memory) -> Result<Option<Head>, Error> {
        for (&number, sizes) in self.sizes.iter().rev() {
            // `Refuse`: no bundle is passed over that may have been confirmed.
            let Some(lacking) = sizes.iter().position(Option::is_none) else {
                return Ok(Some(Head { number, index: self.index(number, memory).await? }));
            };
            let id = self.id(number);
            let _charge = memory.charge(sizes[1 - lacking].unwrap_or(0)).await?;
            let whole = self.storage.get(&id.path(self.storage, 1 - lacking)).await?.bytes;
            let Ok(index) = Index::check(id, &whole).and_then(|()| Index::parse(id, &whole)) else {
                continue;
            };
            // `Mend`: whoever builds on it may need its pieces for a long time.
            if mends {
                self.storage.put_ahead(&id.path(self.storage, lacking), whole).await?;
            }
            return Ok(Some(Head { number, index }));
        }
        Ok(None)
    }

    /// As [`Folder::head`], for one who needs only terms. It writes nothing.
    pub async fn outline(&self, memory: &Memory) -> Result<Outline, Error> {
        let terms_of = |index| Index { entries: Vec::new(), ..index };
        let (error, number) = match (self.head(false, memory).await, self.highest()) {
            (Err(error @ Error::Corrupt { .. }), Some(number)) => (error, number),
            (head, _) => {
                let head = head?.map(|it| Head { index: terms_of(it.index), ..it });
                return Ok(Outline { head, unreadable: None });
            }
        };
        let head = match self.index(number - 1, memory).await {
            Err(Error::Corrupt { .. }) => None,
            index => Some(Head { number: number - 1, index: terms_of(index?) }),
        };
        Ok(Outline { head, unreadable: Some((number, error)) })
    }

    pub async fn index(&self, number: u64, memory: &Memory) -> Result<Index, Error> {
        // Only its name counts, so no damage to it matters.
        if number == 0 {
            return Ok(Index::default());
        }
        let (id, mut problem) = (self.id(number), MISSING);
        let sizes = self.sizes.get(&number).copied().unwrap_or_default();
        for (copy, size_bytes) in (0..2).filter_map(|copy| Some((copy, sizes[copy]?))) {
            let path = id.path(self.storage, copy);
            let (end, _charge) = self.read_end(&path, size_bytes, memory).await?;
            match end.map(|end| Index::parse(id, &end)) {
                Ok(Ok(index)) => return Ok(index),
                Ok(Err(found)) => {
                    tracing::error!(
                        object = path,
                        problem = found,
                        "a copy of a bundle is corrupt"
                    );
                    problem = found;
                }
                Err(StorageError::NotFound) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Err(self.corrupt(number, problem))
    }

    pub fn corrupt(&self, number: u64, problem: &'static str) -> Error {
        Error::Corrupt { object: self.id(number).path(self.storage, 0), problem }
    }

    /// As much as has the index, or storage's error. It fails if there is no memory for that.
    async fn read_end(
        &self,
        path: &str,
        size_bytes: u64,
        memory: &Memory,
    ) -> Result<(Result<Bytes, StorageError>, Option<Charge>), Error> {
        let last = async |bytes: u64| match size_bytes {
            0 => Ok(Bytes::new()),
            _ => {
                let range = size_bytes.saturating_sub(bytes)..size_bytes;
                self.storage.get_range(path, range, || async { true }).await
            }
        };
        let end = last(FIRST_READ_BYTES).await;
        match end.as_ref().map(|end| Index::needed_bytes(end)) {
            Ok(Ok(needed)) if needed > FIRST_READ_BYTES && needed <= size_bytes => {
                drop(end);
                let charge = memory.charge(needed).await?;
                Ok((last(needed).await, charge))
            }
            _ => Ok((end, None)),
        }
    }

    fn id(&self, number: u64) -> BundleId {
        BundleId { author: self.author, number }
    }
}

/// `Register`: stores the empty first bundle of a member, before it is admitted. So a rebuilt placement seals it.
pub async fn register(storage: &Storage, author: Author) -> Result<(), StorageError> {
    let id = BundleId { author, number: 0 };
    let bytes = Index::default().encode(id, &[]);
    let put = async |copy| storage.put(&id.path(storage, copy), bytes.clone()).await;
    try_join(put(0), put(1)).await.map(drop)
}

/// Every member that has a bundle.
pub async fn authors(storage: &Storage) -> Result<BTreeSet<Author>, StorageError> {
    let authors = Arc::new(Mutex::new(BTreeSet::new()));
    let found = authors.clone();
    let visit = Arc::new(move |path: &str| found.lock().extend(Author::of_path(path)));
    try_join_all(FOLDERS.map(|folder| storage.walk(folder, visit.clone()))).await?;
    Ok(std::mem::take(&mut *authors.lock()))
}

/// The paths of all copies of its bundles.
pub async fn paths_of(storage: &Storage, author: Author) -> Result<Vec<String>, StorageError> {
    Ok(list_copies(storage, author).await?.into_iter().map(|it| it.path).collect())
}

async fn list_copies(storage: &Storage, author: Author) -> Result<Vec<Listed>, StorageError> {
    let list =
        async |copy| storage.list_stripe(&author.folder(copy), author.stripe(storage, copy)).await;
    let (mut first, twins) = try_join(list(0), list(1)).await?;
    first.extend(twins);
    Ok(first)
}
