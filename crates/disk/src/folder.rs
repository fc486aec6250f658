//! The locked folder and the files in it. Everything here may block, unless the folder is in memory.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, IoSlice, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rustix::fs::{AtFlags, Dir, Mode, OFlags, fstatvfs, openat, unlinkat};
use rustix::process::{Resource, getrlimit};

use crate::aligned_buffer::{Buffer, PAGE_BYTES};
use crate::constants::{
    LOCK_ATTEMPTS, LOCK_RETRY_DELAY, MAX_FOLDERS_OF_A_NAME, MAX_OPEN_FILES, MAX_RESERVE_BYTES,
    READS_PER_RECENCY_UPDATE, RESERVE_FRACTION, WRITE_BYTES,
};
use crate::direct_io::{NO_ACCESS_TIME, bypass_page_cache, is_in_memory, is_on_fuse};
use crate::file_name::Name;
use crate::index::Entry;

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
    open_files: Cache<Name, Arc<File>>,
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
                    // The rest of the process's descriptors are left for its sockets.
                    let allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4;
                    let open_files = Cache::new(allowed.min(MAX_OPEN_FILES) as usize);
                    let in_memory = is_in_memory(&handle);
                    let is_erased = Mutex::new(false);
                    return Ok(Self { handle, in_memory, reserve_bytes: 0, open_files, is_erased });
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

    /// The files that an earlier run finished. Those that it did not are deleted.
    pub fn scan(&self, path: &Path) -> io::Result<Vec<Name>> {
        let mut names = Vec::new();
        for item in fs::read_dir(path)? {
            let item = item?;
            let Some(name) = item.file_name().to_str().and_then(Name::parse) else { continue };
            match item.metadata() {
                Ok(found) if !found.is_file() => {}
                Ok(found) if name.is_finished_at(found.len()) => names.push(name),
                _ => self.delete(name),
            }
        }
        Ok(names)
    }

    /// The file, if it is open already. This never blocks.
    pub fn opened(&self, entry: &Entry) -> Option<Arc<File>> {
        // Some reads look the file up in `open_files`, so that it counts as recently used there.
        let is_noted = entry.reads.load(Relaxed).is_multiple_of(READS_PER_RECENCY_UPDATE);
        let file = if is_noted { None } else { entry.opened.lock().upgrade() };
        file.or_else(|| {
            let file = self.open_files.get(&entry.name)?;
            *entry.opened.lock() = Arc::downgrade(&file);
            Some(file)
        })
    }

    pub fn open(&self, entry: &Entry) -> io::Result<Arc<File>> {
        if let Some(file) = self.opened(entry) {
            return Ok(file);
        }
        let file = Arc::new(self.open_with(entry.name, OFlags::RDONLY | NO_ACCESS_TIME)?);
        self.open_files.insert(entry.name, file.clone());
        // It may have been deleted meanwhile, and would keep its space for as long as it is open.
        if entry.removed.load(SeqCst) {
            self.open_files.remove(&entry.name);
        }
        Ok(file)
    }

    /// Nothing is synced: readers verify checksums. The file stays open, so that its first read needs
    /// no trip to the thread pool.
    pub fn write(&self, name: Name, bytes: &[u8]) -> io::Result<()> {
        let file = match *self.is_erased.lock() {
            true => return Err(io::Error::other("the node is stopping")),
            false => {
                self.open_with(name, OFlags::RDWR | NO_ACCESS_TIME | OFlags::CREATE | OFlags::EXCL)?
            }
        };
        let written =
            if self.in_memory { (&file).write_all(bytes) } else { write_aligned(&file, bytes) };
        written.inspect_err(|_| self.delete(name))?;
        self.open_files.insert(name, file.into());
        Ok(())
    }

    /// As if descriptors had run short.
    #[cfg(test)]
    pub fn close_files(&self) {
        self.open_files.clear();
    }

    pub fn delete(&self, name: Name) {
        self.open_files.remove(&name);
        if let Err(error) = unlinkat(&self.handle, name.to_string(), AtFlags::empty()) {
            tracing::debug!(file = %name, %error, "cannot delete a cached file");
        }
    }

    /// Deletes all the cache's files, finished or not, and takes no more.
    pub fn erase(&self) -> io::Result<()> {
        *self.is_erased.lock() = true;
        for item in Dir::read_from(&self.handle)? {
            if let Some(name) = item?.file_name().to_str().ok().and_then(Name::parse) {
                self.delete(name);
            }
        }
        Ok(())
    }

    fn open_with(&self, name: Name, flags: OFlags) -> io::Result<File> {
        // Mode 0600, since the files hold users' rows.
        let (flags, mode) = (flags | OFlags::CLOEXEC | OFlags::NOFOLLOW, Mode::RUSR | Mode::WUSR);
        let file = File::from(openat(&self.handle, name.to_string(), flags, mode)?);
        if !self.in_memory {
            bypass_page_cache(&file);
        }
        Ok(file)
    }
}

/// The allocator starts a large buffer on a page, and then only its last page has to be copied.
/// That page stays whole: cutting it would read it into the page cache, and write it again.
fn write_aligned(mut file: &File, bytes: &[u8]) -> io::Result<()> {
    let is_aligned = bytes.as_ptr().addr().is_multiple_of(PAGE_BYTES);
    let (direct, rest) =
        bytes.split_at(if is_aligned { bytes.len() / PAGE_BYTES * PAGE_BYTES } else { 0 });
    // Each write waits for the disk, so the last takes all that is left, and that page too.
    let (early, mut last) =
        direct.split_at((direct.len() / WRITE_BYTES).saturating_sub(1) * WRITE_BYTES);
    early.chunks(WRITE_BYTES).try_for_each(|part| file.write_all(part))?;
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
    }
    file.write_all(last)
}
