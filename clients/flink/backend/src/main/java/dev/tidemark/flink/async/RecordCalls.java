package dev.tidemark.flink.async;

import dev.tidemark.flink.rows.SerializedKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.flink.api.common.state.v2.State;

/** What the calls of one record or timer share, until its last callback has run. */
final class RecordCalls {
  /** How far a record's stack may grow beyond its first check. A default one holds about 5,000. */
  private static final int MAX_ADDED_FRAMES = 512;

  private static final int CALLS_PER_STACK_CHECK = 32;

  final SerializedKey key;
  private final List<Lane> lanes = new ArrayList<>();
  final OpenCursors cursors = new OpenCursors();
  private int uncheckedCalls;
  private long firstFrames;

  RecordCalls(SerializedKey key) {
    this.key = key;
  }

  Lane lane(State state) {
    for (var lane : lanes) {
      if (lane.state == state) {
        return lane;
      }
    }
    var lane = new Lane(state);
    lanes.add(lane);
    return lane;
  }

  /**
   * Whether the next callback should start on a new stack. A completed future runs its callback on
   * the caller's, so a long chain of cached reads would overflow that.
   */
  boolean isStackDeep() {
    return checkStack(this::hasStackGrown);
  }

  /**
   * The same for a record that waits in its calls. It stays on its thread for as long as it can.
   */
  boolean isStackNearlyFull() {
    return !DeepStack.isCurrent() && checkStack(DeepStack::isStackNearlyFull);
  }

  private boolean checkStack(BooleanSupplier check) {
    if (++uncheckedCalls < CALLS_PER_STACK_CHECK) {
      return false;
    }
    boolean isDeep = check.getAsBoolean();
    // A deep call may have no callback, so the next is checked too.
    uncheckedCalls = isDeep ? CALLS_PER_STACK_CHECK : 0;
    return isDeep;
  }

  private boolean hasStackGrown() {
    long frames = StackWalker.getInstance().walk(Stream::count);
    firstFrames = firstFrames == 0 ? frames : firstFrames;
    return frames > firstFrames + MAX_ADDED_FRAMES;
  }

  void end() {
    cursors.closeAll();
  }
}
