package dev.tidemark.example.flink.payments;

/** How many payments a subtask has scored since it last said so. */
public record Progress(long timeMs, int parallelism, long payments) {
  public static final String PREFIX = "scored ";

  String line() {
    return PREFIX + timeMs + " " + parallelism + " " + payments;
  }

  /** From what follows the prefix. */
  public static Progress parse(String rest) {
    var words = rest.split(" ");
    return new Progress(
        Long.parseLong(words[0]), Integer.parseInt(words[1]), Long.parseLong(words[2]));
  }
}
