//! Finds a job's changelogs, and what kind of store wrote each.

use std::str::FromStr;
use std::time::Duration;

use tidemark_client::LogError;
use tidemark_protocol::{Invalid, Name, PartitionId, Settings};

use crate::connection::blocking_calls::{invalid, retry_async, retry_for};
use crate::connection::librdkafka_ffi::Polled;
use crate::constants::SAMPLE_KEYS;
use crate::log::headers::is_of_buffer;
use crate::log::kafka_log::{Shared, Topic};
use crate::{KafkaLog, StoreFormat};

/// A store to import, as in `cards.kv`, `seen.window` or `visits.session`. Without an ending, its
/// format is found out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wanted {
    name: Name,
    /// How long a store of windows or sessions keeps its rows. By default, as long as its topic.
    pub retention: Option<Duration>,
}

impl FromStr for Wanted {
    type Err = Invalid;

    fn from_str(name: &str) -> Result<Self, Invalid> {
        Ok(Self { name: Name::new(name)?, retention: None })
    }
}

/// A changelog that can be imported.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Source {
    /// What wrote it.
    pub format: StoreFormat,
    /// One for each of the topic's partitions.
    pub partitions: Vec<PartitionId>,
    /// What those partitions are given, if they are new.
    pub settings: Settings,
}

impl KafkaLog {
    /// The names in the job of the stores whose topics are named as `format`'s are.
    pub(crate) async fn stores(
        &self,
        job: &Name,
        format: StoreFormat,
    ) -> Result<Vec<(String, u32)>, LogError> {
        let store = |(name, count): (String, _)| {
            Some((name.strip_suffix(format.topic_ending())?.to_owned(), count))
        };
        let mut stores = Vec::from_iter(self.topics_of(job).await?.into_iter().filter_map(store));
        stores.sort();
        Ok(stores)
    }

    /// The topics whose names begin with `JOB-`, without that, and how many partitions each has.
    pub(crate) async fn topics_of(&self, job: &Name) -> Result<Vec<(String, u32)>, LogError> {
        let start = format!("{job}-");
        self.call(move |shared| {
            let (admin, limit) = (shared.admin.inner(), shared.config.attempt_timeout());
            let metadata = retry_for(shared.config.timeout, || admin.fetch_metadata(None, limit))?;
            let topics = metadata.topics().iter().filter_map(|topic| {
                Some((
                    topic.name().strip_prefix(&start)?.to_owned(),
                    topic.partitions().len() as u32,
                ))
            });
            Ok(topics.collect())
        })
        .await
    }

    /// Every partition that the job's topics could be the changelogs of. A topic's name does not tell
    /// its format, so most of them are not in the store.
    pub async fn candidates(&self, job: &Name) -> Result<Vec<PartitionId>, LogError> {
        let mut partitions = Vec::new();
        for format in StoreFormat::ALL {
            for (store, count) in self.stores(job, format).await? {
                partitions.extend(numbered(job, &store, format, count).unwrap_or_default());
            }
        }
        partitions.sort();
        partitions.dedup();
        Ok(partitions)
    }

    /// The changelogs of a Kafka Streams job: those that are `wanted`, or else all, if their names
    /// show that they are this job's. One of windows or sessions that is empty, and so cannot tell
    /// which, is left out.
    pub async fn sources(&self, job: &Name, wanted: &[Wanted]) -> Result<Vec<Source>, LogError> {
        retry_async(self.shared.config.timeout, || self.find_sources(job, wanted)).await
    }

    async fn find_sources(&self, job: &Name, wanted: &[Wanted]) -> Result<Vec<Source>, LogError> {
        let stores = self.stores(job, StoreFormat::KeyValue).await?;
        let wanted = if wanted.is_empty() { all_stores(job, &stores)? } else { wanted.to_vec() };
        let mut sources = Vec::new();
        let known = |store: &str| stores.iter().find(|(known, _)| known == store);
        for Wanted { name, retention } in wanted {
            let find =
                |format: StoreFormat| Some((known(format.name_in_job(name.as_str())?)?, format));
            let formats = [
                StoreFormat::KeyValue,
                StoreFormat::Window,
                StoreFormat::Session,
                StoreFormat::Buffer,
            ];
            let own = known(name.as_str()).map(|store| (store, StoreFormat::KeyValue));
            let key_value =
                || Some((known(name.as_str().strip_suffix(".kv")?)?, StoreFormat::KeyValue));
            let found = own.or_else(|| formats.into_iter().find_map(find)).or_else(key_value);
            let ((store, count), mut format) =
                found.ok_or_else(|| invalid(format!("{job} has no changelog for {name}")))?;
            let topic = format.topic(job, store);
            let policy = self.policy(&topic).await?;
            if own.is_some() && self.is_buffer(store, &topic).await? {
                format = StoreFormat::Buffer;
            } else if own.is_some() && policy.expires {
                let Some(guessed) = self.call(move |shared| guess(shared, topic)).await? else {
                    tracing::warn!(
                        "{store} is left out, since its changelog has no record to tell its kind. \
                         To import it, give --store {store} with .window, .session or .kv"
                    );
                    continue;
                };
                format = guessed;
            }
            let settings = match (retention, policy.retention.filter(|_| policy.expires)) {
                (None, Some(of_topic)) => format.settings_by_topic(of_topic),
                _ => format.settings(retention),
            };
            let partitions = numbered(job, store, format, *count).map_err(invalid)?;
            sources.push(Source { format, partitions, settings });
        }
        Ok(sources)
    }

