//! The result of authentication: a token's name and grant, and a signal for its revocation.

use tidemark_protocol::Name;
use tokio::sync::watch;

use crate::token_secret::Digest;
use crate::{Grant, Keyring, Right};

/// An authenticated caller, and what it may do.
#[derive(Clone)]
pub struct Login(Option<Bearer>);

#[derive(Clone)]
struct Bearer {
    name: Name,
    grant: Grant,
    digest: Digest,
    keyring: watch::Receiver<Keyring>,
}

impl Login {
    /// Where nobody needs a token.
    pub(crate) const ANONYMOUS: Self = Self(None);

    /// For the token with this digest, if the keyring has it.
    pub(crate) fn find(digest: Digest, keyring: watch::Receiver<Keyring>) -> Option<Self> {
        let found = keyring.borrow().find(&digest).map(|(name, grant)| (name.clone(), grant));
        let (name, grant) = found?;
        Some(Self(Some(Bearer { name, grant, digest, keyring })))
    }

    /// The token's name in the keyring, which is safe to log. `None` if nobody needs a token.
    pub fn name(&self) -> Option<&Name> {
        self.0.as_ref().map(|bearer| &bearer.name)
    }

    /// What the token allows. `None` if nobody needs a token, and everything is allowed.
    pub fn grant(&self) -> Option<&Grant> {
        self.0.as_ref().map(|bearer| &bearer.grant)
    }

    /// Whether the caller may see the status and the metrics, which cover all jobs.
    pub fn may_monitor(&self) -> bool {
        self.grant().is_none_or(|grant| grant.covers_cluster(Right::Monitor))
    }

    /// Whether the caller may make the calls between nodes.
    pub fn is_node(&self) -> bool {
        self.grant().is_none_or(|grant| grant.covers_cluster(Right::Node))
    }

    /// Completes once the token has left the keyring, or its grant has changed.
    pub async fn revoked(self) {
        if let Some(Bearer { grant, digest, mut keyring, .. }) = self.0 {
            let differs = |now: &Keyring| now.find(&digest).is_none_or(|(_, now)| now != grant);
            drop(keyring.wait_for(differs).await);
        } else {
            std::future::pending().await
        }
    }
}
