//! Aggregates the reports of all nodes by node, job and partition. No I/O.

use std::cmp::Reverse;

use serde::Serialize;
use tidemark_protocol::wire::{self, Activity, Health, NodeReport};
use tidemark_protocol::{Format, Name};

use crate::collect_reports::ClusterReports;
use crate::findings::{Finding, findings, trouble};
use crate::{NodeState, Rates, Severity, TaskSummary, slow_tasks};

/// What an overview should hold.
#[derive(Clone, Debug, Default)]
pub struct Detail {
    /// Only this job.
    pub job: Option<Name>,
    /// This many partitions at most. Those in trouble are the last to be left out.
    pub partitions: usize,
    /// The last few minutes, second by second.
    pub history: bool,
}

/// A cluster's status. This is what `--json` prints, and what the page draws.
#[derive(Clone, Debug, Serialize)]
pub struct Overview {
    /// The job that it is limited to, if any.
    pub job: Option<Name>,
    /// The cluster's format.
    pub format: Format,
    /// The worst first.
    pub findings: Vec<Finding>,
    /// Of all that it covers.
    pub total: Figures,
    /// By address.
    pub nodes: Vec<NodeSummary>,
    /// By name. A job none of whose partitions any node has loaded is not among them.
    pub jobs: Vec<JobSummary>,
    /// The few tasks that wait longest for the store, the worst first.
    pub slowest_tasks: Vec<TaskSummary>,
    /// By job, task and store.
    pub partitions: Vec<PartitionSummary>,
    /// Oldest first. It is what the nodes that answered remember, so it lacks the activity of dead
    /// nodes.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    history: Vec<Second>,
}

/// The health and the rates of a set of partitions.
#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    /// Counts and offsets are sums; runs and times are the highest.
    #[serde(flatten)]
    pub health: Health,
    /// Over the last few seconds.
    #[serde(flatten)]
    pub rates: Rates,
}

/// One node.
#[derive(Clone, Debug, Serialize)]
pub struct NodeSummary {
    /// Where clients reach it.
    pub address: String,
    /// Its state. Nothing else is known of one that is silent.
    pub state: NodeState,
    /// Its availability zone, or empty.
    pub zone: String,
    /// Whether it writes the placement.
    pub planner: bool,
    /// The URL of its status page.
    pub page: String,
    /// The version of its binary.
    pub version: String,
    /// The highest format that it can read.
    pub newest_format: Format,
    /// Since its process started.
    pub uptime_s: u64,
    /// Its resident size. Omitted if the overview is limited to one job.
    pub rss_bytes: Option<u64>,
    /// What its `--memory` says.
    pub memory_bytes: u64,
    /// Of the partitions whose primary it is.
    #[serde(flatten)]
    pub figures: Figures,
}

/// One job.
#[derive(Clone, Debug, Serialize)]
pub struct JobSummary {
    /// Its name.
    pub job: String,
    /// Of its partitions.
    #[serde(flatten)]
    pub figures: Figures,
}

/// One partition.
#[derive(Clone, Debug, Serialize)]
pub struct PartitionSummary {
    /// Its job.
    pub job: String,
    /// Its store.
    pub store: String,
    /// Its task.
    pub task: u32,
    /// Its primary's address.
    pub primary: String,
    /// Its standby's address. Empty if it has none.
    pub standby: String,
    /// Its owner's epoch.
    pub epoch: u64,
    /// Its worst problem, in two words.
    pub trouble: Option<&'static str>,
    /// Its offsets, runs and times.
    #[serde(flatten)]
    pub health: Health,
}

#[derive(Clone, Debug, Serialize)]
struct Second {
    max_runs: u32,
    #[serde(flatten)]
    rates: Rates,
}

impl Detail {
    pub(crate) fn to_wire(&self) -> wire::Report {
        let job = self.job.as_ref().map(Name::to_string).unwrap_or_default();
        wire::Report { job, partitions: self.partitions > 0, history: self.history }
    }
}

