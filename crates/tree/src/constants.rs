//! The tree's tunable choices, each with its unit and its reason. Those of the caches, of warming and of GETs
//! are beside their code, unless several modules use them. Constants of the stored format are in `format`.
//!
//! A `_PART` is a divisor, so 8 means an eighth. A `_SHARE` is a fraction.

use std::time::Duration;

use tidemark_protocol::{MAX_VALUE_BYTES, TARGET_MESSAGE_BYTES};

// The memory budget

/// After a segment was refused, unflushed batches do not give way for this long, unless reads are short of GETs.
pub const WRITERS_FIRST_FOR: Duration = Duration::from_secs(1);
/// The caches leave this part of the budget free in the ledger, so that work can start at once
/// while they shrink. It is as large as the buffers of any one job.
pub const HEADROOM_PART: u64 = 16;

// Buffers

/// The most of the budget that one kind of work holds, unless it is a single job.
pub const BUFFERS_PART: u64 = 8;
/// The part of the budget for GETs that fetch several missed blocks at once.
pub const COALESCED_GET_BUFFERS_PART: u64 = 16;
/// Even the smallest job counts as this large, which bounds the number of jobs.
pub const BUFFER_UNIT_BYTES: u64 = 64 << 10;
/// SSTs are so small that this many fit in the headroom: a compaction's buffers, and three uploads.
pub const BUFFERED_FILES: u64 = 6;
/// A compaction reads ahead by up to this many.
pub const INPUT_FILES: u64 = 2;
/// It holds a row of each input if those fit in the headroom, or in this much.
pub const MIN_HELD_ROWS_BYTES: u64 = 12 << 20;
/// Otherwise it holds only the keys of rows that are stored in more than this, and reads them twice.
pub const MAX_LEAN_ROW_BYTES: u64 = 1 << 20;
/// A flush holds a huge row this many times over: in its block, compressed, and in its SST.
pub const FLUSHED_ROW_COPIES: u64 = 3;
/// A small budget shrinks SSTs no further, since more requests would cost more than the memory is
/// worth.
pub const MIN_SST_BYTES: u64 = 1 << 20;
/// Up to this size, four usual blocks, a read's buffer needs no loan. The node bounds those by the
/// number of lookups that it runs.
pub const SMALL_READ_BYTES: u64 = 16 << 10;
/// How long a read of a huge row waits for the ledger to recover, before it overdraws that all the same.
pub const OVERDRAFT_WAIT: Duration = Duration::from_millis(500);
/// A loan of up to this size is for usual rows: read-ahead, or a full page.
pub const SMALL_LOAN_BYTES: u64 = 2 * TARGET_MESSAGE_BYTES as u64;
/// Such loans have this much to themselves, beside the pool that huge rows can fill.
pub const SMALL_LOANS_BYTES: u64 = 3 << 20;
/// The room that a read of a huge row needs: the row twice while it is copied, and the 6 MiB that requests
/// may take to wait in meanwhile, however short of memory the node is.
pub const HUGE_READ_BYTES: u64 = 2 * MAX_VALUE_BYTES as u64 + (6 << 20);
/// What connections' buffers need at any time: for idle connections, reads and a usual segment.
pub const MIN_CONNECTION_BYTES: u64 = 4 << 20;
/// A request with this much has enough to fill its reply, so its other lookups get no more.
pub const MAX_REQUEST_BUFFER_BYTES: u64 = 4 * TARGET_MESSAGE_BYTES as u64;
/// A range that overdraws the memory for reads keeps only the key of a larger row, until its turn.
pub const MAX_OVERDRAWN_ROW_BYTES: u64 = 256 << 10;

// GETs

