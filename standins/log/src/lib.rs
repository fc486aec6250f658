//! A stand-in for a transactional log with Kafka's meaning.
//!
//! A request goes from the `client` as a `message` in a `frame` to the `server`. There the `ledger`,
//! which does no I/O, decides it, and the `journal` syncs it before anybody hears of it. `recovery`
//! passes the journal through the ledger again.

mod client;
mod frame;
mod history;
mod journal;
mod layout;
mod ledger;
mod message;
mod recovery;
mod server;

pub use crate::client::LogClient;
pub use crate::history::{History, Span};
pub use crate::server::{Config, Server};
