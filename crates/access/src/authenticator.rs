//! The node's side: the TLS handshake, and authentication by token.

use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use base64::prelude::{BASE64_STANDARD, Engine};
use tidemark_env::Env;
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;

use crate::audit::{RefusalLog, log_token_changes};
use crate::duplex::buffered;
use crate::file_contents::FileContents;
use crate::movable_stream::MovableStream;
use crate::reloading::Reloading;
use crate::token_secret::Digest;
use crate::{Credentials, Error, Keyring, Login, ServerTls, Socket};

/// How a node authenticates callers. The default accepts anyone, without TLS.
#[derive(Clone, Debug, Default)]
pub struct AuthConfig {
    /// The file of the tokens to accept. Without one, nobody needs a token.
    pub keyring: Option<PathBuf>,
    /// Whether and how to use TLS.
    pub tls: Option<ServerTls>,
    /// What the node shows to other nodes. Its files are only watched here, to report a bad one.
    pub own: Credentials,
}

/// Authenticates callers on a node's ports. Clones share it, and the default accepts anyone.
#[derive(Clone, Default)]
pub struct Authenticator(Arc<Shared>);

#[derive(Default)]
struct Shared {
    keyring: Option<Reloading<Keyring>>,
    acceptor: Option<Reloading<TlsAcceptor>>,
    own: Option<Reloading<()>>,
    refusals: RefusalLog,
    unauthenticated_calls: AtomicU64,
    failed_handshakes: AtomicU64,
}

/// Why authentication failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unauthenticated {
    /// It sent no token.
    #[error("this node needs a token, and was given none")]
    Missing,
    /// Its token is not in the keyring.
    #[error("this node does not know the token")]
    Unknown,
}

impl Authenticator {
    /// Reads the files. [`Authenticator::reload_loop`] follows their changes.
    pub fn load(AuthConfig { keyring, tls, own }: AuthConfig) -> Result<Self, Error> {
        let keyring =
            keyring.map(|path| Reloading::new(vec![path.clone()], move |it| parse(it, &path)));
        let acceptor = tls.map(|tls| Reloading::new(tls.paths(), move |files| tls.acceptor(files)));
        let (keyring, acceptor) = (keyring.transpose()?, acceptor.transpose()?);
        Ok(Self(Arc::new(Shared { keyring, acceptor, own: own.watch()?, ..Shared::default() })))
    }

    /// Reloads the keyring and the certificates when they change, and keeps the audit log, for as long as it is polled.
    pub async fn reload_loop(self, env: Env) -> Infallible {
        let Shared { keyring, acceptor, own, refusals, .. } = &*self.0;
        let (keyring, acceptor, own) = (keyring.as_ref(), acceptor.as_ref(), own.as_ref());
        let reloads = async {
            tokio::join!(biased; reload(&env, keyring), reload(&env, acceptor), reload(&env, own))
        };
        let audit = async {
            if let Some(keyring) = keyring {
                log_token_changes(keyring.value.subscribe()).await;
            }
        };
        tokio::join!(biased; audit, refusals.summary_loop(&env), reloads);
        std::future::pending().await
    }

    pub(crate) fn refusals(&self) -> &RefusalLog {
        &self.0.refusals
    }

    /// Whether connections use TLS.
    pub fn has_tls(&self) -> bool {
        self.0.acceptor.is_some()
    }

    /// Does the TLS handshake, if TLS is on. The caller must set a timeout.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<Socket> {
        if let Some(keyring) = &self.0.keyring {
            Box::pin(keyring.catch_up()).await;
        }
        socket.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket)
            .set_tcp_notsent_lowat(crate::constants::MAX_UNSENT_BYTES)?;
        let socket = MovableStream::new(socket);
        let Some(acceptor) = &self.0.acceptor else { return Ok(Box::new(socket)) };
        Box::pin(acceptor.catch_up()).await;
        let handshake = acceptor.value.borrow().accept(buffered(socket));
        let socket = handshake.await;
        Ok(Box::new(socket.inspect_err(|_| _ = self.0.failed_handshakes.fetch_add(1, Relaxed))?))
    }

    /// Checks the value of an `authorization` header: `Bearer TOKEN`, or from a browser, `Basic`
    /// with the token as the password.
    pub fn check(&self, authorization: Option<&[u8]>) -> Result<Login, Unauthenticated> {
        let Some(keyring) = &self.0.keyring else { return Ok(Login::ANONYMOUS) };
        let find = || {
            let digest = authorization.and_then(digest).ok_or(Unauthenticated::Missing)?;
            Login::find(digest, keyring.value.subscribe()).ok_or(Unauthenticated::Unknown)
        };
        find().inspect_err(|_| _ = self.0.unauthenticated_calls.fetch_add(1, Relaxed))
    }

    /// Counters and gauges, each name ending in its unit.
    pub fn metrics(&self) -> Vec<(&'static str, u64)> {
        let Shared { keyring, acceptor, own, unauthenticated_calls, failed_handshakes, .. } =
            &*self.0;
        let unusable = keyring.iter().map(Reloading::is_unusable);
        let unusable = unusable.chain(acceptor.iter().map(Reloading::is_unusable));
        let unusable = unusable.chain(own.iter().map(Reloading::is_unusable));
        vec![
            ("unauthenticated_calls", unauthenticated_calls.load(Relaxed)),
            ("failed_handshakes", failed_handshakes.load(Relaxed)),
            ("unusable_access_files", unusable.map(u64::from).sum()),
        ]
    }
}

async fn reload<T>(env: &Env, files: Option<&Reloading<T>>) {
    if let Some(files) = files {
        files.reload_loop(env).await;
    }
}

fn parse(files: &FileContents, path: &Path) -> Result<Keyring, Error> {
    files.parse(path, |text| {
        let keyring: Keyring = text.parse()?;
        // Far more likely an accident than a wish to stop every job.
        if keyring.grants().len() == 0 {
            Err(Error("it has no tokens".into()))
        } else {
            Ok(keyring)
        }
    })
}

fn digest(authorization: &[u8]) -> Option<Digest> {
    let (scheme, rest) = str::from_utf8(authorization).ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("basic") {
        let pair = String::from_utf8(BASE64_STANDARD.decode(rest.trim()).ok()?).ok()?;
        return Some(Digest::of(pair.split_once(':')?.1.as_bytes()));
    }
    scheme.eq_ignore_ascii_case("bearer").then(|| Digest::of(rest.trim().as_bytes()))
}
