//! Everything that the store runs on, simulated. Nothing here reaches the real machine.

mod bucket;
mod clock;
mod disk;
mod executor;
mod log;
mod network;
mod outages;
mod process;
mod remote_call;

pub(crate) use self::bucket::{BucketClient, Objects};
pub(crate) use self::clock::Clock;
pub(crate) use self::disk::{Disk, DiskCache};
pub(crate) use self::executor::{Executor, Stuck};
pub(crate) use self::log::{Log, LogClient};
pub(crate) use self::network::{Listeners, Socket, serve};
pub(crate) use self::outages::{Outage, Outages, Requests};
pub(crate) use self::process::{Host, Process};
