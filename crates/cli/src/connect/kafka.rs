//! The flags that say how to connect to Kafka.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidemark_input::{is_garbled, is_quoted, read_text};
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
            config.add_defaults(properties(path)?);
        }
        Ok(Some(KafkaLog::new(config)?))
    }
}

/// An error does not quote its line, which may hold a password.
fn properties(path: &Path) -> Result<BTreeMap<String, String>> {
    let file = path.display();
    let text = read_text(path).with_context(|| format!("cannot read {file}"))?;
    let mut properties = BTreeMap::new();
    for (number, line) in (1..).zip(text.lines().map(str::trim)) {
        if line.is_empty() || line.starts_with(['#', '!']) {
            continue;
        }
        let place = format!("line {number} of {file}");
        ensure!(!is_garbled(line), "{place} is not UTF-8");
        let pair = line.split_once(['=', ':']).map(|(name, value)| (name.trim(), value.trim()));
        let pair = pair.filter(|(name, _)| !name.contains(char::is_whitespace));
        let (name, value) = pair.with_context(|| format!("{place} is not NAME=VALUE"))?;
        ensure!(!is_quoted(value), "{place} has its value in quotes, which would be part of it");
        let earlier = properties.insert(name.to_owned(), value.to_owned());
        ensure!(
            earlier.is_none_or(|it| it == value),
            "{place} sets {name} again, to another value"
        );
    }
    Ok(properties)
}