/// A node has one GET under way for each this much memory. Its connection takes up to an eighth of that.
pub const MEMORY_BYTES_PER_GET: u64 = 512 << 10;
/// But it may always have this many, which at 200 ms each is more than the default rate.
pub const MIN_CONCURRENT_GETS: u64 = 256;
/// The budget counts as used up once GETs have been queued for this long without a break.
pub const USED_UP_AFTER: Duration = Duration::from_secs(1);
/// Reads that have waited for such a budget keep writers from the rows' memory for this long.
pub const STARVED_FOR: Duration = Duration::from_secs(5);
/// How often a compaction that needs GETs checks whether the background queue has emptied.
pub const BACKGROUND_QUEUE_POLL: Duration = Duration::from_millis(500);
/// While reads miss, the node looks this often for trees that are worth a prefill.
pub const PREFILL_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// While the row cache is filling, a read waits this long before it sends a GET of its own. The few
/// GETs of that load began earlier, and answer nearly all reads.
pub const ROW_CACHE_HEAD_START: Duration = Duration::from_millis(250);
/// It waits up to this many times as long while GETs are scarce, since its own would delay that load.
pub const MAX_HEAD_STARTS: usize = 16;

// SSTs

/// However well it compresses, an SST's rows take at most this many times its target size.
pub const MAX_COMPRESSION: usize = 4;
/// A block with this many rows may be closed early. That keeps the index near half a byte a row.
pub const MIN_BLOCK_ROWS: usize = 12;
/// A family's block may grow to this many times the usual size, to end with a prefix.
pub const FAMILY_BLOCK_STRETCH: usize = 2;
/// A manifest lists no more of a family's members for a file, since each takes up to 25 bytes.
pub const MAX_FILE_MEMBERS: usize = 16;
/// A block that is to be read from the disk cache is compared with this many before it, to share a read.
pub const SHARED_READ_DISTANCE: usize = 12;
/// lz4's acceleration: how many bytes it steps over at first, while it looks for a match.
pub const LZ4_ACCELERATION: i32 = 5;
/// An SST is packed with it unless that adds this part to its size.
pub const LZ4_ACCELERATION_LOSS_PART: usize = 24;
/// One in this many blocks is packed both ways, to find that out.
pub const BLOCKS_PER_LZ4_TRIAL: u32 = 64;
/// One in this many blocks from the disk cache enters the block cache. Inserting one costs about as
/// much as reading it again, and a hot one is soon picked.
pub const DISK_READS_PER_CACHED_BLOCK: u64 = 8;
/// One in this many, while most of a tree's cached blocks are evicted before their next read.
pub const THRASHING_READS_PER_CACHED_BLOCK: u64 = 64;

// The row cache and the hot set

/// A guess at how many times its files' size a tree's rows take in memory.
pub const UNPACKED_TO_STORED: u64 = 2;
/// Bounds the time for which loading rows locks a table, and so blocks its reads.
pub const HOT_SET_ENTRIES_PER_LOCK: usize = 256;
/// How many SSTs or parts of a hot set are read at once.
pub const CATCH_UP_FILES_AT_ONCE: usize = 8;
/// It is dropped once the runs have shrunk so far that it is this many times as large as all of them.
pub const HOT_SET_OUTGROWN_RATIO: u64 = 4;

// Reads

