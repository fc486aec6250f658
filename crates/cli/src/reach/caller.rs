//! The flags for tokens and TLS.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use tidemark_access::{ClientTls, Credentials, Gate, GateConfig, Identity, ServerTls};
use tidemark_env::Env;
use tidemark_protocol::wire::{self, request};
use tidemark_rpc::{Grpc, Lane, Peers};

/// Has no flag, since anyone on the machine can read a command line.
const TOKEN_VARIABLE: &str = "TIDEMARK_TOKEN";
const CALL_LIMIT: Duration = Duration::from_secs(10);

/// What a command shows to nodes. Every command that calls one has these flags.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Access")]
pub struct CallerArgs {
    /// A file that holds the token to show to nodes [default: the variable TIDEMARK_TOKEN]
    #[arg(long, env = "TIDEMARK_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Use TLS, and trust the nodes' certificates if they come from these authorities (PEM)
    #[arg(long, env = "TIDEMARK_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// The certificate to show (PEM)
    #[arg(long, env = "TIDEMARK_TLS_CERT", value_name = "FILE", requires_all = ["tls_key", "tls_ca"])]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key (PEM)
    #[arg(long, env = "TIDEMARK_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// The name that the nodes' certificates must have [default: the host of each address]
    #[arg(long, env = "TIDEMARK_TLS_SERVER_NAME", value_name = "NAME", requires = "tls_ca")]
    tls_server_name: Option<String>,
}

impl CallerArgs {
    /// Fails if a file cannot be used.
    pub fn credentials(&self) -> anyhow::Result<Credentials> {
        let token = std::env::var(TOKEN_VARIABLE).ok().filter(|text| !text.is_empty());
        let token = token.map(|text| text.parse()).transpose().context(TOKEN_VARIABLE)?;
        let (identity, server_name) = (self.identity(), self.tls_server_name.clone());
        let tls = self.tls_ca.clone().map(|ca| ClientTls { ca, identity, server_name });
        let credentials = Credentials { token_file: self.token_file.clone(), token, tls };
        credentials.check()?;
        Ok(credentials)
    }

    fn identity(&self) -> Option<Identity> {
        Some(Identity { cert: self.tls_cert.clone()?, key: self.tls_key.clone()? })
    }
}

/// Whom a node lets in, and what it shows to other nodes. It has one certificate for both.
#[derive(clap::Args)]
#[command(next_help_heading = "Access")]
pub struct GateArgs {
    /// The tokens to accept, as `tidemark token` writes them [default: nobody needs a token]
    #[arg(long, env = "TIDEMARK_KEYRING", value_name = "FILE")]
    keyring: Option<PathBuf>,
    #[command(flatten)]
    caller: CallerArgs,
    /// Require of every caller a certificate from these authorities (PEM)
    #[arg(long, env = "TIDEMARK_TLS_CLIENT_CA", value_name = "FILE", requires = "tls_cert")]
    tls_client_ca: Option<PathBuf>,
    /// Listen beyond loopback even without TLS or without authentication
    #[arg(long, env = "TIDEMARK_INSECURE")]
    insecure: bool,
}

impl GateArgs {
    /// Refuses an address beyond this machine, unless what comes there is encrypted and checked.
    pub fn check_exposure(&self, address: SocketAddr) -> anyhow::Result<()> {
        if self.insecure || address.ip().to_canonical().is_loopback() {
            return Ok(());
        }
        ensure!(
            self.keyring.is_some() || self.tls_client_ca.is_some(),
            "anyone who reaches {address} could read and change every job's state: give --keyring \
             or --tls-client-ca, or else --insecure"
        );
        ensure!(
            self.caller.tls_cert.is_some(),
            "tokens and rows would reach {address} unencrypted: give --tls-cert, --tls-key and \
             --tls-ca, or else --insecure"
        );
        Ok(())
    }

    /// The gate for the node's ports, and its credentials for other nodes.
    pub fn load(&self) -> anyhow::Result<(Gate, Credentials)> {
        let (identity, client_ca) = (self.caller.identity(), self.tls_client_ca.clone());
        ensure!(
            identity.is_some() || self.caller.tls_ca.is_none(),
            "a node that calls others with TLS serves with it too: give --tls-cert and --tls-key"
        );
        let tls = identity.map(|identity| ServerTls { identity, client_ca });
        let gate = Gate::load(GateConfig { keyring: self.keyring.clone(), tls })?;
        let credentials = self.caller.credentials()?;
        // Otherwise the cluster would run, but with no standbys.
        let bearer = credentials.current_token()?.map(|it| format!("Bearer {}", it.reveal()));
        let own = gate.check(bearer.as_ref().map(String::as_bytes));
        ensure!(
            own.is_ok_and(|pass| pass.is_node()),
            "nodes call each other, so --token-file must hold a token that has the right `node` in \
             the keyring"
        );
        Ok((gate, credentials))
    }
}

/// A certificate that other nodes do not accept would otherwise show only as cold standbys.
pub async fn call_self(env: Env, network: Arc<Grpc>, address: String) {
    let (peers, status) = (Peers::new(env, network), request::Body::Status(wire::Status {}));
    if let Err(error) = peers.call(&address, Lane::Quick, status, CALL_LIMIT).await {
        tracing::warn!("this node cannot call itself, so others may not be able to: {error}");
    }
}
