//! `tidemark split`.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use futures::future::try_join_all;
use serde_json::json;
use tidemark_backup::Target;
use tidemark_client::{Client, Error, TaskId};
use tidemark_kafka::{Awaited, Share, SplitPlan, SplitProgress};
use tidemark_protocol::Name;

use super::snapshot_copy::{TakenIn, copy_error, open};
use crate::connect::{KafkaArgs, NodeArgs};
use crate::console_io::{Output, size};
use crate::constants::{COPY_PROGRESS_INTERVAL, SPLIT_REPORT_INTERVAL};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("changelog").required(true))]
pub struct Args {
    /// The job. It keeps running until the command says to stop it
    job: Name,
    /// A recent snapshot of it, from which the rows are copied
    snapshot: Name,
    /// The new job's application.id
    new: Name,
    // Lifts the limit of one machine's cores and link. Off since it takes a command on each, and one more to switch.
    // Give it if the copy would take days. On one machine it gains nothing, and on several it was not timed. See journal/split.md.
    /// Copy only this share of the partitions, such as 2/4, beside commands on other machines
    #[arg(long, value_name = "I/N")]
    share: Option<Share>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    kafka: KafkaArgs,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[tokio::main]
pub async fn run(
    Args { job, snapshot, new, share, output, kafka, nodes }: Args,
) -> anyhow::Result<ExitCode> {
    let (client, log) = (nodes.client()?, kafka.connect()?.expect("the parser requires --kafka"));
    let target = Target::Stores(job.clone(), None);
    let source = open(&client, None, &target, &snapshot, TakenIn::default()).await?;
    let changelogs = source.changelogs();
    let plan = log.plan_split(&client, &new, &source.snapshot().parts, &changelogs);
    let mut plan = plan.await.map_err(copy_error)?;
    plan.share = share;
    let (progress, names) = (plan.progress(), Names { job, new });
    tokio::select! {
        outcome = keep_running(&plan, &progress, &names, output) => outcome,
        error = show_rates(&client, &names.job, &progress, output) => Err(error),
    }
    .map_err(copy_error)?;
    let (Names { job, new }, bytes) = (names, total_bytes(&progress));
    let facts = json!({"job": new, "copied_bytes": bytes});
    output.print(&facts, || {
        format!("{new} has the state of {job}, and is ready to start. Restart the producers too")
    })?;
    Ok(ExitCode::SUCCESS)
}

struct Names {
    job: Name,
    new: Name,
}

/// A copy may take days. So it is taken up after a failure that passes, if it had come further.
async fn keep_running(
    plan: &SplitPlan,
    progress: &SplitProgress,
    names: &Names,
    output: Output,
) -> Result<(), Error> {
    let (mut shown, mut failed_at) = (None, 0);
    let mut show = |awaited: Awaited| {
        if shown.replace(awaited.clone()).as_ref() != Some(&awaited) {
            output.remark(&names.advice(&awaited));
        }
    };
    loop {
        match plan.run(progress, &mut show).await {
            Err(error @ (Error::Retry(_) | Error::Reopen(_)))
                if total_bytes(progress) > failed_at =>
            {
                tracing::warn!(%error, "the split will try again");
                failed_at = total_bytes(progress);
            }
            Err(Error::Fenced(why)) => {
                return Err(Error::Retry(format!(
                    "another command has taken it over, or it has stalled: {why}"
                )));
            }
            outcome => return outcome,
        }
    }
}

impl Names {
    fn advice(&self, awaited: &Awaited) -> String {
        let Self { job, new } = self;
        let list = |topics: &[(String, u32)], each: fn(&(String, u32)) -> String| {
            Vec::from_iter(topics.iter().map(each)).join(", ")
        };
        match awaited {
            Awaited::FirstShare => "this waits for the first share to make the topics".into(),
            Awaited::WholeCommand => format!(
                "this share follows {job}. Once all do, end them, and run the command without --share"
            ),
            Awaited::EndOfInput(topics) => format!(
                "{new} follows {job}. To switch, stop the producers of {}, and let {job} run until it has \
                 read the rest",
                list(topics, |(name, _)| name.clone())
            ),
            Awaited::Stop => {
                format!(
                    "{job} has read all its input. Stop its producers if they run, and then stop {job}"
                )
            }
            Awaited::Standstill => {
                format!("the inputs have their partitions, so stop {job} if it runs")
            }
            Awaited::Growth(topics) => format!(
                "{job} has stopped, with nothing left to read. If no producer runs, add partitions: {}",
                list(topics, |(name, count)| format!("{name} needs {count}"))
            ),
            Awaited::StopOfNewJob => format!("{new} was started too early: stop it"),
        }
    }
}

fn total_bytes(progress: &SplitProgress) -> u64 {
    progress.bytes.iter().map(|it| it.load(Relaxed)).sum()
}

/// Now and then while the snapshot is copied, and at the end of that. Only an error ends it.
async fn show_rates(
    client: &Client,
    job: &Name,
    progress: &SplitProgress,
    output: Output,
) -> Error {
    let locate = async |index| client.locate(&TaskId { job: job.clone(), index }).await;
    let routes = match try_join_all((0..progress.bytes.len() as u32).map(locate)).await {
        Ok(routes) => routes,
        Err(error) => return error,
    };
    let (began, mut shown) = (Instant::now(), Instant::now());
    loop {
        tokio::time::sleep(COPY_PROGRESS_INTERVAL).await;
        let copied = progress.copied_partitions.load(Relaxed);
        if copied < progress.partitions && shown.elapsed() < SPLIT_REPORT_INTERVAL {
            continue;
        }
        let mut by_node = BTreeMap::<_, u64>::new();
        for (route, bytes) in routes.iter().zip(&progress.bytes) {
            *by_node.entry(&route.primary).or_default() += bytes.load(Relaxed);
        }
        let rate = |(node, bytes): (_, u64)| {
            format!("{}/s from {node}", size((bytes as f64 / began.elapsed().as_secs_f64()) as u64))
        };
        output.remark(&format!(
            "divided {copied} of {} partitions, {}: {}",
            progress.partitions,
            size(total_bytes(progress)),
            Vec::from_iter(by_node.into_iter().map(rate)).join(", ")
        ));
        if copied == progress.partitions {
            return std::future::pending().await;
        }
        shown = Instant::now();
    }
}
