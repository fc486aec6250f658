//! The few large, sparse files that hold all cached bytes. See journal/slabs.md.
//!
//! They form one address space: an address is a slab's number, and then a position in that slab.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::OnceLock;

use crate::constants::SLABS;
use crate::file_name::Name;
use crate::folder::Folder;

const POSITION_BITS: u32 = 48;
/// The addresses of one slab. The gap after them keeps an extent from spanning two.
pub(crate) const SLAB_BYTES: u64 = 1 << (POSITION_BITS - 1);

/// Each stays open once it exists, so a read never has to open a file.
pub(crate) struct Slabs([OnceLock<File>; SLABS]);

impl Slabs {
    /// Opens those that an earlier process has left.
    pub fn open(folder: &Folder) -> Self {
        let open = |number| folder.open(Name::slab(number)).map(OnceLock::from).unwrap_or_default();
        Self(std::array::from_fn(open))
    }

    /// The addresses of each.
    pub fn extents() -> impl Iterator<Item = Range<u64>> {
        (0..SLABS as u64).map(|number| number << POSITION_BITS).map(|it| it..it + SLAB_BYTES)
    }

    /// The slab that has `address`, if it exists, and the position there.
    #[inline]
    pub fn at(&self, address: u64) -> Option<(&File, u64)> {
        let file = self.0.get((address >> POSITION_BITS) as usize)?.get()?;
        Some((file, address % (1 << POSITION_BITS)))
    }

    /// The same, but it makes the slab if need be.
    pub fn create_at(&self, folder: &Folder, address: u64) -> io::Result<(&File, u64)> {
        let number = (address >> POSITION_BITS) as usize;
        if self.0[number].get().is_none() {
            let _ = self.0[number].set(folder.create(Name::slab(number))?);
        }
        Ok(self.at(address).expect("the slab exists"))
    }
}
