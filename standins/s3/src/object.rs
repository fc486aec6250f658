//! An object's file: its bytes, then its description in JSON, then that description's length.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

/// The headers that were put with an object, and come back with it.
pub type Headers = Vec<(String, String)>;

/// What is known of an object without its bytes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Object {
    pub key: String,
    pub size_bytes: u64,
    /// Without its quotes.
    pub etag: String,
    pub modified: SystemTime,
    pub headers: Headers,
}

impl Object {
    pub fn load(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let before = |end: u64, size_bytes| {
            end.checked_sub(size_bytes).ok_or_else(|| io::Error::other("it is too short"))
        };
        let mut length = [0; 2];
        let end = before(file.metadata()?.len(), 2)?;
        file.read_exact_at(&mut length, end)?;
        let mut description = vec![0; u16::from_le_bytes(length).into()];
        let start = before(end, description.len() as u64)?;
        file.read_exact_at(&mut description, start)?;
        let object: Self = serde_json::from_slice(&description)?;
        if object.size_bytes != start {
            return Err(io::Error::other("its size has changed"));
        }
        Ok(object)
    }

    pub fn quoted_etag(&self) -> String {
        format!("\"{}\"", self.etag)
    }
}

/// A path outside every bucket. Whatever is there is removed when this is dropped.
pub struct Scratch(pub PathBuf);

impl Drop for Scratch {
    fn drop(&mut self) {
        // It may have become an object. If not, and this fails, the next start removes it.
        let _ = fs::remove_file(&self.0);
    }
}

/// Bytes in a file that nobody can read yet.
pub struct Draft {
    pub file: Scratch,
    pub size_bytes: u64,
    pub etag: String,
}

/// A whole file on disk, which one rename makes an object.
pub struct Sealed {
    pub file: Scratch,
    pub object: Object,
}

impl Draft {
    pub fn seal(self, key: String, headers: Headers) -> io::Result<Sealed> {
        let Self { file, size_bytes, etag } = self;
        let object = Object { key, size_bytes, etag, modified: SystemTime::now(), headers };
        let mut end = serde_json::to_vec(&object)?;
        end.extend(u16::try_from(end.len()).map_err(io::Error::other)?.to_le_bytes());
        let mut opened = File::options().append(true).open(&file.0)?;
        opened.write_all(&end)?;
        opened.sync_data()?;
        Ok(Sealed { file, object })
    }
}
