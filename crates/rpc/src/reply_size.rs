//! A reply in either form, and what it takes in memory, which may be many times its encoded size.

use prost::Message;
use tidemark_protocol::wire::{
    Activity, Answer, NodeReport, NodeStatus, Reply, Snapshot, Usage, reply,
};

use crate::PackedAnswers;
use crate::constants::ALLOCATION_BYTES;

/// What a stream sends for one request or packed read.
pub(crate) enum Outgoing {
    Reply(Reply),
    /// With the read's id.
    Packed(u64, PackedAnswers),
}

impl Outgoing {
    pub fn id(&self) -> u64 {
        let (Self::Reply(Reply { id, .. }) | Self::Packed(id, _)) = self;
        *id
    }

    pub fn size_in_memory(&self) -> u64 {
        match self {
            Self::Reply(reply) => size_in_memory(reply),
            Self::Packed(_, answer) => (size_of::<Self>() + answer.0.capacity_bytes()) as u64,
        }
    }
}

/// The encoded size stands for its keys, values and names. The rest is what its lists take.
pub(crate) fn size_in_memory(reply: &Reply) -> u64 {
    use reply::Body::*;
    let list_bytes = match &reply.body {
        Some(Answers(it)) => list(&it.stores, 2) + it.stores.iter().map(answer).sum::<usize>(),
        Some(Report(it)) => size_of::<NodeReport>() + report(it),
        Some(Status(it)) => status(it),
        Some(Listing(it)) => {
            list(&it.stores, 2) + it.stores.iter().map(|it| list(&it.tasks, 0)).sum::<usize>()
        }
        Some(FilterList(it)) => {
            list(&it.runs, 1) + it.runs.iter().map(|run| list(&run.files, 3)).sum::<usize>()
        }
        Some(Probe(it)) => size_of_val(&**it),
        Some(Route(it)) => list(&it.members, 1),
        Some(Refusal(it)) => it.route.iter().map(|route| list(&route.members, 1)).sum(),
        Some(Description(it)) => {
            list(&it.snapshots, 0) + it.snapshots.iter().map(cut).sum::<usize>()
        }
        Some(SnapshotState(it)) => {
            size_of_val(&**it) + list(&it.missing_files, 0) + it.snapshot.as_ref().map_or(0, cut)
        }
        Some(SnapshotBytes(_) | JobLock(_)) => 0,
        Some(Progress(_) | Verified(_) | Done(_) | Followed(_) | Readers(_) | FilterPage(_))
        | None => 0,
    };
    (size_of::<Reply>() + reply.encoded_len() + list_bytes) as u64
}

/// For a list of which each entry has that many `allocations` of its own.
fn list<T>(entries: &Vec<T>, allocations: usize) -> usize {
    entries.capacity() * size_of::<T>() + entries.len() * allocations * ALLOCATION_BYTES
}

fn cut(snapshot: &Snapshot) -> usize {
    snapshot.cut().map_or(0, |cut| list(&cut.stores, 1) + list(&cut.inputs, 2))
}

fn answer(answer: &Answer) -> usize {
    let row_bytes: usize = answer.pages.iter().map(|page| list(&page.rows, 0)).sum();
    list(&answer.lookups, 1) + list(&answer.pages, 1) + row_bytes
}

fn status(status: &NodeStatus) -> usize {
    // A map is at least half full.
    let metric_bytes = 2 * size_of::<(String, u64)>() + ALLOCATION_BYTES;
    list(&status.members, 1) + (status.metrics.len() + status.troubles.len()) * metric_bytes
}

fn report(report: &NodeReport) -> usize {
    let activity = |activity: &Activity| {
        let of_workers = activity.worker_reads.as_ref().map_or(0, |it| list(&it.buckets, 0));
        list(&activity.timed_reads, 0) + of_workers
    };
    let usage = |usage: &Usage| -> usize {
        [&usage.total, &usage.recent, &usage.kept].into_iter().flatten().map(activity).sum()
    };
    let usages = report.jobs.iter().flat_map(|job| &job.usage).chain(&report.usage);
    report.status.as_ref().map_or(0, status)
        + list(&report.corrupt, 1)
        + list(&report.history, 0)
        + list(&report.jobs, 3)
        + list(&report.partitions, 3)
        + list(&report.store_misses, 2)
        + list(&report.slowest_tasks, 2)
        + report.history.iter().map(activity).sum::<usize>()
        + usages.map(usage).sum::<usize>()
}