/// Beside a disk cache, all filters of a tree together let about one in 2^this absent keys pass. Each costs a disk read.
pub const FILTER_BITS_WITH_DISK: u8 = 8;
/// Without one, each costs a GET, of which a node has a hundred times fewer.
pub const FILTER_BITS_WITHOUT_DISK: u8 = 12;
/// A smaller tree gets the bits that its runs would have in one of this size. It is likely to grow.
pub const MIN_FILTERED_TREE_BYTES: u64 = 16 << 20;
/// Spare filters of keys are needed once more than one in this many of the gets' blocks lacks its key.
pub const VAIN_GET_PART: u32 = 8;
/// It takes at least this many such blocks.
pub const MIN_VAIN_GETS: u32 = 16;
/// This many lookups go through the filters together. The cache lines of more would push each
/// other out of the processor's first cache.
pub const STAGED_LOOKUPS: usize = 32;
/// A request prefetches a table's youngest files. Every lookup meets those, and few meet any one of
/// a large run's.
pub const MAX_PREFETCHED_TABLE_FILES: usize = 8;
/// And the ends of this many files, which take eight cache lines.
pub const MAX_PREFETCHED_TABLE_ENDS: usize = 64;
/// A cached block of up to this size is prefetched before it is searched.
pub const MAX_PREFETCHED_BLOCK_BYTES: usize = 5 << 10;
/// A request has at most this many blocks on their way from the disk cache.
pub const DISK_BATCH_READS: usize = 48;
/// Each thread keeps this many buffers for reuse: enough for such a batch.
pub const SPARE_BUFFERS: usize = 64;
/// Each is of this size. One that has had to grow is freed.
pub const SPARE_BUFFER_BYTES: usize = SMALL_READ_BYTES as usize;
/// A range's first blocks in a run enter the block cache. After them it is a scan, which must not.
pub const RANGE_CACHED_BLOCKS: u32 = 2;
/// A scan reads ahead this many times as many blocks as it has passed.
pub const READ_AHEAD_RATIO: u32 = 3;
/// But no more than this.
pub const MAX_READ_AHEAD_BYTES: u32 = 1 << 20;
/// Each GET is a long wait, and a few more bytes are not. So a page asks object storage for all its
/// rows in each run, up to this size, in one GET. If it needs more, it asks for this much again.
pub const STORAGE_READ_AHEAD_BYTES: u32 = 192 << 10;
/// A shorter page's part of a run is likely to lie in one block, which then enters the block cache.
pub const STRADDLING_BYTES: f64 = 1024.0;
/// A page's first read of a run in the disk cache takes up to this much more than one block.
pub const DISK_READ_AHEAD_BYTES: u32 = 48 << 10;
/// A node without a disk cache reads that much ahead once this many ranges in a row have missed, each
/// just beyond the last.
pub const SEQUENTIAL_MISSES: u32 = 3;
/// After any other miss it reads this many rows ahead, which as a rule reaches the next entity's.
pub const ROWS_BEYOND_MISS: usize = 8;
/// A page of up to this many rows reads all its runs at once, while the disk has room. That
/// halves the waves of "the newest ten", for an eighth more blocks. See journal/runs-at-once.md.
pub const SHORT_PAGE_ROWS: usize = 32;
/// A longer page is part of a scan, and is not cached.
pub const MAX_CACHED_PAGE_ROWS: usize = 512;
/// A page of this many rows or more fetches its likely part of each run, if that is larger.
pub const LONG_PAGE_ROWS: usize = 256;
/// It fetches this many times as much, since keys are not spread quite evenly.
pub const LONG_PAGE_MARGIN: f64 = 1.25;
/// A request lets other reads run after its ranges have passed this many rows, live or dead.
pub const ROWS_PER_YIELD: usize = 1024;
/// A range has an iterator for each of up to this many unflushed batches, and merges more a window at a time.
pub const MAX_BATCH_ITERS: usize = 4096;
/// The rows of the first such window, and of the largest. Each takes a pass over all the batches.
pub const MERGED_WINDOW_ROWS: [usize; 2] = [16, 1024];
/// Roughly the table of one spilled run, which each wave of lookups makes for itself.
pub const SPILL_TABLE_BYTES: usize = 1 << 10;
/// Read-aheads, which outlive their requests, may take 1/n of the memory. Further ones are left out.
pub const READ_AHEAD_MEMORY_PART: u64 = 32;
/// A range that may end among dead rows does so once its wave of lookups has taken this long, and it has
/// used what it has loaded. An owner gives a request up after 5 s.
pub const SLOW_PAGE: Duration = Duration::from_secs(2);
/// After this long it does not wait for a load that is under way either. A large one may take very long.
pub const OVERDUE_PAGE: Duration = Duration::from_secs(3);
/// A tree remembers up to this many keys at which ranges have ended that were slow, but not overdue.
pub const REMEMBERED_STOPS: usize = 4;
/// A range that goes on from one reads ahead as if it had passed this many blocks. If it began with single
/// blocks again, a slow device would let each request pass only a few rows.
pub const RESUMED_BLOCKS: u32 = 256;
/// After this many dead rows in a row, a range reads further ahead in object storage.
pub const FAR_AFTER_DEAD_ROWS: u64 = 64;
/// That is this many times as many blocks as it has passed.
pub const FAR_READ_AHEAD_RATIO: u32 = 16;
/// But no more than this, and only as far as a loan is to be had at once.
pub const MAX_FAR_READ_AHEAD_BYTES: u32 = 8 << 20;
/// A stretch of this many dead rows counts toward a read-triggered compaction.
pub const REPORTED_DEAD_ROWS: u64 = 256;
/// Each is in memory whole while it is verified.
pub const FILES_VERIFIED_AT_ONCE: usize = 4;
/// How much of a file's filter an owner gets in one reply. Copying that takes about 0.1 ms.
pub const FILTER_PAGE_BYTES: usize = 256 << 10;
/// How many files it gets in one list, which then takes about twice as much. That is 64 GiB of full files.
pub const MAX_LISTED_FILTERS: usize = 2048;
/// This much of a row cache is copied and verified at a time, and as much of the files beside it.
pub const VERIFIED_CACHE_BYTES: u64 = 1 << 20;
/// How often, and after which pauses, that looks again for a cache that a flush is being applied to.
pub const VERIFY_CACHE_RETRIES: (u32, Duration) = (50, Duration::from_millis(20));

