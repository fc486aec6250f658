//! Certificates and tokens for a cluster on this machine.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose,
};
use tidemark_access::{ClientTls, Credentials, Grant, Identity, Jobs, Keyring, Right, Token};

/// A folder with `ca.pem`, the nodes' `node.pem` and `node.key`, a caller's `client.pem` and
/// `client.key`, `keyring.toml`, and the two tokens in that: `node.token` and `admin.token`.
#[derive(Clone, Debug)]
pub struct Secrets(PathBuf);

impl Secrets {
    /// Makes what `dir` does not have yet. The certificates are for loopback only.
    pub fn make(dir: impl Into<PathBuf>) -> Result<Self> {
        let secrets = Self(dir.into());
        let make = || {
            DirBuilder::new().recursive(true).mode(0o700).create(&secrets.0)?;
            if !secrets.path("keyring.toml").exists() {
                secrets.renew_certificates()?;
                let mut keyring = Keyring::default();
                for right in [Right::Node, Right::Admin] {
                    let token = Token::generate()?;
                    fs::write(secrets.path(&format!("{right}.token")), token.reveal())?;
                    let grant = Grant { jobs: Jobs::All, right };
                    keyring.add(right.to_string().parse()?, grant, &token)?;
                }
                fs::write(secrets.path("keyring.toml"), keyring.to_string())?;
            }
            anyhow::Ok(())
        };
        make().with_context(|| format!("cannot make secrets in {}", secrets.0.display()))?;
        Ok(secrets)
    }

    /// Replaces the authority and both certificates. The authority's key is not kept.
    pub fn renew_certificates(&self) -> Result<()> {
        let named = |name: &str, hosts: &[&str]| {
            let mut params =
                CertificateParams::new(Vec::from_iter(hosts.iter().map(|&it| it.into())))?;
            params.distinguished_name.push(DnType::CommonName, name);
            params.use_authority_key_identifier_extension = true;
            anyhow::Ok(params)
        };
        let mut authority = named("a Tidemark cluster on one machine", &[])?;
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;
        for (name, hosts) in [("node", &["localhost", "127.0.0.1", "::1"][..]), ("client", &[])] {
            let (Identity { cert, key }, pair) = (self.identity(name), KeyPair::generate()?);
            fs::write(cert, named(name, hosts)?.signed_by(&pair, &authority)?.pem())?;
            fs::write(key, pair.serialize_pem())?;
        }
        Ok(fs::write(self.path("ca.pem"), authority.pem())?)
    }

    /// One of the files.
    pub fn path(&self, name: &str) -> PathBuf {
        self.0.join(name)
    }

    fn identity(&self, name: &str) -> Identity {
        Identity { cert: self.path(&format!("{name}.pem")), key: self.path(&format!("{name}.key")) }
    }

    /// Those of an administrator of all jobs.
    pub fn credentials(&self) -> Credentials {
        let identity = Some(self.identity("client"));
        let tls = Some(ClientTls { identity, ..ClientTls::new(self.path("ca.pem")) });
        Credentials { token_file: Some(self.path("admin.token")), tls, ..Credentials::default() }
    }

    pub(crate) fn node_args(&self) -> [String; 5] {
        [
            ("keyring", "keyring.toml"),
            ("token-file", "node.token"),
            ("tls-ca", "ca.pem"),
            ("tls-cert", "node.pem"),
            ("tls-key", "node.key"),
        ]
        .map(|(flag, file)| format!("--{flag}={}", self.path(file).display()))
    }
}

/// The environment variables from which [`Credentials::from_env`] makes these.
pub fn variables(credentials: &Credentials) -> Vec<(String, String)> {
    let Credentials { token_file, token, tls, insecure } = credentials;
    let text = |path: &Path| path.display().to_string();
    let identity = tls.as_ref().and_then(|tls| tls.identity.as_ref());
    let all = [
        ("TOKEN_FILE", token_file.as_deref().map(text)),
        ("TOKEN", token.as_ref().map(|token| token.reveal().into())),
        ("TLS_CA", tls.as_ref().map(|tls| text(&tls.ca))),
        ("TLS_CERT", identity.map(|identity| text(&identity.cert))),
        ("TLS_KEY", identity.map(|identity| text(&identity.key))),
        ("TLS_SERVER_NAME", tls.as_ref().and_then(|tls| tls.server_name.clone())),
        ("INSECURE", insecure.then(|| "true".into())),
    ];
    all.into_iter().filter_map(|(name, value)| Some((format!("TIDEMARK_{name}"), value?))).collect()
}
