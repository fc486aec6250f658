//! The one object that says where every task lives.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
pub(crate) use tidemark_bundle::MAX_SLOTS;
use tidemark_bundle::{Source, slot_of};
use tidemark_protocol::{Format, TaskId, wire};

use crate::format::{Corrupt, UNKNOWN_FORMAT, decode, encode_in};
use crate::lease::MemberId;
use crate::{Role, Term, packed_slots};

pub(crate) const PATH: &str = "cluster/placement";

/// The default, version 0, stands for a cluster that has no placement yet.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct Placement {
    #[prost(uint64, tag = "1")]
    pub version: u64,
    /// Random, so that no two writes are alike.
    #[prost(fixed64, tag = "2")]
    pub nonce: u64,
    /// The version of the last departure. No id born before it is admitted, so none comes back.
    #[prost(uint64, tag = "3")]
    pub admits_from: u64,
    /// The members, most senior first. Slots name them by their index here.
    #[prost(message, repeated, tag = "4")]
    pub members: Vec<MemberEntry>,
    #[prost(message, repeated, tag = "5")]
    pub slots: Vec<Slot>,
    /// The cluster's id, drawn by its founder. 0 after a reset, and from versions that had no ids.
    #[prost(fixed64, tag = "6")]
    pub cluster: u64,
    /// See [`Placement::format`]. Format 1 has no such field.
    #[prost(uint32, tag = "7")]
    pub format_number: u32,
    // Tag 8 is retired.
    /// The nodes that slots are reserved for.
    #[prost(message, repeated, tag = "9")]
    pub absences: Vec<Absence>,
    /// Stands for `slots` in storage, from format 2 on. Always empty in memory.
    #[prost(bytes = "bytes", tag = "10")]
    pub packed_slots: Bytes,
    /// The earlier primaries whose bundles the present ones may need.
    #[prost(message, repeated, tag = "12")]
    pub sources: Vec<Source>,
    /// See [`Roster::is_migrated`](tidemark_bundle::Roster::is_migrated).
    #[prost(bool, tag = "13")]
    pub is_migrated: bool,
    /// Stands for `sources` in storage. Always empty in memory.
    #[prost(bytes = "bytes", tag = "14")]
    pub packed_sources: Bytes,
    /// Its entry in the `placement_log`, which counts from 1. 0 after a reset.
    #[prost(uint64, tag = "15")]
    pub serial: u64,
    /// The nonce of the placement from which it was planned.
    #[prost(fixed64, tag = "16")]
    pub follows: u64,
}

/// A node that has left, or is about to, and is expected back.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct Absence {
    /// The random part of the id that its member had.
    #[prost(fixed64, tag = "1")]
    pub id: u64,
    #[prost(string, tag = "2")]
    pub address: String,
    #[prost(string, tag = "3")]
    pub zone: String,
    /// For how much longer its slots are reserved.
    #[prost(uint64, tag = "4")]
    pub left_ms: u64,
    /// No other member of its zone was left.
    #[prost(bool, tag = "5")]
    pub lost_with_its_zone: bool,
    /// It has said that it restarts.
    #[prost(bool, tag = "6")]
    pub is_planned: bool,
    /// Its slots get other standbys meanwhile.
    #[prost(bool, tag = "7")]
    pub is_replaced: bool,
}

