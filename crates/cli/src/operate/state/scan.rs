//! `tidemark scan`.

use std::io::{self, BufWriter, IsTerminal, Write};
use std::process::ExitCode;

use futures::TryStreamExt;
use indicatif::ProgressBar;
use tidemark_client::{At, KeyRange, PartitionId};

use super::layout::Layout;
use super::row_format::RowFormat;
use super::store::{Store, StoreArgs};
use crate::console_io::{progress, some};
use crate::exit_code::stdout_error;

#[derive(clap::Args)]
pub struct Args {
    /// Only keys that start with this
    #[arg(long, conflicts_with_all = ["from", "to"], value_name = "KEY")]
    prefix: Option<String>,
    /// The start of the range, inclusive
    #[arg(long, value_name = "KEY")]
    from: Option<String>,
    /// The end of the range, exclusive
    #[arg(long, value_name = "KEY")]
    to: Option<String>,
    // Shows the end of a range without reading all of it, as for the newest rows. Off since key
    // order is what people expect. Nothing was measured, and it has no journal entry.
    /// Highest key first
    #[arg(long)]
    reverse: bool,
    /// The most rows [default: all]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    #[command(flatten)]
    format: RowFormat,
    #[command(flatten)]
    store: StoreArgs,
}

impl Args {
    fn keys(&self) -> anyhow::Result<KeyRange> {
        let key = |text: &Option<String>| {
            text.as_ref().map(|text| self.format.parse_key(text)).transpose()
        };
        let (start, end) =
            (key(&self.from)?.unwrap_or_default().into(), key(&self.to)?.map(Into::into));
        Ok(key(&self.prefix)?.map_or(KeyRange { start, end }, |it| KeyRange::prefix(&it)))
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (keys, format, store) = (args.keys()?, args.format, args.store.find().await?);
    let range = if args.reverse { store.range(&keys).reverse() } else { store.range(&keys) };
    // On a terminal the rows are their own progress.
    let bar =
        if io::stdout().is_terminal() { ProgressBar::hidden() } else { progress("rows", None) };
    let (mut out, mut layout) = (BufWriter::new(io::stdout()), store.layout);
    let mut place = format!("in {}", some(store.partitions.len() as u64, "partition"));
    for partition in partitions_to_scan(&store, &keys).await? {
        let left = args.limit.unwrap_or(usize::MAX) - bar.position() as usize;
        let scan = store.read(partition, async |it| it.scan(range.clone().limit(left)).await);
        let At { offset, value: mut rows } = scan.await?;
        let number = store.is_whole().then_some(partition.task.index);
        while let Some(row) = rows.try_next().await? {
            let known = layout.map_or_else(|| Layout::of_value(&row.value), Ok)?;
            let row = layout.insert(known).job_row(row)?;
            let written = match format.output.json {
                true => writeln!(out, "{}", format.json(&row, number, offset)?),
                false => {
                    writeln!(out, "{}\t{}", format.key(&row.key)?, format.times_and_value(&row)?)
                }
            };
            written.map_err(stdout_error)?;
            bar.inc(1);
        }
        if !store.is_whole() {
            place = format!("at offset {offset}");
        }
        if args.limit == Some(bar.position() as usize) {
            break;
        }
    }
    out.flush().map_err(stdout_error)?;
    bar.finish_and_clear();
    eprintln!("{} {place}", some(bar.position(), "row"));
    if args.limit != Some(bar.position() as usize) {
        store.check_no_gap("whether those are all")?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Partitions are scanned one after another. So all are first asked at once whether they have a row.
async fn partitions_to_scan<'a>(
    store: &'a Store,
    keys: &KeyRange,
) -> anyhow::Result<Vec<&'a PartitionId>> {
    if let [only] = &store.partitions[..] {
        return Ok(vec![only]);
    }
    let firsts = store.partitions.iter().zip(store.rows_of_each(store.range(keys).limit(1)).await?);
    Ok(firsts
        .filter(|(_, first)| !first.value.is_empty())
        .map(|(partition, _)| partition)
        .collect())
}
