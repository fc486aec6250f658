//! What a token allows.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidemark_protocol::wire::{Partition, request};
use tidemark_protocol::{Invalid, Name, Reason, Refusal};

/// What a token may do with its jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    /// Read as an external reader.
    Read,
    /// Also own tasks: open, and so fence, and write.
    Write,
    /// Also drop, verify, and release any snapshot. For all jobs, also drain a node and limit its compactions.
    Admin,
    /// See status and metrics, but no row.
    Monitor,
    /// Make the calls between nodes, but read no row.
    Node,
}

/// The jobs that a token is for. Written as a job's name, or `*`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Jobs {
    /// Every job, and the cluster itself.
    All,
    /// One job.
    One(Name),
}

/// A right over some jobs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    /// Over what.
    pub jobs: Jobs,
    /// What it may do.
    pub right: Right,
}

/// The right that a request requires.
enum Need<'a> {
    Nothing,
    /// A right over one job.
    Job(Right, &'a str),
    /// A right over all.
    Cluster(Right),
}

/// There is no catch-all here, so a new kind of request does not compile until it has its line.
fn need(request: &request::Body) -> Need<'_> {
    use Right::{Admin, Monitor, Node, Read, Write};
    use request::Body;
    fn over(right: Right, partition: &Option<Partition>) -> Need<'_> {
        Need::Job(right, partition.as_ref().map_or("", |partition| &partition.job))
    }
    fn about(job: &str) -> Need<'_> {
        if job.is_empty() { Need::Cluster(Monitor) } else { Need::Job(Monitor, job) }
    }
    match request {
        // An owner's read wakes idle standbys, and sees a partition that is only half replayed.
        Body::Read(read) if read.stores.iter().any(|store| store.incarnation != 0) => {
            Need::Job(Write, &read.job)
        }
        Body::Read(read) => Need::Job(Read, &read.job),
        Body::Locate(locate) => Need::Job(Monitor, &locate.job),
        Body::Describe(describe) => over(Read, &describe.partition),
        Body::Peek(peek) => over(Monitor, &peek.partition),
        Body::Report(report) => about(&report.job),
        Body::List(list) => about(&list.job),
        Body::Open(open) => over(Write, &open.partition),
        Body::LockJob(lock) => Need::Job(Write, &lock.job),
        Body::ReportReads(report) => Need::Job(Write, &report.job),
        Body::Append(append) => over(Write, &append.partition),
        Body::Watch(watch) => over(Write, &watch.partition),
        Body::Relay(relay) if relay.is_passed_on => Need::Cluster(Node),
        Body::Relay(relay) => Need::Job(Write, relay.job()),
        Body::WatchReaders(watch) => over(Write, &watch.partition),
        // As an owner's read.
        Body::ListFilters(list) => over(Write, &list.partition),
        Body::ReadFilter(read) => over(Write, &read.partition),
        // A token that may import into a partition may also restart that import.
        Body::DropStore(drop) if drop.unless_owned && drop.owner_epoch.is_none() => {
            over(Write, &drop.partition)
        }
        Body::DropStore(drop) => over(Admin, &drop.partition),
        // Without a log a writer can discard all rows anyway. With one, snapshots are an operator's backups.
        Body::UpdateSnapshots(update) if update.release.is_empty() || update.only_without_log => {
            over(Write, &update.partition)
        }
        Body::UpdateSnapshots(update) => over(Admin, &update.partition),
        Body::TakeSnapshot(take) => over(Admin, &take.partition),
        Body::ReadSnapshot(read) => over(Read, &read.partition),
        Body::AddSnapshot(add) => over(Admin, &add.partition),
        Body::Restore(restore) => over(Admin, &restore.partition),
        Body::CheckObject(check) => over(Read, &check.partition),
        Body::Verify(verify) => over(Admin, &verify.partition),
        // It reaches only the views of the caller's own stream.
        Body::Unpin(_) => Need::Nothing,
        Body::Status(_) => Need::Cluster(Monitor),
        Body::Drain(_) | Body::LimitCompactions(_) => Need::Cluster(Admin),
        Body::Follow(_) | Body::ScanForOrphans(_) | Body::Probe(_) => Need::Cluster(Node),
    }
}

impl Grant {
    /// Refuses a request that is outside the grant.
    pub fn authorize(&self, request: &request::Body) -> Result<(), Refusal> {
        // A standby reports the corrupt objects that it meets, though its token may read no row.
        if matches!(request, request::Body::CheckObject(_)) && self.covers_cluster(Right::Node) {
            return Ok(());
        }
        self.check(need(request))
    }

    /// The same for a packed read, which is always an owner's.
    pub fn authorize_packed_read(&self, job: &Name) -> Result<(), Refusal> {
        self.check(Need::Job(Right::Write, job.as_str()))
    }

    fn check(&self, need: Need<'_>) -> Result<(), Refusal> {
        let needed = match need {
            Need::Nothing => return Ok(()),
            Need::Job(right, job) if self.covers(right, job) => return Ok(()),
            Need::Cluster(right) if self.covers_cluster(right) => return Ok(()),
            // The token is for another job. Naming a right would only mislead.
            Need::Job(_, job) if !self.covers(Right::Monitor, job) => {
                format!("a token for job {}", Name::new(job)?)
            }
            Need::Job(right, _) => format!("`{right}`"),
            Need::Cluster(right) => Self { jobs: Jobs::All, right }.to_string(),
        };
        Err(Refusal::new(Reason::Denied, format!("this needs {needed}, and the token has {self}")))
    }

    fn covers(&self, right: Right, job: &str) -> bool {
        let is_own = match &self.jobs {
            Jobs::All => true,
            Jobs::One(own) => own.as_str() == job,
        };
        is_own && self.right.includes(right)
    }

    pub(crate) fn covers_cluster(&self, right: Right) -> bool {
        self.jobs == Jobs::All && self.right.includes(right)
    }
}

impl Right {
    const NAMES: [(&str, Self); 5] = [
        ("read", Self::Read),
        ("write", Self::Write),
        ("admin", Self::Admin),
        ("monitor", Self::Monitor),
        ("node", Self::Node),
    ];

    fn includes(self, other: Self) -> bool {
        use Right::{Admin, Monitor, Read, Write};
        self == other
            || matches!((self, other), (_, Monitor) | (Write | Admin, Read) | (Admin, Write))
    }
}

impl FromStr for Right {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let right = Self::NAMES.iter().find(|(name, _)| *name == text).map(|(_, right)| *right);
        right.ok_or_else(|| Invalid::new("a right is read, write, admin, monitor or node"))
    }
}

impl fmt::Display for Right {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(Self::NAMES[*self as usize].0)
    }
}

impl FromStr for Jobs {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        if text == "*" { Ok(Self::All) } else { Name::new(text).map(Self::One) }
    }
}

impl TryFrom<String> for Jobs {
    type Error = Invalid;

    fn try_from(text: String) -> Result<Self, Invalid> {
        text.parse()
    }
}

impl From<Jobs> for String {
    fn from(jobs: Jobs) -> Self {
        match jobs {
            Jobs::All => "*".into(),
            Jobs::One(job) => job.to_string(),
        }
    }
}

impl fmt::Display for Grant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.jobs {
            Jobs::All => write!(f, "`{}` for all jobs", self.right),
            Jobs::One(job) => write!(f, "`{}` for job {job}", self.right),
        }
    }
}
