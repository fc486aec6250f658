//! Tokens, what they allow, and TLS.
//!
//! A client connects with its [`Credentials`]. On a node, the [`Authenticator`] finds the token in
//! the [`Keyring`] and returns a [`Login`], whose [`Grant`] authorizes each request. Both sides
//! reload their files when those change, so rotation needs no restart. Each port's
//! [`ConnectionLimiter`] accepts connections and limits their number and buffers. An
//! [`HttpSocket`] counts what an HTTP server keeps for one, with the help of `http2_frames`.
//! The `audit` log has each administrative [`Act`], and each caller that is turned away.

mod accepted_tokens;
mod audit;
mod authenticator;
mod connection_limiter;
mod constants;
mod credentials;
mod duplex;
mod file_contents;
mod grant;
mod http2_frames;
mod http_socket;
mod login;
mod movable_stream;
mod read_filter;
mod reloading;
mod rewound;
mod spare_buffer;
mod tls;
mod token_secret;

pub use crate::accepted_tokens::Keyring;
pub use crate::audit::{AUDIT_TARGET, Act, Caller};
pub use crate::authenticator::{AuthConfig, Authenticator, Unauthenticated};
pub use crate::connection_limiter::{
    Buffer, ConnectionHandle, ConnectionLimiter, ConnectionLimits, Principal, Rejected, keeping,
};
pub use crate::constants::{HTTP2_FRAME_BYTES, HTTP2_TABLE_BYTES};
pub use crate::credentials::{Alpn, Credentials, DialError, Dialer};
pub use crate::duplex::{Duplex, Socket};
pub use crate::grant::{Grant, Jobs, Right};
pub use crate::http_socket::{HttpMemory, HttpSocket, RequestBody};
pub use crate::login::Login;
pub use crate::read_filter::{Filtered, ReadFilter};
pub use crate::rewound::rewound;
pub use crate::spare_buffer::SpareBuffer;
pub use crate::tls::{ClientTls, Identity, ServerTls};
pub use crate::token_secret::Token;

/// A token, a keyring or a certificate cannot be used. The text never holds a secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);
