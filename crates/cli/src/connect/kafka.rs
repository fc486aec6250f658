//! The flags that say how to connect to Kafka.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tidemark_kafka::{KafkaConfig, KafkaLog};

#[derive(clap::Args)]
pub struct KafkaArgs {
    /// The addresses of any Kafka brokers
    #[arg(long, value_name = "ADDR,...", group = "changelog")]
    kafka: Option<String>,
    /// A file with librdkafka's properties, such as those for TLS and SASL: a NAME=VALUE on each line
    #[arg(long, value_name = "FILE", requires = "kafka")]
    kafka_config: Option<PathBuf>,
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
