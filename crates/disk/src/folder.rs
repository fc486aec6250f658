//! The locked folder and the files in it. Everything here may block, unless the folder is in memory.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, fstatvfs, openat, unlinkat};

use crate::aligned_buffer::{Buffer, PAGE_BYTES};
use crate::constants::{
    LOCK_ATTEMPTS, LOCK_RETRY_DELAY, MAX_FOLDERS_OF_A_NAME, MAX_RESERVE_BYTES, RESERVE_FRACTION,
    WRITE_BYTES,
};
use crate::direct_io::{NO_ACCESS_TIME, bypass_page_cache, is_in_memory, is_on_fuse};
use crate::file_name::Name;

/// Why a folder cannot be the disk cache.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Another node has it.
    #[error("another node is using it; give each node a folder of its own")]
    InUse,
    /// It cannot be made or listed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub(crate) struct Folder {
    /// Holds the lock. Files are reached through it, so never in a later folder of the same name.
    handle: File,
    pub in_memory: bool,
    /// How much of the disk the cache must leave free.
    pub reserve_bytes: u64,
    /// Held while a file is created, so that [`Folder::erase`] misses none.
    is_erased: Mutex<bool>,
}

impl Folder {
    pub fn lock(path: &Path) -> Result<Self, OpenError> {
        Self::try_lock(path, LOCK_ATTEMPTS)
    }

    /// Locks the first of `parent/name`, `parent/name.1` and so on that no other node is using, and
    /// gives it a reserve.
    pub fn lock_on_shared_disk(parent: &Path, name: &str) -> io::Result<(Self, PathBuf)> {
        DirBuilder::new().recursive(true).mode(0o700).create(parent)?;
        let handle = File::open(parent)?;
        if is_in_memory(&handle) {
            return Err(io::Error::other("it is on a tmpfs, and would use up memory"));
        }
        let disk = fstatvfs(&handle)?;
        let disk_bytes = disk.f_blocks.saturating_mul(disk.f_frsize);
        let reserve_bytes = (disk_bytes / RESERVE_FRACTION).min(MAX_RESERVE_BYTES);
        for number in 0..MAX_FOLDERS_OF_A_NAME {
            // Only the first is waited for, since only it may be this node's from before a restart.
            let (path, attempts) = match number {
                0 => (parent.join(name), LOCK_ATTEMPTS),
                _ => (parent.join(format!("{name}.{number}")), 1),
            };
            match Self::try_lock(&path, attempts) {
                Ok(folder) => return Ok((Self { reserve_bytes, ..folder }, path)),
                Err(OpenError::InUse) => {}
                Err(OpenError::Io(error)) => return Err(error),
            }
        }
        Err(io::Error::other("other nodes are using all the folders in it"))
    }

