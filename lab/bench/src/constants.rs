//! The crate's policy constants. A scenario's own sizes and times are in its file.

use std::time::Duration;

use bytesize::ByteSize;

// What a steady job keeps to. lab/bench/README.md defines it.

/// The customer's limit for reads.
pub(crate) const STEADY_READ_P99_MS: f64 = 10.0;
/// A read that takes this long from when its payment was due has missed that limit.
pub(crate) const LATE_READ: Duration = Duration::from_millis(STEADY_READ_P99_MS as u64);
/// A task that is this far behind its input at the end of a run has not kept up.
pub(crate) const BEHIND: Duration = Duration::from_secs(1);
/// The report names this many of the tasks that were furthest behind.
pub(crate) const SLOWEST_TASKS_SHOWN: usize = 5;
/// From due to committed. `bench shapes` adds the commit interval.
pub(crate) const STEADY_COMMIT_P99_MS: f64 = 250.0;
/// The most runs that a tree may have.
pub(crate) const STEADY_MAX_RUNS: u64 = 12;
/// More than this, and object storage's latency shows in the p99.9.
pub(crate) const STEADY_GETS_PER_READ: f64 = 0.001;
/// Without a disk cache: time for two of the slowest GETs.
pub(crate) const STEADY_COLD_READ_P99_MS: f64 = 500.0;
/// A whole run holds its rate if it processes this share of what is offered.
pub(crate) const LEAST_RATE_HELD: f64 = 0.99;
/// The same for a few seconds, which may see one commit fewer than was offered.
pub(crate) const RECOVERY_RATE_HELD: f64 = 0.95;
/// A steady second ends a recovery only if the next two windows of this length are steady.
pub(crate) const RECOVERY_WINDOW_S: usize = 5;
/// The figures for the worst seconds are of this many in a row.
pub(crate) const WORST_WINDOW_S: usize = 5;
/// The load is even while no node applies more than this many times the mean. The planner leaves
/// up to 1.15, and it weighs reads too.
pub(crate) const EVEN_LOAD: f64 = 1.2;
/// Compactions come in bursts, so debt is compared between windows of this length.
pub(crate) const DEBT_WINDOW_S: usize = 30;
/// For this long after an event, moves between nodes are not needless.
pub(crate) const SETTLING_S: u64 = 60;

// Sizes of a deployment.

/// A node needs this much whatever the scale.
pub(crate) const LEAST_NODE_MEMORY: ByteSize = ByteSize::mib(128);
/// One process of each stand-in is started for this much load.
pub(crate) const PAYMENTS_PER_S_PER_STAND_IN: f64 = 130_000.0;

// The coordinator's waits.

/// How often a wait checks its condition, and that no process has died.
pub(crate) const POLL: Duration = Duration::from_millis(250);
/// A phase that makes no progress for this long has failed.
pub(crate) const STUCK: Duration = Duration::from_secs(180);
/// After a run, a process that has not exited within this time is killed.
pub(crate) const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
/// A connection that does not say its role within this time is closed.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The parts of a run may be started in any order within this time.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);
/// While the coordinator is not listening yet.
pub(crate) const CONNECT_RETRY_EVERY: Duration = Duration::from_millis(250);
/// A dead or stopped node, or a slow stand-in, must not delay the next second's sample.
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_millis(700);
/// The same for asking where tasks live, which follows in the same second.
pub(crate) const LOCATE_TIMEOUT: Duration = Duration::from_millis(200);
/// Workers' messages that wait for the coordinator. Beyond this, the workers wait.
pub(crate) const MESSAGE_QUEUE: usize = 4096;
/// With more tasks than this, a line for each move would flood the terminal.
pub(crate) const MAX_TASKS_TO_PRINT_MOVES: usize = 16;

// Faults.

