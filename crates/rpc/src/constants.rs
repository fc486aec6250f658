//! The policy constants of this crate: tunable choices, with their units and reasons.

use std::time::Duration;

// Batching

/// The most requests or replies in one message.
pub(crate) const MAX_BATCH_LEN: usize = 1024;
/// Back-pressure: with this many requests unanswered, a node stops reading the stream.
pub(crate) const MAX_UNANSWERED: usize = 16_384;
/// Replies to the reads of one message wait this long to leave in one message, like Kafka's
/// `linger.ms`. A disk answers within it, and a message costs as much as several reads.
pub(crate) const LINGER: Duration = Duration::from_millis(1);
/// Only this many reads of a message are waited for, since each reply searches their list.
pub(crate) const MAX_LINGERING_READS: usize = 32;
/// A client's buffer of packed reads starts this large: room for a tick's.
pub(crate) const USUAL_PACKED_BYTES: usize = 2 << 10;
/// The state of this many stores is prefetched together, for the reads that come next in a message.
pub const PREFETCHED_STORES: usize = 12;
/// Room for what precedes the results in a usual packed answer.
pub(crate) const ANSWER_HEADER_BYTES: usize = 256;

// Streams that are held back

/// A stream is told once it has been held back this long, well before a client's 10 ms of silence.
pub(crate) const HOLD_NOTICE_DELAY: Duration = Duration::from_millis(1);
/// And again this often. A client believes it for 60 ms.
pub(crate) const HOLD_NOTICE_INTERVAL: Duration = Duration::from_millis(25);
/// A stream is not read for this long after a read of a large message has met a full quota. Clients pause for twice as long.
pub(crate) const OVER_QUOTA_PAUSE: Duration = Duration::from_millis(50);

// The client's connections

/// For TCP and the TLS handshake together.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A client sends an HTTP/2 ping to a node that has been silent this long.
pub(crate) const CLIENT_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// A client closes the connection if a ping has no answer for this long.
pub(crate) const CLIENT_KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(5);

// Frames

/// A side that has sent nothing for one of these intervals sends a heartbeat.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// A client closes the connection after this many whole intervals of silence: 6 to 8 s, where gRPC's
/// ping takes 7.
pub(crate) const CLIENT_SILENT_INTERVALS: u32 = 3;
/// A node does after this many: a minute, as with gRPC.
pub(crate) const NODE_SILENT_INTERVALS: u32 = 30;
/// The largest first frame, which holds only a token or a refusal.
pub(crate) const MAX_HELLO_BYTES: usize = 1024;
/// One read takes up to this much: a tick's reads or their replies, or a commit's segments.
pub(crate) const READ_BUFFER_BYTES: usize = 64 << 10;
/// After reading this much at once, which is one record of TLS, a node asks the kernel how much more waits.
pub(crate) const LONG_READ_BYTES: u64 = 16 << 10;
/// A larger frame is charged between its header and its payload. A smaller one only if it has to wait.
pub(crate) const LARGE_FRAME_BYTES: usize = 256 << 10;
/// The write buffer shrinks to this after a larger message, and goes back to its thread.
pub(crate) const KEPT_WRITE_BUFFER_BYTES: usize = 64 << 10;

// HTTP/2 on both sides

/// The flow-control window of a connection and of a stream: room for a few full messages.
pub(crate) const WINDOW_BYTES: u32 = 4 << 20;
/// The largest frame that a client takes, so that a full message needs only one or two.
pub(crate) const FRAME_BYTES: u32 = 1 << 20;

// The node's connections

/// A node's keepalive interval and timeout. It is long, since a JVM may pause for garbage
/// collection.
pub(crate) const SERVER_KEEPALIVE: Duration = Duration::from_secs(30);
/// While a gRPC message arrives this slowly, a node sends an empty message this often. The client's
/// ping is stuck behind its own message, so it would take the node for dead.
pub(crate) const SLOW_MESSAGE_INTERVAL: Duration = Duration::from_secs(1);
/// A new connection's window is this part of its even share of the memory for buffers. A caller can
/// fill its window at will, so the sum must grow slowly.
pub(crate) const WINDOW_PART: u64 = 4;
/// The smallest window, however many connections there are.
pub(crate) const MIN_WINDOW_BYTES: u32 = 128 << 10;
/// The most unsent bytes that HTTP/2 buffers for one stream.
pub(crate) const SEND_BUFFER_BYTES: u32 = 256 << 10;
/// The largest headers of a call, as HTTP/2 counts them. It is gRPC's usual limit.
pub(crate) const MAX_HEADER_BYTES: u32 = 8 << 10;
/// HTTP/2's limit on concurrent streams.
pub(crate) const MAX_CALLS_PER_CONNECTION: u32 = 128;
/// How often a health watch checks whether readiness has changed.
pub(crate) const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The largest health or reflection request, which holds only a name.
pub(crate) const MAX_HEALTH_OR_REFLECTION_BYTES: usize = 1024;

