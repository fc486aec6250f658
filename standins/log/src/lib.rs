//! A stand-in for a transactional log with Kafka's meaning.
//!
//! A request goes from the `client` as a `message` in a `frame` to the `server`. There the `ledger`,
//! which does no I/O, decides it, and the `journal` syncs it before anybody hears of it. `recovery`
//! passes the journal through the ledger again.

mod client;
mod history;
mod journal;
mod server;

// These do no I/O, and are public only for the fuzzer.
#[doc(hidden)]
pub mod frame;
#[doc(hidden)]
pub mod layout;
#[doc(hidden)]
pub mod ledger;
#[doc(hidden)]
pub mod message;
#[doc(hidden)]
pub mod recovery;

pub use crate::client::LogClient;
pub use crate::history::{History, Span};
pub use crate::server::{Config, Server};
