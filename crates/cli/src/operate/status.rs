//! `tidemark status`.

use std::process::ExitCode;

use tidemark_monitor::{
    Detail, Figures, JobSummary, NodeState, NodeSummary, Overview, PartitionSummary, TaskSummary,
};
use tidemark_protocol::{Name, Wait};

use crate::connect::NodeArgs;
use crate::console_io::{Output, age, size, some, table};
use crate::constants::STATUS_TIMEOUT;
use crate::exit_code::Exit;

#[derive(clap::Args)]
pub struct Args {
    /// Show only this job, and each of its partitions
    job: Option<Name>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    nodes: NodeArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { job, output, nodes }: Args) -> anyhow::Result<ExitCode> {
    let partitions = if job.is_some() { usize::MAX } else { 0 };
    let detail = Detail { job, partitions, history: false };
    let overview = nodes.admin(STATUS_TIMEOUT)?.overview(&detail).await?;
    output.print(&overview, || text(&overview))?;
    Ok(match overview.is_healthy() {
        false => Exit::Unhealthy.into(),
        true if detail.job.is_some() && overview.jobs.is_empty() => Exit::Absent.into(),
        true => ExitCode::SUCCESS,
    })
}

/// The findings come last, where they stay on the screen.
fn text(overview: &Overview) -> String {
    let Overview { job, findings, total, .. } = overview;
    let mut parts = Vec::new();
    if !overview.partitions.is_empty() {
        parts.push(partitions(&overview.partitions));
    }
    parts.push(nodes(&overview.nodes));
    parts.push(match (&overview.jobs[..], job) {
        ([], None) => "No partition is loaded.".into(),
        ([], Some(job)) => format!("No partition of job {job} is loaded."),
        (all, _) => [loads(all), jobs(all)].join("\n\n"),
    });
    if !overview.slowest_tasks.is_empty() {
        parts.push(slowest_tasks(&overview.slowest_tasks));
    }
    let mut lines = vec![format!(
        "{} of {}. Requests to object storage cost {} a month.",
        some(total.health.partitions.into(), "partition"),
        size(total.health.stored_bytes),
        dollars(total),
    )];
    lines.push(format!("The cluster has format {}.", overview.format));
    lines.extend(findings.iter().map(|it| format!("{}: {}", word(it.severity), it.text)));
    lines.extend(overview.is_healthy().then(|| "Nothing is wrong.".into()));
    parts.push(lines.join("\n"));
    parts.join("\n\n")
}

fn nodes(nodes: &[NodeSummary]) -> String {
    let heads =
        ["node", "state", "page", "up", "resident", "partitions", "reads/s", "updates/s", "p99"];
    let row = |node: &NodeSummary| {
        let Figures { health, rates } = &node.figures;
        let mut row = [
            match &node.zone[..] {
                "" => node.address.clone(),
                zone => format!("{} ({zone})", node.address),
            },
            word(node.state) + if node.planner { ", planner" } else { "" },
            node.page.clone(),
            age(node.uptime_s),
            or_dash(node.rss_bytes.map(size)),
            health.partitions.to_string(),
            format!("{:.0}", rates.reads_per_s),
            format!("{:.0}", rates.updates_per_s),
            millis(rates.read_p99_ms),
        ];
        if node.state == NodeState::Silent {
            row[2..].fill(or_dash(None));
        }
        row
    };
    table(heads, 3, nodes.iter().map(row))
}

/// What each job takes of the nodes.
fn loads(jobs: &[JobSummary]) -> String {
    let row = |JobSummary { job, figures: Figures { rates, .. } }: &JobSummary| {
        [
            job.clone(),
            format!("{:.2}", rates.cores),
            size(rates.read_bytes_per_s as u64),
            format!("{:.0}", rates.reads_per_s),
            format!("{:.0}", rates.updates_per_s),
            millis(rates.read_p99_ms),
            millis(rates.worker_read_p99_ms),
        ]
    };
    let heads = ["job", "cores", "bytes read/s", "reads/s", "updates/s", "p99", "in workers"];
    table(heads, 1, jobs.iter().map(row))
}

fn jobs(jobs: &[JobSummary]) -> String {
    let heads = [
        "job",
        "stored",
        "applied",
        "unflushed",
        "lag",
        "runs",
        "memory",
        "disk",
        "missed",
        "warm",
        "a month",
    ];
    let share = |share: Option<f64>| or_dash(share.map(|share| format!("{:.1}%", share * 100.0)));
    let row = |JobSummary { job, figures: figures @ Figures { health, rates } }: &JobSummary| {
        [
            job.clone(),
            size(health.stored_bytes),
            health.applied.to_string(),
            health.unflushed.to_string(),
            health.lag.to_string(),
            health.max_runs.to_string(),
            share(rates.memory_hit_rate),
            share(rates.disk_hit_rate),
            share(rates.miss_rate),
            format!("{}/{}", health.warm_standbys, health.partitions),
            dollars(figures),
        ]
    };
    table(heads, 1, jobs.iter().map(row))
}

/// The shares of each task's time.
fn slowest_tasks(tasks: &[TaskSummary]) -> String {
    let heads = [
        "slowest task",
        "waiting",
        "transit",
        "node",
        "disk",
        "storage",
        "unanswered",
        "commit",
        "full tail",
    ];
    let percent = |share: f64| format!("{:.0}%", share * 100.0);
    let row = |it: &TaskSummary| {
        std::array::from_fn(|column| match column {
            0 => format!("{}/{}", it.job, it.task),
            1 => percent(it.waiting),
            _ => percent(it.waiting_for[Wait::ALL[column - 2].name()]),
        })
    };
    table(heads, 1, tasks.iter().map(row))
}

fn partitions(partitions: &[PartitionSummary]) -> String {
    let heads = [
        "partition",
        "primary",
        "standby",
        "trouble",
        "epoch",
        "stored",
        "applied",
        "unflushed",
        "lag",
        "runs",
    ];
    let row = |it: &PartitionSummary| {
        [
            format!("{}/{}/{}", it.job, it.store, it.task),
            it.primary.clone(),
            or_dash(Some(it.standby.clone()).filter(|standby| !standby.is_empty())),
            or_dash(it.trouble.map(Into::into)),
            it.epoch.to_string(),
            size(it.health.stored_bytes),
            it.health.applied.to_string(),
            it.health.unflushed.to_string(),
            it.health.lag.to_string(),
            it.health.max_runs.to_string(),
        ]
    };
    table(heads, 4, partitions.iter().map(row))
}

fn word(variant: impl std::fmt::Debug) -> String {
    format!("{variant:?}").to_lowercase()
}

fn or_dash(text: Option<String>) -> String {
    text.unwrap_or_else(|| "-".into())
}

fn millis(ms: Option<f64>) -> String {
    or_dash(ms.map(|ms| format!("{ms:.2} ms")))
}

fn dollars(figures: &Figures) -> String {
    format!("${:.2}", figures.rates.request_usd_per_month)
}
