//! Finds, makes, configures and trims topics.

use std::collections::BTreeMap;

use rdkafka::TopicPartitionList;
use rdkafka::admin::{AlterConfig, ConfigSource, NewTopic, ResourceSpecifier, TopicReplication};
use rdkafka::error::RDKafkaErrorCode;
use tidemark_client::LogError;
use tidemark_protocol::Offset;

use crate::connection::blocking_calls::{coded_error, log_error, retry_async, within};
use crate::log::kafka_log::{Shared, Topic};
use crate::{KafkaLog, StoreFormat};

impl KafkaLog {
    /// Replaces all of the topic's own settings with these, of which the `changed` ones win.
    pub(crate) async fn configure(
        &self,
        topic: &str,
        settings: &[(String, String)],
        changed: &[(&str, &str)],
    ) -> Result<(), LogError> {
        let Shared { admin, config, .. } = &*self.shared;
        let change = AlterConfig::new(ResourceSpecifier::Topic(topic));
        let change = settings.iter().fold(change, |change, (name, value)| change.set(name, value));
        let change = changed.iter().fold(change, |change, (name, value)| change.set(name, value));
        let outcome =
            within(config.timeout, admin.alter_configs([&change], &config.admin_options())).await?;
        match outcome.map_err(log_error)?.pop() {
            Some(Err((_, code))) => {
                Err(coded_error(code, format!("cannot configure {topic}: {code}")))
            }
            _ => Ok(()),
        }
    }

    /// A new topic is as its `model`, but for the `changed` settings.
    pub(crate) async fn find_or_create(
        &self,
        name: &str,
        model: &Topic,
        changed: &[(&str, &str)],
    ) -> Result<Topic, LogError> {
        retry_async(self.shared.config.timeout, || self.try_to_create(name, model, changed)).await
    }

    async fn try_to_create(
        &self,
        name: &str,
        model: &Topic,
        changed: &[(&str, &str)],
    ) -> Result<Topic, LogError> {
        if let Some(topic) = self.find(name).await? {
            return Ok(topic);
        }
        let (Shared { admin, config, .. }, model_name) = (&*self.shared, model.name.clone());
        let replicas =
            TopicReplication::Fixed(self.call(move |shared| replicas(shared, &model_name)).await?);
        let new = NewTopic::new(name, model.partitions.cast_signed(), replicas);
        let own = self.own_settings(&model.name).await?;
        let own = own.iter().map(|(name, value)| (name.as_str(), value.as_str()));
        let settings = BTreeMap::from_iter(own.chain(changed.iter().copied()));
        let new = settings.into_iter().fold(new, |new, (name, value)| new.set(name, value));
        let outcome =
            within(config.timeout, admin.create_topics([&new], &config.admin_options())).await?;
        Err(match outcome.map_err(log_error)?.pop() {
            Some(Err((_, code))) if code != RDKafkaErrorCode::TopicAlreadyExists => {
                coded_error(code, format!("cannot make {name}: {code}"))
            }
            _ => LogError::Unavailable(format!("Kafka has yet to show {name}")),
        })
    }

    pub(crate) async fn trim_marks(
        &self,
        topic: &Topic,
        partitions: Vec<u32>,
        kept: Offset,
    ) -> Result<(), LogError> {
        let (Shared { admin, config, .. }, mut list) = (&*self.shared, TopicPartitionList::new());
        for index in partitions {
            let kept = rdkafka::Offset::Offset(kept.0.cast_signed());
            list.add_partition_offset(&topic.name, index.cast_signed(), kept).map_err(log_error)?;
        }
        if list.count() > 0 {
            let trimmed =
                within(config.timeout, admin.delete_records(&list, &config.admin_options()))
                    .await?;
            trimmed
                .and_then(|list| list.elements().iter().try_for_each(|it| it.error()))
                .map_err(log_error)?;
        }
        Ok(())
    }

    /// Those that the topic does not take from its brokers.
    pub(crate) async fn own_settings(
        &self,
        topic: &str,
    ) -> Result<Vec<(String, String)>, LogError> {
        let (Shared { admin, config, .. }, asked) =
            (&*self.shared, ResourceSpecifier::Topic(topic));
        let found =
            within(config.timeout, admin.describe_configs([&asked], &config.admin_options()))
                .await?;
        let found = found
            .map_err(log_error)?
            .pop()
            .and_then(Result::ok)
            .filter(|it| !it.entries.is_empty());
        let found = found.ok_or_else(|| {
            LogError::Unavailable(format!("Kafka did not tell the settings of {topic}"))
        })?;
        let own = found.entries.into_iter().filter(|it| it.source == ConfigSource::DynamicTopic);
        Ok(own.filter_map(|it| Some((it.name, it.value?))).collect())
    }

    pub(crate) async fn find(&self, topic: &str) -> Result<Option<Topic>, LogError> {
        let topic = topic.to_owned();
        self.call(|shared| shared.describe(topic, StoreFormat::Plain)).await
    }
}

/// The topic's replication factor. A partition that is being reassigned has more for a while.
pub(crate) fn replicas(log: &Shared, topic: &str) -> Result<i32, LogError> {
    let found = log.admin.inner().fetch_metadata(Some(topic), log.config.attempt_timeout());
    let found = found.map_err(log_error)?;
    let partitions = found.topics().iter().flat_map(|topic| topic.partitions());
    let fewest = partitions.map(|partition| partition.replicas().len() as i32).min();
    fewest.ok_or_else(|| LogError::Unavailable(format!("Kafka did not describe {topic}")))
}
