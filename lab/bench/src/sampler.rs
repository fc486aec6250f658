//! Samples the metrics of the nodes and of object storage, and the CPU clocks.

use std::time::Duration;

use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use tidemark_client::Client;
use tidemark_protocol::Name;
use tidemark_protocol::wire::{NodeStatus, Report};
use tidemark_s3::Counts;
use tokio::time::timeout;

use crate::constants::STATUS_TIMEOUT;
use crate::deployment::Deployment;
use crate::machines::CpuTicks;
use crate::timeline::{Metrics, Sample};

pub(crate) struct Sampler {
    client: Client,
    /// Each node's latest metrics.
    known: Vec<Metrics>,
    /// The final counters of processes that have been restarted since.
    past: Metrics,
    /// The latest of object storage.
    counts: Option<Counts>,
}

impl Sampler {
    pub fn new(client: Client) -> Self {
        Self { client, known: Vec::new(), past: Metrics::default(), counts: None }
    }

    /// One for each node, if it answers.
    pub async fn statuses(&self, deployment: &Deployment) -> Vec<Option<NodeStatus>> {
        let ask = async |node| timeout(STATUS_TIMEOUT, self.client.status(node)).await.ok()?.ok();
        join_all(deployment.nodes.iter().map(|node| ask(node.as_str()))).await
    }

    /// The GETs and PUTs that the nodes have made for `job`, if all of them answer.
    pub async fn storage_requests(&self, deployment: &Deployment, job: &Name) -> Option<u64> {
        let ask = async |node: &String| {
            let report = Report { job: job.as_str().into(), ..Report::default() };
            let total = self.client.report(node, report).await.ok()?.usage?.total?;
            Some(total.gets + total.puts)
        };
        join_all(deployment.live_nodes().iter().map(ask)).await.into_iter().sum()
    }

    pub async fn read(&mut self, deployment: &Deployment) -> Sample {
        let mut sample = Sample {
            stand_in_cpu_s: deployment.local.as_ref().map(|local| local.stand_in_cpu_s()),
            coordinator_cpu_s: process_cpu().as_secs_f64(),
            cpu_ticks: CpuTicks::read(),
            ..Sample::default()
        };
        let counts = async {
            timeout(STATUS_TIMEOUT, deployment.storage.as_ref()?.counts()).await.ok()?.ok()
        };
        let (statuses, counts) = tokio::join!(self.statuses(deployment), counts);
        self.counts = counts.or(self.counts);
        sample.storage = self.counts;
        self.known.resize_with(statuses.len(), Metrics::default);
        for (known, status) in self.known.iter_mut().zip(statuses) {
            let answered = status.is_some();
            if let Some(status) = status {
                let mut said: Metrics = status.metrics.into_iter().collect();
                said.0.insert("max_rss_bytes".into(), said.get("peak_rss_bytes"));
                if said.get("cpu_us") < known.get("cpu_us") {
                    self.past.add(known);
                }
                *known = said;
                sample.gauges.add(known);
            }
            sample.counters.add(known);
            sample.each.push(if answered { known.clone() } else { Metrics::default() });
        }
        sample.counters.add(&self.past);
        sample
    }
}

/// The operating system's count for this process.
pub(crate) fn process_cpu() -> Duration {
    cpu(ClockId::ProcessCPUTime)
}

/// The same for this thread.
pub(crate) fn thread_cpu() -> Duration {
    cpu(ClockId::ThreadCPUTime)
}

fn cpu(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
