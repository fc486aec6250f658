//! The tunable choices of a chaos run. What a user can set is in `Options`.

use std::time::Duration;

// The cluster

/// A primary, a standby, and one more to take over from either.
pub(crate) const NODES: usize = 3;
/// Half the default, so that takeovers fit in short faults.
pub(crate) const LEASE: Duration = Duration::from_secs(2);
/// Worker processes.
pub(crate) const WORKERS: usize = 4;
/// Nodes and workers take the zones in turn, in a run that names the fault `zone_loss`.
pub(crate) const ZONES: usize = 2;
/// The most runs that a tree is promised to have.
pub(crate) const MAX_RUNS: u32 = 12;
/// A longer run with large state trims every task's log. One that is kept whole keeps all the log's
/// files, which would fill the disk.
pub(crate) const WHOLE_LARGE_LOG: Duration = Duration::from_secs(300);
/// For a call that the run itself makes to a node.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(20);

// Faults

/// In a run with no others, every error that a task gets is a violation.
pub(crate) const HIDDEN_FAULTS: [&str; 3] = ["node_kill", "planner_kill", "node_drain_and_join"];
/// A fault whose target is locked, or that has no effect, is retried for this long.
pub(crate) const FAULT_RETRY_FOR: Duration = Duration::from_secs(8);
/// The pause between those attempts.
pub(crate) const FAULT_RETRY_AFTER: Duration = Duration::from_millis(500);
/// How long a fault waits for something that another fault may be preventing.
pub(crate) const FAULT_WAIT: Duration = Duration::from_secs(12);
/// A node is killed this soon after a step of a backup has begun, so mostly before it has ended.
pub(crate) const KILL_IN_A_STEP_WITHIN_MS: u64 = 200;
/// For the tasks of a node that half works to move. One that is only slow keeps them for about 20 s.
pub(crate) const HALF_WORKING_WAIT: Duration = Duration::from_secs(60);
/// Long enough for a request that is on its way to arrive.
pub(crate) const REQUEST_IN_FLIGHT: Duration = Duration::from_millis(200);
/// Time for the dead nodes' last requests to pass through their links.
pub(crate) const REQUESTS_LAND: Duration = Duration::from_millis(500);
/// Objects in flight while a bucket is copied.
pub(crate) const COPIES_AT_ONCE: usize = 16;
/// Six flush ages make a task idle, plus one for its tail to be flushed, and one to spare.
pub(crate) const IDLE_AFTER: Duration = Duration::from_secs(16);
/// The pause before a step of a restore is tried again.
pub(crate) const RESTORE_RETRY_AFTER: Duration = Duration::from_millis(50);
/// So that the store that is dropped has several files.
pub(crate) const FLUSHES_BEFORE_DROP: u64 = 3;
/// For a request that a failpoint has delayed, once it is sent.
pub(crate) const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// A long outage takes once to twice this, which is beyond every timeout of clients and nodes.
pub(crate) const LONG_OUTAGE: Duration = Duration::from_secs(65);
/// The tasks of a job that comes and goes.
pub(crate) const PASSING_JOB_TASKS: u32 = 8;
/// How often it does so under one name.
pub(crate) const PASSING_JOB_LIVES: u32 = 3;
/// The values of that job and of a queue. They do not compress.
pub(crate) const SIDE_VALUE_BYTES: usize = 160;
/// The rows of a queue at first.
pub(crate) const QUEUE_ROWS: u64 = 300_000;
/// It loses about half of them, in this many steps.
pub(crate) const QUEUE_STEPS: u64 = 5;

// Recording the history

/// How often the observer reads the log.
pub(crate) const FOLLOW_EVERY: Duration = Duration::from_millis(100);
/// The most that it reads of a partition in one request.
pub(crate) const FOLLOW_BYTES: usize = 1 << 20;
/// The pause between external reads of a task.
pub(crate) const READ_EVERY: Duration = Duration::from_millis(25);
/// How long an external read waits for its offset.
pub(crate) const READ_WAIT: Duration = Duration::from_millis(500);
/// How often a worker writes its buffered events to its pipe.
pub(crate) const EVENT_FLUSH_EVERY: Duration = Duration::from_millis(20);
/// Only a dead worker's queue of commands grows this long.
pub(crate) const MAX_COMMANDS: usize = 4096;
/// The checker may be this many batches behind before workers wait for it.
pub(crate) const MAX_UNCHECKED_BATCHES: usize = 1024;
/// How often the run logs how much it has checked.
pub(crate) const PROGRESS_EVERY_US: u64 = 10_000_000;
