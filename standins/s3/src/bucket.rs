//! One bucket: a folder with a file for each object, and an index of them in memory.
//!
//! A write locks its key, checks its condition, changes the folder, syncs it, and only then changes
//! the index and unlocks the key. Reads of a locked key wait, and listings see only the index. So
//! conditions are atomic, and nobody sees a write that a power loss could undo.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use parking_lot::{Condvar, Mutex};
use rustix::fs::{CWD, Mode, OFlags, openat, renameat};
use xxhash_rust::xxh3::xxh3_128;

use crate::conditions::Conditions;
use crate::error::{Code, Result};
use crate::object::{Object, Scratch, Sealed};

pub type Index = BTreeMap<String, Arc<Object>>;

pub struct Bucket {
    /// Held open, so that nothing lands in another bucket that has since taken the name.
    folder: File,
    state: Mutex<State>,
    released: Condvar,
}

#[derive(Default)]
struct State {
    index: Index,
    stored_bytes: u64,
    locked: HashSet<String>,
}

struct KeyLock<'a> {
    bucket: &'a Bucket,
    keys: &'a [String],
}

impl Bucket {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let folder = File::open(path)?;
        // A process that was killed may have changed the folder, and not yet synced it.
        folder.sync_all()?;
        let mut state = State::default();
        for entry in fs::read_dir(path)? {
            let path = entry?.path();
            let corrupt = || format!("{} is corrupt; remove it to go on", path.display());
            let object = Object::load(&path).with_context(corrupt)?;
            ensure!(path.ends_with(file_name(&object.key)), corrupt());
            state.insert(Arc::new(object));
        }
        Ok(Self { folder, state: Mutex::new(state), released: Condvar::new() })
    }

    /// An object and its file, which stays readable whatever happens to the key.
    pub fn get(&self, key: &str) -> Result<(Arc<Object>, File)> {
        let mut state = self.state.lock();
        self.released.wait_while(&mut state, |state| state.locked.contains(key));
        let object = state.index.get(key).ok_or_else(|| Code::NoSuchKey.because("no such key"))?;
        let flags = OFlags::RDONLY | OFlags::CLOEXEC;
        Ok((object.clone(), openat(&self.folder, file_name(key), flags, Mode::empty())?.into()))
    }

    pub fn put(&self, sealed: Sealed, conditions: &Conditions) -> Result<Arc<Object>> {
        let object = Arc::new(sealed.object);
        let _claim = self.lock(std::slice::from_ref(&object.key));
        conditions.check_write(self.find(&object.key).as_deref())?;
        renameat(CWD, &sealed.file.0, &self.folder, file_name(&object.key))?;
        sync(&self.folder);
        self.state.lock().insert(object.clone());
        Ok(object.clone())
    }

    /// Deletes those of `keys` that exist, with one sync. Freeing a large file is slow, so each is
    /// moved to `scratch`, and goes once its key is free.
    pub fn delete(
        &self,
        keys: &[String],
        conditions: &Conditions,
        scratch: impl Fn() -> Scratch,
    ) -> Result<()> {
        let mut moved = BTreeMap::new();
        let _claim = self.lock(keys);
        let outcome = keys.iter().try_for_each(|key| {
            let found = self.find(key);
            conditions.check_write(found.as_deref())?;
            if found.is_some() && !moved.contains_key(key) {
                let file = scratch();
                renameat(&self.folder, file_name(key), CWD, &file.0)?;
                moved.insert(key, file);
            }
            Ok(())
        });
        sync(&self.folder);
        let mut state = self.state.lock();
        moved.keys().for_each(|key| state.remove(key));
        outcome
    }

    pub fn with_index<T>(&self, read: impl FnOnce(&Index) -> T) -> T {
        read(&self.state.lock().index)
    }

    /// How many objects it holds, and how many bytes.
    pub fn stored(&self) -> (u64, u64) {
        let state = self.state.lock();
        (state.index.len() as u64, state.stored_bytes)
    }

    fn find(&self, key: &str) -> Option<Arc<Object>> {
        self.with_index(|index| index.get(key).cloned())
    }

    fn lock<'a>(&'a self, keys: &'a [String]) -> KeyLock<'a> {
        let mut state = self.state.lock();
        let taken = |state: &mut State| keys.iter().any(|key| state.locked.contains(key));
        self.released.wait_while(&mut state, taken);
        state.locked.extend(keys.iter().cloned());
        KeyLock { bucket: self, keys }
    }
}

impl Drop for KeyLock<'_> {
    fn drop(&mut self) {
        let mut state = self.bucket.state.lock();
        for key in self.keys {
            state.locked.remove(key);
        }
        self.bucket.released.notify_all();
    }
}

impl State {
    fn insert(&mut self, object: Arc<Object>) {
        self.remove(&object.key);
        self.stored_bytes += object.size_bytes;
        self.index.insert(object.key.clone(), object);
    }

    fn remove(&mut self, key: &str) {
        self.stored_bytes -= self.index.remove(key).map_or(0, |object| object.size_bytes);
    }
}

/// A key may be longer than a file's name, and hold any character.
fn file_name(key: &str) -> String {
    format!("{:032x}", xxh3_128(key.as_bytes()))
}

/// If this fails, nobody knows what the disk holds, and no answer is safe.
pub fn sync(folder: &File) {
    if let Err(error) = folder.sync_all() {
        tracing::error!("cannot sync a folder: {error}");
        std::process::abort();
    }
}