/// A slot's second replica is on the disk of an absent node.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct Reservation {
    /// An [`Absence::id`].
    #[prost(fixed64, tag = "1")]
    pub absence: u64,
    /// That node was the primary, and is to be again.
    #[prost(bool, tag = "2")]
    pub as_primary: bool,
    /// The slot has another standby meanwhile.
    #[prost(bool, tag = "3")]
    pub is_replaced: bool,
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct MemberEntry {
    #[prost(message, required, tag = "1")]
    pub id: MemberId,
    #[prost(string, tag = "2")]
    pub address: String,
    /// Kept here too, so that the lease can be waited out even if its object is lost.
    #[prost(uint64, tag = "3")]
    pub lease_ms: u64,
    #[prost(bool, tag = "4")]
    pub draining: bool,
    /// Empty if it has none.
    #[prost(string, tag = "5")]
    pub zone: String,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct Slot {
    #[prost(uint32, tag = "1")]
    pub primary: u32,
    /// The version in which the primary's term began.
    #[prost(uint64, tag = "2")]
    pub since: u64,
    #[prost(uint32, optional, tag = "3")]
    pub standby: Option<u32>,
    /// The load when the term began. It is used until the primary has measured its own.
    #[prost(uint64, tag = "4")]
    pub load: u64,
    #[prost(message, optional, tag = "5")]
    pub moving: Option<Move>,
    /// As `load`, for its size.
    #[prost(uint64, tag = "6")]
    pub size: u64,
    // Tag 7 is retired: earlier versions name the node that last lost a replica.
    #[prost(message, optional, tag = "8")]
    pub reserved: Option<Reservation>,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct Move {
    #[prost(uint32, tag = "1")]
    pub to: u32,
    #[prost(enumeration = "Phase", tag = "2")]
    pub phase: i32,
    /// The version in which the phase began.
    #[prost(uint64, tag = "3")]
    pub since: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub(crate) enum Phase {
    /// The target warms up, to become the primary.
    WarmingPrimary = 0,
    /// The target warms up, to become the standby.
    WarmingStandby = 1,
    /// The primary's term is over. The target's begins once the primary reports that it has caught up.
    Releasing = 2,
}

impl Move {
    pub fn new(to: u32, phase: Phase, since: u64) -> Self {
        Self { to, phase: phase as i32, since }
    }
}

impl Absence {
    /// Whether its node has said that it restarts, and is not overdue.
    pub fn is_restart(&self) -> bool {
        self.is_planned && self.left_ms > 0
    }
}

impl MemberEntry {
    pub fn lease(&self) -> Duration {
        Duration::from_millis(self.lease_ms)
    }
}

impl Slot {
    /// The primary, and the standby if there is one.
    pub fn replicas(&self) -> impl Iterator<Item = u32> + use<> {
        [self.primary].into_iter().chain(self.standby)
    }

    /// The reservation, if the slot makes do with one replica until that node is back.
    pub fn awaited(&self) -> Option<Reservation> {
        self.reserved.filter(|reservation| !reservation.is_replaced)
    }

    /// Who is the standby once `to` has become the primary. A node that returns displaces its replacement.
    pub fn standby_after_move_to(&self, to: u32) -> Option<u32> {
        if self.standby == Some(to) || self.reserved.is_some() {
            Some(self.primary)
        } else {
            self.standby
        }
    }

    pub fn target(&self) -> Option<u32> {
        self.moving.map(|moving| moving.to)
    }

    /// The target, until it is warm.
    pub fn warming_target(&self) -> Option<u32> {
        self.target().filter(|_| self.release().is_none())
    }

    pub fn release(&self) -> Option<Move> {
        self.moving.filter(|moving| moving.phase() == Phase::Releasing)
    }

    pub fn role(&self, member: u32) -> Role {
        if self.primary == member && self.release().is_none() {
            Role::Primary(Term(self.since))
        } else if [Some(self.primary), self.standby, self.target()].contains(&Some(member)) {
            Role::Standby
        } else {
            Role::None
        }
    }
}

impl Placement {
    /// Only the upgrade has a use for one of an earlier format.
    pub fn read(bytes: &[u8]) -> Result<Self, Corrupt> {
        let placement = Self::read_any_format(bytes)?;
        (placement.format() == Format::NEWEST)
            .then_some(placement)
            .ok_or(Corrupt("it has an earlier format"))
    }

    pub fn read_any_format(bytes: &[u8]) -> Result<Self, Corrupt> {
        let mut placement: Self = decode(bytes)?;
        let packed = std::mem::take(&mut placement.packed_slots);
        if !packed.is_empty() {
            placement.slots = packed_slots::unpack(&packed, placement.members.len() as u32)?;
        }
        let packed = std::mem::take(&mut placement.packed_sources);
        if !packed.is_empty() {
            placement.sources = packed_slots::unpack_sources(&packed)?;
        }
        placement.check().map(|()| placement)
    }

    pub fn encode(&self) -> Bytes {
        assert_eq!(self.check(), Ok(()));
        let mut stored = Self { format_number: Format::NEWEST.number(), ..self.clone() };
        let slots = std::mem::take(&mut stored.slots);
        stored.packed_slots = packed_slots::pack(slots, self.members.len() as u32);
        stored.packed_sources = packed_slots::pack_sources(std::mem::take(&mut stored.sources));
        encode_in(Format::NEWEST, &stored)
    }

    pub fn next_serial(&self) -> u64 {
        self.serial.saturating_add(1)
    }

    /// In which it was stored.
    pub fn format(&self) -> Format {
        Format::new(self.format_number)
    }

    pub fn check(&self) -> Result<(), Corrupt> {
        if self.format() > Format::NEWEST {
            return Err(UNKNOWN_FORMAT);
        }
        // It would refuse every new id, and nodes would draw one after another without a pause.
        if self.admits_from > self.version {
            return Err(Corrupt("it admits members only from a later version"));
        }
        let mut ids = BTreeSet::new();
        if self.slots.len() > MAX_SLOTS || !self.members.iter().all(|member| ids.insert(member.id))
        {
            return Err(Corrupt("it has too many slots, or a member twice"));
        }
        let listed = |member: u32| (member as usize) < self.members.len();
        let is_valid = |slot: &Slot| {
            [Some(slot.primary), slot.standby, slot.target()].into_iter().flatten().all(listed)
                && slot.standby != Some(slot.primary)
                && slot.moving.is_none_or(|moving| Phase::is_valid(moving.phase))
        };
        match !self.slots.is_empty() && self.slots.iter().all(is_valid) {
            true => Ok(()),
            false => Err(Corrupt("its slots do not agree with its members")),
        }
    }

    /// A job's tasks take consecutive slots.
    pub fn slot_number(&self, task: &TaskId) -> Option<u32> {
        slot_of(task, self.slots.len())
    }

    pub fn slot(&self, task: &TaskId) -> Option<&Slot> {
        self.slot_number(task).map(|number| &self.slots[number as usize])
    }

    pub fn index_of(&self, id: MemberId) -> Option<u32> {
        self.members.iter().position(|member| member.id == id).map(|member| member as u32)
    }

    pub fn address(&self, member: u32) -> &str {
        &self.members[member as usize].address
    }

    /// The absences of the nodes that have left, and whose slots wait for them without a standby.
    pub fn absent_nodes(&self) -> Vec<wire::AbsentNode> {
        let is_away =
            |it: &&Absence| self.members.iter().all(|member| member.address != it.address);
        let describe = |absence: &Absence| wire::AbsentNode {
            address: absence.address.clone(),
            zone: absence.zone.clone(),
            awaited_ms: absence.left_ms,
        };
        self.absences.iter().filter(|it| !it.is_replaced).filter(is_away).map(describe).collect()
    }

    /// Whether a member that drains must stay. Other primaries decide when its standbys are replaced, so
    /// once it `has_timed_out` it can only stop waiting for that.
    pub fn needs(&self, member: u32, has_timed_out: bool) -> bool {
        let id = self.members[member as usize].id.random;
        let stays = |(other, entry): (u32, &MemberEntry)| other != member && !entry.draining;
        let is_reserved = |slot: &Slot| slot.reserved.is_some_and(|it| it.absence == id);
        let needs = |slot: &Slot| match has_timed_out || is_reserved(slot) {
            true => slot.primary == member,
            false => slot.role(member) != Role::None,
        };
        self.slots.iter().any(needs) && (0..).zip(&self.members).any(stays)
    }

    /// Whether `id` is not in the placement and can never be admitted.
    pub fn is_barred(&self, id: MemberId) -> bool {
        id.born < self.admits_from && self.index_of(id).is_none()
    }

    /// The slots whose primary is `member`, those being released included, with their numbers.
    pub fn primary_slots(&self, member: u32) -> impl Iterator<Item = (u32, &Slot)> {
        (0..).zip(&self.slots).filter(move |(_, slot)| slot.primary == member)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_nodes_with_all_slots_can_be_founded_anew_twice_in_a_row() {
        let id =
            |number: u64| MemberId { born: 1, random: number.wrapping_mul(0x9e37_79b9_7f4a_7c15) };
        let member = |number| MemberEntry { id: id(number), ..MemberEntry::default() };
        let slot = |number| Slot { primary: number % 1000, ..Slot::default() };
        let mut placement = Placement {
            format_number: Format::NEWEST.number(),
            members: (0..1000).map(member).collect(),
            slots: (0..MAX_SLOTS as u32).map(slot).collect(),
            ..Placement::default()
        };
        let source = |number| crate::sources::source_of_all(id(number).into(), &placement);
        placement.sources = (1000..3000).map(source).collect();
        let bytes = placement.encode();
        assert!(bytes.len() < 256 << 10, "{} bytes", bytes.len());
        assert!(Placement::read(&bytes) == Ok(placement));
    }

    #[test]
    fn a_placement_that_no_planner_could_have_written_is_corrupt() {
        let (member, slot) = (MemberEntry::default(), Slot::default());
        let good =
            Placement { members: vec![member.clone()], slots: vec![slot], ..Default::default() };
        assert_eq!(good.check(), Ok(()));
        for bad in [
            Placement { admits_from: good.version + 1, ..good.clone() },
            Placement { members: vec![member; 2], ..good.clone() },
            Placement { slots: vec![slot; MAX_SLOTS + 1], ..good.clone() },
        ] {
            assert!(bad.check().is_err());
        }
    }
}
