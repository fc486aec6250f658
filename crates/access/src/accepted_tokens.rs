//! The tokens that a node accepts.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidemark_protocol::Name;

use crate::token_secret::Digest;
use crate::{Error, Grant, Jobs, Right, Token};

/// Tokens by name, each with its grant. It holds only their digests, so it is no secret. Its text
/// is TOML, with a table for each token.
#[derive(Clone, Debug, Default)]
pub struct Keyring(BTreeMap<Name, Entry>);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    job: Jobs,
    right: Right,
    sha256: Digest,
}

impl Entry {
    fn grant(&self) -> Grant {
        Grant { jobs: self.job.clone(), right: self.right }
    }
}

impl Keyring {
    /// Accepts `token` from now on.
    pub fn add(&mut self, name: Name, grant: Grant, token: &Token) -> Result<(), Error> {
        let sha256 = Digest::of(token.reveal().as_bytes());
        self.insert(name, Entry { job: grant.jobs, right: grant.right, sha256 })
    }

    fn insert(&mut self, name: Name, entry: Entry) -> Result<(), Error> {
        if self.0.contains_key(&name) {
            return Err(Error(format!("there is a token named {name} already")));
        }
        if let Some((twin, _)) = self.find(&entry.sha256) {
            return Err(Error(format!("{twin} and {name} are the same token")));
        }
        if entry.right == Right::Node && entry.job != Jobs::All {
            return Err(Error(format!("{name} has the right `node`, which is for all jobs")));
        }
        self.0.insert(name, entry);
        Ok(())
    }

    /// Forgets a token, and says whether there was one of that name.
    pub fn remove(&mut self, name: &Name) -> bool {
        self.0.remove(name).is_some()
    }

    /// Each token's name and grant.
    pub fn grants(&self) -> impl ExactSizeIterator<Item = (&Name, Grant)> {
        self.0.iter().map(|(name, entry)| (name, entry.grant()))
    }

    /// Those of its tokens that `other` lacks, or has with another secret or grant.
    pub(crate) fn grants_beyond(&self, other: &Self) -> impl Iterator<Item = (&Name, Grant)> {
        self.grants().filter(|(name, grant)| {
            other.find(&self.0[*name].sha256) != Some((name, grant.clone()))
        })
    }

    /// Compares with every entry, to prevent a timing attack.
    pub(crate) fn find(&self, digest: &Digest) -> Option<(&Name, Grant)> {
        let matches = self.0.iter().filter(|(_, entry)| entry.sha256 == *digest);
        matches.fold(None, |_, (name, entry)| Some((name, entry.grant())))
    }
}

impl FromStr for Keyring {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        // The parser's own report quotes the line, where someone may have pasted a token.
        let entries: BTreeMap<Name, Entry> = toml::from_str(text).map_err(|error| {
            let before = text.bytes().take(error.span().map_or(0, |span| span.start));
            let line = 1 + before.filter(|&byte| byte == b'\n').count();
            Error(format!(
                "line {line}: a token is a [NAME] with `job` (a name or \"*\"), `right` (read, write, \
                 admin, monitor or node) and `sha256` (64 hexadecimal digits), and nothing else"
            ))
        })?;
        let mut keyring = Self::default();
        entries.into_iter().try_for_each(|(name, entry)| keyring.insert(name, entry))?;
        Ok(keyring)
    }
}

impl fmt::Display for Keyring {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&toml::to_string(&self.0).map_err(|_| fmt::Error)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ABC: &str = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";

    fn entry(name: &str, job: &str, right: &str, sha256: &str) -> String {
        format!("[{name}]\njob = \"{job}\"\nright = \"{right}\"\nsha256 = \"{sha256}\"\n")
    }

    #[test]
    fn a_keyring_written_by_hand_knows_its_token_and_no_other() {
        let text = entry("workers", "fraud", "write", ABC);
        let keyring: Keyring = text.parse().unwrap();
        let grant = Grant { jobs: "fraud".parse().unwrap(), right: Right::Write };
        assert_eq!(keyring.find(&Digest::of(b"abc")).map(|(_, grant)| grant), Some(grant));
        assert!(keyring.find(&Digest::of(b"abd")).is_none());
        assert!(keyring.find(&Digest::of(ABC.as_bytes())).is_none());
        assert_eq!(keyring.to_string(), text);
    }

    #[test]
    fn a_bad_keyring_is_refused_without_quoting_it() {
        for text in [
            "s3cret".to_owned(),
            entry("a", "*", "read", "s3cret"),
            entry("a", "*", "s3cret", ABC),
            entry("a", "../s3cret", "read", ABC),
            entry("a", "*", "read", ABC) + "token = \"s3cret\"",
            entry("a", "fraud", "node", ABC),
            entry("a", "*", "read", ABC) + &entry("b", "*", "admin", ABC),
        ] {
            let error = text.parse::<Keyring>().unwrap_err().to_string();
            assert!(!error.contains("s3cret"), "{error}");
        }
    }
}
