//! The write-ahead log that makes a shard's state durable.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;

use crate::message::{Answer, Change, Piece, Refusal, Request, ShardId, WalPosition};
use crate::recovery::{self, Recovered};
use crate::state::ShardState;
use crate::wal_format::{FILE_HEADER_BYTES, GROUP_HEADER_BYTES, Stamp};
use crate::{Config, frame};

/// No answer may be given out before the next [`Wal::sync`] has succeeded.
pub struct Wal {
    config: Config,
    /// The folder, locked against other processes.
    dir: File,
    state: ShardState,
    /// All files but the active one.
    closed: BTreeSet<u64>,
    active: Active,
    /// Room for a header, then the frames that are not written yet.
    group: Vec<u8>,
}

struct Active {
    file: File,
    stamp: Stamp,
    len_bytes: u64,
}

impl Wal {
    /// Recovers the log in the folder, or starts one there.
    pub fn open(config: Config) -> io::Result<Self> {
        fs::create_dir_all(&config.dir)?;
        let dir = File::open(&config.dir)?;
        dir.try_lock().map_err(|_| io::Error::other("another log is using the folder"))?;
        let mut closed = list(&config.dir)?;
        let (state, active) = match closed.pop_last() {
            Some(last) => recover(&config.dir, &closed, last)?,
            None => {
                let state = ShardState::new(ShardId(random()));
                let active = create(&config.dir, 1, &state)?;
                (state, active)
            }
        };
        // The folder may be new, and a crash may have come between naming a file and syncing that.
        for folder in config.dir.canonicalize()?.ancestors() {
            match File::open(folder) {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => break,
                folder => folder?.sync_all()?,
            }
        }
        Ok(Self { config, dir, state, closed, active, group: vec![0; GROUP_HEADER_BYTES] })
    }

    /// Decides a request whose payload has been checked.
    pub fn handle(&mut self, request: &Request, payload: &[u8]) -> Answer {
        let change = match request {
            Request::Query(query) => return self.state.answer(query),
            Request::Change(change) => change,
        };
        let start = self.group.len();
        frame::put_head(&mut self.group, request, payload.len());
        let byte = self.active.len_bytes + self.group.len() as u64;
        let answer = self.state.apply(change, WalPosition { file: self.active.stamp.file, byte });
        match answer {
            Ok(_) => self.group.extend_from_slice(payload),
            Err(_) => self.group.truncate(start),
        }
        answer
    }

    /// Aborts the transactions that have timed out, and fences their owners.
    pub fn expire(&mut self, now: Duration) {
        for task in self.state.overdue(now, self.config.transaction_timeout) {
            tracing::info!(%task, "aborting a transaction that timed out");
            let expired = self.handle(&Request::Change(Change::Expire(task)), &[]);
            expired.expect("an overdue task exists");
        }
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.group.len() - GROUP_HEADER_BYTES
    }

    /// Makes every change so far durable. After an error the write-ahead log is of no more use.
    pub fn sync(&mut self) -> io::Result<()> {
        if self.unsynced_bytes() > 0 {
            let Active { file, stamp, len_bytes } = &mut self.active;
            stamp.seal(&mut self.group, *len_bytes);
            file.write_all_at(&self.group, *len_bytes)?;
            file.sync_data()?;
            *len_bytes += self.group.len() as u64;
            self.group.truncate(GROUP_HEADER_BYTES);
        }
        Ok(())
    }

    /// Rolls to a new file if it is time, and returns the obsolete files.
    pub fn roll(&mut self) -> io::Result<Vec<PathBuf>> {
        assert_eq!(self.unsynced_bytes(), 0, "a file may go only once its trim is durable");
        if self.active.len_bytes >= self.config.file_bytes {
            let full = self.active.stamp.file;
            self.active = create(&self.config.dir, full + 1, &self.state)?;
            self.dir.sync_all()?;
            self.closed.insert(full);
        }
        let dead = self.closed.extract_if(.., |&file| !self.state.needs(file));
        Ok(dead.map(|file| path(&self.config.dir, file)).collect())
    }
}

/// The committed records among `pieces`, from disk. Any thread may call this once they are synced.
pub fn load(dir: &Path, pieces: impl Iterator<Item = Piece>) -> Result<Bytes, Refusal> {
    let (mut payload, mut open) = (Vec::new(), None::<(u64, File)>);
    for piece in pieces {
        let Piece::Committed(batch, WalPosition { file, byte }) = piece else { continue };
        let lost = |why: &dyn std::fmt::Display| {
            Refusal::Lost(format!("{} at byte {byte}: {why}", path(dir, file).display()))
        };
        let (_, handle) = match &mut open {
            Some(open) if open.0 == file => open,
            _ => open.insert((file, File::open(path(dir, file)).map_err(|error| lost(&error))?)),
        };
        let start = payload.len();
        payload.resize(start + batch.len_bytes as usize, 0);
        handle.read_exact_at(&mut payload[start..], byte).map_err(|error| lost(&error))?;
        if crc_fast::crc32_iscsi(&payload[start..]) != batch.checksum {
            return Err(lost(&"the records fail their checksum"));
        }
    }
    Ok(payload.into())
}

fn path(dir: &Path, file: u64) -> PathBuf {
    dir.join(format!("{file:012}.log"))
}

fn list(dir: &Path) -> io::Result<BTreeSet<u64>> {
    let mut files = BTreeSet::new();
    for entry in fs::read_dir(dir)? {
        let name = entry?.file_name();
        files.extend(name.to_str().and_then(|name| name.strip_suffix(".log")?.parse::<u64>().ok()));
    }
    Ok(files)
}

fn recover(dir: &Path, closed: &BTreeSet<u64>, last: u64) -> io::Result<(ShardState, Active)> {
    let replay = |earlier, file| {
        let path = path(dir, file);
        recovery::replay(earlier, file, &fs::read(&path)?.into(), file == last).map_err(|why| {
            let message = format!("{} is corrupt: {why}", path.display());
            io::Error::new(io::ErrorKind::InvalidData, message)
        })
    };
    let mut earlier = None;
    for &file in closed {
        earlier = Some(replay(earlier, file)?.state);
    }
    let Recovered { state, stamp, len_bytes } = replay(earlier, last)?;
    let file = File::options().write(true).open(path(dir, last))?;
    let torn_bytes = file.metadata()?.len() - len_bytes;
    if torn_bytes > 0 {
        tracing::info!(torn_bytes, "cutting off a tail that was never confirmed");
        file.set_len(len_bytes)?;
    }
    // A killed process leaves whole groups that were never synced, and they are about to be served.
    file.sync_all()?;
    Ok((state, Active { file, stamp, len_bytes }))
}

/// Starts a file with a snapshot. The caller syncs the folder.
fn create(dir: &Path, number: u64, state: &ShardState) -> io::Result<Active> {
    let stamp = Stamp { file: number, salt: random() };
    let mut bytes = stamp.header();
    bytes.extend([0; GROUP_HEADER_BYTES]);
    frame::put_head(&mut bytes, state, 0);
    stamp.seal(&mut bytes[FILE_HEADER_BYTES..], FILE_HEADER_BYTES as u64);
    let unnamed = dir.join("next.tmp");
    let mut file = File::create(&unnamed)?;
    file.write_all(&bytes)?;
    file.sync_all()?;
    fs::rename(unnamed, path(dir, number))?;
    Ok(Active { file, stamp, len_bytes: bytes.len() as u64 })
}

/// The standard library seeds its hashers from the operating system.
fn random() -> u64 {
    RandomState::new().hash_one(())
}
