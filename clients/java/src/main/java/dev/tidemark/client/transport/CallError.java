package dev.tidemark.client.transport;

import dev.tidemark.client.Failure;
import dev.tidemark.client.Failure.Kind;
import dev.tidemark.client.Wire.Refusal;
import dev.tidemark.client.Wire.Refusal.Reason;
import java.util.concurrent.CompletionException;

/** One request got a refusal, or no answer. */
public final class CallError extends Exception {
  private static final long serialVersionUID = 1;

  /** Null if there was no answer. */
  public final Refusal refusal;

  private final boolean isMistake;

  public CallError(Refusal refusal) {
    super(refusal.getMessage(), null, false, false);
    this.refusal = refusal;
    isMistake = false;
  }

  public CallError(String why) {
    this(why, false);
  }

  CallError(String why, boolean isMistake) {
    super(why, null, false, false);
    this.refusal = null;
    this.isMistake = isMistake;
  }

  public static CallError of(Throwable thrown) {
    var cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    return cause instanceof CallError error ? error : new CallError("no node answered in time");
  }

  public Reason reason() {
    return refusal == null ? Reason.REASON_UNSPECIFIED : refusal.getReason();
  }

  public boolean isWrongCluster() {
    return reason() == Reason.WRONG_CLUSTER;
  }

  /** Whether a setting of this node or of the client keeps them apart. Others may still serve. */
  public boolean isMistake() {
    return isMistake;
  }

  /** Whether a retry cannot help. */
  public boolean isFinal() {
    return kind() != Kind.RETRY;
  }

  public Failure failure() {
    return new Failure(kind(), getMessage(), reason() == Reason.MISMATCH);
  }

  private Kind kind() {
    return switch (reason()) {
      case INVALID, DENIED, OLD_FORMAT, UNKNOWN_SNAPSHOT -> Kind.INVALID;
      // A store that this owner opened is unknown only if it has been dropped.
      case FENCED, UNKNOWN_STORE -> Kind.FENCED;
      case CORRUPT, MISMATCH -> Kind.CORRUPT;
      default -> Kind.RETRY;
    };
  }
}
