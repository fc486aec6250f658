//! How a command reaches a job's changelogs.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tidemark_client::Changelog;
use tidemark_kafka::{KafkaConfig, KafkaLog};
use tidemark_log::LogClient;

#[derive(clap::Args)]
pub struct LogArgs {
    #[command(flatten)]
    kafka: KafkaArgs,
    /// In place of --kafka: the addresses of all the log stand-in's processes, in order
    #[arg(required_unless_present = "kafka", conflicts_with = "kafka")]
    #[arg(long, value_delimiter = ',', value_name = "ADDR,...")]
    logs: Vec<String>,
}

#[derive(clap::Args)]
pub struct KafkaArgs {
    /// The addresses of any Kafka brokers
    #[arg(long, value_name = "ADDR,...")]
    kafka: Option<String>,
    /// A file with librdkafka's properties, such as those for TLS and SASL: a NAME=VALUE on each line
    #[arg(long, value_name = "FILE", requires = "kafka")]
    kafka_config: Option<PathBuf>,
}

/// Where the changelogs are.
pub enum Log {
    StandIn(LogClient),
    Kafka(KafkaLog),
}

impl LogArgs {
    /// On the current Tokio runtime.
    pub fn connect(self) -> Result<Log> {
        Ok(match self.kafka.connect()? {
            Some(log) => Log::Kafka(log),
            None => Log::StandIn(LogClient::new(self.logs)),
        })
    }
}

impl KafkaArgs {
    /// `None` if no broker was named.
    pub fn connect(&self) -> Result<Option<KafkaLog>> {
        let Some(servers) = &self.kafka else { return Ok(None) };
        let mut config = KafkaConfig::new(servers);
        if let Some(path) = &self.kafka_config {
            for (name, value) in properties(path)? {
                config.properties.entry(name).or_insert(value);
            }
        }
        Ok(Some(KafkaLog::new(config)?))
    }
}

impl Log {
    pub fn changelog(&self) -> &dyn Changelog {
        match self {
            Self::StandIn(log) => log,
            Self::Kafka(log) => log,
        }
    }
}

/// An error does not quote its line, which may hold a password.
fn properties(path: &Path) -> Result<Vec<(String, String)>> {
    let file = path.display();
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {file}"))?;
    let lines = (1..).zip(text.lines().map(str::trim));
    let parse = |(number, line): (u32, &str)| {
        let pair = line.split_once('=');
        let (name, value) =
            pair.with_context(|| format!("line {number} of {file} is not NAME=VALUE"))?;
        Ok((name.trim().into(), value.trim().into()))
    };
    lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#')).map(parse).collect()
}
