package dev.tidemark.flink.async;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Flow control for one subtask's reads, whose answers are on the heap until their callbacks run.
 * All subtasks of the process share an eighth of the heap for that.
 */
final class ReadWindow implements AutoCloseable {
  private static final Set<ReadWindow> OPEN = ConcurrentHashMap.newKeySet();
  private static final long PROCESS_BYTES = Runtime.getRuntime().maxMemory() / 8;
  private static final long MAX_SUBTASK_BYTES = 256 << 20;
  private static final int MAX_ROUNDS = 16;

  /**
   * The expected size of an answer. It rises at once, and halves with each round of smaller ones.
   */
  private long answerBytes = 4 << 10;

  ReadWindow() {
    OPEN.add(this);
  }

  private static long subtaskBytes() {
    return Math.min(MAX_SUBTASK_BYTES, PROCESS_BYTES / Math.max(1, OPEN.size()));
  }

  /** Whether to send another round. Each keeps its first answer, however large that is. */
  boolean hasRoom(int rounds) {
    return rounds < MAX_ROUNDS && rounds * answerBytes < subtaskBytes();
  }

  /** A round's target. It may keep twice as much. */
  long roundBytes() {
    return subtaskBytes() / MAX_ROUNDS / 2;
  }

  long readsPerRound() {
    return Math.max(1, roundBytes() / answerBytes);
  }

  void noteAnswers(long meanBytes) {
    answerBytes = Math.max(meanBytes, (answerBytes + 1) / 2);
  }

  @Override
  public void close() {
    OPEN.remove(this);
  }
}
