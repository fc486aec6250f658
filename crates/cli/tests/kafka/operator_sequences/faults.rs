//! What happens to logs and files between the commands.

use anyhow::Result;
use rdkafka::admin::AdminOptions;
use rdkafka::{Offset, TopicPartitionList};
use serde_json::Value;
use tidemark_client::PartitionId;

use super::Sequence;
use super::commands::FOLDERS;
use super::model::partitions;
use crate::fixture::TIMEOUT;

impl Sequence<'_> {
    /// As far as `stores` allows.
    pub async fn trim(&mut self, job: &str) -> Result<()> {
        let listed = self.site.run(&format!("stores {job} --json")).await?;
        let stores: Vec<Value> = serde_json::from_str(&listed.out).unwrap_or_default();
        for partition in partitions(&self.pick_target(job)) {
            let PartitionId { task, store } = &partition;
            let found = stores.iter().find(|it| it["store"] == store.as_str());
            let durable =
                found.and_then(|it| it["durable_offsets"][task.index.to_string()].as_i64());
            let Some(durable) = durable else { continue };
            let (topic, mut list) = (format!("{job}-{store}-tidemark"), TopicPartitionList::new());
            list.add_partition_offset(&topic, task.index.cast_signed(), Offset::Offset(durable))?;
            let options = AdminOptions::new().request_timeout(Some(TIMEOUT));
            self.site.world.admin.delete_records(&list, &options).await?.elements()[0].error()?;
            self.site.events.push(format!("the log of {partition} is trimmed to {durable}"));
        }
        Ok(())
    }

    /// Hits a file or a manifest. A read then tells whether the present rows have needed it.
    pub async fn damage_cluster(&mut self, job: &str) -> Result<()> {
        let partition = self.pick(&partitions(job));
        self.read_task(&partition.task).await?;
        // So that the rows no longer depend on the files from before a restore.
        if let Some(mut task) = self.owners.remove(&partition.task) {
            _ = task.flush().await;
        }
        self.site.cluster.nodes[0].kill().await;
        let (cluster, is_manifest) = (&self.site.cluster, self.random.u32(..8) == 0);
        let is_hit = if is_manifest && cluster.manifest(&partition).await.is_ok() {
            cluster.lose_manifest(&partition.to_string()).await?;
            cluster.nodes[0].kill().await;
            self.site.events.push(format!("the manifest of {partition} is lost"));
            true
        } else if let Some(path) = self.random.choice(cluster.pieces(&partition).await?) {
            cluster.corrupt_piece(&partition, &path).await?;
            self.site.events.push(format!("{path} is damaged in both copies of its bundle"));
            true
        } else {
            self.damage(&self.list("files", &format!("/{partition}/")).await?).await?
        };
        if is_hit {
            self.model.doubt_copies(None, &partition);
            self.model.may_be_lost.insert(partition.clone());
        }
        // Only ever a twin, so that each bundle keeps a copy. That excuses no loss.
        self.damage(&self.list("twins", "").await?).await?;
        self.site.restart_node().await?;
        self.read_task(&partition.task).await
    }

    pub async fn damage_backup(&mut self, job: &str) -> Result<()> {
        let (partition, folder) = (self.pick(&partitions(job)), self.pick(&FOLDERS));
        let place = format!("/{}/{}/", partition.store, partition.task.index);
        let paths = self.list(&format!("{folder}/backups/{job}"), &place).await?;
        if self.damage(&paths).await? {
            self.model.doubt_copies(Some(folder), &partition);
        }
        Ok(())
    }

    async fn list(&self, folder: &str, part: &str) -> Result<Vec<String>> {
        let listed = self.site.cluster.storage().list(folder).await?;
        Ok(listed.into_iter().map(|it| it.path).filter(|path| path.contains(part)).collect())
    }

    /// Deletes one of the objects, or changes all its bytes. Returns whether there is any.
    async fn damage(&mut self, paths: &[String]) -> Result<bool> {
        let Some(path) = self.random.choice(paths) else { return Ok(false) };
        let (storage, is_deleted) = (self.site.cluster.storage(), self.random.u32(..3) == 0);
        if is_deleted {
            storage.delete(std::slice::from_ref(path)).await?;
        } else {
            let inverted = storage.get(path).await?.bytes.iter().map(|byte| !byte).collect();
            storage.put(path, inverted).await?;
        }
        self.site.events.push(format!("{path} is {}", if is_deleted { "lost" } else { "damaged" }));
        Ok(true)
    }
}
