//! The paths of bundles and seals.

use std::fmt;

use tidemark_storage::Storage;

/// The folder of each bundle's first copy, and that of its twin.
pub const FOLDERS: [&str; 2] = ["bundles", "twins"];
/// The folder of all seals.
pub const SEALS: &str = "seals";

/// A member of the cluster, as the writer of bundles. No process has the same one twice.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, prost::Message)]
pub struct Author {
    /// The newest placement version that it had seen when it drew its name.
    #[prost(uint64, tag = 1)]
    pub born: u64,
    /// The rest of that name.
    #[prost(fixed64, tag = 2)]
    pub random: u64,
}

impl Author {
    /// The one whose bundle or seal is at `path`.
    pub fn of_path(path: &str) -> Option<Self> {
        let name = path.split('/').nth(1)?;
        let (random, born) = name.split_once('-')?;
        let author =
            Self { born: born.parse().ok()?, random: u64::from_str_radix(random, 16).ok()? };
        (author.to_string() == name).then_some(author)
    }

    pub(crate) fn folder(self, copy: usize) -> String {
        format!("{}/{self}", FOLDERS[copy])
    }

    pub(crate) fn seal(self, storage: &Storage, copy: usize) -> String {
        storage.path_in_stripe(&format!("{SEALS}/{self}/{copy}"), self.stripe(storage, copy))
    }

    /// The bucket that has this `copy` of all its bundles, and of its seal. So its commits wait for only two buckets,
    /// however many there are.
    pub(crate) fn stripe(self, storage: &Storage, copy: usize) -> usize {
        let count = storage.stripe_count();
        ((self.random % count as u64) as usize + copy) % count
    }
}

/// It starts with the random part, since object storage limits the request rate for each prefix.
impl fmt::Display for Author {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{}", self.random, self.born)
    }
}

/// A bundle's name.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, prost::Message)]
pub struct BundleId {
    /// Who wrote it.
    #[prost(message, required, tag = 1)]
    pub author: Author,
    /// They count up from 0, which is empty.
    #[prost(uint64, tag = 2)]
    pub number: u64,
}

impl BundleId {
    /// Where its `copy`, 0 or 1, is.
    pub fn path(self, storage: &Storage, copy: usize) -> String {
        let name = format!("{}/{:012}", self.author.folder(copy), self.number);
        storage.path_in_stripe(&name, self.author.stripe(storage, copy))
    }

    /// The bundle at `path`, and which copy that is.
    pub fn of_path(path: &str) -> Option<(Self, usize)> {
        let copy = FOLDERS.iter().position(|&folder| path.split('/').next() == Some(folder))?;
        let number = path.split('/').nth(2)?.split_once('-')?.0.parse().ok()?;
        Some((Self { author: Author::of_path(path)?, number }, copy))
    }
}
