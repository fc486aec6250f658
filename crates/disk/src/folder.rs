//! The locked folder and the files in it. Everything here may block, unless the folder is in memory.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use quick_cache::sync::Cache;
use rustix::fs::{AtFlags, Mode, OFlags, openat, unlinkat};
use rustix::process::{Resource, getrlimit};

use crate::aligned_buffer::{Buffer, PAGE_BYTES};
use crate::constants::{
    LOCK_ATTEMPTS, LOCK_RETRY_DELAY, MAX_OPEN_FILES, READS_PER_RECENCY_UPDATE, WRITE_BYTES,
};
use crate::direct_io::{NO_ACCESS_TIME, bypass_page_cache, is_in_memory};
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
    open_files: Cache<Name, Arc<File>>,
}

impl Folder {
    pub fn lock(path: &Path) -> Result<Self, OpenError> {
        fs::create_dir_all(path)?;
        let handle = File::open(path)?;
        for _ in 0..LOCK_ATTEMPTS {
            match handle.try_lock() {
                Ok(()) => {
                    // The rest of the process's descriptors are left for its sockets.
                    let allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4;
                    let open_files = Cache::new(allowed.min(MAX_OPEN_FILES) as usize);
                    return Ok(Self { in_memory: is_in_memory(&handle), handle, open_files });
                }
                Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_RETRY_DELAY),
                Err(TryLockError::Error(error)) => return Err(error.into()),
            }
        }
        Err(OpenError::InUse)
    }

    /// The files that an earlier run finished. Those that it did not are deleted.
    pub fn scan(&self, path: &Path) -> io::Result<Vec<Name>> {
        let mut names = Vec::new();
        for item in fs::read_dir(path)? {
            let item = item?;
            let Some(name) = item.file_name().to_str().and_then(Name::parse) else { continue };
            match item.metadata() {
                Ok(found) if !found.is_file() => {}
                Ok(found) if found.len() == name.size_bytes => names.push(name),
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

    /// Nothing is synced: readers verify checksums.
    pub fn write(&self, name: Name, bytes: &[u8]) -> io::Result<()> {
        let mut file = self.open_with(name, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
        let written =
            if self.in_memory { file.write_all(bytes) } else { write_aligned(file, bytes) };
        written.inspect_err(|_| self.delete(name))
    }

    pub fn delete(&self, name: Name) {
        self.open_files.remove(&name);
        if let Err(error) = unlinkat(&self.handle, name.to_string(), AtFlags::empty()) {
            tracing::debug!(file = %name, %error, "cannot delete a cached file");
        }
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

fn write_aligned(mut file: File, bytes: &[u8]) -> io::Result<()> {
    let mut buffer = Buffer::covering(0..bytes.len().min(WRITE_BYTES) as u64, PAGE_BYTES);
    for part in bytes.chunks(WRITE_BYTES) {
        buffer.aligned()[..part.len()].copy_from_slice(part);
        file.write_all(&buffer.aligned()[..part.len().next_multiple_of(PAGE_BYTES)])?;
    }
    file.set_len(bytes.len() as u64)
}