// Manifests that come in, and lists of them

/// A file that a manifest names, once it is opened. Its keys are on top of that.
pub const OPEN_FILE_BYTES: u64 = 1 << 10;
/// What a replica is counted for each file that its manifest names, and how many times for that file's
/// keys. Over half is the copies that commits, scans and deletes make. Measured on a node of 45,000 files.
pub const LISTED_FILE_BYTES: (u64, u64) = (1280, 4);
/// The part of that count which a commit copies at once.
pub const COMMIT_COPIES_PART: u64 = 2;
/// One job's writes stop once its file lists take this many sixteenths of their limit, and so do standbys.
pub const FILE_LIST_JOB_SIXTEENTHS: u64 = 12;
/// Those of all jobs stop at this many. So each may have six sevenths of what the others leave.
pub const FILE_LIST_NODE_SIXTEENTHS: u64 = 14;
/// Segments that may free files are taken for this many more, of each.
pub const FILE_LIST_SHRINK_SIXTEENTHS: u64 = 1;
/// Beside that limit each job has the first part of it to itself, and all jobs together the second.
pub const FILE_LIST_ALLOWANCE_PARTS: (u64, u64) = (64, 8);
/// What decoding a manifest or an update takes at most: for each entry of a list that is growing, and for each byte.
pub const DECODED_UPDATE_BYTES: (u64, u64) = (384, 3);
/// What an outline takes for each entry: a file's id, in a list that is growing.
pub const OUTLINED_ENTRY_BYTES: u64 = 48;
/// One that takes no more is decoded or copied without a charge, which would evict blocks at every flush.
pub const SMALL_UPDATE_BYTES: u64 = 512 << 10;
/// A list of the bucket's partitions takes at most this part of the memory, and never more than
/// would fit a message.
pub const PARTITION_LIST_BYTES: (u64, u64) = (32, 15 << 20);
/// What a store takes in that list beside its names, and what each of its partitions does.
pub const LISTED_BYTES: (u64, u64) = (256, 12);
/// How long a manifest waits for the caches to shrink.
pub const MANIFEST_ROOM_WAIT: Duration = Duration::from_secs(2);
/// Files that count for no more are opened without a charge to the ledger. A node's room for a new replica
/// covers them, with the reserve.
pub const FEW_FILES_BYTES: u64 = 128 << 10;
/// No budget is too small for a manifest that needs up to this much: it is charged half of the budget at
/// most. Otherwise a tiny node could write a partition that it can never load again.
pub const MODEST_MANIFEST_BYTES: u64 = 16 << 20;

