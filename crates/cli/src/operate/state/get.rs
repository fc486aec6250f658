//! `tidemark get`.
//!
//! It asks every partition of a store. A key's hash would name only one, and the wrong one for a job that
//! has its own partitioner, or that stores under other keys than its records have.

use std::process::ExitCode;

use anyhow::Result;
use serde_json::json;
use tidemark_client::{At, KeyRange, Row};

use super::layout::Layout;
use super::row_format::{RowFormat, date};
use super::store::{Store, StoreArgs};
use crate::console_io::some;
use crate::constants::SAMPLED_KEYS;
use crate::exit_code::Exit;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    store: StoreArgs,
    /// The key
    #[arg(help_heading = None::<&str>)]
    key: String,
    #[command(flatten, next_help_heading = None::<&str>)]
    format: RowFormat,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { store, key, format }: Args) -> Result<ExitCode> {
    let (key, store) = (format.parse_key(&key)?, store.find().await?);
    let found = rows_of(&store, &key).await?;
    let Some(first) = found.iter().find_map(|rows| rows.value.first()) else {
        let (offset, place) = match store.is_whole() {
            true => {
                check_absent(&store, format.names_key_serde() || !is_text(&key)).await?;
                (None, format!("in {}", some(store.partitions.len() as u64, "partition")))
            }
            false => (Some(found[0].offset), format!("at offset {}", found[0].offset)),
        };
        match format.output.json {
            true => format.output.print(
                &json!({"offset": offset, "key": format.key(&key)?, "value": null}),
                || "",
            )?,
            false => eprintln!("no such key {place}"),
        }
        return Ok(Exit::Absent.into());
    };
    let layout = store.layout.map_or_else(|| Layout::of_value(&first.value), Ok)?;
    let places = store.partitions.iter().zip(found).filter(|(_, rows)| !rows.value.is_empty());
    for (partition, At { offset, value: rows }) in places {
        let (partition, mut written) = (store.is_whole().then_some(partition), None);
        for row in rows {
            let row = layout.job_row(row)?;
            let json = format.json(&row, partition.map(|it| it.task.index), offset)?;
            let text = format.times_and_value(&row)?;
            format.output.print(&json, || &text)?;
            written = written.max(row.timestamp_ms);
        }
        if !format.output.json {
            let place = partition.map(|it| format!(" from {it}")).unwrap_or_default();
            let time = written.map(|ms| format!(", with the timestamp {}", date(ms)));
            eprintln!("read{place} at offset {offset}{}", time.unwrap_or_default());
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// In each partition: the key's row, or its windows or sessions.
async fn rows_of(store: &Store, key: &[u8]) -> Result<Vec<At<Vec<Row>>>> {
    if matches!(store.layout, Some(Layout::Window | Layout::Session)) {
        let only = KeyRange { start: key.to_vec().into(), end: Some([key, &[0]].concat().into()) };
        return store.rows_of_each(store.range(&only)).await;
    }
    let row = |value| Row { key: key.to_vec().into(), value };
    let rows = |At { offset, value }| At { offset, value: Vec::from_iter(Option::map(value, row)) };
    store.read_each(async |reader| reader.get(key).await.map(rows)).await
}

/// For a key that no partition has. Fails if the job may have it all the same.
async fn check_absent(store: &Store, are_bytes_known: bool) -> Result<()> {
    store.check_no_gap("whether the key exists")?;
    if are_bytes_known {
        return Ok(());
    }
    let limit = SAMPLED_KEYS.div_ceil(store.partitions.len());
    let samples = store.rows_of_each(store.range(&KeyRange::all()).limit(limit)).await?;
    let key = |row| Ok(store.layout.unwrap_or(Layout::Plain).job_row(row)?.key);
    let keys: Vec<_> =
        samples.into_iter().flat_map(|it| it.value).map(key).collect::<Result<_>>()?;
    let all = |holds: fn(&[u8]) -> bool| keys.iter().all(|key| holds(key));
    let advice = if all(|key| is_text(key) && !matches!(key, [b'"' | b'{' | b'[', ..])) {
        return Ok(());
    } else if all(is_text) {
        "look like JSON. Spell the key as `scan` does, and give `--key-serde string`"
    } else if all(|key| key.len() == 8) {
        "have 8 bytes. Give `--key-serde long` or `double`, or the key's bytes with --hex"
    } else if all(|key| key.len() == 4) {
        "have 4 bytes. Give `--key-serde integer`, or the key's bytes with --hex"
    } else {
        "are not text. Give the key's bytes with --hex"
    };
    Err(Exit::Usage.because(format!(
        "cannot tell whether the key exists: no row has that text, but the store's keys {advice}"
    )))
}

fn is_text(key: &[u8]) -> bool {
    str::from_utf8(key).is_ok_and(|text| !text.contains(char::is_control))
}
