//! The names of jobs, stores, tasks, partitions and changelogs, and their validation.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Invalid, wire};

const MAX_NAME_BYTES: usize = 249;
/// A job's name and a store's usually have less than this between them.
const USUAL_NAMES_BYTES: usize = 128;
const MAX_CHANGELOG_ID_BYTES: usize = 256;

/// The name of a job or a store. It is safe as one step of an object's path.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(Arc<str>);

impl Name {
    /// Accepts 1 to 249 of `A-Za-z0-9._-`, not starting with a dot.
    pub fn new(name: &str) -> Result<Self, Invalid> {
        Self::check(name).map(|()| Self(name.into()))
    }

    pub(crate) fn check(name: &str) -> Result<(), Invalid> {
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        let fits = (1..=MAX_NAME_BYTES).contains(&name.len());
        if fits && !name.starts_with('.') && name.bytes().all(allowed) {
            return Ok(());
        }
        let shown: String = name.chars().take(40).collect();
        Err(Invalid::new(format!(
            "{shown:?} is not a name: use 1 to {MAX_NAME_BYTES} of A-Za-z0-9._- and do not start with a dot"
        )))
    }

    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Name {
    type Err = Invalid;

    fn from_str(name: &str) -> Result<Self, Invalid> {
        Self::new(name)
    }
}

impl Serialize for Name {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::new(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

impl std::borrow::Borrow<str> for Name {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One task of a job. All its partitions live on the same node.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    /// The job.
    pub job: Name,
    /// The number of the task, and of its changelog partitions.
    pub index: u32,
}

impl TaskId {
    /// Task `index` of `job`.
    pub fn new(job: &str, index: u32) -> Result<Self, Invalid> {
        Ok(Self { job: Name::new(job)?, index })
    }

    /// This task's partition of `store`.
    pub fn partition(&self, store: Name) -> PartitionId {
        PartitionId { task: self.clone(), store }
    }
}

impl fmt::Display for TaskId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.job, self.index)
    }
}

/// One changelog partition of one store of one job. Shown as `job/store/index`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartitionId {
    /// The task that writes it.
    pub task: TaskId,
    /// The store.
    pub store: Name,
}

impl PartitionId {
    /// Partition `index` of `store` of `job`.
    pub fn new(job: &str, store: &str, index: u32) -> Result<Self, Invalid> {
        Ok(Self { task: TaskId::new(job, index)?, store: Name::new(store)? })
    }

    /// Checks a partition that came off the wire.
    pub fn from_wire(partition: Option<&wire::Partition>) -> Result<Self, Invalid> {
        let partition = partition.ok_or_else(|| Invalid::new("the request names no partition"))?;
        Self::new(&partition.job, &partition.store, partition.task)
    }

    /// How much longer its names are than usual ones. A node's limits on replicas and files count that.
    pub fn long_name_bytes(&self) -> usize {
        (self.task.job.0.len() + self.store.0.len()).saturating_sub(USUAL_NAMES_BYTES)
    }

    /// The partition as a request names it.
    pub fn to_wire(&self) -> wire::Partition {
        let (job, store) = (self.task.job.as_str().into(), self.store.as_str().into());
        wire::Partition { job, store, task: self.task.index }
    }
}

impl FromStr for PartitionId {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let malformed = || Invalid::new("a partition is written job/store/number");
        let (job, rest) = text.split_once('/').ok_or_else(malformed)?;
        let (store, index) = rest.split_once('/').ok_or_else(malformed)?;
        Self::new(job, store, index.parse().map_err(|_| malformed())?)
    }
}

impl fmt::Display for PartitionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}/{}", self.task.job, self.store, self.task.index)
    }
}

/// Tells a changelog from another of the same name, as a Kafka topic id does.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChangelogId(Bytes);

impl ChangelogId {
    /// Accepts up to 256 bytes.
    pub fn new(id: &[u8]) -> Result<Self, Invalid> {
        if id.len() > MAX_CHANGELOG_ID_BYTES {
            return Err(Invalid::new(format!(
                "a changelog id has at most {MAX_CHANGELOG_ID_BYTES} bytes"
            )));
        }
        Ok(Self(Bytes::copy_from_slice(id)))
    }

    /// The id's bytes.
    pub fn bytes(&self) -> &Bytes {
        &self.0
    }
}

impl fmt::Display for ChangelogId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_can_leave_its_folder() {
        for name in ["", ".", "..", "a/b", "a\\b", "a%2fb", "é", &"x".repeat(250)] {
            assert!(Name::new(name).is_err(), "{name:?} was accepted");
        }
    }

    #[test]
    fn a_partition_parses_as_it_is_shown() {
        let partition = PartitionId::new("fraud", "seen.v2", 7).unwrap();
        assert_eq!(partition.to_string().parse(), Ok(partition));
        assert!("fraud/seen".parse::<PartitionId>().is_err());
    }
}
