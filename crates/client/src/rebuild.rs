//! Makes a partition anew from its log.

use std::sync::Arc;

use tidemark_protocol::wire::{self, open::Claim};
use tidemark_protocol::{Offset, PartitionId, Settings};

use crate::open::{Target, replay};
use crate::owner::Owner;
use crate::verify::check_log;
use crate::{Changelog, Client, Error, sender};

impl Client {
    /// Drops a partition and fills it again from `log`, and gives the offset that is then durable.
    /// If the log does not cover the partition, it refuses and changes nothing.
    ///
    /// The partition keeps its settings unless others are given. They must be if it cannot tell its
    /// own. An owner is fenced; if a new one opens meanwhile, it takes the replay over.
    pub async fn rebuild(
        &self,
        partition: &PartitionId,
        log: &dyn Changelog,
        settings: Option<Settings>,
    ) -> Result<Offset, Error> {
        let description = match self.describe(partition).await {
            Ok(description) => description.exists.then_some(description),
            Err(Error::Corrupt(_)) => None,
            Err(error) => return Err(error),
        };
        let extent = log.extent(partition).await?;
        if let Some(description) = &description {
            check_log(partition, description, Offset(description.applied), &extent)?;
        }
        if extent.replay_from.is_none() {
            return Err(Error::Invalid(format!(
                "the log no longer covers {partition}: it has lost records below offset {}",
                extent.intact_from
            )));
        }
        let own = description.map(|description| description.settings.unwrap_or_default().into());
        let settings = settings.or(own).ok_or_else(|| {
            Error::Invalid(format!("{partition} cannot tell its settings, so they must be given"))
        })?;
        self.drop_store(partition).await?;
        // Until the drop, the log was free to forget whatever the old partition had made durable.
        let extent = log.extent(partition).await?;
        let target = Target { id: partition.clone(), settings, extent };
        let store = target.open(&self.0, Claim::Import(wire::Done {})).await?;
        let router = self.0.router(&partition.task);
        let owner = Arc::new(Owner::new(self.0.clone(), router, vec![store], None));
        let _senders = sender::start(&owner);
        let replayed = replay(&owner, 0, log, &target.extent).await;
        // The log may forget what an owner has made durable meanwhile.
        if let Err(Error::Corrupt(_)) = replayed
            && self.describe(partition).await?.epoch != owner.stores[0].epoch.0
        {
            return Err(Error::Fenced(format!(
                "an owner has taken over the replay of {partition}"
            )));
        }
        replayed?;
        let stuck = |_| Error::Retry(format!("{partition} is filled, but not durable yet"));
        self.0.env.timeout(self.0.config.patience, owner.flush()).await.map_err(stuck)??;
        Ok(target.extent.end)
    }
}
