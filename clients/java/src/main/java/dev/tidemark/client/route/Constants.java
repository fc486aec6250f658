package dev.tidemark.client.route;

import java.util.concurrent.TimeUnit;

/** This package's tunable choices. */
public final class Constants {
  /** For one node's answer to a {@code Locate}. */
  public static final long LOCATE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** If a node has not answered a {@code Locate} after this long, the next node is asked too. */
  static final long LOCATE_STAGGER_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** While a primary leaves a request unanswered, the route is refreshed this often. */
  static final long REFRESH_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** A node at which requests stand for longer than this is asked as often whether it is well. */
  static final long LOOKOUT_EVERY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A primary that has not answered a {@code Locate} by then is asked through its standby too. */
  static final long RELAY_AFTER_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** That ends well before the direct request times out, so a paused primary answers both. */
  static final long RELAYED_LOCATE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The pause before a node that failed a probe is probed again. */
  static final long PROBE_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** After this long a request is sent again, to the task's current nodes. */
  public static final long READ_ATTEMPT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A node is probed after one tick of silence, and has the other to answer. */
  static final int TICKS_PER_TIMEOUT = 2;

  /** A tick may be late by 1/4 of its length, so that many reads share one pass. */
  static final int TICK_SLACK_SHARE = 4;

  /**
   * Nobody waits for an overdue prefetch beyond this many ticks: over two requests to object
   * storage.
   */
  static final int STUCK_TICKS = 100;

  /** A primary is slow once its reads take this part of {@code hedgeAfter}: 5 ms by default. */
  static final int SLOW_PRIMARY_PART = 2;

  /** Reads then go to the standby, for as long as the primary takes this many times as long. */
  static final int SLOWER_PRIMARY_FACTOR = 2;

  /**
   * A primary that was left counts as at most this many times as slow as the standby, or as that
   * limit. So it is tried again after two half-lives at most.
   */
  static final int MAX_LEFT_PRIMARY_FACTOR = 4;

  /**
   * Each read has one part in this many of the average. So a single one makes a primary slow only
   * after 320 ms, which is longer than a request to object storage.
   */
  static final int READ_TIME_SAMPLES = 64;

  /**
   * A read that the primary has not answered counts for this many times its wait. A hedge cuts that
   * short at about 10 ms, which would hide a primary that is stopped for much of the time.
   */
  static final int DROPPED_READ_FACTOR = 4;

  /** This many failures in a row do not count against a standby: it may be behind for a moment. */
  static final int MAX_EXCUSED_FAILURES = 8;

  /** The average of the node that reads have left halves in this time. */
  static final long READ_TIME_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(8);

  /**
   * A read is hedged once it has waited this many times as long as the task's longest recent read.
   */
  static final int OVERDUE_FACTOR = 2;

  /** The longest recent read shrinks by this factor with each answer. */
  static final double LONGEST_READ_DECAY = 15.0 / 16;

  /** A read of a primary that has been answering first waits for this many slow reads: 320 ms. */
  static final int STUCK_SLOW_READS = 64;

  /** A task is behind once it has had reads under way for this much longer than it has had none. */
  static final long BEHIND_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A slow primary keeps this many more of its reads under way than the standby. */
  static final int OVERFLOW_LEAD_READS = 2;

  /** A read that the standby is late with stops the overflow for this many times its delay. */
  static final int OVERFLOW_PAUSE_FACTOR = 32;

  /** One that it refuses, as when it is cold, stops it for this long. */
  static final long REFUSED_OVERFLOW_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How often a worker tells a node how long a job's reads have taken. */
  public static final long READ_REPORT_EVERY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * An external reader asks the standby too after this long. A primary that waits for the reader's
   * offset looks the same, and that costs the standby only a refusal.
   */
  static final long ASK_STANDBY_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** It then waits this long, so that a silent standby does not keep it from a new primary. */
  static final long STANDBY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A task whose reads have had no answer for this long is reported as waiting for one. */
  static final long UNANSWERED_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private Constants() {}
}
