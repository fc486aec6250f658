//! Makes a partition anew from its log.

use tidemark_protocol::{Offset, PartitionId, Settings};

use super::verify::check_log;
use crate::{Changelog, Client, Error};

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
        let settings = self.drop_for_rebuild(partition, log, settings).await?;
        // Until the drop, the log was free to forget whatever the old partition had made durable.
        let extent = log.extent(partition).await?;
        let import = self.import(partition, settings, &extent).await?;
        let replayed = import.replay(log, &extent).await;
        // The log may forget what an owner has made durable meanwhile.
        if let Err(Error::Corrupt(_)) = replayed
            && self.describe(partition).await?.epoch != import.epoch().0
        {
            return Err(Error::Fenced(format!(
                "an owner has taken over the replay of {partition}"
            )));
        }
        replayed?;
        import.flush().await?;
        Ok(extent.end)
    }

    /// The first half of [`Client::rebuild`]. Gives the settings to fill the partition with.
    pub async fn drop_for_rebuild(
        &self,
        partition: &PartitionId,
        log: &dyn Changelog,
        settings: Option<Settings>,
    ) -> Result<Settings, Error> {
        let description = match self.describe(partition).await {
            Ok(description) => description.exists.then_some(description),
            Err(Error::Corrupt(_)) => None,
            Err(error) => return Err(error),
        };
        let applied = Offset(description.as_ref().map_or(0, |description| description.applied));
        let extent = log.extent_with(partition, applied).await?;
        if let Some(description) = &description {
            check_log(partition, description, applied, &extent)?;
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
        Ok(settings)
    }
}
