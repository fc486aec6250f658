//! `tidemark get`.

use std::process::ExitCode;
use std::time::Duration;

use serde_json::json;
use tidemark_client::{At, Error, Offset, PartitionId, Reader, SnapshotId};
use tidemark_protocol::Name;

use super::key_format::KeyFormat;
use crate::connect::NodeArgs;
use crate::console_io::Output;
use crate::exit_code::Exit;
use crate::flag_values::parse_duration;

#[derive(clap::Args)]
pub struct Args {
    /// The partition
    #[arg(value_name = "JOB/STORE/NUMBER")]
    partition: PartitionId,
    /// The key
    key: String,
    #[command(flatten)]
    reading: Reading,
}

/// What `get` and `scan` share.
#[derive(clap::Args)]
pub struct Reading {
    /// Read at this offset or a later one
    #[arg(long, default_value = "0", value_name = "OFFSET")]
    at_least: u64,
    /// How long to wait for that offset
    #[arg(long, default_value = "10s", value_parser = parse_duration, value_name = "TIME")]
    wait: Duration,
    /// Read this snapshot, in place of the present state
    #[arg(long, value_name = "NAME")]
    snapshot: Option<Name>,
    #[command(flatten)]
    pub key_format: KeyFormat,
    #[command(flatten)]
    pub output: Output,
    #[command(flatten)]
    nodes: NodeArgs,
}

impl Reading {
    /// Tells a partition that does not exist from a mistake in the arguments.
    pub async fn read<T>(
        &self,
        partition: &PartitionId,
        read: impl AsyncFn(Reader) -> Result<T, Error>,
    ) -> anyhow::Result<T> {
        let client = self.nodes.client()?;
        let reader = || client.reader(partition.clone(), Offset(self.at_least), self.wait);
        if let Some(name) = &self.snapshot {
            let mut all = client.snapshots(partition).await?.into_iter();
            let found = all.find(|it| it.is_named(name.as_str()));
            let absent = || Exit::Absent.because(format!("{partition} has no snapshot {name}"));
            let id = found.and_then(|it| SnapshotId::new(it.id)).ok_or_else(absent)?;
            return read(reader().at_snapshot(id)).await.map_err(|error| match error {
                Error::Invalid(why) if why.contains("has no snapshot") => Exit::Absent.because(why),
                other => other.into(),
            });
        }
        match read(reader()).await {
            // The primary may not have seen that a dropped partition was restored.
            Err(Error::Invalid(_)) => match client.refresh(partition).await? {
                store if store.exists => Ok(read(reader()).await?),
                store => Err(Exit::Absent.because(Error::absent(partition, &store).to_string())),
            },
            other => Ok(other?),
        }
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { partition, key, reading }: Args) -> anyhow::Result<ExitCode> {
    let Reading { key_format, output, .. } = reading;
    let key = key_format.parse(&key)?;
    let At { offset, value } = reading.read(&partition, async |it| it.get(&key).await).await?;
    let value = value.map(|value| key_format.show(&value));
    if output.json || value.is_some() {
        let row = json!({"offset": offset, "key": key_format.show(&key), "value": value});
        output.print(&row, || value.as_deref().unwrap_or_default())?;
    }
    if !output.json {
        eprintln!("{} at offset {offset}", if value.is_some() { "read" } else { "no such key" });
    }
    Ok(if value.is_some() { ExitCode::SUCCESS } else { Exit::Absent.into() })
}
