package dev.tidemark.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;

/** The examples that the Rust tests read too. */
public final class SharedTestVectors {
  private SharedTestVectors() {}

  /** Each line's words. */
  public static List<List<String>> read(String name) throws IOException {
    var file = Path.of(System.getProperty("tidemark.root"), "crates/protocol/vectors", name);
    var lines = Files.readAllLines(file).stream().filter(line -> !line.startsWith("#"));
    return lines.map(line -> List.of(line.split(" "))).toList();
  }

  public static byte[] bytes(String word) {
    return word.equals("none") ? null : HexFormat.of().parseHex(word.equals("empty") ? "" : word);
  }
}
