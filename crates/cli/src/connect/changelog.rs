//! The flags that choose a job's changelogs: Kafka, or the log stand-in.

use anyhow::Result;
use tidemark_client::{Changelog, PartitionId};
use tidemark_protocol::Name;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("changelog").required(true))]
pub struct LogArgs {
    #[cfg(feature = "kafka")]
    #[command(flatten)]
    kafka: super::KafkaArgs,
    /// The addresses of all the log stand-in's processes, in order
    #[cfg(feature = "lab")]
    #[arg(long, value_delimiter = ',', value_parser = tidemark_input::parse_address, value_name = "ADDR,...", group = "changelog")]
    logs: Vec<String>,
}

/// Where the changelogs are.
pub enum Log {
    #[cfg(feature = "kafka")]
    Kafka(tidemark_kafka::KafkaLog),
    #[cfg(feature = "lab")]
    StandIn(tidemark_log::LogClient),
}

impl LogArgs {
    /// On the current Tokio runtime.
    pub fn connect(self) -> Result<Log> {
        Ok(self.connect_if_named()?.expect("the parser requires one flag of the group `changelog`"))
    }

    /// For a command that does not require the group.
    pub fn connect_if_named(self) -> Result<Option<Log>> {
        #[cfg(feature = "kafka")]
        if let Some(log) = self.kafka.connect()? {
            return Ok(Some(Log::Kafka(log)));
        }
        #[cfg(feature = "lab")]
        if !self.logs.is_empty() {
            return Ok(Some(Log::StandIn(tidemark_log::LogClient::new(self.logs))));
        }
        Ok(None)
    }
}

impl Log {
    /// Every partition of `job` that it may have the changelog of.
    pub async fn partitions(&self, job: &Name) -> Result<Vec<PartitionId>> {
        Ok(match self {
            #[cfg(feature = "kafka")]
            Self::Kafka(log) => log.candidates(job).await?,
            #[cfg(feature = "lab")]
            Self::StandIn(log) => {
                log.partitions(job).await?.into_iter().map(|(it, _)| it).collect()
            }
        })
    }

    pub fn changelog(&self) -> &dyn Changelog {
        match self {
            #[cfg(feature = "kafka")]
            Self::Kafka(log) => log,
            #[cfg(feature = "lab")]
            Self::StandIn(log) => log,
        }
    }
}
