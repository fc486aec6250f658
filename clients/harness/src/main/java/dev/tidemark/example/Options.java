package dev.tidemark.example;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;

/** A command's {@code --name value} pairs, and its {@code property=value} words. */
public final class Options {
  private final Map<String, String> values = new HashMap<>();
  private final Properties properties = new Properties();

  public Options(List<String> words, String... known) {
    for (Iterator<String> rest = words.iterator(); rest.hasNext(); ) {
      String word = rest.next();
      if (word.startsWith("--") && List.of(known).contains(word.substring(2)) && rest.hasNext()) {
        values.put(word.substring(2), rest.next());
      } else if (!word.startsWith("--") && word.contains("=")) {
        String[] pair = word.split("=", 2);
        properties.put(pair[0], pair[1]);
      } else {
        throw new IllegalArgumentException(word + " is unknown, or lacks its value");
      }
    }
  }

  public Optional<String> find(String name) {
    return Optional.ofNullable(values.get(name));
  }

  public String text(String name) {
    return find(name).orElseThrow(() -> new IllegalArgumentException("--" + name + " is needed"));
  }

  public int number(String name, int otherwise) {
    return find(name).map(Integer::parseInt).orElse(otherwise);
  }

  public Properties properties() {
    return properties;
  }

  /** The properties as they were given, to pass on. */
  public String propertyWords() {
    return String.join(" ", properties.entrySet().stream().map(Object::toString).toList());
  }
}
