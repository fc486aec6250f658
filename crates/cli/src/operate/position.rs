//! `tidemark position`.

use std::process::ExitCode;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use serde_json::{Value, json};
use tidemark_kafka::{ChangelogState, PositionAnswer, TaskPosition};
use tidemark_protocol::Name;

use crate::connect::KafkaArgs;
use crate::console_io::{Output, progress, some, table};
use crate::constants::MAX_CONCURRENT_TASKS;
use crate::exit_code::{Exit, log_work_error};

#[derive(clap::Args)]
#[command(mut_arg("kafka", |kafka| kafka.required(true)))]
#[command(group = clap::ArgGroup::new("answer"))]
pub struct Args {
    /// A job that uses the Rust client
    job: Name,
    /// Only this task [default: all]
    #[arg(long, value_name = "N")]
    task: Option<u32>,
    /// Go on from the saved position, with the changelogs that the job has now
    #[arg(long, group = "answer")]
    keep: bool,
    /// Go on from this position. A job with several tasks needs --task
    #[arg(long, group = "answer", value_name = "POSITION")]
    set: Option<u64>,
    /// Start from no position, once the changelogs have no record. Until the task has
    /// opened, --keep takes it back
    #[arg(long, group = "answer")]
    start_over: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    kafka: KafkaArgs,
}

#[tokio::main]
pub async fn run(args: Args) -> Result<ExitCode> {
    let Args { job, output, .. } = &args;
    let answer = (args.set.map(PositionAnswer::Set))
        .or(args.keep.then_some(PositionAnswer::Keep))
        .or(args.start_over.then_some(PositionAnswer::StartOver));
    let log = args.kafka.connect()?.context("--kafka is required")?;
    let absent = || Exit::Absent.because(format!("Kafka has no topic of a Rust job named {job}"));
    let positions = log.positions(job).await?.ok_or_else(absent)?;
    let has = format!("{job} has {}", some(positions.tasks().into(), "task"));
    let tasks = match args.task {
        Some(task) if task < positions.tasks() => task..task + 1,
        Some(task) => return Err(Exit::Absent.because(format!("there is no task {task}: {has}"))),
        None if args.set.is_some() && positions.tasks() > 1 => {
            return Err(
                Exit::Usage.because(format!("{has}, each with its own position: give --task"))
            );
        }
        None => 0..positions.tasks(),
    };
    let doing = if answer.is_some() { "writing positions" } else { "reading positions" };
    let bar = progress(doing, Some(tasks.len() as u64));
    let visit = async |task| {
        let outcome = match answer {
            Some(answer) => positions.answer(task, answer).await,
            None => positions.show(task).await.map(|found| [found.clone(), found]),
        };
        bar.inc(1);
        (task, outcome)
    };
    let outcomes: Vec<_> =
        stream::iter(tasks).map(visit).buffered(MAX_CONCURRENT_TASKS).collect().await;
    bar.finish_and_clear();
    let (mut done, mut failed) = (Vec::new(), Vec::new());
    for (task, outcome) in outcomes {
        match outcome {
            Ok([before, after]) => done.push((task, before, after)),
            Err(error) => failed.push((task, error)),
        }
    }
    if !done.is_empty() {
        let facts = Vec::from_iter(done.iter().map(facts));
        output
            .print(&facts, || table(["task", "position", "changelogs"], 3, done.iter().map(row)))?;
    }
    if let Some((task, error)) = failed.first() {
        let count = some(failed.len() as u64, "task");
        let context = format!("it failed for {count}, and can be run again. Task {task}");
        return Err(log_work_error(error.clone().into()).context(context));
    }
    match done.iter().find(|(.., after)| after.is_lost) {
        Some((task, ..)) if args.keep => Err(Exit::Failed.because(format!(
            "a lost position cannot be kept: give it, as with `--task {task} --set POSITION`"
        ))),
        _ => Ok(ExitCode::SUCCESS),
    }
}

fn facts((task, before, after): &(u32, TaskPosition, TaskPosition)) -> Value {
    let changelog = |(topic, state): &(String, _)| json!({"topic": topic, "state": word(*state)});
    json!({
        "task": task, "position": after.position, "previous": before.position,
        "lost": after.is_lost, "starts_over": after.starts_over,
        "changelogs": Vec::from_iter(after.changelogs.iter().map(changelog)),
    })
}

fn row((task, before, after): &(u32, TaskPosition, TaskPosition)) -> [String; 3] {
    let number = |of: &TaskPosition| match of.position {
        Some(position) => position.to_string(),
        None if of.is_lost => "lost".into(),
        None => "none".into(),
    };
    let position = match (number(before), number(after)) {
        (before, _) if after.starts_over => format!("starts over (was {before})"),
        (before, after) if before != after => format!("{after} (was {before})"),
        (_, after) => after,
    };
    let changelogs = after.changelogs.iter().map(|(topic, state)| match state {
        ChangelogState::Same => topic.clone(),
        _ => format!("{topic} ({})", word(*state)),
    });
    [task.to_string(), position, Vec::from_iter(changelogs).join(", ")]
}

fn word(state: ChangelogState) -> &'static str {
    match state {
        ChangelogState::Same => "same",
        ChangelogState::MadeAnew => "made anew",
        ChangelogState::Deleted => "deleted",
    }
}
