//! A node's flags for tokens and TLS.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use tidemark_access::{AuthConfig, Authenticator, Credentials, ServerTls};
use tidemark_env::Env;
use tidemark_protocol::wire::{self, request};
use tidemark_rpc::{Frames, Lane, Peers};

use crate::connect::CredentialArgs;
use crate::constants::SELF_CALL_TIMEOUT;

/// How a node authenticates its callers, and itself to other nodes. It has one certificate for
/// both.
#[derive(clap::Args)]
#[command(next_help_heading = "Access")]
pub struct AuthArgs {
    // Limits each caller to its own jobs. Off since only the operator can make the tokens. Turn it
    // on for any node that listens beyond loopback. Its cost was measured only together with TLS:
    // about 6% of the payments for each core. See journal/access.md.
    /// The tokens to accept, as `tidemark token` writes them [default: nobody needs a token]
    #[arg(long, env = "TIDEMARK_KEYRING", value_name = "FILE")]
    keyring: Option<PathBuf>,
    #[command(flatten)]
    caller: CredentialArgs,
    // Keeps out any caller without a certificate, even one with a stolen token. Off since every
    // worker, command and browser then needs one. Turn it on where they have them. Its cost was not
    // measured. See journal/access.md.
    /// Mutual TLS: require a client certificate from these authorities (PEM)
    #[arg(long, env = "TIDEMARK_TLS_CLIENT_CA", value_name = "FILE", requires = "tls_cert")]
    tls_client_ca: Option<PathBuf>,
}

impl AuthArgs {
    /// Refuses an address other than loopback, unless traffic to it is encrypted and needs a token.
    /// A client certificate is not enough: it says nothing of which jobs its bearer may touch.
    pub fn check_exposure(&self, address: SocketAddr) -> anyhow::Result<()> {
        if self.caller.insecure || address.ip().to_canonical().is_loopback() {
            return Ok(());
        }
        ensure!(
            self.keyring.is_some(),
            "any caller who is let in at {address} could read and change every job's state: give \
             --keyring, or else --insecure"
        );
        self.check_encrypted(&address.to_string())
    }

    /// Other nodes would refuse to send their token to such an address, and leave standbys cold.
    pub fn check_advertised(&self, address: &str) -> anyhow::Result<()> {
        let is_loopback = match address.parse::<SocketAddr>() {
            Ok(address) => address.ip().to_canonical().is_loopback(),
            Err(_) => address.starts_with("localhost:"),
        };
        if self.caller.insecure || is_loopback || self.keyring.is_none() {
            return Ok(());
        }
        self.check_encrypted(address)
    }

    fn check_encrypted(&self, address: &str) -> anyhow::Result<()> {
        ensure!(
            self.caller.identity().is_some(),
            "tokens and rows would reach {address} unencrypted: give --tls-cert, --tls-key and \
             --tls-ca, or else --insecure"
        );
        Ok(())
    }

    /// The authenticator for the node's ports, and its credentials for other nodes.
    pub fn load(&self) -> anyhow::Result<(Authenticator, Credentials)> {
        let (identity, client_ca) = (self.caller.identity(), self.tls_client_ca.clone());
        ensure!(
            identity.is_some() || !self.caller.has_tls(),
            "a node that uses TLS as a client must also serve it: give --tls-cert and --tls-key"
        );
        let tls = identity.map(|identity| ServerTls { identity, client_ca });
        let credentials = self.caller.credentials()?;
        let (keyring, own) = (self.keyring.clone(), credentials.clone());
        let auth = Authenticator::load(AuthConfig { keyring, tls, own })?;
        // Otherwise the cluster would run, but with no standbys.
        let bearer = credentials.current_token()?.map(|it| format!("Bearer {}", it.reveal()));
        let own = auth.check(bearer.as_ref().map(String::as_bytes));
        ensure!(
            own.is_ok_and(|login| login.is_node()),
            "nodes call each other, so --token-file must hold a token that has the right `node` in \
             the keyring"
        );
        Ok((auth, credentials))
    }
}

/// A certificate that other nodes do not accept would otherwise show only as cold standbys.
pub async fn call_self(env: Env, network: Arc<Frames>, address: String) {
    let (peers, status) = (Peers::new(env, network), request::Body::Status(wire::Status {}));
    if let Err(error) = peers.call(&address, Lane::Quick, status, SELF_CALL_TIMEOUT).await {
        tracing::warn!("this node cannot call itself, so others may not be able to: {error}");
    }
}
