package dev.tidemark.client;

/** Runs a call for a thread that waits meanwhile. Cursors take its writes for that thread's. */
public final class DelegateThread extends Thread {
  private final Thread principal = principal();

  /** Set once that thread no longer waits. The call should then end at once. */
  public volatile boolean isAbandoned;

  public DelegateThread(Runnable call, long stackBytes) {
    super(null, call, currentThread().getName(), stackBytes);
  }

  /** The current thread, or the one that it works for. */
  public static Thread principal() {
    return currentThread() instanceof DelegateThread it ? it.principal : currentThread();
  }
}
