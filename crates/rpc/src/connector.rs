//! Opens a client's sockets for either transport, and words the errors of that.

use std::sync::Arc;

use tidemark_access::{Alpn, Credentials, DialError, Dialer, Socket, Token};
use tidemark_env::Env;

use crate::Broken;
use crate::constants::CONNECT_TIMEOUT;

#[derive(Clone, Default)]
pub(crate) struct Connector(Arc<Dialer>);

impl Connector {
    pub(crate) fn new(credentials: Credentials) -> Self {
        Self(Arc::new(Dialer::new(credentials)))
    }

    pub(crate) async fn dial(
        &self,
        address: &str,
        alpn: Alpn,
    ) -> Result<(Socket, Option<Token>), Broken> {
        let dialled = Env::system().timeout(CONNECT_TIMEOUT, self.0.dial(address, alpn)).await;
        let dialled = dialled.map_err(|_| Broken::Lost("timed out while connecting".into()))?;
        dialled.map_err(|error| match error {
            DialError::Unencrypted => Broken::Denied(error.to_string()),
            DialError::Io(error) => lost(&error),
        })
    }

    /// That is not final if `token` was replaced, and then revoked, while the stream was being opened.
    pub(crate) async fn denied(&self, token: Option<&Token>, why: String) -> Broken {
        if self.0.has_replaced(token).await { Broken::Lost(why) } else { Broken::Denied(why) }
    }

    /// Adds a hint about TLS: a plaintext client of a TLS port sees only a protocol error.
    pub(crate) fn hinted(&self, broken: Broken) -> Broken {
        match broken {
            Broken::Lost(why) if !self.0.has_tls() => {
                Broken::Lost(format!("{why} (if it uses TLS, give its certificate authority)"))
            }
            other => other,
        }
    }
}

pub(crate) fn lost(mut error: &(dyn std::error::Error + 'static)) -> Broken {
    while let Some(source) = error.source() {
        error = source;
    }
    Broken::Lost(error.to_string())
}
