//! How a command that needs no node reaches a cluster's objects.

use std::sync::Arc;

use tidemark_env::Env;
use tidemark_storage::{Bucket, Cloud, ProbeError, Storage, Striped};

use crate::exit::Exit;

#[derive(clap::Args)]
pub struct BucketArgs {
    /// Where the cluster keeps everything, as its nodes are told
    #[arg(long, env = "TIDEMARK_STORAGE", value_name = "URL")]
    storage: String,
}

impl BucketArgs {
    pub async fn open(&self, env: &Env) -> anyhow::Result<Storage> {
        let mut buckets = Vec::<Arc<dyn Bucket>>::new();
        for url in self.storage.split(',') {
            let cloud = Cloud::open(url, env.clone());
            buckets.push(Arc::new(cloud.map_err(|error| Exit::Usage.because(error.to_string()))?));
        }
        match Striped::find(env, buckets).await {
            Ok(Some(bucket)) => Ok(Storage::new(env.clone(), Arc::new(bucket))),
            Ok(None) => Err(Exit::Absent.because("no cluster keeps its objects at this URL")),
            Err(ProbeError::Storage(error)) => Err(error.into()),
            Err(other) => Err(other.into()),
        }
    }
}
