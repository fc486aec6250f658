//! Makes a partition anew from its log.

use tidemark_protocol::{Ceiling, Offset, PartitionId, Settings, Timestamp};

use super::verify::{check_has_log, check_log};
use crate::constants::RETRIES;
use crate::future_timestamps::{TimeLimit, is_repeated};
use crate::log_reader::read_log;
use crate::{Changelog, Client, Error};

impl Client {
    /// Drops a partition and fills it again from `log`, and gives the offset that is then durable.
    /// If the log does not cover the partition, or has a record that is
    /// [too far ahead](crate::Config::max_timestamp_ahead), it refuses and changes nothing.
    ///
    /// The partition keeps its settings unless others are given. They must be if it cannot tell its
    /// own. An owner is fenced; if a new one opens meanwhile, it takes the replay over.
    ///
    /// If the log is trimmed ahead of the replay, it fails, and the next open undoes the drop.
    ///
    /// It keeps its timestamp [`Ceiling`] too, unless `ceiling` gives one for all that the log has.
    pub async fn rebuild(
        &self,
        partition: &PartitionId,
        log: &dyn Changelog,
        settings: Option<Settings>,
        ceiling: Option<Timestamp>,
    ) -> Result<Offset, Error> {
        let (settings, ceiling) = self.drop_for_rebuild(partition, log, settings, ceiling).await?;
        let after_drop = |error: Error| error.after_drop(partition);
        // Until the drop, the log was free to forget whatever the old partition had made durable.
        let extent = log.extent(partition).await?;
        let import = self.import_with(partition, settings, &extent, ceiling, None, false).await;
        if let Err(Error::Fenced(_)) = import {
            self.until_owned(partition).await;
        }
        self.check_not_put_back(partition).await?;
        let import = import.map_err(after_drop)?;
        let replayed = import.replay(log, &extent).await;
        // The log may forget what an owner has made durable meanwhile.
        if let Err(Error::Corrupt(_)) = replayed
            && self.describe_from_memory(partition).await.map_err(after_drop)?.epoch
                != import.epoch().0
        {
            return Err(Error::Fenced(format!(
                "an owner has taken over the replay of {partition}"
            )));
        }
        replayed.map_err(after_drop)?;
        import.flush().await.map_err(after_drop)?;
        Ok(extent.end)
    }

    /// An import is fenced by an owner's open, or by an owned store that is put back, before either is
    /// durable. A description shows them only after.
    async fn until_owned(&self, partition: &PartitionId) {
        let (env, mut backoff) = (&self.0.env, RETRIES);
        let shown = async {
            while self.describe_from_memory(partition).await.is_ok_and(|store| !store.owned) {
                backoff.wait(env).await;
            }
        };
        _ = env.timeout(self.0.config.timeout, shown).await;
    }

    /// Fails if the drop that began a rebuild has been undone.
    pub async fn check_not_put_back(&self, partition: &PartitionId) -> Result<(), Error> {
        if self
            .describe_from_memory(partition)
            .await
            .map_err(|error| error.after_drop(partition))?
            .is_put_back
        {
            return Err(Error::Retry(format!(
                "the log of {partition} was trimmed ahead of its replay, so the partition has its \
                 earlier rows back, and is not rebuilt"
            )));
        }
        Ok(())
    }