// Estimates for memory accounting

/// An idle connection of frames, with TLS. It holds no buffer of ours.
pub(crate) const IDLE_CONNECTION_BYTES: u64 = 24 << 10;
/// What TLS may hold in both directions while a caller takes no replies.
pub(crate) const STALLED_TLS_BYTES: u64 = 96 << 10;
/// The most that a connection can take before it has shown a token. They are not charged, since they
/// must evict no other, but there are no more of them than would fit the memory for buffers.
pub(crate) const UNAUTHENTICATED_CONNECTION_BYTES: u64 = 128 << 10;
/// The least that a gRPC call is charged: its buffers while they are small.
pub(crate) const CALL_BYTES: u64 = 32 << 10;
/// The same for a call of reflection. Each reply may be the whole schema: two wait in the library, and
/// its encoder keeps room for up to three.
pub(crate) const REFLECTION_CALL_BYTES: u64 =
    CALL_BYTES + 5 * tidemark_protocol::SCHEMA.len() as u64;
/// What the allocator adds to a short string or list.
pub(crate) const ALLOCATION_BYTES: usize = 16;
/// The future and the state of a request that waits, without its message and its entries.
pub(crate) const WAITING_REQUEST_BYTES: u64 = 4 << 10;
/// A bound handle without its names. It may keep the allocation of an evicted replica.
pub(crate) const BINDING_BYTES: u64 = 512;
/// A decoded request without its entries, at most.
pub(crate) const DECODED_REQUEST_BYTES: u64 = 512;
/// A message up to this size is charged only if its requests have to wait. Decoded, it takes a
/// megabyte or two at worst.
pub(crate) const SMALL_MESSAGE_BYTES: u64 = tidemark_protocol::UNCOUNTED_MESSAGE_BYTES as u64;
/// What HTTP/2 and the allocator add to a message that is queued, however small it is.
pub(crate) const QUEUED_MESSAGE_BYTES: u64 = 512;
/// Each decoded store, key or range of a request, at most.
pub(crate) const DECODED_ENTRY_BYTES: u64 = 256;

// The backstop

/// How long callers are not read from before the first is closed, and then the time between closes.
/// Caches shrink well within it.
pub(crate) const BACKSTOP_STEP: Duration = Duration::from_millis(250);
/// If the process grows by this much while some callers are not read from, others are stopped too.
pub(crate) const BACKSTOP_GROWTH_BYTES: u64 = 1 << 20;
/// If it has grown by this part of the ledger's reserve, closes follow each other by
/// [`BACKSTOP_POLL_INTERVAL`], in which a closed connection frees what it holds.
pub(crate) const BACKSTOP_URGENT_PART: u64 = 8;
/// How often the backstop looks by itself, and a connection that it has stopped asks again.
pub(crate) const BACKSTOP_POLL_INTERVAL: Duration = Duration::from_millis(25);

// Sharing a thread among jobs: see journal/noisy-job.md

/// A connection runs for about this long before others may. A read that needs the disk twice waits for
/// about five turns. Each costs a look at the sockets, of a few microseconds.
pub const TURN: Duration = Duration::from_micros(500);
/// Above this utilization of any thread, even the connections of a lone job queue for their turns.
pub(crate) const FULL_UTILIZATION: f64 = 0.8;

// Assigning connections to threads: see journal/serving-threads.md

/// A thread whose utilization is above this sheds connections, down to [`TARGET_UTILIZATION`].
pub(crate) const SHED_UTILIZATION: f64 = 0.6;
/// A thread takes connections up to this utilization, which leaves room for a burst.
pub(crate) const TARGET_UTILIZATION: f64 = 0.45;
/// How often loads are sampled and connections moved.
pub(crate) const REBALANCE_INTERVAL: Duration = Duration::from_millis(50);
/// A connection's load is an exponentially weighted moving average. This is the weight of a sample
/// below it.
pub(crate) const FALLING_WEIGHT: f64 = 0.1;
/// The weight of a sample above it: higher, so that a burst gets more threads quickly.
pub(crate) const RISING_WEIGHT: f64 = 0.3;
