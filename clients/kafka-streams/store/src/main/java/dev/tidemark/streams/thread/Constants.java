package dev.tidemark.streams.thread;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** This package's tunable choices. */
public final class Constants {
  /**
   * How long Streams' thread waits for an open. Then it goes on polling, and Streams asks again.
   */
  public static final Duration OPEN_WAIT = Duration.ofSeconds(5);

  /** Between two polls, all opens and closes wait no longer, nor 1/4 of the poll interval. */
  static final int OPTIONAL_WAITS_PER_POLL_INTERVAL = 4;

  /** A long wait looks this often whether it is to go on. */
  public static final Duration WAIT_STEP = Duration.ofMillis(100);

  /** How long a close waits for the tail to be sent, which shortens the next owner's replay. */
  static final Duration DRAIN_WAIT = Duration.ofMillis(200);

  /** Uncommitted writes are committed early once they have 1/4 of the worker's memory. */
  static final int OPEN_WRITES_SHARE = 4;

  /** A thread tells the memory budget of them in steps of 1/16 of its share. */
  static final int OPEN_WRITES_STEPS = 16;

  /** Once the memory is exhausted, a thread may write 1/4 of its share on the way to its poll. */
  static final int EXCESS_WRITES_SHARE = 4;

  /**
   * Writes that cannot be committed early may take this much, or the worker's memory if that is
   * more.
   */
  static final long OPEN_WRITES_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 3;

  /** Uncommitted writes are on the heap, so for them the worker's memory counts only up to this. */
  static final long MAX_OPEN_WRITES_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 2;

  /** Between two polls, a thread fills its indexes for this long, and one page more. */
  static final long INDEX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A thread whose tasks are busy still polls this often, so that a rebalance can go on. */
  static final long POLL_EVERY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A thread waits this long for the end of a join's input. Then it asks again, goes on with its
   * other tasks, and polls no more of the records that wait.
   */
  static final long INPUT_END_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * After its tasks have started again, a thread waits this long for the input whose turn it is.
   */
  static final long TURN_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * The session timeout of a job that names none. A shorter one would gain little, since by default
   * a lost instance's transaction stays open for as long.
   */
  static final int SHORT_SESSION_MS = 10_000;

  /**
   * The heartbeat interval of a job that names none. A thread hears of a rebalance only in a
   * heartbeat's answer, so Kafka's 3 s would be most of a move.
   */
  public static final int HEARTBEAT_MS = 500;

  /** It is longer for a job whose heartbeats are rare. Kafka advises this ratio. */
  static final int HEARTBEATS_PER_SESSION = 3;

  /** How often an instance of a job with repartition topics asks whether it is to pause. */
  static final long PAUSE_POLL_MS = 500;

  /** The same while it is paused. */
  static final long PAUSED_POLL_MS = 50;

  /** A pause ends this long after its command was last heard of. */
  static final long PAUSE_REQUEST_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Purges go on this long after that. */
  static final long KEEP_REQUEST_NANOS = TimeUnit.SECONDS.toNanos(10);

  private Constants() {}
}
