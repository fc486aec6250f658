//! The flags that say where a cluster is: its nodes, its bucket and its changelogs.

mod bucket;
mod changelog;
mod credentials;
mod nodes;

pub use self::bucket::{BucketArgs, buckets};
pub use self::changelog::{KafkaArgs, Log, LogArgs};
pub use self::credentials::CallerArgs;
pub use self::nodes::{NodeArgs, TIMEOUT, admin};
