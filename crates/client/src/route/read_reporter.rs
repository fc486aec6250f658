//! Tells a node how long a job's reads take in this worker, for `tidemark status`.
//!
//! The first read after a report schedules the next one. So a worker sends one request a second for each job,
//! however many tasks it has, and none while it reads nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidemark_protocol::ReadTimeCounter;
use tidemark_protocol::wire::{self, request};
use tidemark_rpc::Lane;

use super::Router;
use crate::constants::READ_REPORT_EVERY;

/// All routers of one job share it.
#[derive(Default)]
pub(crate) struct ReadReporter {
    times: ReadTimeCounter,
    is_scheduled: AtomicBool,
}

impl ReadReporter {
    /// Counts a round trip of `router`'s task, whether or not it was answered.
    pub(crate) fn note(&self, router: &Arc<Router>, took: Duration) {
        self.times.add(took, true);
        if self.is_scheduled.load(Relaxed) || self.is_scheduled.swap(true, Relaxed) {
            return;
        }
        // Weak, so that the connections of a client that is dropped close at once.
        let (env, weak) = (router.env().clone(), Arc::downgrade(router));
        router.env().detach(async move {
            env.sleep(READ_REPORT_EVERY).await;
            if let Some(router) = weak.upgrade() {
                router.read_reporter.report(&router).await;
            }
        });
    }

    /// Sends the counts to the task's primary, or to its standby if that fails.
    async fn report(&self, router: &Router) {
        self.is_scheduled.store(false, Relaxed);
        let (job, times) = (router.task.job.as_str().into(), Some(self.times.take()));
        let (body, route) =
            (request::Body::ReportReads(wire::ReportReads { job, times }), router.route());
        let mut nodes: Vec<_> = route.primary.iter().chain(&route.standby).collect();
        nodes.sort_by_cached_key(|node| node.is_suspect());
        for node in nodes {
            if router.nodes.call(node, Lane::Quick, body.clone(), READ_REPORT_EVERY).await.is_ok() {
                return;
            }
        }
    }
}