// Garbage collection

/// A partition that is made in a migrated bucket counts its generations and its owners' epochs from here. An old node
/// that wakes may make the same one, count both from 1, and delete its files up to that generation. The low 16 bits are
/// zero, since the Kafka Streams client makes producers' epochs of them.
pub const FIRST_AFTER_MIGRATION: u64 = 1 << 20;
/// A claim waits this long for the listing that shows missing SSTs, and then leaves that to later.
pub const CLAIM_LISTING_TIMEOUT: Duration = Duration::from_secs(5);
/// Without a listing, it looks for this many of its files at a time.
pub const FILES_FOUND_AT_ONCE: usize = 16;
/// How long after its timeout a PUT is likely to be able to land.
pub const LATE_PUT_WINDOW: Duration = Duration::from_secs(45);
/// When its file is deleted again. A node's orphan scans find one that lands even later.
pub const LATE_PUT_DELETES: [Duration; 2] = [LATE_PUT_WINDOW, Duration::from_secs(6 * 60)];
/// Beyond this many, queued or waiting for a retry, files are left for an orphan scan to find.
pub const DELETION_QUEUE_FILES: usize = 1 << 18;
/// As many as S3 deletes in one request.
pub const DELETE_BATCH_FILES: usize = 1000;
/// A delete waits this part of the grace period longer, so that more files share its request.
pub const DELETE_LINGER_PART: u32 = 8;
/// A retry is split into this many requests or more. A failed request does not say which of its
/// files failed, so each retry narrows them down.
pub const DELETE_RETRY_BATCHES: usize = 4;
/// A retry that fails after this long halves the next batch, and a quicker one doubles it.
pub const SLOW_DELETE: Duration = Duration::from_secs(2);
/// The first and the longest pause between retries.
pub const DELETE_BACKOFF: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];
/// Failing deletes are logged this often.
pub const DELETE_WARNING_INTERVAL: Duration = Duration::from_secs(300);
/// The interval between orphan scans starts at twice the grace period, or at this if that is less.
pub const MIN_ORPHAN_SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// It doubles up to this, since each scan is a LIST.
pub const MAX_ORPHAN_SCAN_INTERVAL: Duration = Duration::from_secs(3600);

// Which runs to compact

