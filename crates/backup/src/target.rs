//! What a command works on: a job, one of its stores, or one partition.

use std::fmt;
use std::str::FromStr;

use tidemark_protocol::{Invalid, Name, PartitionId};

/// Written as `JOB[/STORE[/NUMBER]]`.
#[derive(Clone)]
pub enum Target {
    /// A job, or one of its stores.
    Stores(Name, Option<Name>),
    /// One partition.
    Partition(PartitionId),
}

impl Target {
    /// The job that it is of.
    pub fn job(&self) -> &Name {
        match self {
            Self::Stores(job, _) => job,
            Self::Partition(partition) => &partition.task.job,
        }
    }

    /// For a `partition` of its job.
    pub fn contains(&self, partition: &PartitionId) -> bool {
        match self {
            Self::Stores(_, store) => store.as_ref().is_none_or(|store| *store == partition.store),
            Self::Partition(only) => only == partition,
        }
    }
}

impl FromStr for Target {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        Ok(match text.split_once('/') {
            None => Self::Stores(text.parse()?, None),
            Some((_, rest)) if rest.contains('/') => Self::Partition(text.parse()?),
            Some((job, store)) => Self::Stores(job.parse()?, Some(store.parse()?)),
        })
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Stores(job, None) => job.fmt(f),
            Self::Stores(job, Some(store)) => write!(f, "{job}/{store}"),
            Self::Partition(partition) => partition.fmt(f),
        }
    }
}
