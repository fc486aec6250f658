//! What the auth gives a caller whom it has let in.

use tidemark_protocol::Name;
use tokio::sync::watch;

use crate::token::Digest;
use crate::{Grant, Keyring, Right};

/// What a caller who was let in may do.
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
    pub(crate) const FOR_ANYONE: Self = Self(None);

    /// For the token with this digest, if the keyring has it.
    pub(crate) fn find(digest: Digest, keyring: watch::Receiver<Keyring>) -> Option<Self> {
        let found = keyring.borrow().find(&digest).map(|(name, grant)| (name.clone(), grant));
        let (name, grant) = found?;
        Some(Self(Some(Bearer { name, grant, digest, keyring })))
    }

    /// The token's name in the keyring, which is fit for a log. `None` if nobody needs a token.
    pub fn name(&self) -> Option<&Name> {
        self.0.as_ref().map(|bearer| &bearer.name)
    }

    /// What the token allows. `None` if nobody needs a token, and everything is allowed.
    pub fn grant(&self) -> Option<&Grant> {
        self.0.as_ref().map(|bearer| &bearer.grant)
    }

    /// Whether the caller may see the status and the metrics, which tell of all jobs.
    pub fn may_monitor(&self) -> bool {
        self.grant().is_none_or(|grant| grant.covers_cluster(Right::Monitor))
    }

    /// Whether the caller may speak as a node.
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
