//! The crate's policy constants. Those of the stored formats are beside the formats.

use std::ops::Range;
use std::time::Duration;

// Defaults of `Config`.

/// Several times as long as a slow request to storage, so that one slow renewal does not lose it.
pub(crate) const DEFAULT_LEASE: Duration = Duration::from_secs(4);
/// Longer than a failover or a hiccup of storage, during which warm-ups may stand still.
pub(crate) const DEFAULT_DRAIN_TIMEOUT: Duration = Duration::from_secs(45);
/// A multiple of n × (n - 1) for up to ten nodes, so that round robin spreads primaries and standbys
/// evenly even for a job whose tasks wrap around from the last slot to the first.
pub(crate) const DEFAULT_SLOTS: u32 = 5040;

// Leases and failure detection.

/// A member stops accepting segments at this share of its lease.
pub(crate) const LEASE_VALID_SHARE: f64 = 0.9;
/// A planner revokes a lease at this share of it, so the two clocks' rates may differ by a sixth.
pub(crate) const LEASE_REVOKE_SHARE: f64 = 1.05;
/// A member that is silent for this share of its lease has missed a renewal, and gets no new slots.
pub(crate) const LEASE_LATE_SHARE: f64 = 0.6;
/// A shorter gap between two listings is never taken for a storage outage, however short the lease.
pub(crate) const MIN_OUTAGE: Duration = Duration::from_secs(1);
/// Nor is a gap that this many slow requests fill. A planner lists the leases, reads them and writes
/// the placement, one after another; the fourth allows for requests that are slower than the listing.
pub(crate) const REQUESTS_PER_ROUND: u32 = 4;
/// How many members list the leases all the time, the planner included. When the planner dies, its
/// successor has been timing its silence from the start.
pub(crate) const WATCHERS: usize = 3;
/// How far a reset raises the placement's version above the highest in any lease: far more than
/// can pass between two renewals. If a member has seen a still higher one, the reset is repeated.
pub(crate) const RESET_VERSION_GAP: u64 = 1024;
/// A node that is not admitted after this many leases is reported as stuck. A start on an older
/// placement, the slowest that needs no operator, waits out two.
pub(crate) const STUCK_JOINING_LEASES: u32 = 5;

// Peer review. The times that follow from the lease are in `review::Limits`.

/// A member probes this many of those before it in the placement, and as many after it.
pub(crate) const NEIGHBOURS_EACH_WAY: usize = 2;
/// A delay is the mean of this many samples, which span a lease and a quarter.
pub(crate) const DELAY_SAMPLES: usize = 10;
/// A node is unreachable once that mean is this share of a probe's timeout. One pause gets there only if
/// it lasts until the lease has lapsed.
pub(crate) const UNREACHABLE_SHARE: f64 = 0.6;
/// Its storage fails at this share of half a lease. Not far above that, no lease can run.
pub(crate) const STORAGE_FAILS_SHARE: f64 = 0.7;
/// A delay counts only if it is over this many times that of the other nodes.
pub(crate) const OUTLIER_FACTOR: u32 = 3;
/// Answers or disk reads are slow from here on: half of the 10 ms that a read may take.
pub(crate) const SLOW_DELAY: Duration = Duration::from_millis(5);
/// A node must be slow for this many leases, so that no single stall moves a task. Meanwhile clients
/// read from its standbys.
pub(crate) const SLOW_FOR_LEASES: u32 = 3;
/// It must be slow this many times as long while slots move to or from it, or its GETs are queued.
pub(crate) const LOADING_SLOW_FOR_FACTOR: u32 = 2;
/// A time in which it is not slow takes this many times as much off that.
pub(crate) const SLOWNESS_DECAY: u32 = 2;
/// A node whose load is over this share of every peer's is not held to be slow.
pub(crate) const BUSIER_PERCENT: u64 = 150;
/// At most this part of the members is relieved of tasks for being slow, but one always may be.
pub(crate) const SLOW_MEMBERS_PART: usize = 3;
/// A trouble ends after this many leases without it. That is longer than a delay's samples span, so
/// peers have judged a member that has joined again.
pub(crate) const PROBATION_LEASES: u32 = 2;
/// A trouble that begins within this many probations of the last one's end doubles the probation,
pub(crate) const RELAPSE_PROBATIONS: u32 = 8;
/// up to 17 minutes with the default lease.
pub(crate) const MAX_PROBATION_DOUBLINGS: u32 = 7;
/// What a node whose uploads fail tries to upload, to learn when they work again.
pub(crate) const TRIAL_UPLOAD_BYTES: usize = 1 << 20;
/// The start of a trial's path. It lies among the files, so that a rule which refuses them refuses it, and in
/// no partition's folder.
pub(crate) const TRIAL_UPLOAD_PREFIX: &str = "files/trial-";
/// A read that has failed is tried again with no more than this, which even a full link carries in time.
pub(crate) const TRIAL_READ_BYTES: u64 = 64 << 10;
/// It must fail this often in a row while it works for a peer. Requests that fail at random hardly do that.
pub(crate) const TRIAL_READ_FAILURES: u32 = 4;
/// The peers get this many of a probe's timeouts to read it. If none can, it is left alone for so many more
/// that they have all given it up too.
pub(crate) const TRIAL_READ_PERIODS: u32 = 8;
pub(crate) const TRIAL_READ_REST_PERIODS: u32 = 14;
/// The neighbours, and a few nodes that have left the placement. Probes from more are not kept.
pub(crate) const MAX_HEARD_PEERS: usize = 32;
/// Nor is one from a longer address than any host name makes.
pub(crate) const MAX_ADDRESS_BYTES: usize = 512;

