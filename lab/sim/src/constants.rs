//! The simulation's fixed choices. What a seed draws is in `plan`.

use std::time::Duration;

// The workload

/// Seeds from this one on have a stream job's keys and calls.
pub const FIRST_STREAM_SEED: u64 = 1_000_000_000_000;
/// Seeds from this one on trim logs during replays. Every other one has a stream job's keys.
pub const FIRST_TRIM_SEED: u64 = 2_000_000_000_000;
/// Seeds from this one on take snapshots, and have a second job without a log. One in four has a stream job's
/// keys, and another trims logs during replays.
pub const FIRST_SNAPSHOT_SEED: u64 = 3_000_000_000_000;
/// How many snapshots of a partition an update leaves.
pub(crate) const KEPT_SNAPSHOTS: [usize; 6] = [0, 2, 3, 3, 6, 100];
/// After how many calls an owner without a log leaves.
pub(crate) const OWNER_STEPS_WITHOUT_LOG: [usize; 4] = [5, 60, 200, 1000];
/// Those that such an owner may change to.
pub(crate) const RETENTIONS_MS: [u64; 4] = [0, 300, 5_000, 60_000];
/// Seeds from this one on, up to the next kind, also take named snapshots, and back up, restore and clone them. All
/// trim logs during replays, and one in four has a stream job's keys.
pub const FIRST_BACKUP_SEED: u64 = 4_000_000_000_000;
/// A primary keeps the files of a copy that has stopped for five minutes, by its own clock.
pub(crate) const STOPPED_COPY_KEPT: Duration = Duration::from_secs(330);
/// Seeds from this one on also get many keys that are never written, so that owners load filters. One in four has
/// a stream job's keys.
pub const FIRST_FILTER_SEED: u64 = 5_000_000_000_000;
/// In one of their reads: such keys, and others.
pub(crate) const NEW_IDS_AND_KEYS: [usize; 2] = [40, 8];
/// Seeds from this one on have a family. Every other one has a stream job's keys, and some make backups or load filters.
pub const FIRST_FAMILY_SEED: u64 = 6_000_000_000_000;
/// Seeds from this one on begin with the migration of a bucket of format 2 or 3. One in four has a stream job's keys,
/// and another makes backups.
pub const FIRST_UPGRADE_SEED: u64 = 8_000_000_000_000;
/// The longest that their jobs run before that.
pub(crate) const BEFORE_AN_UPGRADE: Duration = Duration::from_secs(25);
/// Seeds from this one on also have nodes that are alive, but slow or out of reach.
pub const FIRST_HALF_WORKING_SEED: u64 = 9_000_000_000_000;
/// From this one on, each such fault slows a node's storage by just so much, and for so long, that it is
/// found slow. Few of the seeds before it reach that.
pub const FIRST_SLOW_STORAGE_SEED: u64 = 9_500_000_000_000;
/// No file is a piece, or some are, or nearly all.
pub(crate) const PIECE_BYTES: [usize; 4] = [0, 400, 2 << 10, 256 << 10];
/// The machines that nodes may run on.
pub(crate) const MAX_NODES: usize = 4;
/// Nodes and workers take the zones in turn, in a run that may lose one.
pub(crate) const ZONES: usize = 3;
/// Concurrent external readers.
pub(crate) const READERS: usize = 2;
/// How often a worker looks at its assignments.
pub(crate) const POLL_EVERY: Duration = Duration::from_millis(300);
/// Between an owner's calls.
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_secs(15);
/// In calls, made with no pause between them.
pub(crate) const LONGEST_BURST: usize = 400;
/// How often the workload may fill a request in one run, since that is slow.
pub(crate) const MAX_HUGE_TRANSACTIONS: u64 = 3;
/// A few such values are too large for one request.
pub(crate) const HUGE_VALUE_BYTES: usize = 400 << 10;

// The machine

/// The usual time of a read from a node's disk.
pub(crate) const DISK_LATENCY: Duration = Duration::from_micros(400);
/// How long a caller waits for the bucket or the log.
pub(crate) const REMOTE_CALL_TIMEOUT: Duration = Duration::from_secs(8);
/// The keep-alive interval of a stream.
pub(crate) const PING_EVERY: Duration = Duration::from_secs(1);
/// A caller gives up a stream once its node has missed this many pings in a row.
pub(crate) const MISSED_PINGS: u32 = 7;
/// How often a message is retransmitted over a cut link.
pub(crate) const RESEND_EVERY: Duration = Duration::from_millis(200);
/// Even a sleep of nothing lets some time pass, as it does on a real machine.
pub(crate) const SHORTEST_SLEEP: Duration = Duration::from_micros(1);
/// More polls than this within one virtual second is a livelock.
pub(crate) const MAX_POLLS_PER_S: u64 = 500_000;

// Faults

/// How long an armed failpoint waits to be reached.
pub(crate) const FAILPOINT_TIMEOUT: Duration = Duration::from_secs(15);
/// Longer than a request usually takes to reach the bucket.
pub(crate) const REQUESTS_LAND: Duration = Duration::from_secs(1);
/// The same while the bucket has a fault.
pub(crate) const LATE_REQUESTS_LAND: Duration = Duration::from_secs(45);
/// For dropping and filling a store in a copy of the bucket.
pub(crate) const COPY_TIMEOUT: Duration = Duration::from_secs(40);

// The oracle

/// The most runs that a tree is promised to have.
pub(crate) const MAX_RUNS: usize = 12;
/// One manifest in this many is compared with the log, row by row.
pub(crate) const AUDIT_ONE_IN: u64 = 16;
/// How long each liveness check may take.
pub(crate) const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(150);
/// Orphan scans get rarer as a primary ages, and run only while its tree is written.
pub(crate) const ORPHAN_SCAN_TIMEOUT: Duration = Duration::from_secs(450);
/// How long an idle cluster must stay silent.
pub(crate) const SILENCE: Duration = Duration::from_secs(30);

/// Seeds take turns with these: as the client has it, pages that end early, and as an older client has it.
pub(crate) const MAX_DEAD_ROWS: [Option<u32>; 7] =
    [None, Some(1), None, Some(2), None, Some(5), Some(0)];
/// No wall clock shows less. Stream time begins at 0, and a client refuses a write that is ahead of its clock.
pub(crate) const WALL_CLOCK_ORIGIN: Duration = Duration::from_secs(24 * 3600);
