//! The client's side: its token and TLS settings, and connecting with them.

use std::fmt::Display;
use std::io;
use std::path::PathBuf;

use parking_lot::Mutex;
use tidemark_input::{parse_path, parse_switch, variable};
use tokio::net::{TcpStream, lookup_host};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;

use crate::duplex::buffered;
use crate::file_contents::FileContents;
use crate::reloading::Reloading;
use crate::{ClientTls, Error, Identity, Socket, Token};

/// A client's token and TLS settings. The default has neither.
///
/// The files are read again for each new connection, so they can be replaced at any time.
#[derive(Clone, Debug, Default)]
pub struct Credentials {
    /// A file that holds the token.
    pub token_file: Option<PathBuf>,
    /// The token, if there is no such file.
    pub token: Option<Token>,
    /// Whether and how to use TLS.
    pub tls: Option<ClientTls>,
    /// Sends the token without TLS to addresses other than loopback, where anyone on the network
    /// can read it. Otherwise such a call is denied before it connects.
    pub insecure: bool,
}

impl Credentials {
    /// From the variables that the `tidemark` command reads too: `TIDEMARK_TOKEN_FILE` or
    /// `TIDEMARK_TOKEN`, `TIDEMARK_TLS_CA`, `TIDEMARK_TLS_CERT` with `TIDEMARK_TLS_KEY`,
    /// `TIDEMARK_TLS_SERVER_NAME`, and `TIDEMARK_INSECURE`. Fails if a file cannot be used.
    pub fn from_env() -> Result<Self, Error> {
        let path = |name| setting(name, parse_path);
        let ca = path("TLS_CA")?;
        let identity = match (path("TLS_CERT")?, path("TLS_KEY")?, &ca) {
            (Some(cert), Some(key), Some(_)) => Some(Identity { cert, key }),
            (None, None, _) => None,
            _ => return Err(Error("give TIDEMARK_TLS_CERT, _KEY and _CA together".into())),
        };
        let server_name = variable("TIDEMARK_TLS_SERVER_NAME");
        let credentials = Self {
            token_file: path("TOKEN_FILE")?,
            token: setting("TOKEN", str::parse)?,
            tls: ca.map(|ca| ClientTls { ca, identity, server_name }),
            insecure: setting("INSECURE", parse_switch)?.unwrap_or(false),
        };
        credentials.check().map(|()| credentials)
    }

    /// Reads the files once, to report a bad one before anything is sent.
    pub fn check(&self) -> Result<(), Error> {
        self.prepare(&FileContents::read(self.paths())).map(drop)
    }

    /// The token as it is now.
    pub fn current_token(&self) -> Result<Option<Token>, Error> {
        self.token_in(&FileContents::read(self.token_file.iter().cloned().collect()))
    }

    /// Watches a node's token and authorities, if it has any. Its certificate is watched as a server's.
    pub(crate) fn watch(mut self) -> Result<Option<Reloading<()>>, Error> {
        self.tls = self.tls.map(|tls| ClientTls { identity: None, ..tls });
        let paths = self.paths();
        let watch = |paths| Reloading::new(paths, move |files| self.prepare(files).map(drop));
        (!paths.is_empty()).then(|| watch(paths)).transpose()
    }

    fn paths(&self) -> Vec<PathBuf> {
        self.tls.iter().flat_map(ClientTls::paths).chain(self.token_file.clone()).collect()
    }

    fn token_in(&self, files: &FileContents) -> Result<Option<Token>, Error> {
        let Some(path) = &self.token_file else { return Ok(self.token.clone()) };
        files.parse(path, str::parse::<Token>).map(Some)
    }

    fn prepare(&self, files: &FileContents) -> Result<Prepared, Error> {
        let connector = self.tls.as_ref().map(|tls| tls.connector(files)).transpose()?;
        Ok(Prepared { token: self.token_in(files)?, connector })
    }
}

