package dev.tidemark.example;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A child process, across restarts. All its output goes to one file. */
public final class ChildProcess {
  /** Linux sends the parent-death signal when the thread that started the child ends. */
  private static final ExecutorService PARENT =
      Executors.newSingleThreadExecutor(
          work -> {
            Thread thread = new Thread(work, "parent");
            thread.setDaemon(true);
            return thread;
          });

  /** The exit value after SIGKILL. */
  private static final int KILLED = 128 + 9;

  /** Runs before each start that follows a kill. */
  public volatile Runnable afterKill = () -> {};

  private final ProcessBuilder builder;
  private final Path log;
  private volatile Process process;
  private int starts;

  public ChildProcess(List<String> command, Map<String, String> environment, Path log)
      throws Exception {
    this.log = log;
    builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.redirectOutput(Redirect.appendTo(log.toFile()));
    builder.environment().putAll(environment);
    builder.environment().put("TIDEMARK_PARENT", String.valueOf(ProcessHandle.current().pid()));
    start();
  }

  public void start() throws Exception {
    if (process != null && !process.isAlive() && process.exitValue() == KILLED) {
      afterKill.run();
    }
    process = PARENT.submit(builder::start).get();
    starts++;
  }

  public int starts() {
    return starts;
  }

  /** The rest of each line that starts with {@code start}. */
  public List<String> said(String start) throws IOException {
    return output()
        .lines()
        .filter(line -> line.startsWith(start))
        .map(line -> line.substring(start.length()))
        .toList();
  }

  /** Waits for a line that starts with {@code start}, and returns the rest of the first one. */
  public String await(String start) throws Exception {
    return await(start, 0);
  }

  /** The same, skipping the first {@code earlier} such lines. */
  public String await(String start, int earlier) throws Exception {
    Wait.until(
        "\"" + start + "\" in " + log,
        () -> {
          boolean wasAlive = isAlive();
          boolean hasSaid = said(start).size() > earlier;
          if (!hasSaid && !wasAlive) {
            throw new IOException("it has ended, and " + log + " says:\n" + output());
          }
          return hasSaid;
        });
    return said(start).get(earlier);
  }

  /** Waits until it ends, and gives its output if it has succeeded. */
  public String result() throws Exception {
    return resultAllowing(0);
  }

  /** As {@link #result}, but this exit code is no failure either. */
  public String resultAllowing(int exitCode) throws Exception {
    Wait.until("the end of " + log, () -> !isAlive());
    if (process.exitValue() != 0 && process.exitValue() != exitCode) {
      throw new IOException("it has failed, and " + log + " says:\n" + output());
    }
    return output();
  }

  public String output() throws IOException {
    String text = new String(Files.readAllBytes(log), StandardCharsets.UTF_8);
    return text.substring(0, text.lastIndexOf('\n') + 1);
  }

  /** Prints its first warnings, which may explain a bad result. */
  public void showWarnings() throws IOException {
    var warnings = output().lines().filter(line -> line.matches(".* (WARN|ERROR) .*"));
    warnings.limit(3).forEach(line -> System.out.println("  " + line));
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  public Duration cpu() {
    return process.info().totalCpuDuration().orElseThrow();
  }

  /** How much of that a JVM's garbage collector has taken, by Linux's count for each thread. */
  public Duration garbageCollectionCpu() throws IOException {
    long nanos = 0;
    try (var threads = Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/task"))) {
      for (Path thread : threads) {
        try {
          if (Files.readString(thread.resolve("comm")).matches("(?s)(GC Thread|G1 |VM Thread).*")) {
            nanos += Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ")[0]);
          }
        } catch (IOException ended) {
          // The collector's threads never end.
        }
      }
    }
    return Duration.ofNanos(nanos);
  }

  public void kill() {
    process.destroyForcibly();
    while (isAlive()) {
      Wait.pause(Duration.ofMillis(5));
    }
  }

  /** Sends SIGTERM, and waits until it has ended. */
  public void stop() throws Exception {
    process.destroy();
    Wait.until("the end of " + log, () -> !isAlive());
  }

  public void signal(String name) throws Exception {
    new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor();
  }
}
