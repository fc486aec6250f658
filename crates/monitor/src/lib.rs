//! What an operator sees of a cluster: status, metrics and the status page.
//!
//! An [`Observer`] asks every node for its report (`survey`). The reports make one [`Overview`],
//! whose `findings` say in sentences what is wrong. `tidemark status` prints that, and each node's
//! [`Port`] serves it to the page, beside the node's own `metrics`.

mod drain;
mod findings;
mod meanings;
mod metrics;
mod observer;
mod overview;
mod port;
mod rates;
mod state;
mod stores;
mod survey;
mod wording;

pub use crate::drain::Drain;
pub use crate::findings::{Finding, Severity};
pub use crate::observer::Observer;
pub use crate::overview::{Detail, Figures, JobView, NodeView, Overview, PartitionView};
pub use crate::port::Port;
pub use crate::rates::Rates;
pub use crate::state::NodeState;
pub use crate::stores::StoreView;
