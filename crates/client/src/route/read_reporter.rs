//! Tells a node how long a job's reads take in this worker, and what its slowest tasks wait for, for `tidemark status`.
//!
//! The first wait after a report schedules the next one. So a worker sends one request a second for each job,
//! however many tasks it has, and none while they are idle. A report visits only the tasks that have waited.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::Instant;
use tidemark_protocol::wire::{self, request};
use tidemark_protocol::{ReadTimeCounter, Waits};
use tidemark_rpc::Lane;

use super::{Call, Router};
use crate::constants::READ_REPORT_EVERY;

/// All routers of one job share it.
#[derive(Default)]
pub(crate) struct ReadReporter {
    times: ReadTimeCounter,
    /// The tasks of the next report, which is scheduled unless there are none. They are weak, so that the
    /// connections of a client that is dropped close at once.
    listed: Mutex<Vec<Weak<Router>>>,
}

/// A task's call that is under way. It counts until this is dropped.
pub(crate) struct Waiting<'a> {
    router: &'a Router,
    call: Call,
    /// When a read was answered, and where its time went.
    answer: Option<(Instant, Waits)>,
}

impl<'a> Waiting<'a> {
    pub(crate) fn begin(router: &'a Arc<Router>, call: Call, now: Instant) -> Self {
        if router.wait_clock.lock().begin(call, now) {
            router.read_reporter.list(router);
        }
        Self { router, call, answer: None }
    }

    pub(crate) fn answered(mut self, now: Instant, round_trip: Waits) {
        self.answer = Some((now, round_trip));
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let (now, round_trip) = self.answer.unzip();
        let now = now.unwrap_or_else(|| self.router.env().now());
        self.router.wait_clock.lock().end(self.call, now, round_trip);
    }
}

impl ReadReporter {
    /// Counts a round trip, whether or not it was answered.
    pub(crate) fn note(&self, took: Duration) {
        self.times.add(took, true);
    }

    fn list(self: &Arc<Self>, router: &Arc<Router>) {
        let mut listed = self.listed.lock();
        listed.push(Arc::downgrade(router));
        if listed.len() == 1 {
            let (env, reporter) = (router.env().clone(), self.clone());
            router.env().detach(async move {
                env.sleep(READ_REPORT_EVERY).await;
                reporter.report().await;
            });
        }
    }

    /// Sends the counts to the first task's primary, or to its standby if that fails.
    async fn report(self: Arc<Self>) {
        let Some((router, report)) = self.take_report() else { return };
        let (body, route) = (request::Body::ReportReads(report), router.route());
        let mut nodes: Vec<_> = route.primary.iter().chain(&route.standby).collect();
        nodes.sort_by_cached_key(|node| node.is_suspect());
        for node in nodes {
            if router.nodes.call(node, Lane::Quick, body.clone(), READ_REPORT_EVERY).await.is_ok() {
                return;
            }
        }
    }

    /// `None` if no task has read, and none is slow.
    fn take_report(self: &Arc<Self>) -> Option<(Arc<Router>, wire::ReportReads)> {
        let listed = std::mem::take(&mut *self.listed.lock());
        let routers: Vec<_> = listed.iter().filter_map(Weak::upgrade).collect();
        let (first, times) = (routers.first()?, self.times.take());
        let (has_read, now) = (times.count() > 0, first.env().now());
        let waits_of = |router: &Arc<Router>| {
            let (waits, is_waiting) = router.wait_clock.lock().report(now);
            if is_waiting {
                self.list(router);
            }
            (router.task.index, waits)
        };
        let job = first.task.job.as_str().into();
        let report = wire::ReportReads { job, times: Some(times), ..Default::default() };
        let report = report.with_waits(routers.iter().map(waits_of).collect());
        (has_read || !report.slowest_tasks.is_empty()).then(|| (first.clone(), report))
    }
}
