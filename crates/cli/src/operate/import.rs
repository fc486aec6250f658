//! `tidemark import`.

use std::io::IsTerminal;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use serde::Serialize;
use serde_json::json;
use tidemark_client::{Client, Config, Error, PartitionId};
use tidemark_kafka::{Importer, Outcome, Progress, Source, Wanted};
use tidemark_protocol::Name;
use tokio::task::JoinSet;

use super::future_timestamp_flags::TimestampArgs;
use crate::connect::{KafkaArgs, NodeArgs};
use crate::console_io::Output;
use crate::exit_code::Exit;
use crate::flag_values::parse_stream_duration;

#[derive(clap::Args)]
#[command(mut_arg("kafka", |kafka| kafka.required(true)))]
pub struct Args {
    /// The job's application.id. It can keep running on RocksDB
    job: Name,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    kafka: KafkaArgs,
    /// A store to import, as in cards or seen.window=2h. The ending and the retention are for stores
    /// of windows and sessions, and are otherwise taken from the topic [default: all, if
    /// neither the job's name nor a store's has a hyphen]
    #[arg(long = "store", value_parser = parse_store, value_name = "NAME[=RETENTION]")]
    stores: Vec<Wanted>,
    // Leaves each task next to nothing to replay at the switch; the time that it saves was not
    // measured. Off since the command then ends only when the job has moved. Turn it on while the
    // old job still runs. See journal/kafka-import.md.
    /// Keep following the changelogs until the job has opened every partition
    #[arg(long)]
    follow: bool,
    /// How many partitions to fill at once
    #[arg(long, default_value = "8", value_name = "N")]
    parallel: NonZeroUsize,
    /// Memory for records that are read but not yet durable. With less, imports wait for flushes
    #[arg(long, default_value = "1GiB", value_name = "SIZE")]
    memory: ByteSize,
    #[command(flatten)]
    timestamps: TimestampArgs,
    #[command(flatten)]
    nodes: NodeArgs,
}

fn parse_store(text: &str) -> Result<Wanted> {
    let (name, retention) = text.split_once('=').map_or((text, None), |(a, b)| (a, Some(b)));
    let mut wanted: Wanted = name.parse()?;
    wanted.retention = retention.map(parse_stream_duration).transpose()?;
    Ok(wanted)
}

#[tokio::main]
pub async fn run(args: Args) -> Result<ExitCode> {
    let (job, follows, output) = (&args.job, args.follow, args.output);
    let log = args.kafka.connect()?.context("--kafka is needed")?;
    let sources = log.sources(job, &args.stores).await?;
    if sources.is_empty() {
        return Err(Exit::Absent.because(format!("Kafka has no changelogs of a job named {job}")));
    }
    let partitions: usize = sources.iter().map(|source| source.partitions.len()).sum();
    let tail_bytes = args.memory.as_u64() / partitions.clamp(1, args.parallel.get()) as u64;
    let client = Client::new(Config { tail_bytes, ..args.timestamps.config(args.nodes.config()?) });
    let importer = Importer::new(client, log, job, args.parallel)?;
    let importer = Arc::new(importer.with_ceiling(args.timestamps.ceiling));
    let (mut imports, mut totals) = (JoinSet::new(), ProgressTotals::new());
    for source in sources {
        output.remark(&summary(&source));
        for partition in source.partitions {
            let (importer, progress) = (importer.clone(), Arc::new(Progress::default()));
            totals.running.push(progress.clone());
            let settings = source.settings.clone();
            imports.spawn(async move {
                let outcome = importer.import(&partition, settings, follows, &progress).await;
                (partition, progress, outcome)
            });
        }
    }
    let pause = Duration::from_secs(if std::io::stdout().is_terminal() { 2 } else { 10 });
    let (mut ticks, mut shown) = (tokio::time::interval(pause / 20), Instant::now());
    let (mut tally, mut is_caught_up) = (Tally::default(), false);
    while !imports.is_empty() {
        tokio::select! {
            Some(ended) = imports.join_next() => {
                let (partition, progress, outcome) = ended?;
                totals.end(&progress);
                tally.count(&partition, outcome, output)?;
            }
            _ = ticks.tick() => {
                if follows && !is_caught_up && tally.failed == 0 && totals.behind() == 0 {
                    is_caught_up = true;
                    let text = || "caught up with the changelogs: the job can be switched now";
                    output.print(&json!({"in_step": true}), text)?;
                } else if shown.elapsed() >= pause {
                    shown = Instant::now();
                    output.remark(&totals.line());
                }
            }
        }
    }
    let Tally { filled, owned, failed } = tally;
    output
        .print(&tally, || format!("{filled} filled, {owned} opened by the job, {failed} failed"))?;
    Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn summary(Source { format, partitions, settings }: &Source) -> String {
    let store = partitions.first().map_or("", |partition| partition.store.as_str());
    let kept = match Duration::from_millis(settings.retention_ms) {
        Duration::ZERO => "for ever".into(),
        retention => format!("for {}", humantime::format_duration(retention)),
    };
    format!(
        "{store}: {} partitions of a {format} store, whose rows are kept {kept}",
        partitions.len()
    )
}

/// How many partitions have ended in each way.
#[derive(Default, Serialize)]
struct Tally {
    filled: usize,
    owned: usize,
    failed: usize,
}

impl Tally {
    /// Also prints how the partition has ended.
    fn count(
        &mut self,
        partition: &PartitionId,
        outcome: Result<Outcome, Error>,
        output: Output,
    ) -> Result<()> {
        let (mut facts, line) = match outcome {
            Ok(Outcome::Filled(end)) => {
                self.filled += 1;
                (json!({"offset": end}), format!("is filled, up to offset {end}"))
            }
            Ok(Outcome::Yielded) => {
                self.owned += 1;
                (json!({"owned": true}), "is now owned by the job".into())
            }
            Err(error) => {
                self.failed += 1;
                (json!({"error": error.to_string()}), format!("FAILED: {error}"))
            }
        };
        facts["partition"] = partition.to_string().into();
        output.print(&facts, || format!("{partition} {line}"))
    }
}

/// Adds up the partitions' progress.
struct ProgressTotals {
    running: Vec<Arc<Progress>>,
    /// The offsets of those that have ended.
    ended: u64,
    last: (Instant, u64),
}

impl ProgressTotals {
    fn new() -> Self {
        Self { running: Vec::new(), ended: 0, last: (Instant::now(), 0) }
    }

    fn end(&mut self, progress: &Arc<Progress>) {
        self.running.retain(|running| !Arc::ptr_eq(running, progress));
        self.ended += progress.offsets().0;
    }

    /// How many partitions have not caught up with their logs yet.
    fn behind(&self) -> usize {
        self.running.iter().filter(|progress| !progress.is_caught_up()).count()
    }

    fn line(&mut self) -> String {
        let add = |(done, all), (more_done, more)| (done + more_done, all + more);
        let offsets = self.running.iter().map(|progress| progress.offsets());
        let (done, all) = offsets.fold((self.ended, self.ended), add);
        let (then, before) = std::mem::replace(&mut self.last, (Instant::now(), done));
        let rate = done.saturating_sub(before) as f64 / then.elapsed().as_secs_f64();
        let percent = (100 * done).checked_div(all).unwrap_or(0);
        let behind = self.behind();
        let mut line = format!("{percent}%: {done} of {all} offsets, {rate:.0} a second");
        if behind > 0 && rate > 0.0 {
            let left = Duration::from_secs(((all - done) as f64 / rate) as u64);
            line += &format!(
                ", {behind} partitions and about {} to go",
                humantime::format_duration(left)
            );
        }
        line
    }
}