/// The variable `TIDEMARK_{name}`. An error names it.
fn setting<T, E: Display>(name: &str, parse: fn(&str) -> Result<T, E>) -> Result<Option<T>, Error> {
    let name = format!("TIDEMARK_{name}");
    let parsed = variable(&name).map(|text| parse(&text)).transpose();
    parsed.map_err(|why| Error(format!("{name}: {why}")))
}

#[derive(Clone)]
struct Prepared {
    token: Option<Token>,
    connector: Option<TlsConnector>,
}

/// The protocol that a TLS handshake announces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Alpn {
    /// `h2`.
    Http2,
    /// The first bytes will tell.
    None,
}

/// Why there is no connection.
#[derive(Debug, thiserror::Error)]
pub enum DialError {
    /// Nothing was sent, and trying again cannot help.
    #[error(
        "refusing to send the token unencrypted to an address that is not loopback: give --tls-ca \
         (TIDEMARK_TLS_CA) to use TLS, or --insecure (TIDEMARK_INSECURE=true) if the network is \
         trusted"
    )]
    Unencrypted,
    /// The lookup, the connection or the handshake failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Connects to nodes with the latest credentials that were valid.
#[derive(Default)]
pub struct Dialer {
    credentials: Credentials,
    last: Mutex<Option<(FileContents, Prepared)>>,
}

impl Dialer {
    /// Reads nothing yet.
    pub fn new(credentials: Credentials) -> Self {
        Self { credentials, last: Mutex::default() }
    }

    /// Whether it uses TLS.
    pub fn has_tls(&self) -> bool {
        self.credentials.tls.is_some()
    }

    /// A connection to `address`, which is `host:port`, and the token to send on it.
    pub async fn dial(
        &self,
        address: &str,
        alpn: Alpn,
    ) -> Result<(Socket, Option<Token>), DialError> {
        let Prepared { token, connector } = self.prepared().await.map_err(io::Error::other)?;
        // Resolved once, so that the addresses that are checked are those that are connected to.
        let targets: Vec<_> = lookup_host(address).await?.collect();
        let is_exposed = token.is_some() && connector.is_none() && !self.credentials.insecure;
        if is_exposed && !targets.iter().all(|it| it.ip().to_canonical().is_loopback()) {
            return Err(DialError::Unencrypted);
        }
        let socket = TcpStream::connect(&targets[..]).await?;
        socket.set_nodelay(true)?;
        let (Some(connector), Some(tls)) = (connector, &self.credentials.tls) else {
            return Ok((Box::new(socket), token));
        };
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        let name = tls.server_name.as_deref().unwrap_or(host.trim_matches(['[', ']']));
        let name = ServerName::try_from(name.to_owned()).map_err(io::Error::other)?;
        let protocols = if alpn == Alpn::Http2 { vec![b"h2".into()] } else { Vec::new() };
        let socket = connector.with_alpn(protocols).connect(name, buffered(socket)).await;
        let socket = socket.map_err(|error| io::Error::other(format!("TLS failed: {error}")))?;
        Ok((Box::new(socket), token))
    }

    /// Whether the next connection would send another token than `sent`.
    pub async fn has_replaced(&self, sent: Option<&Token>) -> bool {
        let differs =
            |now: Prepared| now.token.as_ref().map(Token::reveal) != sent.map(Token::reveal);
        self.prepared().await.is_ok_and(differs)
    }

    async fn prepared(&self) -> Result<Prepared, Error> {
        let paths = self.credentials.paths();
        let files = if paths.is_empty() {
            FileContents::read(paths)
        } else {
            FileContents::fetch(paths).await
        };
        let mut last = self.last.lock();
        let prepared = match (&*last, &files) {
            (Some((before, prepared)), now) if before == now => return Ok(prepared.clone()),
            (None, _) => self.credentials.prepare(&files)?,
            // A certificate and its key are seldom replaced in the same instant.
            (Some((_, old)), _) => self.credentials.prepare(&files).unwrap_or_else(|error| {
                tracing::warn!("reload failed; keeping the previous credentials: {error}");
                old.clone()
            }),
        };
        *last = Some((files, prepared.clone()));
        Ok(prepared)
    }
}
