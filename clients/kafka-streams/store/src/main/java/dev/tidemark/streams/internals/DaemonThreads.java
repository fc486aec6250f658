package dev.tidemark.streams.internals;

import java.util.concurrent.ThreadFactory;

/** Makes the threads of one of the library's executors, which do not keep the JVM running. */
public record DaemonThreads(String name) implements ThreadFactory {
  @Override
  public Thread newThread(Runnable task) {
    var thread = new Thread(task, "tidemark-" + name);
    thread.setDaemon(true);
    return thread;
  }
}
