package dev.tidemark.client.transport;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** This package's tunable choices. */
final class Constants {
  /** Each connection buffers this much in either direction. */
  static final int SOCKET_BUFFER_BYTES = 32 << 10;

  /**
   * The kernel buffers at most twice this much. What it has can no longer be cancelled or
   * overtaken.
   */
  static final int SEND_BUFFER_BYTES = 512 << 10;

  /** A connection has handles for this many partitions. They take memory in the node. */
  static final int MAX_HANDLES = 4096;

  /** For opening a connection. */
  static final int CONNECT_TIMEOUT_MS = 2000;

  /** Either side sends a heartbeat once it has sent nothing for this long. */
  static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(2);

  /** A connection is given up once its node has been silent for this long, in a handshake too. */
  static final int SILENCE_TIMEOUT_MS = 6000;

  /** On a slow link, the timeouts of reads and segments grow up to this. */
  static final long MAX_ADAPTIVE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(16);

  /** Lost hedges raise a node's timeout to at most 8 times the configured one. */
  static final int MAX_TIMEOUT_DOUBLINGS = 3;

  /** A node that holds requests back says so every 25 ms. It may be late, since it is busy. */
  static final long HOLD_NOTICE_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  /** One doubling is taken back after this long. */
  static final long TIMEOUT_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Queued requests share a message up to this size. Each key or range takes 2 bytes or more, so it
   * stays within a node's limit of 131,072 of those.
   */
  static final int MAX_SHARED_MESSAGE_BYTES = 256 << 10;

  private Constants() {}
}