// Requests to storage.

/// An attempt gets at least this share of a lease. By default that is what storage gives it anyway.
pub(crate) const ATTEMPT_LEASE_SHARE: f64 = 0.75;
/// Of one retried request. So each attempt times out after this many retry intervals.
pub(crate) const MAX_ATTEMPTS_IN_FLIGHT: u32 = 8;
/// Requests are retried every eighth of a lease, but no faster than a slow request takes.
pub(crate) const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Each heartbeat to a stripe overwrites one of this many objects, at random. So none needs deleting,
/// and a thousand members write each about once a second, which is GCS's limit.
pub(crate) const HEARTBEAT_NAMES: u64 = 1024;
/// The stripes to which a member that does not watch the leases writes in each round, if none fails.
pub(crate) const HEARTBEAT_STRIPES: usize = 2;
/// It also writes to those that have lately kept it or a peer waiting. Each names no more than this many.
pub(crate) const NAMED_STRIPES: usize = 2;
/// Under way at once: as many as begin within a lease.
pub(crate) const MAX_HEARTBEAT_ROUNDS: usize = 4;
/// Another member's short lease never cuts an attempt at a heartbeat below this. Storage gives up sooner.
pub(crate) const MIN_HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(4);
/// Enough to read a thousand members' leases in two round trips.
pub(crate) const MAX_LEASE_READS_IN_FLIGHT: usize = 512;
/// The least time that a planner's round allows for reading leases, and for deleting old ones.
pub(crate) const MIN_STEP_TIMEOUT: Duration = Duration::from_millis(500);
/// Of the placement, by all members together: half of what S3 allows to one prefix.
pub(crate) const MAX_POLLS_PER_S: u32 = 2750;
/// How many addresses a client is given to fall back on.
pub(crate) const MEMBERS_IN_A_ROUTE: usize = 8;

// Measuring load, in units of `TaskReport::work` a second.

/// The load of a task that does nothing, so that idle tasks are spread out too.
pub(crate) const TASK_LOAD: u64 = 10;
/// The window of the moving average of a slot's load. It is the default flush age: a task's reads
/// move from the node to its tail as that fills, and come back at each flush.
pub(crate) const LOAD_WINDOW: Duration = Duration::from_secs(60);
/// While nothing moves, a member measures no more of its tasks than this, but all of them four times in a window.
pub(crate) const MEASURED_TASKS_PER_S: usize = 1000;
/// The resolution of that window.
pub(crate) const LOAD_BUCKET: Duration = Duration::from_secs(4);
/// Work is never divided by less time than this.
pub(crate) const SHORTEST_SPAN: Duration = Duration::from_millis(100);
/// A slot keeps its load this long with no task loaded. Otherwise a new primary would report it
/// unused before its owners have reconnected, and it would be moved off the node that is warm for it.
pub(crate) const UNLOADED_GRACE: Duration = Duration::from_secs(30);
/// A member is throttled once its storage GETs have been queued for this long. The warm-up for a
/// few moves is over sooner.
pub(crate) const THROTTLED_AFTER: Duration = Duration::from_secs(2);
/// It stays throttled until they have not been queued for this long.
pub(crate) const THROTTLED_FOR: Duration = Duration::from_secs(5);
/// A throttled member relieves another only if that has this part more busy slots.
pub(crate) const THROTTLED_TARGET_PART: usize = 8;
/// For this long after a member was relieved, balancing by load does not undo that. It spans a daily peak.
pub(crate) const RELIEF_LASTS: Duration = Duration::from_secs(24 * 3600);

// Moves.

/// A move for balance is called off if its target is not warm after this long.
pub(crate) const WARMING_TIMEOUT: Duration = Duration::from_secs(300);
/// The moves of a member in trouble go ahead cold after this long, since its tasks suffer while it waits.
pub(crate) const TROUBLED_WARMING_TIMEOUT: Duration = Duration::from_secs(10);
/// A large slot gets as long as it takes at this rate. That is half of what each of
/// [`MAX_MOVES_TO_A_MEMBER`] new standbys gets at the default GET rate.
pub(crate) const SLOWEST_WARMING_BYTES_PER_S: u64 = 4 << 20;
/// How many moves to one member may be under way. Its warm-ups share its GETs and its disk.
pub(crate) const MAX_MOVES_TO_A_MEMBER: usize = 16;
/// How many of the lightest or emptiest members are tried as a move's target.
pub(crate) const TARGETS_TRIED: usize = 4;
/// A standby may take a slot whose primary has yet to download this much of it.
pub(crate) const UNBEGUN_PERCENT: u32 = 90;
/// It must then have less to download than the primary has now, by this part of the slot,
pub(crate) const FILL_GAIN_PART: u64 = 4;
/// and by this size, so that a few late files move nothing.
pub(crate) const LEAST_FILL_GAIN: u64 = crate::NODE_CAPACITY / 200;

