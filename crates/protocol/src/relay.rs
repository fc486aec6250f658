//! Wraps an owner's request for its way through the standby, and unwraps it.

use crate::wire::{Append, Partition, Relay, UpdateSnapshots, relay, request};
use crate::{Invalid, PartitionId, TaskId};

impl Relay {
    /// Gives back a request that may not be relayed.
    pub fn of(request: request::Body) -> Result<Self, Box<request::Body>> {
        let body = match request {
            request::Body::Locate(it) => relay::Body::Locate(it),
            request::Body::Describe(it) => relay::Body::Describe(it),
            request::Body::Open(it) => relay::Body::Open(it),
            request::Body::Append(it) => relay::Body::Append(it),
            request::Body::Watch(it) => relay::Body::Watch(it),
            request::Body::UpdateSnapshots(it) if it.only_without_log => {
                relay::Body::UpdateSnapshots(it)
            }
            other => return Err(other.into()),
        };
        Ok(Self { body: Some(body), is_passed_on: false })
    }

    /// The request inside.
    pub fn into_request(self) -> Option<request::Body> {
        Some(match self.body? {
            relay::Body::Locate(it) => request::Body::Locate(it),
            relay::Body::Describe(it) => request::Body::Describe(it),
            relay::Body::Open(it) => request::Body::Open(it),
            relay::Body::Append(it) => request::Body::Append(it),
            relay::Body::Watch(it) => request::Body::Watch(it),
            // Any other release takes an admin's token, and a relay only a writer's.
            relay::Body::UpdateSnapshots(it) => {
                request::Body::UpdateSnapshots(UpdateSnapshots { only_without_log: true, ..it })
            }
        })
    }

    /// The job that the request is about. Empty if it names none.
    pub fn job(&self) -> &str {
        match &self.body {
            Some(relay::Body::Locate(it)) => &it.job,
            _ => self.partition().map_or("", |it| &it.job),
        }
    }

    /// The task that it is about, if all its names are valid.
    pub fn task(&self) -> Result<TaskId, Invalid> {
        match &self.body {
            Some(relay::Body::Locate(it)) => TaskId::new(&it.job, it.task),
            _ => Ok(PartitionId::from_wire(self.partition())?.task),
        }
    }

    fn partition(&self) -> Option<&Partition> {
        match self.body.as_ref()? {
            relay::Body::Locate(_) => None,
            relay::Body::Describe(it) => it.partition.as_ref(),
            relay::Body::Open(it) => it.partition.as_ref(),
            relay::Body::Append(it) => it.partition.as_ref(),
            relay::Body::Watch(it) => it.partition.as_ref(),
            relay::Body::UpdateSnapshots(it) => it.partition.as_ref(),
        }
    }
}

impl request::Body {
    /// The segment that it carries, relayed or not.
    pub fn segment(&self) -> Option<&Append> {
        match self {
            Self::Append(append) => Some(append),
            Self::Relay(relay) => match &relay.body {
                Some(relay::Body::Append(append)) => Some(append),
                _ => None,
            },
            _ => None,
        }
    }
}
