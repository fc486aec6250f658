//! Refuses topics that allow unclean leader elections, in which a replica that lacks committed
//! records may become the leader.

use std::time::Instant;

use tidemark_client::LogError;

use crate::KafkaLog;
use crate::connection::blocking_calls::{invalid, retry_async};
use crate::constants::ELECTIONS_CHECK_INTERVAL;
use crate::log::topic_settings::UNCLEAN_ELECTIONS;

impl KafkaLog {
    /// Asks Kafka whether the topic's elections are clean.
    pub(crate) async fn check_elections(&self, topic: &str) -> Result<(), LogError> {
        let (asked_at, timeout) = (Instant::now(), self.shared.config.timeout);
        let settings = retry_async(timeout, || self.settings(topic)).await?;
        let mut clean_at = self.shared.clean_at.lock();
        if settings.allows_unclean_elections() {
            clean_at.remove(topic);
            return Err(invalid(format!(
                "a new leader of {topic} could replace committed records: set the topic's \
                 {UNCLEAN_ELECTIONS} to false"
            )));
        }
        clean_at.insert(topic.into(), asked_at);
        Ok(())
    }

    /// The same, unless they were found clean a short while ago.
    pub(crate) async fn recheck_elections(&self, topic: &str) -> Result<(), LogError> {
        let clean_at = self.shared.clean_at.lock().get(topic).copied();
        if clean_at.is_some_and(|at| at.elapsed() < ELECTIONS_CHECK_INTERVAL) {
            return Ok(());
        }
        self.check_elections(topic).await
    }

    /// Completes once one of `topics` is found to allow unclean elections.
    pub(crate) async fn unclean_elections(self, topics: Vec<String>) -> LogError {
        loop {
            tokio::time::sleep(ELECTIONS_CHECK_INTERVAL).await;
            for topic in &topics {
                if let Err(refusal @ LogError::Invalid(_)) = self.recheck_elections(topic).await {
                    return refusal;
                }
            }
        }
    }
}
