//! The server's folder: `buckets/NAME/`, `scratch/` for files on their way in or out, and `lock`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Context;
use parking_lot::RwLock;

use crate::bucket::{Bucket, sync};
use crate::error::{Code, Result};
use crate::object::Scratch;

pub struct Store {
    buckets_dir: PathBuf,
    scratch_dir: PathBuf,
    buckets: RwLock<BTreeMap<String, Arc<Bucket>>>,
    next_scratch: AtomicU64,
    _lock: File,
}

impl Store {
    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        let (buckets_dir, scratch_dir) = (dir.join("buckets"), dir.join("scratch"));
        fs::create_dir_all(&buckets_dir)?;
        let lock = File::create(dir.join("lock"))?;
        lock.try_lock().context("another server is using it")?;
        if scratch_dir.exists() {
            fs::remove_dir_all(&scratch_dir)?;
        }
        fs::create_dir(&scratch_dir)?;
        // Any of these may be new. One that we may not open is not of our making.
        for folder in buckets_dir.canonicalize()?.ancestors().map_while(|dir| File::open(dir).ok())
        {
            match folder.sync_all() {
                Err(error) if error.kind() == ErrorKind::InvalidInput => break,
                other => other?,
            }
        }
        let mut buckets = BTreeMap::new();
        for entry in fs::read_dir(&buckets_dir)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            buckets.insert(name, Arc::new(Bucket::open(&entry.path())?));
        }
        let (buckets, next_scratch) = (RwLock::new(buckets), AtomicU64::new(0));
        Ok(Self { buckets_dir, scratch_dir, buckets, next_scratch, _lock: lock })
    }

    pub fn bucket(&self, name: &str) -> Result<Arc<Bucket>> {
        let bucket = self.buckets.read().get(name).cloned();
        bucket.ok_or_else(|| Code::NoSuchBucket.because(format!("there is no bucket {name}")))
    }

    pub fn buckets(&self) -> BTreeMap<String, Arc<Bucket>> {
        self.buckets.read().clone()
    }

    /// As in S3's first region, creating a bucket again is no error.
    pub fn create_bucket(&self, name: &str) -> Result<()> {
        let plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit();
        let allowed = name.chars().all(|c| plain(c) || c == '-' || c == '.');
        if !(allowed && name.starts_with(plain) && name.len() <= 63) {
            let rule = "a bucket's name is up to 63 small letters, digits, dots and hyphens";
            return Err(Code::InvalidBucketName.because(rule));
        }
        let mut buckets = self.buckets.write();
        if !buckets.contains_key(name) {
            let path = self.buckets_dir.join(name);
            fs::create_dir_all(&path)?;
            sync(&File::open(&self.buckets_dir)?);
            let bucket = Bucket::open(&path).map_err(|error| Code::InternalError.because(error))?;
            buckets.insert(name.to_owned(), Arc::new(bucket));
        }
        Ok(())
    }

    pub fn delete_bucket(&self, name: &str) -> Result<()> {
        self.bucket(name)?;
        let parent = File::open(&self.buckets_dir)?;
        let mut buckets = self.buckets.write();
        match fs::remove_dir(self.buckets_dir.join(name)) {
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => {
                return Err(Code::BucketNotEmpty.because("the bucket still holds objects"));
            }
            other => other?,
        }
        sync(&parent);
        buckets.remove(name);
        Ok(())
    }

    /// A path that nothing has used since the start.
    pub fn scratch(&self) -> Scratch {
        let number = self.next_scratch.fetch_add(1, Ordering::Relaxed);
        Scratch(self.scratch_dir.join(number.to_string()))
    }
}
