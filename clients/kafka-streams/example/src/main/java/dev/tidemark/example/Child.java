package dev.tidemark.example;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A process, through all its restarts. All that it prints goes to one file. */
final class Child {
  /** Linux tells a child of its parent's death when the thread that started it ends. */
  private static final ExecutorService PARENT =
      Executors.newSingleThreadExecutor(
          work -> {
            Thread thread = new Thread(work, "parent");
            thread.setDaemon(true);
            return thread;
          });

  private final ProcessBuilder builder;
  private final Path log;
  private volatile Process process;
  private int starts;

  Child(List<String> command, Path log) throws Exception {
    this.log = log;
    builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.redirectOutput(Redirect.appendTo(log.toFile()));
    builder.environment().put("TIDEMARK_PARENT", String.valueOf(ProcessHandle.current().pid()));
    start();
  }

  void start() throws Exception {
    process = PARENT.submit(builder::start).get();
    starts++;
  }

  int starts() {
    return starts;
  }

  /** The rest of each line that starts with {@code start}. */
  List<String> said(String start) throws IOException {
    return output()
        .lines()
        .filter(line -> line.startsWith(start))
        .map(line -> line.substring(start.length()))
        .toList();
  }

  /** Waits for such a line, and gives the first. */
  String await(String start) throws Exception {
    return await(start, 0);
  }

  /** Waits for such a line after {@code earlier} others. */
  String await(String start, int earlier) throws Exception {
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
  String result() throws Exception {
    Wait.until("the end of " + log, () -> !isAlive());
    if (process.exitValue() != 0) {
      throw new IOException("it has failed, and " + log + " says:\n" + output());
    }
    return output();
  }

  String output() throws IOException {
    String text = new String(Files.readAllBytes(log), StandardCharsets.UTF_8);
    return text.substring(0, text.lastIndexOf('\n') + 1);
  }

  /** Prints its first warnings, which may explain a bad result. */
  void showTroubles() throws IOException {
    var troubles = output().lines().filter(line -> line.matches(".* (WARN|ERROR) .*"));
    troubles.limit(3).forEach(line -> System.out.println("  " + line));
  }

  boolean isAlive() {
    return process.isAlive();
  }

  Duration cpu() {
    return process.info().totalCpuDuration().orElseThrow();
  }

  void kill() {
    process.destroyForcibly();
    while (isAlive()) {
      Wait.pause(Duration.ofMillis(5));
    }
  }

  /** Sends SIGTERM, and waits until it has ended. */
  void stop() throws Exception {
    process.destroy();
    Wait.until("the end of " + log, () -> !isAlive());
  }

  void signal(String name) throws Exception {
    new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor();
  }
}
