//! A stand-in for S3, with faults that can be set while it runs.
//!
//! A request passes from `server` (connections) to `service` (faults and counts), which has
//! `operation` read its head and `payload` its body, and `api` carry it out on the `store`.
//! [`Control`] is the client that sets faults and reads counts.

mod api;
mod bucket;
mod checksum;
mod chunked;
mod conditions;
mod constants;
mod control;
mod counts;
mod error;
mod faults;
mod link;
mod listing;
mod object;
mod operation;
mod payload;
mod relay;
mod reply;
mod server;
mod service;
mod store;
mod throttle;
mod uploads;
mod xml;

pub use crate::control::{Control, Listed};
pub use crate::counts::{Count, Counts};
pub use crate::faults::{Faults, Latency, Outage};
pub use crate::relay::Relay;
pub use crate::server::Server;

/// Runs file I/O on a thread that may block. It runs to its end even if the caller hangs up.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this task too.
        Err(_) => std::future::pending().await,
    }
}
