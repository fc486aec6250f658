//! The flags that say where a cluster is: its nodes, its bucket and its changelogs.

mod bucket;
mod caller;
mod logs;
mod nodes;

pub use self::bucket::{BucketArgs, buckets};
pub use self::caller::CallerArgs;
pub use self::logs::{KafkaArgs, Log, LogArgs};
pub use self::nodes::{NodeArgs, TIMEOUT, observer};
