package dev.tidemark.example;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** Child processes with one temporary folder. Closing it, or the end of this process, ends them. */
public class ProcessGroup implements AutoCloseable {
  public static final String LISTENING = "listening on ";
  public static final String CLASS_PATH = System.getProperty("java.class.path");

  /** JVM options that start faster and use less memory, at the cost of peak speed. */
  public static final String SMALL_JVM = "-Xmx512m -XX:+UseSerialGC -XX:TieredStopAtLevel=1";

  public final Path dir;
  protected final List<ChildProcess> children = new CopyOnWriteArrayList<>();

  /** Keeps the folder after closing, to debug a failed test. */
  public volatile boolean isKept;

  /** In a new folder within {@code parent}. */
  public ProcessGroup(Path parent) throws IOException {
    dir = Files.createTempDirectory(Files.createDirectories(parent), "tidemark-example");
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public static Path folder(Options options) {
    return Path.of(options.find("dir").orElse(System.getProperty("java.io.tmpdir")));
  }

  /** No process outlives the harness that started it, if one did. */
  public static void dieWithParent() {
    Runnable die = () -> Runtime.getRuntime().halt(1);
    Optional.ofNullable(System.getenv("TIDEMARK_PARENT"))
        .map(pid -> ProcessHandle.of(Long.parseLong(pid)))
        .ifPresent(parent -> parent.ifPresentOrElse(alive -> alive.onExit().thenRun(die), die));
  }

  /** Waits for the S3 stand-in, and returns the URL of a new bucket. */
  public static URI createBucket(ChildProcess storage, String name) throws Exception {
    String s3 = storage.await(LISTENING);
    URI bucket = URI.create("http://" + s3 + "/" + name);
    HttpRequest create =
        HttpRequest.newBuilder(bucket).PUT(HttpRequest.BodyPublishers.noBody()).build();
    HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .build()
        .send(create, BodyHandlers.discarding());
    return bucket;
  }

  public ChildProcess tidemark(String name, String words) throws Exception {
    String binary = System.getProperty("tidemark.binary", System.getenv("TIDEMARK_BINARY"));
    return start(name, List.of(binary), words);
  }

  /** Starts any Java program. */
  public ChildProcess java(String name, String java, String classPath, String main, String words)
      throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(java.split(" ")));
    // RocksDB unpacks its library there, and a process that is killed leaves it behind.
    command.add("-Djava.io.tmpdir=" + Files.createDirectories(dir.resolve(name)));
    command.addAll(List.of("-cp", classPath, main));
    return start(name, command, words);
  }

  private ChildProcess start(String name, List<String> program, String words) throws Exception {
    List<String> command = new ArrayList<>(program);
    for (String word : words.trim().split(" +")) {
      command.add(word.replace("{dir}", dir.resolve(name).toString()));
    }
    ChildProcess child = new ChildProcess(command, environment(), dir.resolve(name + ".log"));
    children.add(child);
    return child;
  }

  /** More variables for each child. */
  protected Map<String, String> environment() throws Exception {
    return Map.of();
  }

  /** Deletes the folder of a process that has ended. */
  public void wipe(String name) {
    try (Stream<Path> paths = Files.walk(dir.resolve(name))) {
      paths.sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
    } catch (IOException gone) {
      // It had none.
    }
  }

  @Override
  public synchronized void close() {
    for (int last = children.size() - 1; last >= 0; last--) {
      children.get(last).kill();
    }
    if (!isKept) {
      wipe("");
    }
  }
}
