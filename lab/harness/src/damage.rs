//! Damage to what a cluster has in its bucket.

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tidemark_bundle::Bundles;
use tidemark_env::Env;
use tidemark_protocol::PartitionId;
use tidemark_tree::{file_path, lost_manifest};

use crate::{Cluster, Process};

impl Cluster {
    /// The partition's last manifest.
    pub async fn manifest(&self, partition: &PartitionId) -> Result<Bytes> {
        let found = Bundles::for_tool(Env::system(), &self.storage()).read(partition).await?;
        Ok(found.entry.context("it has never had one")?.manifest.clone())
    }

    /// Kills the nodes, commits `manifest` in the place of that, and starts them again. It keeps no piece.
    pub async fn replace_manifest(&self, partition: &PartitionId, manifest: Bytes) -> Result<()> {
        join_all(self.nodes.iter().map(Process::kill)).await;
        Bundles::standalone(Env::system(), &self.storage()).plant(partition, manifest).await?;
        try_join_all(self.nodes.iter().map(Process::restart)).await.map(drop)
    }

    /// Leaves the partition as `tidemark give-up-bundle` does. The nodes restart.
    pub async fn lose_manifest(&self, partition: &str) -> Result<()> {
        let partition = &partition.parse()?;
        let lost = lost_manifest(partition, self.manifest(partition).await.ok().as_deref());
        self.replace_manifest(partition, lost).await
    }

    /// The paths of the partition's files that are pieces of bundles.
    pub async fn pieces(&self, partition: &PartitionId) -> Result<Vec<String>> {
        let found = Bundles::for_tool(Env::system(), &self.storage()).read(partition).await?;
        let entry = found.entry.unwrap_or_default();
        Ok(entry.pieces.iter().map(|&(file, _)| file_path(partition, file)).collect())
    }

    /// Changes a byte of one of those, in both copies of its bundle. No node may run, or it might move the piece.
    pub async fn corrupt_piece(&self, partition: &PartitionId, path: &str) -> Result<()> {
        let storage = self.storage();
        let found = Bundles::for_tool(Env::system(), &storage).read(partition).await?;
        let entry = found.entry.unwrap_or_default();
        let piece = entry.pieces.iter().find(|&&(file, _)| file_path(partition, file) == path);
        let place = piece.and_then(|(_, piece)| piece.place()).context("it is no piece")?;
        for path in [0, 1].map(|copy| place.bundle.path(&storage, copy)) {
            let Ok(object) = storage.get(&path).await else { continue };
            let mut bytes = object.bytes.to_vec();
            bytes[place.offset as usize] = bytes[place.offset as usize].wrapping_add(1);
            storage.put(&path, bytes.into()).await?;
        }
        Ok(())
    }
}
