//! Where a node's disk cache goes, and opening it.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::bail;
use tidemark_disk::{DiskCache, OpenError};
use tidemark_tree::FileCache;

use super::Args;
use crate::constants::DISK_OPEN_TIMEOUT;

/// The value of `--cache-dir` that turns the disk cache off.
const NONE: &str = "none";
/// For a user who has no home folder.
const SYSTEM_CACHES: &str = "/var/cache";

/// A failed disk only loses a cache, so the node runs without it.
pub(super) async fn open(args: &Args) -> anyhow::Result<Option<Arc<dyn FileCache>>> {
    let (size_bytes, is_default) = (args.cache_size.as_u64(), args.cache_dir.is_none());
    let path = args.cache_dir.clone().unwrap_or_else(default_parent);
    if path == Path::new(NONE) || size_bytes == 0 {
        return Ok(None);
    }
    // The port outlasts a restart, and tells apart the nodes of one machine.
    let (folder, name) = (path.clone(), format!("port-{}", args.listen.port()));
    let opening = tokio::task::spawn_blocking(move || match is_default {
        true => Ok(DiskCache::open_on_shared_disk(&folder, &name, size_bytes)?),
        false => DiskCache::open(&folder, size_bytes),
    });
    let opened = match tokio::time::timeout(DISK_OPEN_TIMEOUT, opening).await {
        Ok(opened) => opened?,
        Err(elapsed) => Err(OpenError::Io(io::Error::from(elapsed))),
    };
    let path = path.display();
    match opened {
        Ok(cache) => return Ok(Some(Arc::new(cache))),
        Err(error) if is_default => tracing::warn!(
            "running without a disk cache: {path}: {error}; \
             set --cache-dir to a folder on a local disk, or to `{NONE}`"
        ),
        Err(error @ OpenError::InUse) => bail!("cannot use --cache-dir {path}: {error}"),
        Err(OpenError::Io(error)) => {
            tracing::error!("running without a disk cache: {path}: {error}")
        }
    }
    Ok(None)
}

/// By the XDG Base Directory Specification, which ignores a relative path.
fn default_parent() -> PathBuf {
    let variable = |name| std::env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
    let caches = variable("XDG_CACHE_HOME").or_else(|| Some(variable("HOME")?.join(".cache")));
    caches.unwrap_or_else(|| SYSTEM_CACHES.into()).join("tidemark")
}
