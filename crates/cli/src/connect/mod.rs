//! The flags that say where a cluster is: its nodes, its bucket and its changelogs.

mod bucket;
#[cfg(any(feature = "kafka", feature = "lab"))]
mod changelog;
mod credentials;
#[cfg(feature = "kafka")]
mod kafka;
mod nodes;

pub use self::bucket::{BucketArgs, buckets};
#[cfg(any(feature = "kafka", feature = "lab"))]
pub use self::changelog::{Log, LogArgs};
pub use self::credentials::CredentialArgs;
#[cfg(feature = "kafka")]
pub use self::kafka::KafkaArgs;
pub use self::nodes::{NodeArgs, admin};
