//! How the commands for operators reach Kafka.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use tidemark_kafka::{KafkaConfig, KafkaLog};

#[derive(clap::Args)]
pub struct Kafka {
    /// The addresses of any Kafka brokers
    #[arg(long, value_name = "ADDR,...")]
    kafka: Option<String>,
    /// A file with librdkafka's properties, such as those for TLS and SASL: a NAME=VALUE on each line
    #[arg(long, value_name = "FILE", requires = "kafka")]
    kafka_config: Option<PathBuf>,
}

impl Kafka {
    /// `None` if no broker was named.
    pub fn connect(&self) -> Result<Option<KafkaLog>> {
        let Some(servers) = &self.kafka else { return Ok(None) };
        let mut config = KafkaConfig::new(servers);
        if let Some(path) = &self.kafka_config {
            let file = path.display();
            let text = fs::read_to_string(path).with_context(|| format!("cannot read {file}"))?;
            let lines = (1..).zip(text.lines().map(str::trim));
            for (number, line) in
                lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#'))
            {
                let (name, value) = (line.split_once('='))
                    .with_context(|| format!("line {number} of {file} is not NAME=VALUE"))?;
                config.properties.entry(name.trim().into()).or_insert(value.trim().into());
            }
        }
        Ok(Some(KafkaLog::new(config)?))
    }
}