    fn try_lock(path: &Path, attempts: u32) -> Result<Self, OpenError> {
        fs::create_dir_all(path)?;
        let handle = File::open(path)?;
        for _ in 0..attempts {
            match handle.try_lock() {
                Ok(()) => {
                    let in_memory = is_in_memory(&handle);
                    let is_erased = Mutex::new(false);
                    return Ok(Self { handle, in_memory, reserve_bytes: 0, is_erased });
                }
                Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_RETRY_DELAY),
                Err(TryLockError::Error(error)) => return Err(error.into()),
            }
        }
        Err(OpenError::InUse)
    }

    pub fn is_on_fuse(&self) -> bool {
        is_on_fuse(&self.handle)
    }

    /// The most that the folder, which has `used_bytes` now, may hold and still leave its reserve.
    pub fn max_bytes(&self, used_bytes: u64) -> u64 {
        if self.reserve_bytes == 0 {
            return u64::MAX;
        }
        let free_bytes =
            fstatvfs(&self.handle).map_or(0, |it| it.f_bavail.saturating_mul(it.f_frsize));
        used_bytes.saturating_add(free_bytes).saturating_sub(self.reserve_bytes)
    }

    /// The files that the cache has made.
    pub fn list(&self) -> io::Result<Vec<Name>> {
        let mut names = Vec::new();
        for item in Dir::read_from(&self.handle)? {
            let item = item?;
            if matches!(item.file_type(), FileType::RegularFile | FileType::Unknown) {
                names.extend(item.file_name().to_str().ok().and_then(Name::parse));
            }
        }
        Ok(names)
    }

    pub fn open(&self, name: Name) -> io::Result<File> {
        self.open_with(name, OFlags::empty())
    }

    pub fn create(&self, name: Name) -> io::Result<File> {
        match *self.is_erased.lock() {
            true => Err(io::Error::other("the node is stopping")),
            false => self.open_with(name, OFlags::CREATE | OFlags::TRUNC),
        }
    }

    /// `position` is that of a page. Only one thread may write.
    pub fn write(
        &self,
        mut file: &File,
        position: u64,
        bytes: &[u8],
        on_progress: impl Fn(),
    ) -> io::Result<()> {
        file.seek(SeekFrom::Start(position))?;
        match self.in_memory {
            true => bytes
                .chunks(WRITE_BYTES)
                .try_for_each(|it| file.write_all(it).map(|()| on_progress())),
            false => write_aligned(file, bytes, on_progress),
        }
    }

    pub fn delete(&self, name: Name) {
        if let Err(error) = unlinkat(&self.handle, name.to_string(), AtFlags::empty()) {
            tracing::debug!(file = %name, %error, "cannot delete a cached file");
        }
    }

    /// Deletes all the cache's files, finished or not, and takes no more.
    pub fn erase(&self) -> io::Result<()> {
        *self.is_erased.lock() = true;
        self.list()?.into_iter().for_each(|name| self.delete(name));
        Ok(())
    }

    fn open_with(&self, name: Name, flags: OFlags) -> io::Result<File> {
        // Mode 0600, since the files hold users' rows.
        let mode = Mode::RUSR | Mode::WUSR;
        let flags = flags | OFlags::RDWR | OFlags::CLOEXEC | OFlags::NOFOLLOW | NO_ACCESS_TIME;
        let file = File::from(openat(&self.handle, name.to_string(), flags, mode)?);
        if !self.in_memory && name != Name::CATALOG {
            bypass_page_cache(&file);
        }
        Ok(file)
    }
}

/// The allocator starts a large buffer on a page, and then only its last page has to be copied.
/// That page stays whole: cutting it would read it into the page cache, and write it again.
fn write_aligned(mut file: &File, bytes: &[u8], on_progress: impl Fn()) -> io::Result<()> {
    let is_aligned = bytes.as_ptr().addr().is_multiple_of(PAGE_BYTES);
    let (direct, rest) =
        bytes.split_at(if is_aligned { bytes.len() / PAGE_BYTES * PAGE_BYTES } else { 0 });
    // Each write waits for the disk, so the last takes all that is left, and that page too.
    let (early, mut last) =
        direct.split_at((direct.len() / WRITE_BYTES).saturating_sub(1) * WRITE_BYTES);
    early.chunks(WRITE_BYTES).try_for_each(|part| file.write_all(part).map(|()| on_progress()))?;
    let mut buffer = Buffer::covering(0..rest.len().min(WRITE_BYTES) as u64, PAGE_BYTES);
    for part in rest.chunks(WRITE_BYTES) {
        buffer.aligned()[..part.len()].copy_from_slice(part);
        let padded = &buffer.aligned()[..part.len().next_multiple_of(PAGE_BYTES)];
        let mut slices = &mut [std::mem::take(&mut last), padded].map(IoSlice::new)[..];
        // This drops an empty first slice, whose address the kernel may refuse as misaligned.
        IoSlice::advance_slices(&mut slices, 0);
        while !slices.is_empty() {
            match file.write_vectored(slices)? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written_bytes => IoSlice::advance_slices(&mut slices, written_bytes),
            }
        }
        on_progress();
    }
    file.write_all(last)
}
