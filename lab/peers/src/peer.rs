use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::Host;
use crate::row_cache::CachingHost;

/// RocksDB's settings while it is restored from the log, in the form of [`Peer::settings`].
pub const RESTORE_SETTINGS: &str = include_str!("../settings/rocksdb-restore.toml");

pub(crate) const NOT_BUILT: &str = "this program was built without the peers: run scripts/build-peers, \
    which is `cargo build --profile optimized --features peers` with what that needs";

/// An embedded engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Peer {
    /// On the worker's disk.
    RocksDb,
    /// On object storage, with a cache on the worker's disk.
    SlateDb,
}

/// What one process needs to start a peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    /// Which one.
    pub peer: Peer,
    /// In the form of [`Peer::settings`].
    pub settings: String,
    /// Each task gets a folder in this one.
    pub dir: PathBuf,
    /// The URLs of buckets. Each task uses one.
    pub buckets: Vec<String>,
    /// For the rows, filters and indexes of all the process's tasks.
    pub memory_bytes: u64,
    /// The share of that memory which the job takes for a cache of its own, in front of the engine.
    pub row_cache_share: Option<f64>,
}

impl Peer {
    /// Fails, and says what to do, unless the engines are in this program.
    pub fn check_built() -> Result<()> {
        ensure!(cfg!(feature = "engines"), NOT_BUILT);
        Ok(())
    }

    /// The best settings that are known for the payments job, as TOML.
    pub fn settings(self) -> &'static str {
        match self {
            Self::RocksDb => include_str!("../settings/rocksdb.toml"),
            Self::SlateDb => include_str!("../settings/slatedb.toml"),
        }
    }
}

impl Setup {
    /// Starts what the process's tasks share.
    pub fn start(&self) -> Result<Arc<dyn Host>> {
        let Some(share) = self.row_cache_share else { return self.start_engine() };
        let cache_bytes = (self.memory_bytes as f64 * share) as u64;
        let memory_bytes = self.memory_bytes - cache_bytes;
        let engine = Self { memory_bytes, ..self.clone() }.start_engine()?;
        Ok(Arc::new(CachingHost::new(engine, cache_bytes)))
    }

    #[cfg(feature = "engines")]
    fn start_engine(&self) -> Result<Arc<dyn Host>> {
        Ok(match self.peer {
            Peer::RocksDb => Arc::new(crate::rocksdb::RocksHost::new(self)?),
            Peer::SlateDb => Arc::new(crate::slatedb::SlateHost::new(self)?),
        })
    }

    /// Fails: the engines are not in this program.
    #[cfg(not(feature = "engines"))]
    fn start_engine(&self) -> Result<Arc<dyn Host>> {
        anyhow::bail!(NOT_BUILT)
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::RocksDb => "rocksdb",
            Self::SlateDb => "slatedb",
        })
    }
}

impl FromStr for Peer {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let mut all = [Self::RocksDb, Self::SlateDb].into_iter();
        all.find(|peer| peer.to_string() == name).ok_or("the peers are rocksdb and slatedb")
    }
}