    /// The first half of [`Client::rebuild`]. Gives the settings and the ceiling to fill the partition with.
    pub async fn drop_for_rebuild(
        &self,
        partition: &PartitionId,
        log: &dyn Changelog,
        settings: Option<Settings>,
        ceiling: Option<Timestamp>,
    ) -> Result<(Settings, Option<Ceiling>), Error> {
        log.check_settings(partition).await?;
        let found = match self.refresh(partition).await {
            Ok(description) => Some(description),
            Err(Error::Corrupt(_)) => None,
            Err(error) => return Err(error),
        };
        let description = found.as_ref().filter(|description| description.exists);
        description.map_or(Ok(()), |description| check_has_log(partition, description))?;
        let applied = Offset(description.map_or(0, |description| description.applied));
        let extent = log.extent_with(partition, applied).await?;
        if let Some(description) = description {
            check_log(partition, description, applied, &extent)?;
        }
        // A replay that a trim has overtaken cannot end. The open that follows the drop gives it up.
        let is_overtaken =
            found.as_ref().is_some_and(|it| it.can_be_put_back && extent.start() > applied);
        let Some(mut start) = extent.replay_from.or(is_overtaken.then(|| extent.start())) else {
            return Err(Error::Invalid(format!(
                "the log no longer covers {partition}: it has lost records below offset {}",
                extent.intact_from
            )));
        };
        let own = found.as_ref().filter(|found| found.exists || found.can_be_put_back);
        let own = own.map(|found| found.settings.clone().unwrap_or_default().into());
        let settings = settings_after_rebuild(partition, own, settings)?;
        let ceiling = ceiling.map(|max| self.ceiling(max, &extent));
        // A corrupt manifest cannot tell.
        let was_compacted = found
            .as_ref()
            .is_none_or(|it| it.changelog_id == extent.id.bytes() && it.compacted_until > 0);
        if let Some(ceiling) = ceiling
            && may_log_stream_time(log, partition, settings.clone(), was_compacted).await?
        {
            self.check_none_repeated(log, partition, start, ceiling).await?;
        }
        // The store may have the only copy of a torn transaction's rows.
        if description.is_some() {
            log.check_replay(partition, start, extent.end).await?;
        }
        let is_timed = log.uses_stream_time(partition, settings.clone()).await?;
        let kept = found.filter(|found| found.changelog_id == extent.id.bytes());
        let next = ceiling.or(kept.and_then(|found| found.ceiling).map(Ceiling::from));
        if is_timed {
            self.check_timestamps(log, (partition, next), settings.clone(), start, extent.end)
                .await?;
        }
        // The log may have been trimmed while its timestamps were checked.
        if start > Offset::ZERO || is_timed {
            start = self
                .check_coverage(partition, log, (settings.clone(), ceiling.map(|it| it.max)))
                .await?;
        }
        self.drop_with(partition, ceiling, Some((&extent.id, start))).await?;
        // The tombstone has no ceiling to pass on if the manifest has turned out to be corrupt.
        Ok((settings, next))
    }

    /// The good records that an owner has dated by a bad stream time would all lose their own.
    async fn check_none_repeated(
        &self,
        log: &dyn Changelog,
        partition: &PartitionId,
        mut from: Offset,
        ceiling: Ceiling,
    ) -> Result<(), Error> {
        while from < ceiling.end {
            let segment = read_log(&self.0, log, (partition, None), from, ceiling.end).await?;
            let mut times = segment.records.iter().map(|record| record.timestamp);
            if let Some(time) = times.find(|&it| it > ceiling.max && is_repeated(&self.0, it)) {
                return Err(Error::Invalid(format!(
                    "{partition} cannot be given this ceiling: its log is or was compacted, so the \
                     records after timestamp {time} may have that in place of their own. If its \
                     manifest is corrupt, that is only assumed: rebuild it without a ceiling first, \
                     and with `--max-timestamp-ahead 100000years` if that is refused"
                )));
            }
            from = segment.end;
        }
        Ok(())
    }

    /// Reads the whole log, to find what would stop the replay while the partition is still there.
    async fn check_timestamps(
        &self,
        log: &dyn Changelog,
        source: (&PartitionId, Option<Ceiling>),
        settings: Settings,
        mut from: Offset,
        until: Offset,
    ) -> Result<(), Error> {
        while from < until {
            from = match read_log(&self.0, log, source, from, until).await {
                Ok(segment) => {
                    TimeLimit::now(&self.0, &settings)
                        .check_logged(&self.0, log, source, &segment)
                        .await?;
                    segment.end
                }
                // Until the drop, the log is free to move its start past this scan.
                Err(Error::Corrupt(lost)) => {
                    let start = log.extent(source.0).await?.replay_from;
                    let uncovered = format!("the log no longer covers {}: {lost}", source.0);
                    start.filter(|&start| start > from).ok_or(Error::Invalid(uncovered))?
                }
                Err(error) => return Err(error),
            };
        }
        Ok(())
    }
}

/// Whether an owner may have dated late records by its stream time.
async fn may_log_stream_time(
    log: &dyn Changelog,
    partition: &PartitionId,
    settings: Settings,
    was_compacted: bool,
) -> Result<bool, Error> {
    Ok(settings.expires()
        && log.key_time(partition).await?.is_none()
        && (was_compacted || log.delete_retention(partition).await?.is_some()))
}

/// The `given` ones, or else its `own`. A family keeps the members that are not given, since the log has their records.
fn settings_after_rebuild(
    partition: &PartitionId,
    own: Option<Settings>,
    given: Option<Settings>,
) -> Result<Settings, Error> {
    let invalid = |why| Err(Error::Invalid(format!("{partition} {why}")));
    match (own, given) {
        (None, None) => invalid("cannot tell its settings, so they must be given"),
        (Some(only), None) | (None, Some(only)) => Ok(only),
        (Some(own), Some(given)) if own.members_id() != given.members_id() => {
            invalid("must keep its family's prefix, so give it no settings")
        }
        (Some(own), Some(given)) => match (&own.family, &given.family) {
            (Some(old), Some(new)) => Ok(Settings::of_family(given.prefix, old.replaced_by(new)?)?),
            _ => Ok(given),
        },
    }
}