/// A tree at rest has no more runs.
pub const TARGET_RUNS: usize = 8;
/// A tree with so many has flushed again during a compaction, and is two flushes from its cap and a write stall.
pub const DUE_RUNS: usize = TARGET_RUNS + 2;
/// A tree gets one more run for each of these sizes, in flushes, that it exceeds. Otherwise its
/// write amplification would pass 8.
pub const EXTRA_RUN_FLUSHES: [f64; 2] = [1000.0, 4500.0];
/// The least that a flush is assumed to write, when a tree's size is counted in flushes.
pub const MIN_FLUSH_BYTES: f64 = 4096.0;
/// Everything is compacted once younger runs could replace this share of the oldest.
pub const REPLACED_SHARE: f64 = 0.8;
/// The same in a family where some members outlive others. Only that compaction drops what has expired in the
/// oldest run, and it brings each prefix's rows back into one block. See journal/families.md.
pub const FAMILY_REPLACED_SHARE: f64 = 0.5;
/// A run counts as due once younger ones have this share of what the binomial schedule waits for.
pub const DUE_SHARE: f64 = 0.9;
/// A new primary moves its thresholds by up to this share. See journal/waves.md.
pub const MAX_STAGGER: f64 = 0.45;
/// A run is rewritten once its expired rows make up this share of the tree.
pub const EXPIRED_SHARE: f64 = 0.45;
/// In a smaller tree, space is cheaper than the requests to reclaim it.
pub const SMALL_TREE_BYTES: u64 = 1 << 20;
/// A run is left to expire once its oldest row has lived this share of the retention.
pub const EXPIRING_SHARE: f64 = 0.45;
/// At most this many are, so that younger runs keep some run slots.
pub const MAX_EXPIRING_RUNS: usize = 4;
/// A larger compaction leaves out its small young runs, to keep run slots free while it lasts.
pub const LONG_COMPACTION_BYTES: f64 = 256e6;
/// Those come to at most this share of its input.
pub const MAX_LEFT_OUT_SHARE: f64 = 1.0 / 16.0;
/// A job floods a node with writes if it has more than this part of the memory for unflushed segments.
pub const FLOOD_UNFLUSHED_PART: u64 = 2;
/// With this share of that memory in use, segments are about to be refused, so flushes no longer give way to reads.
pub const URGENT_UNFLUSHED_SHARE: f64 = 0.85;
/// A write stall, for a tree at its cap of runs, starts at this rate.
pub const STALL_FIRST_BYTES_PER_S: f64 = 512e6;
/// The rate halves for each this much in the youngest run, which every flush then rewrites.
pub const STALL_HALVING_BYTES: f64 = 16e6;
/// The longest stall of one segment.
pub const MAX_STALL: Duration = Duration::from_secs(1);
/// The picker's moving averages are over about this many flushes or compactions.
pub const COMPACTION_STATS_SAMPLES: f64 = 128.0;
/// A tree's first compaction into its oldest run, a purge, is assumed to read this part of its
/// rows.
pub const FIRST_PURGE_PART: u64 = 16;
/// Its requests make any purge cost as much as this many rows.
pub const MIN_PURGE_ROWS: u64 = 1 << 14;
/// A range skips about this many dead rows in the time that a compaction takes for one.
pub const SKIPS_PER_COMPACTED_ROW: u64 = 4;
/// Dead rows that ranges report wake the picker at most this often.
pub const READ_TRIGGER_INTERVAL: Duration = Duration::from_millis(100);
/// How long compactions avoid a run in which one of them met corruption.
pub const CORRUPT_RUN_QUARANTINE: Duration = Duration::from_secs(300);
/// Disk pressure starts when all open files would fill the first percentage of the disk cache, and
/// is highest from the second. Beyond the third, no compaction would make them fit.
pub const DISK_PRESSURE_PERCENTS: [u32; 3] = [85, 95, 125];
/// At the first two of those, a compaction for space must free this share of what it reads.
pub const RECLAIM_FREED_SHARES: [f64; 2] = [0.5, 0.2];
/// For a job that has no room for more files, this share. The tombstones that it may still write come to that.
pub const RECLAIM_FREED_FILES_SHARE: f64 = 0.1;
/// One for space must also free this part of the disk, or it is not worth its requests.
pub const RECLAIM_LEAST_FREED_PART: u64 = 1 << 16;
/// None starts while compaction debt exceeds this part of the disk, since that work may free
/// enough.
pub const RECLAIM_MAX_DEBT_PART: u64 = 64;

// Running compactions and flushes

