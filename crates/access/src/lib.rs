//! Tokens, what they allow, and TLS.
//!
//! A caller shows its [`Credentials`]. Each of a node's ports stands behind a [`Gate`], which finds
//! the caller's token in the [`Keyring`] and gives it a [`Pass`]. The pass's [`Grant`] then judges
//! each request. Both sides read their files again as they change, so nothing needs a restart.
//! A port's [`Door`] takes its connections, and keeps them within limits.

mod credentials;
mod door;
mod files;
mod fresh;
mod gate;
mod grant;
mod keyring;
mod pass;
mod roaming;
mod tls;
mod token;

use tokio::io::{AsyncRead, AsyncWrite};

pub use crate::credentials::{Credentials, Dialer};
pub use crate::door::{Buffer, Capacity, Door, Party, TurnedAway, Visit};
pub use crate::gate::{Gate, GateConfig, Unauthenticated};
pub use crate::grant::{Grant, Jobs, Right};
pub use crate::keyring::Keyring;
pub use crate::pass::Pass;
pub use crate::tls::{ClientTls, Identity, ServerTls};
pub use crate::token::Token;

/// A token, a keyring or a certificate cannot be used. The text never holds a secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);

/// A connection, with TLS or without.
pub type Socket = Box<dyn Duplex>;

/// Bytes both ways.
pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}