// Bundles.

/// A member gives its lease up once a release has waited for one bundle during this many renewals, or two leases.
pub(crate) const BLOCKED_RELEASE_RENEWALS: u32 = 16;
/// The planner deletes the bundles of a member this long after it has become needless, and looks for late ones at
/// doubling intervals. Meanwhile standbys learn where its pieces are now.
pub(crate) const SWEEP_DELAY: Duration = Duration::from_secs(15);

/// How far a founder raises the placement's version above every term that the bucket shows. That is far more than can
/// pass before a member takes a slot, and its bundle lands.
pub(crate) const TERM_GAP: u64 = 1 << 20;

// Drains and rollouts.

/// How often a draining member reads its targets' leases.
pub(crate) const DRAIN_CHECKS_PER_LEASE: u32 = 2;
/// A target's backlog rises as it hears of new moves. It has this part of the drain's timeout to peak.
pub(crate) const BACKLOG_RISE_PART: u32 = 4;
/// Within this share of a lease, primaries have seen a new member and have called it.
pub(crate) const INTRODUCTION_SHARE: f64 = 0.5;

// Restarts and lost zones.

/// How often the planner writes down how much longer a node is waited for.
pub(crate) const ABSENCE_COUNTDOWN_STEP: Duration = Duration::from_secs(30);
/// A slot that needs a restart to end waits this long for its drain, and as long for the node's return,
/// before it is copied instead. That is enough to start a container from a new image.
pub(crate) const PROMPT_RESTART: Duration = Duration::from_secs(60);
/// Nothing is balanced until this long after a restart, since the next node's may follow.
pub(crate) const CALM_AFTER_RESTART: Duration = Duration::from_secs(120);
/// A lost zone's replicas are rebuilt only while that leaves the other members this full on average.
pub(crate) const REBUILD_LIMIT: u64 = crate::NODE_CAPACITY / 10 * 8;

// What an imbalance must outlast. The samples span two minutes, twice `LOAD_WINDOW`, so a burst that
// is shorter than a minute never shows in all of them.

/// The time between two samples of all slots' loads and sizes.
pub(crate) const HISTORY_INTERVAL: Duration = Duration::from_secs(10);
/// How many of the latest samples the planner keeps.
pub(crate) const HISTORY_SAMPLES: usize = 13;
/// Of older samples it keeps one in this time.
pub(crate) const OLD_HISTORY_INTERVAL: Duration = Duration::from_secs(60);
/// On nodes that are full, a copy for the sake of load must have been worth making for this long.
pub(crate) const LONGEST_PAYBACK: Duration = Duration::from_secs(20 * 60);
/// A member that joined with nothing is given its share without that wait, until nothing has moved to it
/// for this long.
pub(crate) const NEWCOMER_FOR: Duration = Duration::from_secs(120);
/// The spreading of idle slots after a change of members is over once nothing has moved for this long.
/// New primaries have reported on their slots by then.
pub(crate) const AT_REST_AFTER: Duration = Duration::from_secs(15);

// Balancing load.

/// Two members are even while their loads differ by less than this share of the mean.
pub(crate) const LOAD_TOLERANCE_PERCENT: u64 = 15;
/// They are also even while both are within these shares of the mean. Among many members, noise
/// alone would always set some two further apart than the tolerance.
pub(crate) const AT_REST_PERCENT: Range<u64> = 80..112;
/// A primary's move takes at most this share of the difference between two members' loads, so that
/// it never calls for a move back.
pub(crate) const MAX_PRIMARY_STEP_PERCENT: u64 = 60;
/// The same just after a change of members. Otherwise noise could forbid the last move then, and ask for
/// it minutes later.
pub(crate) const MAX_FIRST_PRIMARY_STEP_PERCENT: u64 = 70;
/// The same for a standby. One standby too many costs little, and a move warms another replica.
pub(crate) const MAX_STANDBY_STEP_PERCENT: u64 = 40;

// Balancing size, in parts of `NODE_CAPACITY`.

/// Below this, size causes no move: the member can still take its part of a dead node's slots.
pub(crate) const SIZE_THRESHOLD: u64 = crate::NODE_CAPACITY / 10 * 7;
/// No member gives slots away for their size while it is within this share of the mean.
pub(crate) const SIZE_TOLERANCE_PERCENT: u64 = 10;
/// The same, for a member whose replicas exceed its capacity.
pub(crate) const FULL_SIZE_TOLERANCE_PERCENT: u64 = 4;
/// Of excess size against uneven load. A full member reads from object storage, which is worse than
/// being busy.
pub(crate) const SIZE_WEIGHT: f64 = 4.0;
