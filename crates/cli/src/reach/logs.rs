//! How the commands for operators reach a running cluster.

use tidemark_client::{Changelog, Client, Config};
use tidemark_kafka::KafkaLog;
use tidemark_log::LogClient;

use crate::access::CallerArgs;
use crate::kafka::Kafka;

#[derive(clap::Args)]
pub struct Endpoints {
    /// The addresses of any nodes
    #[arg(long, env = "TIDEMARK_NODES", default_value = "127.0.0.1:7400")]
    #[arg(value_delimiter = ',', value_name = "ADDR,...")]
    nodes: Vec<String>,
    /// In place of --kafka: the addresses of all the log stand-in's processes, in order
    #[arg(required_unless_present = "kafka", conflicts_with = "kafka")]
    #[arg(long, value_delimiter = ',', value_name = "ADDR,...")]
    logs: Vec<String>,
    #[command(flatten)]
    kafka: Kafka,
    #[command(flatten)]
    caller: CallerArgs,
}

/// Where the changelogs are.
pub enum Log {
    StandIn(LogClient),
    Kafka(KafkaLog),
}

impl Log {
    pub fn changelog(&self) -> &dyn Changelog {
        match self {
            Self::StandIn(log) => log,
            Self::Kafka(log) => log,
        }
    }
}

impl Endpoints {
    /// On the current Tokio runtime.
    pub fn connect(self) -> anyhow::Result<(Client, Log)> {
        let log = self
            .kafka
            .connect()?
            .map_or_else(|| Log::StandIn(LogClient::new(self.logs)), Log::Kafka);
        let config = Config { credentials: self.caller.credentials()?, ..Config::new(self.nodes) };
        Ok((Client::new(config), log))
    }
}
