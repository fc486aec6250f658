//! What tests do to the bundles in a bucket, behind the node's back.

use std::sync::Arc;

use futures::future::join_all;
use tidemark_bundle::{BundleId, Bundles, FOLDERS};
use tidemark_env::Env;
use tidemark_storage::{Cloud, Storage};

use crate::Rig;

/// Commits these manifests under their partitions' names. The next node to start finds them.
pub async fn plant(
    env: &Env,
    storage: &Storage,
    manifests: impl IntoIterator<Item = (String, Vec<u8>)>,
) {
    let bundles = Bundles::standalone(env.clone(), storage);
    let commit = async |(name, manifest): (String, Vec<u8>)| {
        bundles.plant(&name.parse().unwrap(), manifest.into()).await.unwrap();
    };
    join_all(manifests.into_iter().map(commit)).await;
}

impl Rig {
    /// The next node finds `manifest` as the last of `job/store/0`.
    pub async fn crash_and_plant(self, manifest: &[u8]) -> Self {
        drop((self.node, self.session));
        plant(&self.env, &self.storage, [("job/store/0".into(), manifest.into())]).await;
        Self::start(self.env, self.storage).await
    }

    /// The last of `job/store/0`.
    pub async fn manifest(&self) -> bytes::Bytes {
        let (tool, id) =
            (Bundles::for_tool(self.env.clone(), &self.storage), "job/store/0".parse());
        tool.read(&id.unwrap()).await.unwrap().entry.unwrap().manifest.clone()
    }

    /// The first copies or the twins, in order.
    pub async fn bundle_paths(&self, copy: usize) -> Vec<String> {
        let listed = self.storage.list(FOLDERS[copy]).await.unwrap().into_iter();
        listed.map(|it| it.path).filter(|it| BundleId::of_path(it).unwrap().0.number > 0).collect()
    }
}

pub fn empty_storage() -> (Env, Storage) {
    let env = Env::seeded(1);
    (env.clone(), Storage::new(env.clone(), Arc::new(Cloud::in_memory(env))))
}
