//! What an operator sees of a cluster: status, metrics and the status page.
//!
//! An [`AdminClient`] asks every node for its report (`collect_reports`). The reports make one
//! [`Overview`], whose `findings` say in sentences what is wrong. `tidemark status` prints that,
//! and each node's [`HttpServer`] serves it to the page, beside the node's own `metrics`.

mod admin_client;
mod collect_reports;
mod constants;
mod drain;
mod fills;
mod findings;
mod http;
mod humanize;
mod list_snapshots;
mod list_stores;
mod metric_defs;
mod metrics;
mod node_state;
mod overview;
mod rates;
mod slow_reads;
mod slow_tasks;
mod troubles;
mod zones;

pub use crate::admin_client::AdminClient;
pub use crate::drain::Drain;
pub use crate::findings::{Finding, Severity};
pub use crate::http::HttpServer;
pub use crate::list_snapshots::{SnapshotListing, SnapshotSummary};
pub use crate::list_stores::StoreSummary;
pub use crate::node_state::NodeState;
pub use crate::overview::{Detail, Figures, JobSummary, NodeSummary, Overview, PartitionSummary};
pub use crate::rates::Rates;
pub use crate::slow_tasks::TaskSummary;
