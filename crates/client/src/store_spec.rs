//! What a job declares of a store, or of a family of stores.

use std::time::Duration;

use tidemark_protocol::{Family, Invalid, Name, Prefix, Settings, Tag};

use crate::Error;
use crate::family::{Home, Member};

/// A store to open.
#[derive(Clone, Debug)]
pub struct StoreSpec {
    pub(crate) name: String,
    /// Without its members.
    settings: Settings,
    /// Set if it is a family.
    members: Option<Vec<Self>>,
}

impl StoreSpec {
    /// A store whose rows never expire.
    pub fn new(name: &str) -> Self {
        Self { name: name.into(), settings: Settings::default(), members: None }
    }

    /// Rows expire once stream time is this far past the time at which they were written.
    #[must_use]
    pub fn retention(mut self, retention: Duration) -> Self {
        // Rounded up, since 0 means never.
        let retention_ms = retention.as_nanos().div_ceil(1_000_000).max(1);
        self.settings.retention_ms = retention_ms.try_into().unwrap_or(u64::MAX);
        self
    }

    /// Ranges mostly stay among keys that share this many leading bytes, which makes them cheaper.
    /// If none is declared and keys end in a time or a sequence number, the store finds it out.
    ///
    /// With a prefix, the random workloads that read one entity did 1.0 to 1.8 times the records
    /// for each core. That is for a guessed one: what declaring it adds was not measured. None is
    /// declared by default since only the job knows its keys. Declare it if they vary in length or
    /// do not end in a time, which defeats the guess. See journal/guessed-prefix.md.
    #[must_use]
    pub fn prefix_bytes(self, len: u32) -> Self {
        self.prefix(Prefix::Bytes(len))
    }

    /// As [`StoreSpec::prefix_bytes`], for any kind of prefix.
    #[must_use]
    pub fn prefix(mut self, prefix: Prefix) -> Self {
        self.settings.prefix = prefix;
        self
    }

    /// Makes it a family: stores that share one partition, so that one disk read finds all their
    /// rows of a prefix. It needs a prefix, with which every key of every member must begin. Each member
    /// has its own name and retention.
    ///
    /// A task has a [`Store`](crate::Store) for each member, in place of one for the family. They share a
    /// changelog, which has the family's name, and a stream time. A member is known by its name, so a later
    /// open may add members, leave some out, or list them in another order. The cluster must have format 4.
    ///
    /// ```
    /// # use std::time::Duration;
    /// # use tidemark_client::StoreSpec;
    /// let history = StoreSpec::new("history").retention(Duration::from_secs(86_400));
    /// let cards = StoreSpec::new("cards").prefix_bytes(8).members([history, StoreSpec::new("profile")]);
    /// ```
    #[must_use]
    pub fn members(self, members: impl IntoIterator<Item = Self>) -> Self {
        Self { members: Some(members.into_iter().collect()), ..self }
    }

    /// What its partition is made with.
    pub fn settings(&self) -> Result<Settings, Error> {
        let Some(members) = &self.members else { return Ok(self.settings.clone()) };
        let named = |why: Invalid| Error::Invalid(format!("family {}: {why}", self.name));
        self.family_settings(members).map_err(named)
    }

    fn family_settings(&self, members: &[Self]) -> Result<Settings, Invalid> {
        members.iter().try_for_each(|it| Name::new(&it.name).map(drop))?;
        let prefix = self.settings.prefix;
        let is_plain = |it: &Self| {
            it.members.is_none() && [Prefix::NONE, prefix].contains(&it.settings.prefix)
        };
        let rules = [
            (self.settings.retention_ms == 0, "give the retention to its members"),
            (members.iter().all(is_plain), "a member has no members, and no other prefix"),
        ];
        if let Some((_, rule)) = rules.into_iter().find(|(holds, _)| !holds) {
            return Err(Invalid::new(rule));
        }
        let member = |it: &Self| {
            tidemark_protocol::Member::new(Tag::of_name(&it.name), it.settings.retention_ms)
        };
        Settings::of_family(prefix, Family::new(members.iter().map(member), false)?)
    }

    /// Its member of this `name`.
    pub(crate) fn member(&self, name: &str) -> Result<Member, Error> {
        let member = self.members.iter().flatten().find(|it| it.name == name);
        let unknown = || Error::Invalid(format!("{} has no member {name}", self.name));
        member.map(|it| self.as_member(it)).ok_or_else(unknown)
    }

    fn as_member(&self, member: &Self) -> Member {
        Member { prefix: self.settings.prefix, tag: Tag::of_name(&member.name) }
    }

    /// One for each store or member of a task with these `specs`.
    pub(crate) fn homes<'a>(specs: impl Iterator<Item = &'a Self>) -> Box<[Home]> {
        let mut homes = Vec::new();
        for (partition, spec) in specs.enumerate() {
            let home = |member| Home { partition, member };
            match &spec.members {
                Some(members) => {
                    homes.extend(members.iter().map(|it| home(Some(spec.as_member(it)))))
                }
                None => homes.push(home(None)),
            }
        }
        homes.into()
    }
}