/// Compactions queue by size, in this many classes.
pub const COMPACTION_SIZE_CLASSES: usize = 4;
/// Each size class takes compactions this many times as large as the one before.
pub const COMPACTION_SIZE_CLASS_RATIO: u64 = 8;
/// Compactions may write this many times the node's recent flushes, whatever their backlog. Trees of
/// a few dozen flushes need just under 2. For deeper ones the backlog raises the rate.
pub const COMPACTED_PER_FLUSHED_BYTE: f64 = 2.25;
/// Unless it is urgent, a compaction asks for at most this many times its tree's rate of flushes. Those
/// merge with each other meanwhile, and at this ratio that costs little.
pub const MAX_COMPACTION_SPEED: f64 = 64.0;
/// The gap between a tree's flushes is a mean in which the latest has this weight.
pub const FLUSH_GAP_WEIGHT: f64 = 0.25;
/// The runs that flushes merge may take this share of the compactions' rate.
pub const MAX_MERGE_SHARE: f64 = 0.75;
/// They may be this far ahead of it.
pub const MAX_MERGE_DEBT: Duration = Duration::from_secs(1);
/// Those flushes are a mean over about this long.
pub const FLUSH_RATE_WINDOW: Duration = Duration::from_secs(5);
/// They may always write this much, which takes about a twentieth of a core.
pub const MIN_COMPACTION_BYTES_PER_S: u64 = 16 << 20;
/// A compaction has as long as its tree's next flushes take to fill the free run slots. Those count
/// as at most this far apart.
pub const MAX_FLUSH_GAP: Duration = Duration::from_secs(10);
/// Its first GET, its last PUT and its commit take up to this much of that time.
pub const COMPACTION_REQUESTS_TIME: Duration = Duration::from_secs(1);
/// A compaction that has less time left than this asks for a rate that amounts to no pacing.
pub const MIN_COMPACTION_TIME: Duration = Duration::from_millis(25);
/// With no free run slot, or when the disk is filling up, it has this share of one gap.
pub const URGENT_GAP_SHARE: f64 = 0.25;
/// The burst of the token bucket that paces compactions. It makes up for timers that fire late.
pub const COMPACTION_BURST: Duration = Duration::from_millis(20);
/// A paced compaction looks at the rate again after this long.
pub const MAX_PACING_PAUSE: Duration = Duration::from_millis(250);
/// Each stage of a long compaction is a commit, so there are no more than this.
pub const MAX_COMPACTION_STAGES: u64 = 32;
/// While a tree is filled, a compaction is split by key into up to this many.
pub const MAX_SUBCOMPACTIONS: usize = 4;
/// Each reads at least this many SSTs, since each ends with a small one.
pub const MIN_SUBCOMPACTION_FILES: usize = 4;
/// A stage takes two requests in which nothing is merged. So where a small budget shrinks SSTs, it has
/// up to this many times as many.
pub const MAX_STAGE_GROWTH: u64 = 4;
/// However small an input is beside the others, its buffer is this part of an SST.
pub const MIN_INPUT_PART: u64 = 16;
/// And it is at least this large.
pub const MIN_INPUT_BYTES: u64 = 128 << 10;
/// The largest chunk from the disk cache. Reads queue behind it in the device.
pub const MAX_DISK_CHUNK_BYTES: u64 = 1 << 20;
/// The smallest chunk from object storage, since GETs are scarce.
pub const MIN_CHUNK_GET_BYTES: u64 = 512 << 10;
/// The most chunks that are read ahead from the disk cache.
pub const DISK_CHUNKS_AHEAD: usize = 2;
/// How many from object storage, which takes longer.
pub const STORAGE_CHUNKS_AHEAD: usize = 5;
/// A compaction has no more uploads after its oldest. About half have ended by the time that has, which
/// leaves as many as its standby downloads at once.
pub const COMPACTION_UPLOADS_AT_ONCE: usize = 2 * MIN_LOADS_IN_FLIGHT as usize;
/// A flush or a compaction lets other work run after this many bytes of rows, which take about 0.3 ms.
pub const OUTPUT_BYTES_PER_YIELD: usize = 256 << 10;
/// The same while it gives way. Each yield costs a thread the rest of its time slice, so it then weighs about a tenth
/// as much as a serving thread.
pub const GIVING_WAY_STEP_BYTES: usize = 64 << 10;
/// A large row that is copied as it is packed counts with this part of its size.
pub const COPY_COST_PART: usize = 8;
/// How many spilled runs are merged at once.
pub const SPILL_FAN_IN: usize = 16;
/// A flush merges the runs that are due with it if all come to no more than this. The task's tail
/// waits for it, and this much adds about 0.1 s.
pub const MAX_MERGING_FLUSH_BYTES: u64 = 8 << 20;
/// Without a disk cache, the next flush merges into a run that is at most this many times the records
/// of its own flush. That bounds what is written again.
pub const YOUNG_RUN_RATIO: u64 = 3;
/// And that is no larger than this. A GET for each such run is few GETs.
pub const MAX_YOUNG_RUN_BYTES: u64 = 1 << 20;
/// A flush of up to this size, which takes a few milliseconds, runs on the thread that makes its requests.
pub const MAX_INLINE_FLUSH_BYTES: u64 = 4 << 20;
/// A large flush is split by key into subflushes of at least this size, or of enough to fill an
/// SST. Small filters take more bytes a row.
pub const MIN_SUBFLUSH_BYTES: u64 = 16 << 20;
/// They run in parallel, so there are no more than this, unless their sorts would be too large.
pub const MAX_SUBFLUSHES: u64 = 8;
/// However small the budget, a subflush may take this much to sort. Each reads all the records.
pub const MIN_SUBFLUSH_SORT_BYTES: u64 = 8 << 20;
/// The memory that a flush takes to sort each record, and to build its filters.
pub const SORT_BYTES_PER_RECORD: usize = 80;
/// An external read sorts one unflushed batch at a time, with no grant. This holds that to about 1 MB.
pub const MAX_BATCH_RECORDS: usize = 16 << 10;
/// A flush prefetches the record this far ahead in key order. They lie in log order.
pub const FLUSH_PREFETCH_RECORDS: usize = 8;
/// It prefetches this much of a value. The processor sees the rest coming.
pub const FLUSH_PREFETCH_VALUE_BYTES: usize = 512;
/// And this much of a batch, before it goes through that in log order.
pub const FLUSH_PREFETCH_BATCH_BYTES: usize = 64 << 10;
/// How many keys are sampled to find each boundary.
pub const SAMPLES_PER_SUBFLUSH: usize = 64;

