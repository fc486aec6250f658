use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::RwLock;
use rustix::fs::OFlags;
use slatedb_mirror::{StdVfs, Vfs, VfsEntry, VfsLock, VfsWriter};

const ALIGNMENT: usize = 4096;

/// The mirror's files. SlateDB's own way to read them goes through the page cache, which would be
/// extra memory, and hands each read to another thread, which costs it more CPU than this.
#[derive(Debug)]
pub(super) struct DirectIo {
    rest: StdVfs,
    flags: OFlags,
    open: RwLock<HashMap<PathBuf, Arc<File>>>,
}

impl DirectIo {
    pub fn new(direct_reads: bool) -> Self {
        let flags = if direct_reads { OFlags::DIRECT } else { OFlags::empty() };
        Self { rest: StdVfs::new(), flags, open: RwLock::default() }
    }

    fn file(&self, path: &Path) -> io::Result<Arc<File>> {
        if let Some(file) = self.open.read().get(path) {
            return Ok(file.clone());
        }
        let file = File::options().read(true).custom_flags(self.flags.bits() as i32).open(path)?;
        Ok(self.open.write().entry(path.into()).or_insert(Arc::new(file)).clone())
    }
}

#[async_trait]
impl Vfs for DirectIo {
    async fn read_range(&self, path: &Path, range: Range<u64>) -> io::Result<Bytes> {
        let skip = range.start as usize % ALIGNMENT;
        let end = skip + (range.end - range.start) as usize;
        let len = end.next_multiple_of(ALIGNMENT);
        let mut buffer = vec![0; len + ALIGNMENT];
        let start = buffer.as_ptr().align_offset(ALIGNMENT);
        let aligned = &mut buffer[start..start + len];
        if self.file(path)?.read_at(aligned, range.start - skip as u64)? < end {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        // The block cache counts a block's length, so it must not keep the padding alive.
        Ok(Bytes::copy_from_slice(&aligned[skip..end]))
    }

    async fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.rest.rename(from, to).await?;
        self.open.write().remove(to);
        Ok(())
    }

    async fn remove(&self, path: &Path) -> io::Result<()> {
        let removed = self.rest.remove(path).await;
        self.open.write().remove(path);
        removed
    }

    async fn create_dir_all(&self, path: &Path) -> io::Result<()> {
        self.rest.create_dir_all(path).await
    }

    async fn lock(&self, path: &Path) -> io::Result<Box<dyn VfsLock>> {
        self.rest.lock(path).await
    }

    async fn list(&self, dir: &Path) -> io::Result<Vec<VfsEntry>> {
        self.rest.list(dir).await
    }

    async fn read(&self, path: &Path) -> io::Result<Bytes> {
        self.rest.read(path).await
    }

    async fn create(&self, path: &Path) -> io::Result<Box<dyn VfsWriter>> {
        self.rest.create(path).await
    }
}
