//! A stand-in for a transactional log with Kafka's semantics.
//!
//! A request goes from the `client` as a `message` in a `frame` to the `server`. There the shard's
//! `state` machine, which does no I/O, decides it, and the `wal` syncs it before it is answered.
//! `recovery` replays the write-ahead log through the state machine.

mod client;
mod constants;
mod history;
mod server;
mod wal;

// These do no I/O, and are public only for the fuzzer.
#[doc(hidden)]
pub mod frame;
#[doc(hidden)]
pub mod message;
#[doc(hidden)]
pub mod recovery;
#[doc(hidden)]
pub mod state;
#[doc(hidden)]
pub mod wal_format;

pub use crate::client::LogClient;
pub use crate::history::{History, Span};
pub use crate::server::{Config, Server};
