//! The flag that names a cluster's bucket, for commands that need no node.

use std::sync::Arc;

use tidemark_env::Env;
use tidemark_storage::{Bucket, Cloud, ProbeError, Storage, Striped};

use crate::exit_code::Exit;

#[derive(clap::Args)]
pub struct BucketArgs {
    /// The cluster's object storage, as in the nodes' --storage
    #[arg(long, env = "TIDEMARK_STORAGE", value_name = "URL")]
    storage: String,
}

impl BucketArgs {
    pub async fn open(&self, env: &Env) -> anyhow::Result<Storage> {
        match Striped::find(env, buckets(&self.storage, env, u64::MAX)?).await {
            Ok(Some(bucket)) => Ok(Storage::new(env.clone(), Arc::new(bucket))),
            Ok(None) => Err(Exit::Absent.because("no cluster keeps its objects at this URL")),
            Err(ProbeError::Storage(error)) => Err(error.into()),
            Err(other) => Err(other.into()),
        }
    }
}

/// One for each of `urls`, which has commas between them. Their idle
/// connections share `idle_bytes`.
pub fn buckets(urls: &str, io: &Env, idle_bytes: u64) -> anyhow::Result<Vec<Arc<dyn Bucket>>> {
    let idle_bytes = idle_bytes / urls.split(',').count() as u64;
    let open = |url| match Cloud::open_within(url, io.clone(), idle_bytes) {
        Ok(cloud) => Ok(Arc::new(cloud) as _),
        Err(error) => Err(Exit::Usage.because(error.to_string())),
    };
    urls.split(',').map(open).collect()
}
