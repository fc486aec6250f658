package dev.tidemark.client.transport;

import java.util.concurrent.TimeUnit;

/** This package's tunable choices. */
final class Constants {
  /** The HTTP/2 flow-control window. */
  static final int WINDOW_BYTES = 4 << 20;

  /** For opening a connection. */
  static final int CONNECT_TIMEOUT_MS = 2000;

  /** For that and the handshakes of TLS and HTTP/2: as long as keep-alives take to end one. */
  static final long HANDSHAKE_TIMEOUT_MS = 15_000;

  /** On a slow link, the timeouts of reads and segments grow up to this. */
  static final long MAX_ADAPTIVE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(16);

  /** Lost hedges raise a node's timeout to at most 8 times the configured one. */
  static final int MAX_TIMEOUT_DOUBLINGS = 3;

  /** One doubling is taken back after this long. */
  static final long TIMEOUT_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Queued requests share a message up to this size. Each key or range takes 2 bytes or more, so it
   * stays within a node's limit of 131,072 of those.
   */
  static final int MAX_SHARED_MESSAGE_BYTES = 256 << 10;

  private Constants() {}
}
