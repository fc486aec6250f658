//! Which manifests a manifest descends from, as in PostgreSQL's timeline history.
//!
//! Counters cannot tell that: once a lost manifest is given up, versions and flush ids
//! are used again for other contents. But one claim's versions form a line, so a claim and a
//! version name one manifest for ever.

use tidemark_protocol::Generation;

/// A replica that has missed more claims than this starts cold.
const MAX_CLAIMS: usize = 8;

/// The last claims that led to a manifest, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lineage(Vec<Claim>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, prost::Message)]
pub struct Claim {
    /// Random.
    #[prost(fixed64, tag = 1)]
    id: u64,
    /// The version of the manifest that made the claim.
    #[prost(uint64, tag = 2)]
    first_version: u64,
}

impl Lineage {
    /// A manifest from before lineages were stored has only its generation to tell its claim by.
    pub fn parse(claims: Vec<Claim>, generation: Generation) -> Self {
        let only = Claim { id: generation.0, first_version: 0 };
        let kept = &claims[claims.len().saturating_sub(MAX_CLAIMS)..];
        Self(if kept.is_empty() { vec![only] } else { kept.into() })
    }

    pub fn into_claims(self) -> Vec<Claim> {
        self.0
    }

    /// With one more claim.
    pub fn claimed(&self, id: u64, first_version: u64) -> Self {
        let kept = &self.0[self.0.len().saturating_sub(MAX_CLAIMS - 1)..];
        Self([kept, &[Claim { id, first_version }]].concat())
    }

    /// Whether this lineage, up to `version`, has the manifest of lineage `other` at
    /// `other_version`.
    pub fn contains(&self, version: u64, other: &Self, other_version: u64) -> bool {
        let is_others = |claim: &Claim| other.0.last().is_some_and(|last| last.id == claim.id);
        self.0.iter().rposition(is_others).is_some_and(|index| match self.0.get(index + 1) {
            Some(next) => other_version < next.first_version,
            None => other_version <= version,
        })
    }

    /// Whether it has the last claim of `other`.
    pub fn descends_from(&self, other: &Self) -> bool {
        self.contains(u64::MAX, other, 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_of_a_restored_manifest_has_only_the_versions_up_to_that_one() {
        let first = Lineage::default().claimed(1, 0);
        let (second, restored) = (first.claimed(2, 10), first.claimed(3, 5));
        assert!(first.contains(7, &first, 7) && !first.contains(7, &first, 8));
        assert!(second.contains(10, &first, 9) && restored.contains(99, &first, 4));
        assert!(!restored.contains(99, &first, 5) && !restored.contains(99, &second, 10));
        assert!(!first.contains(99, &second, 10));
    }

    #[test]
    fn only_the_last_claims_are_kept() {
        let first = Lineage::default().claimed(0, 0);
        let after = |count| (1..=count).fold(first.clone(), |last, id| last.claimed(id, id));
        let count = MAX_CLAIMS as u64;
        assert!(after(count - 1).contains(count, &first, 0));
        assert!(!after(count).contains(count, &first, 0));
    }
}
