package dev.tidemark.client;

/** What went wrong, by what the caller should do next. It never holds a key or a value. */
public final class Failure extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What the caller should do next. */
  public enum Kind {
    /** A newer owner has the partition. Open it again only if it is still assigned here. */
    FENCED,
    /** What the owner knows may differ from the log. Open again: the log decides. */
    REOPEN,
    /** Nothing changed. Try the same call again. */
    RETRY,
    /** Nothing changed. Fix the input or the credentials. */
    INVALID,
    /** The store or the log is corrupt, or they do not belong together. Call an operator. */
    CORRUPT
  }

  private final Kind kind;
  private final boolean isMismatch;

  public Failure(Kind kind, String message) {
    this(kind, message, false);
  }

  public Failure(Kind kind, String message, boolean isMismatch) {
    super(message);
    this.kind = kind;
    this.isMismatch = isMismatch;
  }

  public Kind kind() {
    return kind;
  }

  /** Whether opening the partition again cannot help. */
  public boolean isFatal() {
    return kind == Kind.INVALID || kind == Kind.CORRUPT;
  }

  /** Whether a node has a store of that name, which does not fit the request. */
  public boolean isMismatch() {
    return isMismatch;
  }

  public static Failure malformed(String what) {
    return new Failure(Kind.CORRUPT, "a node's reply is malformed: " + what);
  }

  /** Ends a wait that was interrupted, and keeps the thread's flag. */
  public static Failure interrupted() {
    Thread.currentThread().interrupt();
    return new Failure(Kind.RETRY, "the thread was interrupted");
  }
}