/// A node that has not drained by then is killed, and the run fails.
pub(crate) const DRAIN_TIMEOUT: Duration = Duration::from_secs(150);
/// A limit on compactions is a share of what they wrote in this time before it.
pub(crate) const COMPACTION_NEED_WINDOW_S: usize = 60;
/// How often nodes are probed for a fault that an operator injects.
pub(crate) const NODE_PROBE_EVERY: Duration = Duration::from_millis(100);
/// A node is down once it is silent for this long. One that is only busy answers sooner.
pub(crate) const NODE_SILENCE: Duration = Duration::from_secs(3);
/// A task that is idle or blocked may not commit at all, so a pause waits only this long.
pub(crate) const PAUSE_BARRIER_TIMEOUT: Duration = Duration::from_secs(1);

// Workers.

/// What a task that is behind polls at once. Kafka's default is 500.
pub(crate) const MAX_BATCH_PAYMENTS: u64 = 512;
/// A task shows its client this many of the payments that are due, with those of its batch.
pub(crate) const MAX_PREFETCH_PAYMENTS: u64 = 2 * MAX_BATCH_PAYMENTS;
/// Making a payment or its read digest takes far less than this, unless the thread was preempted. A
/// longer span is left out of `rig_cores`, so that errs low.
pub(crate) const RIG_TIME_PER_PAYMENT: Duration = Duration::from_micros(10);
/// A fenced task is kept this long, so that what it has sent gets its answer.
pub(crate) const FENCED_TASK_LINGER: Duration = Duration::from_millis(500);
/// An idle task's preload flushes only this many times, to save time.
pub(crate) const IDLE_FLUSHES: u32 = 4;
/// How often read digests go to the coordinator, in one message.
pub(crate) const DIGESTS_EVERY: Duration = Duration::from_millis(200);
/// With this many unsent, tasks wait for the checker rather than leave reads unchecked.
pub(crate) const MAX_DIGESTS: usize = 1 << 16;

// The control.

/// One worker in this many pings. At full scale that gives 1,500 samples a second.
pub(crate) const WORKERS_PER_PINGER: u32 = 25;
/// An echo process that is silent for this long has lost its machine.
pub(crate) const CONTROL_TIMEOUT: Duration = Duration::from_secs(10);

// Where the time goes.

/// How often each machine's counters are read.
pub(crate) const MACHINE_SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// An event has held a task up if one of its reads takes this long. It is the limit for a failover's pause.
pub(crate) const PAUSE: Duration = Duration::from_millis(100);
/// The last task of a phase is said to have had more work if it had this many times the mean.
pub(crate) const MORE_WORK: f64 = 1.5;

// The least that a payment can cost. The times are of an AMD EPYC core: see journal/where-the-time-goes.md.

/// In the worker: its part of a tick's messages, and the job itself.
pub(crate) const LEAST_WORKER_US: f64 = 5.8;
/// In the nodes, for its requests and segments.
pub(crate) const LEAST_MESSAGES_US: f64 = 5.0;
/// In the nodes, for one read of the disk.
pub(crate) const LEAST_DISK_READ_US: f64 = 4.0;
/// In the nodes, for each byte that they write.
pub(crate) const LEAST_WRITTEN_BYTE_US: f64 = 0.0015;
/// Its id and its event, compressed.
pub(crate) const STORED_PAYMENT_BYTES: f64 = 165.0;
/// A compressed profile. One that the worker keeps need not be written for each payment.
pub(crate) const STORED_PROFILE_BYTES: f64 = 204.0;

// The checker.

/// How often a task's log is read and trimmed.
pub(crate) const FOLLOW_EVERY: Duration = Duration::from_secs(2);
/// One request to the log.
pub(crate) const LOG_READ_BYTES: usize = 1 << 20;
/// How many tasks' state is scanned at once.
pub(crate) const PARALLEL_SCANS: usize = 32;
/// A scan counts its progress in steps of this size.
pub(crate) const SCAN_PROGRESS_BYTES: u64 = 1 << 20;
/// A final scan may meet a node that is still recovering from a fault.
pub(crate) const SCAN_TRIES: usize = 3;
/// How long the last segments may take to reach their primary.
pub(crate) const SCAN_WAIT: Duration = Duration::from_secs(60);
/// The memory that a peer's database is opened with for its scan.
pub(crate) const PEER_SCAN_BYTES: u64 = 16 << 20;
/// Only this many wrong reads are described.
pub(crate) const WRONG_READS_SHOWN: u64 = 10;
/// How often a remote checker reports what it has checked.
pub(crate) const CHECKER_PROGRESS_EVERY: Duration = Duration::from_millis(250);

