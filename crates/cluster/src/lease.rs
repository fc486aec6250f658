//! The object that each member renews.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use tidemark_bundle::Author;
use tidemark_protocol::Format;
use tidemark_protocol::wire::Trouble;

pub(crate) const FOLDER: &str = "cluster/leases";

/// A node draws a new id each time it joins. An id is admitted to the placement at most once.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, prost::Message)]
pub(crate) struct MemberId {
    /// The newest placement version that the node had seen when it drew the id.
    #[prost(uint64, tag = "1")]
    pub born: u64,
    #[prost(fixed64, tag = "2")]
    pub random: u64,
}

impl MemberId {
    pub fn path(self) -> String {
        format!("{FOLDER}/{self}")
    }

    pub fn from_path(path: &str) -> Option<Self> {
        let (born, random) = path.rsplit_once('/')?.1.split_once('-')?;
        let id = Self { born: born.parse().ok()?, random: u64::from_str_radix(random, 16).ok()? };
        (id.path() == path).then_some(id)
    }
}

impl From<MemberId> for Author {
    fn from(MemberId { born, random }: MemberId) -> Self {
        Self { born, random }
    }
}

impl From<Author> for MemberId {
    fn from(Author { born, random }: Author) -> Self {
        Self { born, random }
    }
}

impl fmt::Display for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.born, self.random)
    }
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct Lease {
    /// Random, so that no two writes are alike.
    #[prost(fixed64, tag = "1")]
    pub nonce: u64,
    #[prost(string, tag = "2")]
    pub address: String,
    #[prost(uint64, tag = "3")]
    pub duration_ms: u64,
    /// The member acts on no placement older than this. That is how it releases a slot.
    #[prost(uint64, tag = "4")]
    pub acted_on: u64,
    #[prost(bool, tag = "5")]
    pub draining: bool,
    /// The lease has ended for good, revoked by a planner or given up by the member.
    #[prost(bool, tag = "6")]
    pub revoked: bool,
    /// The average load of each slot that is in use and has this member as its primary.
    #[prost(btree_map = "uint32, uint64", tag = "7")]
    pub loads: BTreeMap<u32, u64>,
    /// The slots whose move target is warm, or has been waited for long enough, in order.
    #[prost(uint32, repeated, tag = "8")]
    pub warm: Vec<u32>,
    // Tag 9 is retired: earlier versions list the slots whose load is climbing.
    /// The size of each slot of `loads` that has any.
    #[prost(btree_map = "uint32, uint64", tag = "11")]
    pub sizes: BTreeMap<u32, u64>,
    /// The slots whose tasks are loaded but nearly idle, in order.
    #[prost(uint32, repeated, tag = "12")]
    pub idle: Vec<u32>,
    /// Its storage GETs are rate-limited, as after a cold takeover. A warm-up would starve reads
    /// and compactions.
    #[prost(bool, tag = "13")]
    pub throttled: bool,
    /// The cluster id in the placement that the member last read. A lease that was copied from
    /// another bucket cannot have this bucket's.
    #[prost(fixed64, tag = "14")]
    pub cluster: u64,
    /// The same proof for a cluster that has no id yet: the member that this one has seen in this
    /// bucket, and expects to found it.
    #[prost(message, optional, tag = "15")]
    pub founder: Option<MemberId>,
    /// See [`Host::pending_loads`](crate::Host::pending_loads).
    #[prost(uint64, tag = "16")]
    pub pending_loads: u64,
    /// It has no memory for more replicas, so nothing is moved to it without need.
    #[prost(bool, tag = "17")]
    pub full: bool,
    /// Its slots with a task that it has no memory for, in order.
    #[prost(uint32, repeated, tag = "18")]
    pub refused: Vec<u32>,
    /// See [`Lease::newest_format`].
    #[prost(uint32, tag = "19")]
    pub newest_format_number: u32,
    /// Why it should have no tasks.
    #[prost(enumeration = "Trouble", tag = "20")]
    pub trouble: i32,
    /// No peer has reached it yet, and it is too early to say that none can.
    #[prost(bool, tag = "21")]
    pub is_unproven: bool,
    /// Some peer answers its probes.
    #[prost(bool, tag = "22")]
    pub reaches_a_peer: bool,
    /// Empty if the node was given none.
    #[prost(string, tag = "23")]
    pub zone: String,
    /// For how long its slots should be reserved for its node, were it to leave now.
    #[prost(uint64, tag = "24")]
    pub restart_timeout_ms: u64,
    /// It is draining only to restart with its disk cache.
    #[prost(bool, tag = "25")]
    pub is_restarting: bool,
    /// The slots whose move should be called off, since its target does not get warm. In order.
    #[prost(uint32, repeated, tag = "26")]
    pub overdue: Vec<u32>,
    /// It has lately refused segments, or still downloads its tasks' files. So its loads say less than
    /// those tasks would do.
    #[prost(bool, tag = "27")]
    pub holds_tasks_back: bool,
    /// While it fills its disk for reads: how much each of its slots still lacks, in percent.
    #[prost(btree_map = "uint32, uint32", tag = "28")]
    pub unfilled: BTreeMap<u32, u32>,
    /// It is `full`, but its standbys can give way to more primaries.
    #[prost(bool, tag = "29")]
    pub has_standbys_to_evict: bool,
    /// It cannot read the placement, so it can admit no node.
    #[prost(bool, tag = "30")]
    pub is_blind: bool,
    /// See [`Host::has_headroom`](crate::Host::has_headroom).
    #[prost(bool, tag = "40")]
    pub has_headroom: bool,
    /// The number of its last confirmed bundle.
    #[prost(uint64, tag = "51")]
    pub last_bundle: u64,
    /// Those of its slots that have sources, and need no bundle of theirs. In order.
    #[prost(uint32, repeated, tag = "52")]
    pub at_home: Vec<u32>,
    /// The slots that it releases, and that have never had a partition. In order.
    #[prost(uint32, repeated, tag = "53")]
    pub empty: Vec<u32>,
}

impl Lease {
    /// The highest format that its node can read.
    pub fn newest_format(&self) -> Format {
        Format::new(self.newest_format_number)
    }

    pub fn duration(&self) -> Duration {
        Duration::from_millis(self.duration_ms)
    }
}

/// A lease duration as it is stored. Rounded up, so that a planner never waits too little.
pub(crate) fn whole_ms(lease: Duration) -> u64 {
    lease.as_nanos().div_ceil(1_000_000) as u64
}