impl Overview {
    pub(crate) fn new(collected: &ClusterReports, detail: &Detail) -> Self {
        let reports = || collected.reports.values();
        let silent = collected.silent.iter().map(|address| NodeSummary {
            state: NodeState::Silent,
            ..node(&NodeReport { address: address.clone(), ..NodeReport::default() })
        });
        let mut nodes: Vec<_> = reports().map(node).chain(silent).collect();
        nodes.sort_by(|a, b| a.address.cmp(&b.address));
        let statuses = reports().filter_map(|node| node.status.as_ref());
        let jobs = collected.by_job().into_iter().map(|(job, parts)| JobSummary {
            job: job.into(),
            figures: Figures {
                health: parts.iter().filter_map(|(_, job)| job.health.as_ref()).sum(),
                rates: Rates::of(
                    parts.iter().filter_map(|(node, job)| Some((*node, job.usage.as_ref()?))),
                ),
            },
        });
        Self {
            job: detail.job.clone(),
            format: Format::new(statuses.map(|status| status.format).max().unwrap_or(0)),
            findings: findings(collected),
            total: Figures {
                health: nodes.iter().map(|node| &node.figures.health).sum(),
                rates: Rates::of(reports().filter_map(|node| Some((node, node.usage.as_ref()?)))),
            },
            nodes,
            jobs: jobs.filter(|job| job.figures.health.partitions > 0).collect(),
            slowest_tasks: slow_tasks::slowest(reports()),
            partitions: partitions(collected, detail.partitions),
            history: history(collected),
        }
    }

    /// Whether there is nothing worse than a notice.
    pub fn is_healthy(&self) -> bool {
        self.findings.iter().all(|finding| finding.severity == Severity::Notice)
    }
}

fn node(report: &NodeReport) -> NodeSummary {
    let status = report.status.as_ref();
    NodeSummary {
        address: report.address.clone(),
        state: NodeState::of(report),
        zone: status.map(|status| status.zone.clone()).unwrap_or_default(),
        planner: status.is_some_and(|status| status.planner),
        page: report.page.clone(),
        version: report.version.clone(),
        newest_format: Format::new(report.status.as_ref().map_or(0, |it| it.newest_format)),
        uptime_s: report.uptime_s,
        rss_bytes: status.and_then(|status| status.metrics.get("rss_bytes").copied()),
        memory_bytes: report.memory_bytes,
        figures: Figures {
            health: report.jobs.iter().filter_map(|job| job.health.as_ref()).sum(),
            // The reads that workers report to it may have gone to any node.
            rates: Rates {
                worker_read_p99_ms: None,
                ..Rates::of(report.usage.iter().map(|usage| (report, usage)))
            },
        },
    }
}

fn partitions(collected: &ClusterReports, limit: usize) -> Vec<PartitionSummary> {
    let view = |(node, report): (&NodeReport, &wire::PartitionReport)| {
        let (wire::Partition { job, store, task }, health) =
            (report.partition.clone()?, report.health?);
        let (primary, standby) = (node.address.clone(), report.standby.clone());
        let (epoch, trouble) = (report.epoch, trouble(&health, collected.clock_ms));
        Some(PartitionSummary { job, store, task, primary, standby, epoch, trouble, health })
    };
    let reports = collected.reports.values();
    let all = reports.flat_map(|node| node.partitions.iter().map(move |report| (node, report)));
    let mut views: Vec<_> = all.filter_map(view).collect();
    views.sort_by_key(|view| (Reverse(view.trouble.is_some()), view.task));
    views.truncate(limit);
    views.sort_by(|a, b| (&a.job, a.task, &a.store).cmp(&(&b.job, b.task, &b.store)));
    views
}

/// Nodes share no clock, so their seconds are lined up from the last one back.
fn history(collected: &ClusterReports) -> Vec<Second> {
    let histories = || collected.reports.values().map(|report| &report.history);
    let second = |ago: usize| {
        let all: Activity = histories().filter_map(|history| history.iter().nth_back(ago)).sum();
        Second { max_runs: all.max_runs, rates: Rates::of_second(&all) }
    };
    (0..histories().map(Vec::len).max().unwrap_or(0)).rev().map(second).collect()
}