    /// Streams names the buffer of a `suppress()` in one of two ways. Other stores may have the second.
    async fn is_buffer(&self, store: &str, topic: &str) -> Result<bool, LogError> {
        if !store.ends_with("-store") {
            return Ok(store.starts_with("KTABLE-SUPPRESS-STATE-STORE-"));
        }
        let name = topic.to_owned();
        self.call(move |shared| {
            let Some(topic) = shared.describe(name, StoreFormat::KeyValue)? else {
                return Ok(false);
            };
            let puts = sample(shared, &topic, |it| it.value().map(|_| is_of_buffer(it)))?;
            Ok(!puts.is_empty() && !puts.contains(&false))
        })
        .await
    }
}

/// Streams names a changelog `JOB-STORE-changelog`, and Kafka does not record which job made it. So
/// with a hyphen in either name, the topic could as well be another job's.
fn all_stores(job: &Name, stores: &[(String, u32)]) -> Result<Vec<Wanted>, LogError> {
    let names = || stores.iter().map(|(store, _)| store);
    let Some(unclear) = names().find(|store| store.contains('-') || job.as_str().contains('-'))
    else {
        return names().map(|store| store.parse().map_err(invalid)).collect();
    };
    let topic = StoreFormat::KeyValue.topic(job, unclear);
    let flags: String = names().map(|store| format!("\n  --store {store}")).collect();
    Err(invalid(format!(
        "{topic} may belong to another job, since its name does not show where the job's id ends. \
         Name the stores of {job}, from among these:{flags}"
    )))
}

fn numbered(
    job: &Name,
    store: &str,
    format: StoreFormat,
    count: u32,
) -> Result<Vec<PartitionId>, Invalid> {
    let store = format.store_name(store);
    (0..count).map(|index| PartitionId::new(job.as_str(), &store, index)).collect()
}

/// The format of a topic whose records expire, or `None` if it has none. Keys that fit neither windows
/// nor sessions are a key-value store's. A wrong guess only fills a store that the job never opens.
fn guess(shared: &Shared, name: String) -> Result<Option<StoreFormat>, LogError> {
    let Some(topic) = shared.describe(name, StoreFormat::KeyValue)? else { return Ok(None) };
    let keys = sample(shared, &topic, |it| it.key().map(Vec::from))?;
    if keys.is_empty() {
        return Ok(None);
    }
    let unclear = || {
        invalid(format!(
            "the keys of {} do not tell what wrote it: name the stores, this one with .window, .session or .kv",
            topic.name
        ))
    };
    match StoreFormat::candidates_for(&keys)[..] {
        [] => Ok(Some(StoreFormat::KeyValue)),
        [format] => Ok(Some(format)),
        _ => Err(unclear()),
    }
}

/// What `pick` takes from the first records.
fn sample<T>(
    shared: &Shared,
    topic: &Topic,
    pick: impl Fn(&Polled<'_>) -> Option<T>,
) -> Result<Vec<T>, LogError> {
    let (mut picked, since) = (Vec::new(), std::time::Instant::now());
    for index in 0..topic.partitions {
        let (mut from, end) = shared.bounds(topic, index)?;
        while from < end && picked.len() < SAMPLE_KEYS {
            if since.elapsed() >= shared.config.timeout {
                return Err(LogError::Unavailable(format!("{} gives no records", topic.name)));
            }
            from = shared.consumers.read(shared, topic.position(index, from), end, |polled| {
                picked.extend(pick(polled));
                Ok(picked.len() < SAMPLE_KEYS)
            })?;
        }
    }
    shared.consumers.stop_prefetching();
    Ok(picked)
}
