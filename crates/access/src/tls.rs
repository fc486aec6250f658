//! TLS 1.3 and 1.2, from PEM files.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tokio_rustls::rustls::crypto::{CryptoProvider, aws_lc_rs};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use tokio_rustls::rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::Error;
use crate::file_contents::FileContents;

/// A certificate and its private key.
#[derive(Clone, Debug)]
pub struct Identity {
    /// The certificate, followed by any intermediate ones.
    pub cert: PathBuf,
    /// The key.
    pub key: PathBuf,
}

/// A caller's side of TLS.
#[derive(Clone, Debug)]
pub struct ClientTls {
    /// The authorities whose certificates a node may show. No others are trusted.
    pub ca: PathBuf,
    /// For nodes that ask for a client certificate.
    pub identity: Option<Identity>,
    /// The name that every node's certificate must have, if not the host of its address.
    pub server_name: Option<String>,
}

/// A node's side of TLS.
#[derive(Clone, Debug)]
pub struct ServerTls {
    /// What the node shows.
    pub identity: Identity,
    /// If set, a caller must show a certificate of one of these authorities.
    pub client_ca: Option<PathBuf>,
}

impl Identity {
    fn paths(&self) -> [PathBuf; 2] {
        [self.cert.clone(), self.key.clone()]
    }

    fn resolver(&self, files: &FileContents) -> Result<Arc<SingleCertAndKey>, Error> {
        let chain = files.parse(&self.cert, certificates)?;
        let certified = files.parse(&self.key, |text| {
            let key = PrivateKeyDer::from_pem_slice(&unindented(text))
                .map_err(|_| "it holds no PEM private key, or one that is encrypted")?;
            CertifiedKey::from_der(chain, key, &provider())
                .map_err(|error| format!("it does not go with {}: {error}", self.cert.display()))
        })?;
        Ok(Arc::new(certified.into()))
    }
}

impl ClientTls {
    /// Trusts `ca`, and shows no certificate.
    pub fn new(ca: impl Into<PathBuf>) -> Self {
        Self { ca: ca.into(), identity: None, server_name: None }
    }

    pub(crate) fn paths(&self) -> impl Iterator<Item = PathBuf> {
        self.identity.iter().flat_map(Identity::paths).chain([self.ca.clone()])
    }

    pub(crate) fn connector(&self, files: &FileContents) -> Result<TlsConnector, Error> {
        if let Some(name) =
            self.server_name.as_deref().filter(|&it| ServerName::try_from(it).is_err())
        {
            return Err(Error(format!(
                "the TLS server name {name:?} is not a host's name or an IP address"
            )));
        }
        let builder = ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .map_err(|error| Error(error.to_string()))?
            .with_root_certificates(authorities(files, &self.ca)?);
        let config = match &self.identity {
            Some(identity) => builder.with_client_cert_resolver(identity.resolver(files)?),
            None => builder.with_no_client_auth(),
        };
        Ok(Arc::new(config).into())
    }
}

impl ServerTls {
    pub(crate) fn paths(&self) -> Vec<PathBuf> {
        self.identity.paths().into_iter().chain(self.client_ca.clone()).collect()
    }

    pub(crate) fn acceptor(&self, files: &FileContents) -> Result<TlsAcceptor, Error> {
        let verifier = match &self.client_ca {
            Some(ca) => {
                WebPkiClientVerifier::builder_with_provider(authorities(files, ca)?, provider())
                    .build()
                    .map_err(|error| Error(format!("cannot use {}: {error}", ca.display())))?
            }
            None => WebPkiClientVerifier::no_client_auth(),
        };
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .map_err(|error| Error(error.to_string()))?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(self.identity.resolver(files)?);
        // Neither side checks the certificates of a session that is resumed, and they may have expired.
        (config.session_storage, config.send_tls13_tickets) =
            (Arc::new(NoServerSessionStorage {}), 0);
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        Ok(Arc::new(config).into())
    }
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

/// PEM that was pasted from YAML or a web page has white space around its lines.
fn unindented(pem: &str) -> Vec<u8> {
    pem.lines().flat_map(|line| [line.trim(), "\n"]).collect::<String>().into()
}

fn certificates(text: &str) -> Result<Vec<CertificateDer<'static>>, &'static str> {
    let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&unindented(text)).collect();
    all.ok().filter(|all| !all.is_empty()).ok_or("it holds no PEM certificate, or half of one")
}

fn authorities(files: &FileContents, path: &Path) -> Result<Arc<RootCertStore>, Error> {
    files.parse(path, |text| {
        let mut roots = RootCertStore::empty();
        for certificate in certificates(text)? {
            roots.add(certificate).map_err(|error| error.to_string())?;
        }
        Ok::<_, String>(Arc::new(roots))
    })
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio_rustls::rustls::HandshakeKind;

    use super::*;

    #[tokio::test]
    async fn every_connection_has_its_certificates_checked() {
        let (dir, made) = (
            tempfile::tempdir().unwrap(),
            rcgen::generate_simple_self_signed(["n".into()]).unwrap(),
        );
        let identity = Identity { cert: dir.path().join("cert"), key: dir.path().join("key") };
        std::fs::write(&identity.cert, made.cert.pem()).unwrap();
        std::fs::write(&identity.key, made.signing_key.serialize_pem()).unwrap();
        let files = FileContents::read(identity.paths().into());
        let connector = ClientTls::new(&identity.cert).connector(&files).unwrap();
        let acceptor = ServerTls { identity, client_ca: None }.acceptor(&files).unwrap();
        for _ in 0..2 {
            let (near, far) = tokio::io::duplex(1 << 16);
            let connect = connector.connect("n".try_into().unwrap(), near);
            let (mut client, mut server) = tokio::try_join!(connect, acceptor.accept(far)).unwrap();
            // A ticket would come with this.
            server.write_u8(1).await.unwrap();
            client.read_u8().await.unwrap();
            assert_eq!(client.get_ref().1.handshake_kind(), Some(HandshakeKind::Full));
        }
    }
}
