//! `tidemark bench-restore`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use tidemark_bench::Restore;
use tidemark_peers::RESTORE_SETTINGS;

use super::progress::narrated;
use super::report_files::write;

/// Each of the three stores keeps one busy with writes, and one with reading the log.
const THREADS: usize = 6;

#[derive(clap::Args)]
pub struct Args {
    /// The task's keys and values, such as 8GB
    size: ByteSize,
    /// RocksDB's memory
    #[arg(long, default_value = "2GB", value_name = "SIZE")]
    memory: ByteSize,
    /// Where RocksDB's files go [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Where the log's files go
    #[arg(long, default_value = "/dev/shm", value_name = "DIR")]
    log_dir: PathBuf,
    /// Try other settings, in the form of lab/peers/settings/rocksdb-restore.toml
    #[arg(long, value_name = "FILE")]
    peer_settings: Option<PathBuf>,
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

pub fn run(Args { size, memory, dir, log_dir, peer_settings, json }: Args) -> Result<ExitCode> {
    let binary = std::env::current_exe().context("cannot find this program")?;
    let dir = dir.unwrap_or_else(std::env::temp_dir);
    let settings = super::bench::peer_settings(peer_settings, RESTORE_SETTINGS)?;
    let restore = Restore { binary, size, settings, memory, dir, log_dir };
    json.iter().try_for_each(|path| write(path, ""))?;
    let restored = narrated(THREADS, async |narrator| restore.run(narrator).await)?;
    print!("{restored}");
    json.iter().try_for_each(|path| write(path, &restored.json()))?;
    Ok(ExitCode::SUCCESS)
}