// Warming

/// A lane may always have this many loads under way.
pub const MIN_LOADS_IN_FLIGHT: u32 = 8;
/// How many downloaded files are offered to the disk cache at once. New files queue behind them.
pub const DOWNLOAD_WRITES_AT_ONCE: usize = 4;

// Snapshots

/// How many snapshots of one partition keep their files open between reads.
pub const MAX_OPEN_SNAPSHOTS: usize = 4;
/// For how long they do so after the last read. Those files count toward what the disk cache would hold.
pub const SNAPSHOT_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a step of a snapshot's copy waits for memory, before it is refused as busy.
pub const COPY_BUFFER_WAIT: Duration = Duration::from_secs(1);
/// Once a copy of a snapshot has made no request for this long, the pieces of its unfinished files leave memory.
pub const INCOMING_FILE_TIMEOUT: Duration = Duration::from_secs(60);
/// Its finished files stay for this long, so that a command that is run again need not send them.
pub const INCOMING_SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(5 * 60);
/// A restore waits this long for the check of its files, and is then told to come again.
pub const RESTORE_CHECK_WAIT: Duration = Duration::from_secs(1);
/// An offer waits for most of a command's timeout, since a command may make only a few offers.
pub const OFFER_CHECK_WAIT: Duration = Duration::from_secs(20);
/// The outcome of such a check is forgotten if no request has taken it by then.
pub const FILE_CHECK_TTL: Duration = Duration::from_secs(10);

/// No larger file is ever a piece of a bundle, whatever `Config::piece_bytes` says.
pub const MAX_PIECE_BYTES: u64 = 1 << 20;
