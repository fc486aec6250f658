//! A caller's flags for tokens and TLS.

use std::path::PathBuf;

use anyhow::Context;
use tidemark_access::{ClientTls, Credentials, Identity};

/// Has no flag, since anyone on the machine can read a command line.
const TOKEN_VARIABLE: &str = "TIDEMARK_TOKEN";

/// A command's token and TLS settings. Every command that calls one has these flags.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Access")]
pub struct CredentialArgs {
    /// A file that holds the token to send to nodes [default: the variable TIDEMARK_TOKEN]
    #[arg(long, env = "TIDEMARK_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    // TLS hides tokens and rows from the network. Off since it needs certificates, and with tokens
    // costs about 6% of the payments for each core. Turn it on for nodes beyond loopback, which
    // also need --tls-cert. See journal/access.md.
    /// Use TLS, and trust the nodes' certificates if they come from these authorities (PEM)
    #[arg(long, env = "TIDEMARK_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// This process's certificate (PEM)
    #[arg(long, env = "TIDEMARK_TLS_CERT", value_name = "FILE", requires_all = ["tls_key", "tls_ca"])]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key (PEM)
    #[arg(long, env = "TIDEMARK_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// The name that the nodes' certificates must have [default: the host of each address]
    #[arg(long, env = "TIDEMARK_TLS_SERVER_NAME", value_name = "NAME", requires = "tls_ca")]
    tls_server_name: Option<String>,
    // Spares the set-up of certificates and tokens, and about 6% of the payments for each core. Off
    // since anyone on the network could then read tokens, or read or drop any store. Turn it on
    // only if the network keeps others out. See journal/access.md.
    /// Trust the network beyond loopback: send the token without TLS, and as a node, listen without
    /// TLS or without a keyring
    #[arg(long, env = "TIDEMARK_INSECURE")]
    pub insecure: bool,
}

impl CredentialArgs {
    /// Fails if a file cannot be used.
    pub fn credentials(&self) -> anyhow::Result<Credentials> {
        let token = tidemark_input::variable(TOKEN_VARIABLE);
        let token = token.map(|text| text.parse()).transpose().context(TOKEN_VARIABLE)?;
        let (identity, server_name) = (self.identity(), self.tls_server_name.clone());
        let tls = self.tls_ca.clone().map(|ca| ClientTls { ca, identity, server_name });
        let (token_file, insecure) = (self.token_file.clone(), self.insecure);
        let credentials = Credentials { token_file, token, tls, insecure };
        credentials.check()?;
        Ok(credentials)
    }

    pub fn has_tls(&self) -> bool {
        self.tls_ca.is_some()
    }

    pub fn identity(&self) -> Option<Identity> {
        Some(Identity { cert: self.tls_cert.clone()?, key: self.tls_key.clone()? })
    }
}
