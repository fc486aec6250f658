//! Everything that the store runs on, simulated. Nothing here reaches the real machine.

mod bucket;
mod clock;
mod disk;
mod executor;
mod log;
mod network;
mod process;
mod remote;
mod troubles;

pub(crate) use self::bucket::{BucketClient, Objects};
pub(crate) use self::clock::Clock;
pub(crate) use self::disk::{Disk, DiskCache};
pub(crate) use self::executor::{Executor, Stuck};
pub(crate) use self::log::{Log, LogClient};
pub(crate) use self::network::{Listeners, Socket, serve};
pub(crate) use self::process::{Host, Process};
pub(crate) use self::troubles::{Trouble, Troubles};
