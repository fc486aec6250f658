//! What a worker can be told.

use std::time::Duration;

use tidemark_access::Credentials;

/// How a worker uses the store.
#[derive(Clone, Debug)]
pub struct Config {
    /// The addresses of any nodes. After a restart of all nodes, one of these must still be a node.
    pub seeds: Vec<String>,
    /// The token and the TLS settings for all nodes.
    pub credentials: Credentials,
    /// The worker's availability zone, as the nodes' `--zone` names it. With one, the metrics `node_bytes` and
    /// `cross_zone_bytes` show when to call [`assign_by_zone`](crate::assign_by_zone) again.
    pub zone: String,
    /// The cache that all tasks of this client share. Up to half of it goes to the filters of stores whose gets
    /// mostly find nothing: see crates/protocol/owner-filter.md.
    pub cache_bytes: u64,
    /// A task blocks while its tails hold this much.
    pub tail_bytes: u64,
    /// A write that would take a task's open transaction above this is refused. That stays in memory
    /// until it ends, and only the job can end it: see [`Task::transaction_bytes`](crate::Task::transaction_bytes).
    pub max_transaction_bytes: u64,
    /// Writes go to the log, uncommitted, whenever a store has this much unsent, or a megabyte.
    /// If the transaction then stalls after 30 s, or nears a minute, they are aborted there, and sent again with it.
    pub send_bytes: usize,
    /// A store's commits go to its node together, once in this long (a minute at most) or at 256 KiB, which
    /// saves CPU on both sides. While the store has had an external reader in the last 10 s, each goes at once.
    ///
    /// So only the first reader after a pause notices. If it names an offset, it waits for one round trip to
    /// the task. If it names none, it may see state that is this old. Zero sends every commit at once.
    pub segment_delay: Duration,
    /// An owner's read goes to the standby too once the primary has been silent for this long. A
    /// primary that is slow with one read and answers others is not silent. While such hedges are in
    /// vain, the wait grows, up to 8 times.
    ///
    /// Reads also go to the standby while the primary's take over half of this on average, and twice
    /// as long as the standby's.
    pub hedge_after: Duration,
    /// A read, an open or an external call gives up with [`Error::Retry`](crate::Error::Retry) after
    /// this long. A task's read or open waits on for as long as the node says that it is busy.
    pub timeout: Duration,
    /// In a store with retention, a write whose timestamp is further than this ahead of the wall
    /// clock is refused, and a replay stops before such a record. A record expires rows early by as
    /// much as it is ahead. `Duration::MAX` allows any.
    ///
    /// The default, zero, goes by each store's retention: a tenth of it, and at most an hour. A
    /// retention under 50 s allows 5 s for clocks that differ, or half of itself if that is less.
    pub max_timestamp_ahead: Duration,
}

impl Config {
    /// The defaults. Seeds may come from splitting a list: they are trimmed, and blank ones are left out.
    pub fn new(seeds: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let seeds = seeds.into_iter().map(|seed| seed.into().trim().to_owned());
        Self {
            seeds: seeds.filter(|seed| !seed.is_empty()).collect(),
            credentials: Credentials::default(),
            zone: String::new(),
            cache_bytes: 64 << 20,
            tail_bytes: 128 << 20,
            max_transaction_bytes: 2 << 30,
            send_bytes: 512 << 10,
            segment_delay: Duration::from_secs(1),
            hedge_after: Duration::from_millis(10),
            timeout: Duration::from_secs(30),
            max_timestamp_ahead: Duration::ZERO,
        }
    }
}
