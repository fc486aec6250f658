//! Tokens, what they allow, and TLS.
//!
//! A caller shows its [`Credentials`]. Each of a node's ports stands behind a [`Authenticator`], which finds
//! the caller's token in the [`Keyring`] and gives it a [`Login`]. The pass's [`Grant`] then judges
//! each request. Both sides read their files again as they change, so nothing needs a restart.
//! A port's [`ConnectionLimiter`] takes its connections, and keeps them within limits.

mod authenticator;
mod connection_limiter;
mod credentials;
mod file_contents;
mod grant;
mod keyring;
mod login;
mod movable_stream;
mod reloading;
mod tls;
mod token;

use tokio::io::{AsyncRead, AsyncWrite};

pub use crate::authenticator::{AuthConfig, Authenticator, Unauthenticated};
pub use crate::connection_limiter::{
    Buffer, ConnectionHandle, ConnectionLimiter, ConnectionLimits, Principal, Rejected,
};
pub use crate::credentials::{Credentials, Dialer};
pub use crate::grant::{Grant, Jobs, Right};
pub use crate::keyring::Keyring;
pub use crate::login::Login;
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
