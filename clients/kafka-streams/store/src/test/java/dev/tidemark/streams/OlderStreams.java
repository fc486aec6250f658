package dev.tidemark.streams;

import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;

/** Runs a job on the jars of an older Kafka Streams, with the broker of the other tests. */
final class OlderStreams {
  /** In place of a version: the one that the library is built with. */
  static final String BUILT = "built";

  /** One for each version, since each loads RocksDB's native library and starts a node. */
  private static final Map<String, ClassLoader> LOADERS = new HashMap<>();

  private OlderStreams() {}

  /** {@code story} is public, and so is its constructor, which takes {@code args} as a list. */
  static String run(String version, Class<? extends Callable<String>> story, String... args)
      throws Exception {
    var thread = Thread.currentThread();
    var own = thread.getContextClassLoader();
    var loader = version.equals(BUILT) ? own : loader(version);
    try {
      thread.setContextClassLoader(loader);
      var made = loader.loadClass(story.getName()).getConstructor(List.class);
      return (String) ((Callable<?>) made.newInstance(List.of(args))).call();
    } finally {
      thread.setContextClassLoader(own);
    }
  }

  private static synchronized ClassLoader loader(String version) throws Exception {
    if (!LOADERS.containsKey(version)) {
      var names = new ArrayList<>(List.of("kafka-clients-" + version, "kafka-streams-" + version));
      if (version.startsWith("3.")) {
        names.add("rocksdbjni-7.9.2");
      }
      var jars = new ArrayList<URL>();
      for (var name : names) {
        jars.add(Path.of("target", "older-kafka", name + ".jar").toUri().toURL());
      }
      for (var entry : System.getProperty("java.class.path").split(File.pathSeparator)) {
        if (!Path.of(entry).getFileName().toString().startsWith("kafka")) {
          jars.add(Path.of(entry).toUri().toURL());
        }
      }
      System.setProperty("tidemark.kafka", Broker.ADDRESS);
      var parent = ClassLoader.getPlatformClassLoader();
      LOADERS.put(version, new URLClassLoader(jars.toArray(URL[]::new), parent));
    }
    return LOADERS.get(version);
  }
}
