//! Where a node's disk cache goes, opening it, and emptying the default folder at the exit.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::bail;
use tidemark_disk::{DiskCache, OpenError};
use tidemark_tree::FileCache;

use super::Args;
use crate::constants::DISK_TIMEOUT;

/// The value of `--cache-dir` that turns the disk cache off.
const NONE: &str = "none";
/// Words that may be meant as `none`, and are hardly meant as a folder's name.
const NEARLY_NONE: [&str; 6] = ["off", "no", "false", "null", "disabled", "0"];
/// For a user who has no home folder.
const SYSTEM_CACHES: &str = "/var/cache";

pub(super) fn check_folder(folder: Option<&Path>) -> anyhow::Result<()> {
    match folder.filter(|folder| NEARLY_NONE.iter().any(|word| is_word(folder, word))) {
        Some(folder) => bail!(
            "--cache-dir is {0}: write `{NONE}` for no disk cache, or ./{0} for a folder",
            folder.display()
        ),
        None => Ok(()),
    }
}

fn is_word(path: &Path, word: &str) -> bool {
    path.as_os_str().eq_ignore_ascii_case(word)
}

/// The cache in the default folder, once it is open. Its files hold rows, and nobody chose that
/// place for them, so they must not outlast the node.
#[derive(Default)]
pub(super) struct DefaultCache(OnceLock<Arc<DiskCache>>);

impl DefaultCache {
    pub(super) async fn erase(self) {
        let Some(cache) = self.0.into_inner() else { return };
        if let Err(error) = on_disk(move || cache.erase()).await {
            tracing::error!("cannot empty the disk cache, whose files hold rows: {error}");
        }
    }
}

/// Runs `work` on a thread that a hung disk may keep.
async fn on_disk<T: Send + 'static, E: From<io::Error> + Send + 'static>(
    work: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> Result<T, E> {
    let done = tokio::time::timeout(DISK_TIMEOUT, tokio::task::spawn_blocking(work)).await;
    done.map_err(io::Error::from)?.map_err(io::Error::from)?
}

/// A failed disk only loses a cache, so the node runs without it.
pub(super) async fn open(
    args: &Args,
    default: &DefaultCache,
) -> anyhow::Result<Option<Arc<dyn FileCache>>> {
    let (size_bytes, is_default) = (args.cache_size.as_u64(), args.cache_dir.is_none());
    let path = args.cache_dir.clone().unwrap_or_else(default_parent);
    if is_word(&path, NONE) || size_bytes == 0 {
        return Ok(None);
    }
    // The port outlasts a restart, and tells apart the nodes of one machine.
    let (folder, name) = (path.clone(), format!("port-{}", args.listen.port()));
    let opened = on_disk(move || match is_default {
        true => Ok(DiskCache::open_on_shared_disk(&folder, &name, size_bytes)?),
        false => DiskCache::open(&folder, size_bytes),
    });
    let path = path.display();
    match opened.await.map(Arc::new) {
        Ok(cache) if is_default => return Ok(Some(default.0.get_or_init(|| cache).clone())),
        Ok(cache) => return Ok(Some(cache)),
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