// Peers.

/// After a side has missed its rate, this share of what it did commit is offered.
pub(crate) const STEP_DOWN: f64 = 0.9;
/// Then the comparison gives up.
pub(crate) const MOST_STEPS_DOWN: usize = 5;
/// One read of the log, and one write to RocksDB.
pub(crate) const RESTORE_BATCH_BYTES: usize = 1 << 20;
/// The log is read this many batches ahead of the writes.
pub(crate) const RESTORE_READ_AHEAD: usize = 4;

// `bench shapes`: sizes.

/// State over the memory of the nodes and the workers' caches.
pub(crate) const STATE_TO_MEMORY: u64 = 8;
/// Small scales get this much for each node, though state is then less than 8 times memory.
pub(crate) const LEAST_SHAPES_NODE_BYTES: u64 = 24 << 20;
/// What a node's `--memory` has on top, for the program and its reserves. A peer's cache counts none
/// of those either.
pub(crate) const SHAPES_PROGRAM_BYTES: u64 = 80 << 20;
/// Without a disk, a minute's rows take at most this share of the nodes' memory. Each row has two
/// replicas.
pub(crate) const WORKING_SET_SHARE: f64 = 0.3;
/// A node's disk cache over the state. It has a replica of all of it, and compaction needs room.
pub(crate) const DISK_TO_STATE: u64 = 3;
/// At small scales a run writes many times its state.
pub(crate) const LEAST_DISK_BYTES: u64 = 256 << 20;
/// Of each request to object storage, as in the scenarios.
pub(crate) const STORAGE_LATENCY: &str = "20ms..200ms";
/// For each request, on top of its latency.
pub(crate) const STORAGE_BYTES_PER_S: u64 = 100_000_000;
/// Object storage's least latency. A read that took a node this long is taken to have made a GET.
pub(crate) const GET_LATENCY: Duration = Duration::from_millis(20);

// `bench shapes`: the load.

/// How often a worker's tasks poll their input.
pub(crate) const TICK: Duration = Duration::from_millis(4);
/// What a task that is behind polls at once. Only whole batches are counted and checked.
pub(crate) const MAX_BATCH_RECORDS: u64 = 256;
/// While a read stalls, at most this many records after its batch are prefetched.
pub(crate) const MAX_PREFETCH_RECORDS: u64 = 1024;
/// Keys and values in one transaction of the preload.
pub(crate) const PRELOAD_COMMIT_BYTES: u64 = 512 << 10;
/// Records in one transaction of the minute that ends a preload without a disk.
pub(crate) const REHEARSAL_BATCH: u64 = 64;
/// That minute is cut short if it takes longer than this to run.
pub(crate) const REHEARSAL_LIMIT: Duration = Duration::from_secs(20);
/// RocksDB's highest rate is what it processes of unlimited input in this time.
pub(crate) const RATE_SEARCH: Duration = Duration::from_secs(6);
/// Before that, so that its block cache and memtables have filled.
pub(crate) const RATE_SEARCH_WARM_UP: Duration = Duration::from_secs(3);
/// A task that has not committed this long after the load's end has collapsed, and is dropped.
pub(crate) const FINISH_LIMIT: Duration = Duration::from_secs(10);
/// A task's final scan of all its rows has failed after this long.
pub(crate) const SCAN_LIMIT: Duration = Duration::from_secs(90);
/// The same for each of the preload, the compaction after it, and the check.
pub(crate) const PHASE_LIMIT: Duration = Duration::from_secs(180);
/// How many of the worst draws are printed with their files.
pub(crate) const WORST_SHOWN: usize = 3;
/// A run that leaves the machine less of its memory ends with an error.
pub(crate) const LEAST_FREE_MEMORY_PERCENT: u64 = 3;
