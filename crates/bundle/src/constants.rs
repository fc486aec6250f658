//! The crate's policy constants.

use std::time::Duration;

// Commits.

/// A member writes one bundle in this time, on average. That costs $57 a month at S3's prices.
pub(crate) const COMMIT_INTERVAL: Duration = Duration::from_millis(500);
/// The same while a task waits for an open or for its flushes, and for how long after it has last said so. Otherwise a replay would
/// get through no more than two tails a second.
pub(crate) const HURRIED_INTERVAL: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_secs(1));
/// So many may follow each other at once. A takeover needs three: for the slots, the partitions and their tails.
pub(crate) const COMMIT_BURST: u32 = 4;
/// A bundle waits this long for the commits that were asked for together with its first.
pub(crate) const GATHERING: Duration = Duration::from_millis(5);
/// Pieces wait no longer than this for a commit to take them along.
pub(crate) const LONGEST_STAGING: Duration = Duration::from_secs(5);
/// The most that waits in memory as pieces. Further files get objects of their own.
pub(crate) const STAGED_BYTES: u64 = 8 << 20;
/// One job's part of that, so that a flood of small files slows no other job's commits by much.
pub(crate) const STAGED_BYTES_OF_A_JOB: u64 = 4 << 20;
/// A base follows this long after the last, unless that is still the head.
pub(crate) const BASE_AGE: Duration = Duration::from_secs(60);
/// Or this long after the last bundle, so that an idle member soon has nothing left to tidy up.
pub(crate) const IDLE_BASE_AGE: Duration = Duration::from_secs(20);
/// And whenever the manifests since the last would be this many times its size, so that a successor reads little more.
pub(crate) const CHAIN_GROWTH: u64 = 2;

/// An idle member looks for its seal this often. A planner that has lost a race may have written it.
pub(crate) const SEAL_CHECK_INTERVAL: Duration = Duration::from_secs(60);

// Requests.

/// The first and the longest pause between tries while storage is unavailable.
pub(crate) const BACKOFF: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(2)];
/// A request is sent a second time after this long, plus its size at [`HEDGE_BYTES_PER_S`].
pub(crate) const HEDGE_AFTER: Duration = Duration::from_millis(700);
pub(crate) const HEDGE_BYTES_PER_S: f64 = 8e6;
/// This much of a bundle's end is read first. It mostly has the whole index.
pub(crate) const FIRST_READ_BYTES: u64 = 256 << 10;
/// A larger one takes this many times its size to fetch and decode.
pub(crate) const INDEX_COPIES: u64 = 3;
/// Memory for that is asked for so many times, with this pause.
pub(crate) const ROOM_RETRIES: (u32, Duration) = (100, Duration::from_millis(50));
/// The bundles of one member that are read at once: about all that it writes between two bases.
pub(crate) const READS_AT_ONCE: usize = 128;
/// A listing that has taken longer may have missed both the newest bundles and those that they made needless.
pub(crate) const LONGEST_LISTING: Duration = Duration::from_secs(10);
/// How long a read of a slot waits for a takeover, for the placement, or for storage.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// What has been read of another member is kept for one or two of these.
pub(crate) const MIRROR_KEPT: Duration = Duration::from_secs(30);
/// Pieces that nobody waits for are read with their neighbours, in ranges of this size.
pub(crate) const WINDOW_BYTES: u64 = 1 << 20;
/// So many of those are kept, with so many bytes, each for at most this long.
pub(crate) const WINDOWS_KEPT: (u64, u64, Duration) = (256, 16 << 20, Duration::from_secs(5));
/// And as many again for each so much memory beyond [`FULL_BUFFERS_FROM`], up to that many times. A larger node takes
/// over more partitions, whose pieces it reads in no order.
pub(crate) const MORE_WINDOWS: (u64, u64) = (256 << 20, 16);

/// With a smaller memory budget than this, windows and [`COPIED_BYTES`] shrink with it, by at most that factor.
pub(crate) const FULL_BUFFERS_FROM: (u64, u64) = (512 << 20, 16);

/// A migration has so many partitions under way. At 100 ms a request, that is about 2,000 PUTs a second.
pub(crate) const FROZEN_AT_ONCE: usize = 256;

// Deletion.

/// A bundle stays this long after its last use. It is well above [`LONGEST_LISTING`], whatever the clocks' rates.
pub(crate) const DELETE_GRACE: Duration = Duration::from_secs(15);
/// How often a member looks for bundles to delete or to rewrite. That takes no request.
pub(crate) const TIDY_INTERVAL: Duration = Duration::from_secs(5);
/// After a delete, a member lists its folder at each of these, for PUTs that have landed late.
pub(crate) const LATE_PUT_LISTINGS: [Duration; 2] =
    [Duration::from_secs(45), Duration::from_secs(6 * 60)];
/// A dead piece stays in the bucket no longer than this, and a few minutes, however full its bundle is.
pub(crate) const DEAD_PIECE_KEPT: Duration = Duration::from_secs(3600);
/// Of more bundles than this the smallest are merged, so that a folder's listing has one page.
pub(crate) const MOST_KEPT_BUNDLES: usize = 512;
/// The most that one bundle has of copied pieces.
pub(crate) const COPIED_BYTES: u64 = 4 << 20;
/// So many of them are read at once. They share few GETs.
pub(crate) const COPIES_AT_ONCE: usize = 1024;
/// A piece that could not be read is tried again after this long.
pub(crate) const COPY_RETRY: Duration = Duration::from_secs(20);

// Damage.

/// A member lists its bundles this often, for a copy that is missing or has another size.
pub(crate) const SCRUB_LISTING_INTERVAL: Duration = Duration::from_secs(600);
/// It reads both copies of each this long after it has written or last read them.
pub(crate) const SCRUB_READ_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// In ranges of this size.
pub(crate) const SCRUB_READ_BYTES: u64 = 1 << 20;
/// The partitions of one `verify` share bundles. None is read for them twice in this time.
pub(crate) const SCRUB_SHARED_FOR: Duration = Duration::from_secs(10);
/// The base that an operator gives a sealed member is so far above its head that no late PUT has its number.
pub(crate) const LAST_BASE_GAP: u64 = 1000;
